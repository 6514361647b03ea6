package admission

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// reportLifetime is how long a report describes the present.
	reportLifetime = time.Second
	// noQueueingDelay is the report of an empty queue, since 0 means that there is no measurement.
	noQueueingDelay = time.Microsecond
)

// report is the queueing delay that one request carried.
type report struct {
	receivedAt, queueingDelay time.Duration
	client                    uint32
}

func (r report) isRecent(now time.Duration) bool {
	return r.queueingDelay != 0 && now-r.receivedAt <= reportLifetime
}

// latestReports holds the latest reports of two different clients.
type latestReports struct {
	updatedAt         atomic.Int64
	isLatestCongested atomic.Bool

	mutex            sync.Mutex
	latest, previous report
}

// addReport ignores a report without a measurement, and one within minReportInterval of the last
// unless it contradicts that one's congestion. It returns false then.
func (l *latestReports) addReport(added report) bool {
	isContradiction := added.queueingDelay <= delayThreshold && l.isLatestCongested.Load()
	if added.queueingDelay == 0 || (added.receivedAt-time.Duration(l.updatedAt.Load()) < minReportInterval && !isContradiction) {
		return false
	}
	l.isLatestCongested.Store(added.queueingDelay > refusalThreshold)
	l.updatedAt.Store(int64(added.receivedAt))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if added.client != l.latest.client {
		l.previous = l.latest
	}
	l.latest = added
	return true
}

// getOtherClientsDelay returns the shortest recent delay of the clients other than client, or 0.
func (l *latestReports) getOtherClientsDelay(now time.Duration, client uint32) (delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, candidate := range [...]report{l.latest, l.previous} {
		if candidate.client != client && candidate.isRecent(now) {
			delay = min(cmp.Or(delay, candidate.queueingDelay), candidate.queueingDelay)
		}
	}
	return delay
}
