package server

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
)

const (
	// expiryNoticeInterval keeps a server that resumes after a pause from answering its whole backlog.
	expiryNoticeInterval = time.Second
	// minReportedDelay is the delay by admission control above which a client would suspect a loss.
	minReportedDelay = 10 * time.Millisecond

	// While reading a value takes over slowReadTime on average, up to maxConcurrentReadCount
	// reads get their own goroutines, so that a disk does not delay the socket's other requests.
	slowReadTime           = 200 * time.Microsecond
	maxConcurrentReadCount = 64
	// maxConcurrentInstallCount bounds the Exchanges that verify and save a map or a revocation list.
	maxConcurrentInstallCount = 8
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
	hasExpired := false
	for index := range s.requests {
		request := &s.requests[index].Request
		// In a datagram, the deadline counts from the message's time.
		request.Deadline = r.receivedAt + min(request.Deadline, datagram.MaxMessageAge) - age
		if isRepeated { // The first execution has subscribed to the follow-ups, and counted the accusations.
			if request.Kind != wire.KindTicket { // A ticket has one subscription, which the repetition replaces.
				request.Window = 0
			}
			if request.Control != nil {
				request.Control.Accusations = nil
			}
		}
		switch {
		case !request.Kind.IsRecordRequest() && request.Kind != wire.KindExchange:
			r.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID, Status: wire.StatusForbidden})
		case request.Deadline < r.receivedAt:
			s.Counters.ExpiredRequestCount.Add(1)
			hasExpired = true
		default:
			s.dispatchRequest(r, request, s.requests[index].byteCount)
		}
	}
	if hasExpired && r.receivedAt >= r.session.nextExpiryNoticeAt {
		r.session.nextExpiryNoticeAt = r.receivedAt + expiryNoticeInterval
		// The reply's header corrects the client's estimate of the clock, if that was the cause.
		r.WriteRaw(control.AppendFrame(nil, control.KindRetry, nil))
	}
	return nil
}

func (s *DatagramServer) dispatchRequest(r *datagramResponder, request *wire.Request, requestBytes int) {
	isInstall := request.Control != nil && len(request.Control.SignedMap)+len(request.Control.SignedRevocations) > 0
	isSlowRead := request.ValueChoice != wire.ValueNone && s.readTime.Load() > int64(slowReadTime)
	switch delay, isAdmitted := s.admitRequest(r.receivedAt, r, uint32(r.session.number), request); {
	case !isAdmitted:
	case delay > 0:
		s.Admission.RecordUsage(r.receivedAt, uint32(r.session.number), request, requestBytes)
		if delay > minReportedDelay {
			r.WriteRaw(control.AppendNumberFrame(nil, control.KindDelay, uint64(delay)))
		}
	case isInstall && s.installCount.Load() >= maxConcurrentInstallCount:
		r.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID, Status: wire.StatusOverloaded})
	case isInstall:
		s.startRequest(&s.installCount, r, request.Clone(), requestBytes)
	case isSlowRead && s.readCount.Load() < maxConcurrentReadCount:
		s.startRequest(&s.readCount, r, request.Clone(), requestBytes)
	default:
		s.executeRequest(r, request, requestBytes)
	}
}

// startRequest executes request on a goroutine, which counts toward count.
func (s *DatagramServer) startRequest(count *atomic.Int32, r *datagramResponder, request *wire.Request, requestBytes int) {
	count.Add(1)
	s.environment.StartGoroutine(func() {
		s.executeRequest(r, request, requestBytes)
		count.Add(-1)
		s.flushReplies()
	})
}

func (s *DatagramServer) executeRequest(r *datagramResponder, request *wire.Request, requestBytes int) {
	previousBytes, startedAt := r.replyBytes.Load(), s.clock.Now()
	s.options.Handler(r, request)
	if request.ValueChoice != wire.ValueNone {
		average := s.readTime.Load()
		s.readTime.Store(average + (int64(s.clock.Now()-startedAt)-average)/8)
	}
	replyBytes := int(r.replyBytes.Load() - previousBytes)
	s.Admission.RecordUsage(r.receivedAt, uint32(r.session.number), request, requestBytes+replyBytes)
}
