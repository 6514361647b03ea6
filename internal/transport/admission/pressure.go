package admission

import (
	"sync/atomic"
	"time"
)

const (
	// riseTime is how long the level takes from 0 to 1 if every report exceeds the threshold, and back if none does.
	riseTime = 500 * time.Millisecond
	// A report stands for the time since the previous one, but at most for maxReportWeight.
	maxReportWeight = 50 * time.Millisecond
	// minReportInterval keeps the cores of a busy server from writing one cache line for every request.
	minReportInterval = time.Millisecond
)

// pressure is an integral controller. Its level, from 0 to 1, is the strength of a measure against congestion,
// and settles where the median report equals the threshold. A minority of clients on slow links does not raise it.
// Time without reports counts as time without congestion, so the level never outlasts its cause.
type pressure struct {
	level      atomic.Int64 // a time.Duration, out of riseTime
	reportedAt atomic.Int64
}

// addReport ignores a queueingDelay of 0, which means that the client has no recent measurement.
// It returns the time that the report stands for, or 0 if it was ignored.
func (p *pressure) addReport(now, queueingDelay, threshold time.Duration) (weight time.Duration) {
	previous := p.reportedAt.Load()
	elapsed := now - time.Duration(previous)
	if queueingDelay == 0 || elapsed < minReportInterval || !p.reportedAt.CompareAndSwap(previous, int64(now)) {
		return 0
	}
	weight = min(elapsed, maxReportWeight)
	change := weight
	if queueingDelay <= threshold {
		change = -change
	}
	p.level.Store(int64(min(max(p.getDecayedLevel(elapsed)+change, 0), riseTime)))
	return weight
}

func (p *pressure) getDecayedLevel(elapsed time.Duration) time.Duration {
	return max(time.Duration(p.level.Load())-max(elapsed-maxReportWeight, 0), 0)
}

func (p *pressure) getLevel(now time.Duration) float64 {
	return float64(p.getDecayedLevel(now-time.Duration(p.reportedAt.Load()))) / float64(riseTime)
}
