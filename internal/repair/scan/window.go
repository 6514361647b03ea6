package scan

import (
	"cmp"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

const (
	// minWindowCount records are in flight at first, and on the slowest link.
	minWindowCount = 8
	// minBatchCountPerWindow lets the downloads of some batches overlap the uploads of others.
	minBatchCountPerWindow = 4
	// targetBatchBytes leaves room for values that are larger than the recent ones.
	targetBatchBytes = wire.MaxBatchBytes / 4
	// recordOverheadBytes is what a record costs besides its payload, as in a server's limit on unsynced Stores.
	recordOverheadBytes = 256
	// maxQueueingDelay keeps the polls that share a link with the batches well within their timeout.
	maxQueueingDelay = 500 * time.Millisecond
)

// copyWindow limits the records of the batches in flight to one target. Like a congestion window, it
// doubles in each round trip until the batches queue, so it suits slow links and disks as well as fast ones.
type copyWindow struct {
	runtime     task.Runtime
	getMaxBytes func() int
	limit       int
	usedCount   int
	waiters     []task.Signal

	payloadBytes int           // a moving average
	minDuration  time.Duration // of a batch
}

func newCopyWindow(runtime task.Runtime, getMaxBytes func() int) *copyWindow {
	return &copyWindow{runtime: runtime, getMaxBytes: getMaxBytes, limit: minWindowCount}
}

func (w *copyWindow) getRecordBytes() int { return w.payloadBytes + recordOverheadBytes }

// acquire waits, in arrival order, until a batch may start, and returns its size, which is from 1 to maxCount.
func (w *copyWindow) acquire(maxCount int) int {
	signal := w.runtime.NewSignal()
	w.waiters = append(w.waiters, signal)
	task.WaitUntil(w.runtime, signal, task.NoDeadline, func() bool { return w.waiters[0] == signal && w.usedCount < w.limit })
	w.waiters = w.waiters[1:]
	count := max(1, min(maxCount, wire.MaxBatchRecordCount, w.limit/minBatchCountPerWindow, targetBatchBytes/w.getRecordBytes()))
	w.usedCount += count
	w.notifyFirstWaiter()
	return count
}

// release ends a batch of count records.
func (w *copyWindow) release(count int) {
	w.usedCount -= count
	w.notifyFirstWaiter()
}

func (w *copyWindow) notifyFirstWaiter() {
	if len(w.waiters) > 0 && w.usedCount < w.limit {
		w.waiters[0].Notify()
	}
}

// addSample adapts the limit to a batch that has copied count records with payloadBytes in all.
func (w *copyWindow) addSample(count, payloadBytes int, duration time.Duration) {
	meanBytes := payloadBytes / count
	w.payloadBytes += (meanBytes - w.payloadBytes) / 8
	w.payloadBytes = max(w.payloadBytes, meanBytes/2)
	w.minDuration = min(cmp.Or(w.minDuration, duration), duration)
	if duration <= 2*w.minDuration+maxQueueingDelay {
		w.limit += count
	} else {
		w.limit -= count
	}
	w.limit = max(minWindowCount, min(w.limit, w.getMaxBytes()/w.getRecordBytes()))
}
