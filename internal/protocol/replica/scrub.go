package replica

import (
	"sync/atomic"
	"time"
)

// scrubber is the progress of the verification of all values. Only the step that has set isRunning uses the other fields.
type scrubber struct {
	isRunning     atomic.Bool
	valueBuffer   []byte
	queue         []recordVersion
	nextPartition int
	nextAt        time.Duration // zero before the first step
}

// startScrubStep runs the step as a disk read, because its thousands of reads would keep a slow disk from being compacted.
func (r *Replica) startScrubStep(now time.Duration) {
	m := &r.scrubber
	if m.isRunning.Swap(true) {
		return
	}
	runStep := func() {
		r.scrubStep(now)
		if cap(m.valueBuffer) > maxCompactionStepBytes {
			m.valueBuffer = nil
		}
		m.isRunning.Store(false)
	}
	isDue := len(m.queue) > 0 || now >= m.nextAt
	if r.options.StartDiskRead == nil {
		runStep()
	} else if !isDue || !r.options.StartDiskRead(runStep) {
		m.isRunning.Store(false)
	}
}

// scrubStep verifies values that no client may read for years. It starts one partition
// after another, evenly spread over ScrubInterval.
func (r *Replica) scrubStep(now time.Duration) {
	m := &r.scrubber
	partitionInterval := max(r.options.ScrubInterval/time.Duration(len(r.partitions)), 1)
	if m.nextAt == 0 {
		m.nextAt = now + partitionInterval
	}
	m.nextAt = max(m.nextAt, now-r.options.ScrubInterval)
	for cost := 0; cost < maxScrubStepBytes && r.Err() == nil; {
		if len(m.queue) > 0 {
			stored := m.queue[0]
			m.queue = m.queue[1:]
			cost += entryCostBytes + int(stored.location.ValueBytes)
			if _, err := r.log.ReadPayload(&m.valueBuffer, stored.location, stored.version); err != nil {
				r.discardCorruptValue(stored, err)
			}
			continue
		}
		if now < m.nextAt {
			return
		}
		p := &r.partitions[m.nextPartition]
		m.nextPartition = (m.nextPartition + 1) % len(r.partitions)
		m.nextAt += partitionInterval
		p.mutex.Lock()
		m.queue = p.listVersions()
		p.mutex.Unlock()
	}
}
