package coordinator

import (
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/rpc"
)

// server is the connection to one server and what this client has observed of it.
// Times are clock.Now values.
type server struct {
	cluster.Server
	peer *rpc.Peer

	isUnflushed    atomic.Bool // listed in batcher.unflushed
	minRoundTrip   atomic.Int64
	dissentRate    atomic.Int32 // moving average of unhelpful replies, out of dissentScale
	avoidedUntil   atomic.Int64
	nextExchangeAt atomic.Int64
	nextAuditAt    atomic.Int64

	replyCount, laggingCount              atomic.Uint64
	digestMismatchCount, falseCommitCount atomic.Uint64
}

// getQueueingDelay returns the server's round-trip time above the lowest that any call has seen.
func (s *server) getQueueingDelay() time.Duration {
	roundTrip, lowest := s.peer.Health().RoundTrip, time.Duration(s.minRoundTrip.Load())
	if lowest == 0 || roundTrip < lowest {
		s.minRoundTrip.Store(int64(roundTrip))
		return 0
	}
	return roundTrip - lowest
}

// claimInterval reports whether the time in next has come, and if so moves it interval ahead.
// Of concurrent callers, one succeeds.
func claimInterval[T ~int64](next *atomic.Int64, now, interval T) bool {
	due := next.Load()
	return int64(now) >= due && next.CompareAndSwap(due, int64(now+interval))
}
