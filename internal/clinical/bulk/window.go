package bulk

import (
	"context"
	"sync"
	"time"
)

const (
	// minWindowSize is the number of tasks with which a taskWindow starts.
	minWindowSize = 16
	// maxQueueDelay is how much longer than twice the fastest read a read may take without showing congestion.
	maxQueueDelay = 200 * time.Millisecond
	// growthDivisor sets the growth of a window that has shrunk before, in each period that it takes to notice congestion.
	growthDivisor = 8
)

// taskWindow adapts the number of tasks in flight to the latency of their reads. A link with a short
// queue drops the replies that exceed its rate, and their retries would then starve every request.
type taskWindow struct {
	maxSize  int
	released chan struct{} // wakes one waiting caller of acquireSlot

	mutex               sync.Mutex
	size, taskCount     int
	minLatency          time.Duration
	shrunkAt, resizedAt time.Time // zero until the first slow read
}

type windowKey struct{}

// withTaskWindow returns a new window, and a context whose reads adapt it.
func withTaskWindow(ctx context.Context, maxSize int) (context.Context, *taskWindow) {
	w := &taskWindow{maxSize: maxSize, released: make(chan struct{}, 1), size: min(minWindowSize, maxSize), minLatency: time.Hour}
	return context.WithValue(ctx, windowKey{}, w), w
}

// getWindowSize returns DefaultConcurrency if ctx has no window.
func getWindowSize(ctx context.Context) int {
	w, hasWindow := ctx.Value(windowKey{}).(*taskWindow)
	if !hasWindow {
		return DefaultConcurrency
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.size
}

// recordReadLatency passes the duration of a read to the window of ctx, if it has one.
func recordReadLatency(ctx context.Context, startedAt time.Time) {
	if w, hasWindow := ctx.Value(windowKey{}).(*taskWindow); hasWindow {
		w.addSample(startedAt, true)
	}
}

// recordPrepareLatency is recordReadLatency for a Prepare, which never shrinks the window.
// It needs q replies, so it is also slow when a few servers are, on a link that is not congested.
func recordPrepareLatency(ctx context.Context, startedAt time.Time) {
	if w, hasWindow := ctx.Value(windowKey{}).(*taskWindow); hasWindow {
		w.addSample(startedAt, false)
	}
}

func (w *taskWindow) addSample(startedAt time.Time, mayShrink bool) {
	latency := time.Since(startedAt)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.minLatency = min(w.minLatency, latency)
	switch now, maxLatency := time.Now(), 2*w.minLatency+maxQueueDelay; {
	case startedAt.Before(w.shrunkAt): // the read ran in a larger window
	case latency > maxLatency && !mayShrink:
	case latency > maxLatency:
		w.size, w.shrunkAt, w.resizedAt = max(w.size/2, minWindowSize), now, now
	case 2*w.taskCount < w.size: // an unused window proves nothing
	case w.shrunkAt.IsZero():
		w.size++
	case now.Sub(w.resizedAt) > maxLatency:
		w.size, w.resizedAt = w.size+w.size/growthDivisor, now
	}
	w.size = min(w.size, w.maxSize)
}

func (w *taskWindow) acquireSlot(ctx context.Context) error {
	for !w.addTasks(1) {
		select {
		case <-w.released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (w *taskWindow) releaseSlot() { w.addTasks(-1) }

// addTasks returns false, without a change, if count is positive and the window is full.
func (w *taskWindow) addTasks(count int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if count > 0 && w.taskCount >= w.size {
		return false
	}
	if w.taskCount += count; w.taskCount < w.size {
		select {
		case w.released <- struct{}{}:
		default:
		}
	}
	return true
}
