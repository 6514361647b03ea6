package admission

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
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
	window     [windowSampleCount]uint16 // a ring of buckets
	totalCount uint64
}

func drawSampleCount(byteCount int) int {
	return min((byteCount+requestOverheadBytes+rand.IntN(bytesPerSample))/bytesPerSample, maxSamplesPerRequest)
}

func (u *usage) addSamples(flow uint32, count int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for range count {
		sample := &u.window[u.totalCount%windowSampleCount]
		if u.totalCount++; u.totalCount > windowSampleCount {
			u.sampleCounts[*sample].Add(-1)
		}
		*sample = uint16(flow % bucketCount)
		u.sampleCounts[*sample].Add(1)
	}
}

func (u *usage) isDominant(flow uint32) bool {
	return u.sampleCounts[flow%bucketCount].Load() > dominantSampleCount
}
