package server

import (
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// minBacklogTime is how long the socket must stay non-empty before the server has a backlog.
	minBacklogTime = 50 * time.Millisecond
	// backlogLifetime covers the pauses of a process that shares its cores.
	backlogLifetime = 200 * time.Millisecond
)

// backlogMeter tells whether datagrams queue in the server's socket. From their round trips alone,
// clients cannot distinguish that queue from a longer route. It is safe for concurrent use.
type backlogMeter struct {
	nonEmptySince atomic.Int64 // 0 after a read that emptied the socket
	backlogUntil  atomic.Int64
}

// recordBatch follows each read of the socket. Losing a concurrent update is harmless.
func (m *backlogMeter) recordBatch(now time.Duration, isFull bool) {
	switch since := time.Duration(m.nonEmptySince.Load()); {
	case !isFull:
		m.nonEmptySince.Store(0)
	case since == 0:
		m.nonEmptySince.Store(int64(now))
	case now-since >= minBacklogTime:
		m.backlogUntil.Store(int64(now + backlogLifetime))
	}
}

// annotateReply returns reply, or a copy with HasBacklog if it answers a lookup that was read during a backlog.
func (m *backlogMeter) annotateReply(receivedAt time.Duration, reply *wire.Reply) *wire.Reply {
	if !reply.Kind.IsLookup() || int64(receivedAt) >= m.backlogUntil.Load() {
		return reply
	}
	annotated := *reply
	annotated.HasBacklog = true
	return &annotated
}
