package engine

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
)

// This file decides for whom a round waits, and for how long. It affects only speed.

const (
	// A queueing delay below minBatchDelay is ordinary jitter.
	minBatchDelay = 2 * time.Millisecond
	// maxBatchDelay bounds what the rounds add to one exchange with distant servers.
	maxBatchDelay   = 10 * time.Millisecond
	minRoundTimeout = time.Millisecond
	// maxRoundTimeout bounds a round on a local network.
	maxRoundTimeout = 100 * time.Millisecond
	// From minPipelinedCount operations, about pipelineDepth batches are in flight. Each is still large enough
	// to share its system calls, and the client and the servers work at the same time.
	minPipelinedCount = 192
	pipelineDepth     = 4

	// A server that has let maxRoundMissCount of its last eight rounds time out is not awaited for unawaitedTime.
	// Its round trips do not show that if it answers only some lookups.
	maxRoundMissCount = 3
	unawaitedTime     = 2 * time.Second
)

// recordQueueing follows the ranking of a saturated client.
func (s *scheduler) recordQueueing(r *ranking) {
	s.queueingDelay.Store(int64(r.getQueueingDelay()))
	s.roundTimeout.Store(int64(r.chooseRoundTimeout()))
}

// chooseRoundTimeout returns how long a round may stay open, or 0 for no rounds. Requests that would only wait in a queue
// may as well wait in the client, so rounds need a queue or a local network. The b slowest members have no effect on it.
func (r *ranking) chooseRoundTimeout() time.Duration {
	delay := r.getQueueingDelay()
	switch routeDelay := r.findBaseRoundTrip(r.thresholds.WriteQuorum); {
	case delay < minBatchDelay && !r.isLocal():
		return 0
	case routeDelay < max(delay/2, minFollowUpRoundTrip) && delay < slowJobTime:
		return min(max(2*r.findTimeout(r.thresholds.WriteQuorum), minRoundTimeout), maxRoundTimeout)
	default: // Such rounds end by their timeout, and an exchange waits for one at each end.
		return min(delay, maxBatchDelay) / 2
	}
}

// getRoundTimeoutLocked returns the timeout of the next round, or 0 for none.
func (s *scheduler) getRoundTimeoutLocked() time.Duration {
	timeout := cmp.Or(s.limits.RoundTimeout, time.Duration(s.roundTimeout.Load()))
	switch {
	case s.operationCount < s.limits.SaturationCount || s.engine.planner.expectsLargeValues():
		return 0
	case s.operationCount >= minPipelinedCount:
		return min(timeout, max(time.Duration(s.queueingDelay.Load())/pipelineDepth, minRoundTimeout))
	}
	return timeout
}

// findAwaitedMembers returns the members on which a plan relies. The b slowest ones never delay a round.
func (r *ranking) findAwaitedMembers(isNarrow bool) quorum.Set {
	count := r.thresholds.WriteQuorum
	if isNarrow {
		count = r.thresholds.Exclusion
	}
	return r.findFirstMembers(count)
}

func (r *ranking) findFirstMembers(count int) (members quorum.Set) {
	for _, member := range r.order[:count] {
		members.Add(int(member))
	}
	return members
}

// roundMisses is the state of one server. It belongs to the goroutine that leads the rounds.
type roundMisses struct {
	missHistory    uint8 // one bit for each round that has awaited the server
	unawaitedUntil time.Duration
}

// awaitServers makes the round wait for the lookups on which plans rely, and reports whether there are any.
func (s *scheduler) awaitServers(unflushed []*server) bool {
	now := s.engine.options.Clock.Now()
	for _, server := range unflushed {
		if server.isAwaited.Load() && now >= server.unawaitedUntil && s.round.Await(server.peer) {
			s.awaited = append(s.awaited, server)
		}
	}
	return len(s.awaited) > 0
}

// recordRoundMisses precedes the delivery of a round. If over b servers are late, the timeout was too short.
func (s *scheduler) recordRoundMisses() {
	late := slices.DeleteFunc(s.awaited, func(server *server) bool {
		server.missHistory <<= 1
		return !server.peer.IsAwaitedByRound()
	})
	s.awaited = s.awaited[:0]
	if len(late) == 0 || len(late) > s.engine.options.Store.Map().Faults {
		return
	}
	for _, server := range late {
		if server.missHistory |= 1; bits.OnesCount8(server.missHistory) >= maxRoundMissCount {
			server.unawaitedUntil = s.engine.options.Clock.Now() + unawaitedTime
		}
	}
}
