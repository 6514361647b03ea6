package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// requestOverheadBytes stands for a request's packet headers and its CPU time.
	requestOverheadBytes = 256
	// One sample is drawn for every bytesPerSample on average, and the last windowSampleCount are kept.
	bytesPerSample    = 8 << 10
	windowSampleCount = 256
	// maxSamplesPerRequest keeps a few large values from making their flow dominant.
	maxSamplesPerRequest = 16
	// A flow is dominant while it has over a quarter of the window, so no measure takes it below that share.
	dominantSampleCount = windowSampleCount / 4
	// bucketCount makes it rare that another flow is mistaken for a dominant one.
	bucketCount = 1 << 14
)

// usage estimates each flow's share of the recent traffic by sampling bytes, so most requests write nothing.
type usage struct {
	sampleCounts [bucketCount]atomic.Int32

	mutex      sync.Mutex
	window     [windowSampleCount]uint16        // a ring of buckets
	sampledAt  [windowSampleCount]time.Duration // parallel to window
	totalCount uint64
}

func drawSampleCount(byteCount int, random uint64) int {
	return min((byteCount+requestOverheadBytes+int(random%bytesPerSample))/bytesPerSample, maxSamplesPerRequest)
}

func (u *usage) addSamples(now time.Duration, flow uint32, count int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for range count {
		sample := &u.window[u.totalCount%windowSampleCount]
		u.sampledAt[u.totalCount%windowSampleCount] = now
		if u.totalCount++; u.totalCount > windowSampleCount {
			u.sampleCounts[*sample].Add(-1)
		}
		*sample = uint16(flow % bucketCount)
		u.sampleCounts[*sample].Add(1)
	}
}

// getBytesPerSecond returns the rate of all flows together over the window.
func (u *usage) getBytesPerSecond(now time.Duration) float64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	count := min(u.totalCount, windowSampleCount)
	oldestAt := u.sampledAt[(u.totalCount-count)%windowSampleCount]
	return float64(count*bytesPerSample) / max(now-oldestAt, time.Microsecond).Seconds()
}

func (u *usage) isDominant(flow uint32) bool {
	return u.sampleCounts[flow%bucketCount].Load() > dominantSampleCount
}
