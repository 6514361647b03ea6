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

	payloadBytes int // a moving average
	// idleUploadDuration is that of the last batch that ended under the smallest limit, and so without a queue.
	// The minimum of all batches would not do, because a target that has the copies already answers without an fsync.
	idleUploadDuration time.Duration
}

func newCopyWindow(runtime task.Runtime, getMaxBytes func() int) *copyWindow {
	return &copyWindow{runtime: runtime, getMaxBytes: getMaxBytes, limit: minWindowCount}
}

// InheritWindow lets c start at the rate that previous, which has just copied to the same target, has reached.
func (c *Copier) InheritWindow(previous *Copier) {
	own, inherited := c.batches.window, previous.batches.window
	own.limit = inherited.limit
	own.payloadBytes = inherited.payloadBytes
	own.idleUploadDuration = inherited.idleUploadDuration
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
	recordCount, payloadBytes int
	// downloadDelay is the duration of the download beyond the shortest round trip.
	downloadDelay, uploadDuration time.Duration
}

// addSample raises the limit unless the batch has queued.
func (w *copyWindow) addSample(sample batchSample) {
	meanBytes := sample.payloadBytes / sample.recordCount
	w.payloadBytes += (meanBytes - w.payloadBytes) / 8
	w.payloadBytes = max(w.payloadBytes, meanBytes/2)
	if w.limit == minWindowCount {
		w.idleUploadDuration = sample.uploadDuration
	}
	// An upload may also wait for an fsync that began before it.
	if sample.downloadDelay+sample.uploadDuration <= 2*w.idleUploadDuration+maxQueueingDelay {
		w.limit += sample.recordCount
	} else {
		w.limit -= sample.recordCount
	}
	w.limit = max(minWindowCount, min(w.limit, w.getMaxBytes()/w.getRecordBytes()))
}
