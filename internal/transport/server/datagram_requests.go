package server

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
)

const (
	// expiryNoticeInterval keeps a server that resumes after a pause from answering its whole backlog.
	expiryNoticeInterval = time.Second
	// minReportedDelay is the delay by admission control above which a client would suspect a loss.
	minReportedDelay = 10 * time.Millisecond
)

type parsedRequest struct {
	wire.Request
	byteCount int
}

// parseFrame adds a request to s.requests, and reuses the memory of an earlier message.
func (s *DatagramServer) parseFrame(body []byte) error {
	index := len(s.requests)
	if index == datagram.MaxRequestCount {
		return fmt.Errorf("%w: the message has over %d requests", wire.ErrMalformed, datagram.MaxRequestCount)
	}
	s.requests = slices.Grow(s.requests, 1)[:index+1]
	s.requests[index].byteCount = len(body)
	return wire.DecodeRequest(body, &s.requests[index].Request)
}

// handleMessage executes no request of a message that has a malformed frame.
func (s *DatagramServer) handleMessage(r *datagramResponder, payload []byte, age time.Duration, isRepeated bool) error {
	if len(payload) > wire.HeaderBytes && payload[wire.HeaderBytes] == control.KindProbe {
		r.WriteRaw(control.NewProbeFrame(len(payload) + len(r.session.cookie))) // as large as the request
		return nil
	}
	s.requests = s.requests[:0]
	if err := control.VisitFrames(payload, s.parseFrame); err != nil {
		return err
	}
	s.requestCount += uint64(len(s.requests))
	c := call{
		sender: r, principal: access.NewPrincipal(r.session.Client), clientNumber: uint32(r.session.number),
		receivedAt: r.receivedAt,
	}
	c.principal.UsesDatagrams = true
	hasExpired := false
	for index := range s.requests {
		request := &s.requests[index].Request
		// In a datagram, the deadline counts from the message's time.
		request.Deadline = cmp.Or(r.receivedAt+min(request.Deadline, datagram.MaxMessageAge)-age, -1) // 0 would mean none.
		if isRepeated {                                                                               // The first execution has subscribed to the follow-ups, and counted the accusations.
			if request.Kind != wire.KindTicket { // A ticket has one subscription, which the repetition replaces.
				request.Window = 0
			}
			if request.Control != nil {
				request.Control.Accusations = nil
			}
		}
		c.requestBytes = s.requests[index].byteCount
		result := s.handleRequest(c, request)
		hasExpired = hasExpired || result.hasExpired
		if result.delay > minReportedDelay {
			r.WriteRaw(control.AppendNumberFrame(nil, control.KindDelay, uint64(result.delay)))
		}
	}
	if hasExpired && r.receivedAt >= r.session.nextExpiryNoticeAt {
		r.session.nextExpiryNoticeAt = r.receivedAt + expiryNoticeInterval
		// The reply's header corrects the client's estimate of the clock, if that was the cause.
		r.WriteRaw(control.AppendFrame(nil, control.KindRetry, nil))
	}
	return nil
}
