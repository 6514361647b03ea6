package transport

import (
	"cmp"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clock"
)

const (
	// evictionDivisor sets the share of the connections that one eviction closes, which amortizes its sort.
	evictionDivisor = 64
	// Round-trip times are clamped to this range for getEvictionScore.
	minWeightedRoundTrip = 2 * time.Millisecond
	maxWeightedRoundTrip = 40 * time.Millisecond
	// busyIdleTime is the idle time below which a connection is evicted last, however near its client is.
	busyIdleTime = 2 * time.Second
)

// getEvictionScore is highest for the connection to close first. A reconnect may cost round trips,
// and those of distant clients set the tail latency, so they keep an idle connection for longer.
// See journal/connections.md.
func getEvictionScore(idleTime, roundTrip time.Duration) float64 {
	roundTrip = min(max(roundTrip, minWeightedRoundTrip), maxWeightedRoundTrip)
	if idleTime < busyIdleTime {
		roundTrip = maxWeightedRoundTrip
	}
	return idleTime.Seconds() / (roundTrip.Seconds() * roundTrip.Seconds())
}

// evictAbove closes idle connections if there are more than maxCount.
func (l *Listener) evictAbove(maxCount int) {
	evicted := l.removeEvictedConnections(maxCount)
	l.counters.evictedCount.Add(uint64(len(evicted)))
	for _, candidate := range evicted {
		candidate.connection.detach()
	}
}

type evictionCandidate struct {
	connection *acceptedConnection
	score      float64
}

func (l *Listener) removeEvictedConnections(maxCount int) []evictionCandidate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) <= maxCount {
		return nil
	}
	now, candidates := clock.Now(), make([]evictionCandidate, 0, len(l.connections))
	for a := range l.connections {
		candidates = append(candidates, evictionCandidate{a, getEvictionScore(a.getIdleTime(now), a.roundTrip)})
	}
	slices.SortFunc(candidates, func(a, b evictionCandidate) int { return cmp.Compare(b.score, a.score) })
	evicted := candidates[:max(len(candidates)/evictionDivisor, 1)]
	for _, candidate := range evicted {
		delete(l.connections, candidate.connection)
	}
	return evicted
}
