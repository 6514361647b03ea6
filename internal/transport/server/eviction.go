package server

import (
	"cmp"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

const (
	// evictionDivisor sets the share of the connections that one eviction closes, which amortizes its sort.
	evictionDivisor = 64
	// idleCloseTimeout frees the descriptor of a client that does not read the idle frame.
	idleCloseTimeout = time.Second
)

// closeAsIdle tells the client why the connection ends, so that it does not reconnect without demand.
func (a *acceptedConnection) closeAsIdle() {
	a.DrainAndClose(tlsconn.ErrIdle, control.AppendFrame(nil, control.KindIdle, nil))
	if !a.IsClosed() {
		time.AfterFunc(idleCloseTimeout, a.Close)
	}
}

// evictAbove closes idle connections if there are more than maxCount.
func (l *Listener) evictAbove(maxCount int) {
	evicted := l.removeEvictedConnections(maxCount)
	l.Counters.EvictedCount.Add(uint64(len(evicted)))
	for _, candidate := range evicted {
		candidate.connection.closeAsIdle()
	}
}

type evictionCandidate struct {
	connection *acceptedConnection
	idleTime   time.Duration
}

func (l *Listener) removeEvictedConnections(maxCount int) []evictionCandidate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) <= maxCount {
		return nil
	}
	now, candidates := clock.Now(), make([]evictionCandidate, 0, len(l.connections))
	for a := range l.connections {
		candidates = append(candidates, evictionCandidate{a, a.getIdleTime(now)})
	}
	slices.SortFunc(candidates, func(a, b evictionCandidate) int { return cmp.Compare(b.idleTime, a.idleTime) })
	evicted := candidates[:max(len(candidates)/evictionDivisor, 1)]
	for _, candidate := range evicted {
		delete(l.connections, candidate.connection)
	}
	return evicted
}
