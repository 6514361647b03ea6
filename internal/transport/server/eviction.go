package server

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/procfs"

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
	a.WriteRaw(control.AppendFrame(nil, control.KindIdle, nil))
	a.DrainAndClose(tlsconn.ErrIdle)
	if !a.IsClosed() {
		time.AfterFunc(idleCloseTimeout, a.Close)
	}
}

// evictAbove closes the longest idle connections if there are more than maxCount.
func (l *Listener) evictAbove(maxCount int) {
	for _, a := range l.removeEvictedConnections(maxCount) {
		l.Counters.EvictedCount.Add(1)
		a.closeAsIdle()
	}
}

func (l *Listener) removeEvictedConnections(maxCount int) []*acceptedConnection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) <= maxCount {
		return nil
	}
	// A connection that reads during the sort may be evicted all the same, as may one that reads just after it.
	candidates := slices.SortedFunc(maps.Keys(l.connections), func(a, b *acceptedConnection) int {
		return cmp.Compare(a.lastReadAt.Load(), b.lastReadAt.Load())
	})
	evicted := candidates[:max(len(candidates)/evictionDivisor, 1)]
	for _, a := range evicted {
		delete(l.connections, a)
	}
	return evicted
}

// GetDescriptorLimit returns the soft limit. Without procfs, connections are evicted only once accept reports EMFILE.
func GetDescriptorLimit() int {
	process, _ := procfs.Self()
	limits, err := process.Limits()
	if err != nil {
		return math.MaxInt32
	}
	return int(min(limits.OpenFiles, math.MaxInt32))
}
