package client

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

// This file implements rpc.RequestQueue. Datagrams need no part in it, because a route's window bounds them.

var _, _ rpc.RequestQueue = (*route)(nil), (*tlsConnection)(nil)

func (r *route) CountAbandonedBytes(isAwaited func(id uint64) bool) (byteCount int) {
	r.client.mutex.Lock()
	for _, held := range r.held {
		if !isAwaited(held.attempt.ID) {
			byteCount += held.request.GetPayloadBytes()
		}
	}
	queues := r.listQueuesLocked()
	r.client.mutex.Unlock()
	for _, queue := range queues {
		byteCount += queue.CountAbandonedBytes(isAwaited)
	}
	return byteCount
}

func (r *route) DiscardAbandoned(isAwaited func(id uint64) bool) (ids []uint64) {
	r.client.mutex.Lock()
	r.held = slices.DeleteFunc(r.held, func(held heldRequest) bool {
		if isAwaited(held.attempt.ID) {
			return false
		}
		r.heldBytes -= held.request.GetPayloadBytes()
		ids = append(ids, held.attempt.ID)
		return true
	})
	queues := r.listQueuesLocked()
	r.client.mutex.Unlock()
	for _, queue := range queues {
		ids = append(ids, queue.DiscardAbandoned(isAwaited)...)
	}
	return ids
}

// listQueuesLocked includes the retired connections.
func (r *route) listQueuesLocked() (queues []rpc.RequestQueue) {
	for _, s := range r.connections {
		if queue, hasQueue := s.Connection.(rpc.RequestQueue); hasQueue {
			queues = append(queues, queue)
		}
	}
	return queues
}

// partialReply describes the large frame that a connection is receiving.
type partialReply struct {
	id         uint64
	frameBytes int
	startedAt  time.Duration
}

func (t *tlsConnection) CountAbandonedBytes(isAwaited func(id uint64) bool) int {
	byteCount := t.CountQueuedBytes(func(id uint64) bool { return !isAwaited(id) })
	if reply := t.partialReply.Load(); reply != nil && !t.HasFailed() && !isAwaited(reply.id) {
		byteCount += reply.frameBytes
	}
	return byteCount
}

func (t *tlsConnection) DiscardAbandoned(isAwaited func(id uint64) bool) (ids []uint64) {
	t.DiscardFrames(func(id uint64) bool { return !isAwaited(id) }, func(id uint64, frame []byte) {
		ids = append(ids, id)
		if wire.Kind(frame[wire.HeaderBytes]) != wire.KindCommit {
			t.unansweredCount.Add(-1)
		}
	})
	return ids
}

// checkDownload follows each read, which has left partialFrame of frameBytes. It closes the connection if that frame is
// large, slow to arrive and awaited by nobody. Its rest would take the link from the replies that are awaited.
func (t *tlsConnection) checkDownload(partialFrame []byte, frameBytes int) {
	reply := t.partialReply.Load()
	id, hasID := wire.PeekPartialID(partialFrame)
	switch {
	case frameBytes <= wire.MaxSmallValueBytes || !hasID:
		if reply != nil {
			t.partialReply.Store(nil)
		}
	case reply == nil || reply.id != id || reply.frameBytes != frameBytes:
		t.partialReply.Store(&partialReply{id: id, frameBytes: frameBytes, startedAt: t.batchTime})
	case t.batchTime-reply.startedAt < rpc.StallTime || frameBytes-len(partialFrame) <= wire.MaxSmallValueBytes:
	case !t.handler.IsAwaited(id):
		t.Abort(rpc.ErrAbandoned)
	}
}
