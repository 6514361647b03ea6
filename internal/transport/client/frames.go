package client

import (
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

// This file implements rpc.FrameLink. After any obstacle, the Peer sends each request by itself, and gets its error.

var _, _ rpc.FrameLink = (*route)(nil), (*tlsConnection)(nil)

func (r *route) SendFrames(frames *rpc.Frames, attempt rpc.Attempt) (isSent bool) {
	s := r.established.Load()
	if s == nil {
		return false
	}
	link, takesFrames := s.Connection.(rpc.FrameLink)
	if isSent = takesFrames && s.checkCertificate() == nil && link.SendFrames(frames, attempt); isSent {
		r.client.tlsRequestCount.Add(uint64(frames.GetCount()))
	}
	return isSent
}

func (t *tlsConnection) SendFrames(frames *rpc.Frames, attempt rpc.Attempt) (isSent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.admitLocked(attempt, frames.LastID) != nil {
		return false
	}
	t.expectReplies(frames.LookupCount, int32(rpc.MaxFramesReplyBytes))
	t.requestCount.Add(uint64(frames.GetCount()))
	wire.SetDeadlines(frames.Bytes, t.serverClock.ConvertDeadline(attempt.Deadline))
	t.Enqueue(0, attempt.Deadline, func(queue []byte) []byte { return append(queue, frames.Bytes...) })
	return true
}
