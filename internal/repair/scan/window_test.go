package scan

import (
	"testing"
	"time"
)

// runWindow ends batchCount batches of the size that the window allows, and returns its limit.
func runWindow(batchCount int, getUploadDuration func(batchIndex, limit int) time.Duration) int {
	w := newCopyWindow(nil, func() int { return maxWindowBytes })
	for index := range batchCount {
		count := w.getBatchLimit()
		w.addSample(batchSample{recordCount: count, payloadBytes: count * 2048, uploadDuration: getUploadDuration(index, w.limit)})
	}
	return w.limit
}

func TestWindowGrowsOnASlowDiskThatSkipsSomeSyncs(t *testing.T) {
	limit := runWindow(200, func(batchIndex, _ int) time.Duration {
		if batchIndex%10 == 0 {
			return 5 * time.Millisecond
		}
		return 700 * time.Millisecond
	})
	if expected := maxWindowBytes / (2048 + recordOverheadBytes); limit < expected {
		t.Errorf("the limit is %d, expected %d", limit, expected)
	}
}

func TestWindowKeepsTheQueueOfASlowDiskShort(t *testing.T) {
	const timePerRecord = 2 * time.Millisecond
	limit := runWindow(1000, func(_, limit int) time.Duration { return time.Duration(limit) * timePerRecord })
	if delay := time.Duration(limit) * timePerRecord; delay < maxUploadDelay/2 || delay > 2*maxUploadDelay {
		t.Errorf("the limit of %d records queues for %v, expected about %v", limit, delay, maxUploadDelay)
	}
}

// slow-refill: other load delays every second request by a third of the round trip.
func TestWindowGrowsDespiteOtherLoadOnALongRoute(t *testing.T) {
	w := newCopyWindow(nil, func() int { return maxWindowBytes })
	for index := range 200 {
		count, queueingDelay := w.getBatchLimit(), time.Duration(index%2)*100*time.Millisecond
		w.addSample(batchSample{recordCount: count, payloadBytes: count * 2048, queueingDelay: queueingDelay, minRoundTrip: 300 * time.Millisecond})
	}
	if w.limit < DefaultPageSize {
		t.Errorf("the limit is %d, expected at least %d", w.limit, DefaultPageSize)
	}
}
