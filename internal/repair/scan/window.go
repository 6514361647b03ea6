package scan

import (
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
	// targetQueueingDelay is what a large window may add to the requests of clients that share a link, a CPU or a disk with it.
	targetQueueingDelay = 10 * time.Millisecond
	// On a long route that fraction of the round trip replaces it, because the delay there varies more without the window.
	roundTripDelayDivisor = 4
	// A window of smallWindowCount records may add twice as much, and a smaller one more. So windows
	// that share a bottleneck converge to one size, and a queue that others cause starves none.
	smallWindowCount = 128
	// maxUploadDelay bounds the queue at the target's disk. It is long because the duration of an fsync varies.
	maxUploadDelay = 500 * time.Millisecond
)

// copyWindow limits the records of the batches in flight to one target. Like a congestion window, it
// doubles in each round trip until the batches queue, so it suits slow links and disks as well as fast ones.
type copyWindow struct {
	runtime     task.Runtime
	getMaxBytes func() int
	limit       int
	usedCount   int
	waiters     []task.Signal

	payloadBytes int // a moving average
	// idleUploadDuration is that of the last batch that ended under the smallest limit, and so without a queue.
	// The minimum of all batches would not do, because a target that has the copies already answers without an fsync.
	idleUploadDuration time.Duration
	idleQueueingDelay  time.Duration // of the same batch; it is not the window's own
}

func newCopyWindow(runtime task.Runtime, getMaxBytes func() int) *copyWindow {
	return &copyWindow{runtime: runtime, getMaxBytes: getMaxBytes, limit: minWindowCount}
}

// InheritWindow lets c start at the rate that previous, which has just copied to the same target, has reached.
func (c *Copier) InheritWindow(previous *Copier) {
	own, inherited := c.batches.window, previous.batches.window
	own.limit = inherited.limit
	own.payloadBytes = inherited.payloadBytes
	own.idleUploadDuration, own.idleQueueingDelay = inherited.idleUploadDuration, inherited.idleQueueingDelay
}

func (w *copyWindow) getRecordBytes() int { return w.payloadBytes + recordOverheadBytes }

func (w *copyWindow) getBatchLimit() int {
	return max(1, min(wire.MaxBatchRecordCount, w.limit/minBatchCountPerWindow, targetBatchBytes/w.getRecordBytes()))
}

// acquire waits, in arrival order, until a batch may start, and returns its size, which is from 1 to maxCount.
func (w *copyWindow) acquire(maxCount int) int {
	signal := w.runtime.NewSignal()
	w.waiters = append(w.waiters, signal)
	task.WaitUntil(w.runtime, signal, task.NoDeadline, func() bool { return w.waiters[0] == signal && w.usedCount < w.limit })
	w.waiters = w.waiters[1:]
	count := min(maxCount, w.getBatchLimit())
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

// batchSample describes a batch that has succeeded.
type batchSample struct {
	recordCount, payloadBytes     int
	queueingDelay, uploadDuration time.Duration
	minRoundTrip                  time.Duration // to the nearest server, so that no liar can raise it
}

// addSample raises the limit unless the batch has queued, and at most halves it in a round trip.
func (w *copyWindow) addSample(sample batchSample) {
	meanBytes := sample.payloadBytes / sample.recordCount
	w.payloadBytes += (meanBytes - w.payloadBytes) / 8
	w.payloadBytes = max(w.payloadBytes, meanBytes/2)
	if w.limit == minWindowCount {
		w.idleUploadDuration, w.idleQueueingDelay = sample.uploadDuration, sample.queueingDelay
	}
	addedDelay := sample.queueingDelay - w.idleQueueingDelay
	baseDelay := max(targetQueueingDelay, sample.minRoundTrip/roundTripDelayDivisor)
	allowedDelay := baseDelay + baseDelay*smallWindowCount/time.Duration(w.limit)
	// An upload may also wait for an fsync that began before it.
	if addedDelay > allowedDelay || sample.uploadDuration > 2*w.idleUploadDuration+maxUploadDelay {
		w.limit -= (sample.recordCount + 1) / 2
	} else if addedDelay <= allowedDelay/2 {
		w.limit += sample.recordCount
	}
	w.limit = max(minWindowCount, min(w.limit, w.getMaxBytes()/w.getRecordBytes()))
}
