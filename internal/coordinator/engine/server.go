package engine

import (
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

// server is the peer of one server and what this client has observed of it.
// Times are values of the engine's clock.
type server struct {
	cluster.Server
	peer *rpc.Peer
	// These belong to the goroutine that leads the rounds.
	frames rpc.Frames
	roundMisses

	isUnflushed           atomic.Bool  // listed in scheduler.unflushed
	isAwaited             atomic.Bool  // a plan relies on its unflushed lookups
	missScore             atomic.Int32 // see recordMisses
	unsentAccusationCount atomic.Int32
	exclusionCount        atomic.Int32
	excludedUntil         atomic.Int64 // set when the server is proven to have lied
	nextExchangeAt        atomic.Int64
	nextAuditAt           atomic.Int64

	replyCount, laggingCount atomic.Uint64
	forgeryCounts            [len(wire.ForgeryCounts{})]atomic.Uint64
	forgeryEpoch             atomic.Uint64 // of the map at the last proof
}

// condition is what the planner knows of one server.
type condition struct {
	rpc.Health
	excludedUntil time.Duration
	missScore     int32
	isUploading   bool // see rpc.Peer.IsUploading
}

func (s *server) getCondition() condition {
	return condition{s.peer.Health(), time.Duration(s.excludedUntil.Load()), s.missScore.Load(), s.peer.IsUploading()}
}

// claimInterval reports whether the time in next has come, and if so moves it interval ahead.
// Of concurrent callers, one succeeds.
func claimInterval(next *atomic.Int64, now, interval time.Duration) bool {
	due := next.Load()
	return int64(now) >= due && next.CompareAndSwap(due, int64(now+interval))
}
