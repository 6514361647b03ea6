package storage

import "errors"

// Freeing space needs space: compaction copies a segment's live values before it deletes the segment.
// So the log divides the end of the disk into reserves, and a write may use only those of its priority.
//
//	| used | writes | repairs | deletions | commit entries and the largest segment | manifest |

// Priority says which reserves a write may use.
type Priority int

// The priorities, ascending.
const (
	PriorityWrite       Priority = iota // new data
	PriorityRepair                      // a value that a read or a catch-up waits for
	PriorityDeletion                    // a value that replaces a much larger one
	PriorityMaintenance                 // commit entries and compaction
)

// The results of CheckSpace.
var (
	ErrDiskFull         = errors.New("the disk is full")
	ErrCompactionBehind = errors.New("the log is at its size limit")
)

// Pressure says how close the log is to refusing new data.
type Pressure int

// The levels of pressure.
const (
	PressureNone Pressure = iota
	PressureLow           // compaction starts early
	PressureHigh          // the caller should also release superseded values early
)

const (
	// lowPressureSegmentCount of the smallest segments must fit, or else there is pressure.
	lowPressureSegmentCount = 4
	// minSlackBytes is the least that the size limit exceeds twice the live data, so that a small log can absorb a burst.
	minSlackBytes = 64 << 20
	// minWriteBytes are admitted after each Maintain even above the size limit. Deleted partitions can put
	// the log far above it, and writes then only slow down, to less than the compaction steps free.
	minWriteBytes = 256 << 10
	// The allowance for retained values falls by at most one byte for every allowanceDecayDivisor that are written.
	// Releasing those values frees no space until their segments are compacted, so it must not lower the limit at once.
	allowanceDecayDivisor = 4
	// maxInFlightBytes holds the write-backs of 32 MiB of concurrent writes that all passed their Query before the disk filled.
	// That reserve takes at most half of the disk, and none of its first minUsableBytes.
	maxInFlightBytes = 64 << 20
	minUsableBytes   = 3 * minSegmentBytes
)

// space holds the limits as values of appendedBytes, so that they stay exact between measurements. Log.appendMutex guards it.
type space struct {
	appendedBytes int64 // Log.writtenBytes, plus the bytes that are not written yet
	diskEnd       int64 // leaves only the manifest's reserve
	sizeLimitEnd  int64 // makes the log 2.5 times its live data, plus the retained values up to that data's size
	// retainedAllowance is the part of that limit for the retained values, as of the Log.writtenBytes in measuredAt.
	retainedAllowance, measuredAt int64

	maxLiveBytes int64 // of any sealed segment
	// The compacted segments that are not deleted yet have these sizes. A retained value can keep one for seconds.
	drainedBytes, drainedLiveBytes int64
	reserveBytes                   int64 // between one priority and the next
	inFlightBytes                  int64 // added to the reserve for repairs
}

// measureSpace updates the limits. The caller holds manifestMutex.
func (l *Log) measureSpace() error {
	writtenBytes := l.writtenBytes.Load() // It is read first, so that a concurrent write counts twice rather than not at all.
	availableBytes, err := l.fileSystem.GetAvailableBytes()
	if err != nil {
		return l.recordFailure(err)
	}
	var totalBytes, liveBytes, maxLiveBytes, drainedBytes, drainedLiveBytes int64
	for _, s := range *l.segments.Load() {
		totalBytes, liveBytes = totalBytes+s.getDiskBytes(), liveBytes+s.liveBytes.Load()
		if s.isDrained {
			drainedBytes += s.getDiskBytes()
			drainedLiveBytes += s.liveBytes.Load()
		} else if s.isSealed {
			maxLiveBytes = max(maxLiveBytes, s.liveBytes.Load())
		}
	}
	liveBytes -= l.retainedBytes
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	s := &l.space
	s.retainedAllowance = max(l.retainedBytes, s.retainedAllowance-(writtenBytes-s.measuredAt)/allowanceDecayDivisor)
	s.measuredAt = writtenBytes
	// Without a cap on the retained values, a burst of overwrites would raise the limit as fast as it fills the log.
	s.retainedAllowance = min(s.retainedAllowance, max(liveBytes, minSlackBytes))
	sizeLimit := 2*liveBytes + max(liveBytes/2, minSlackBytes) + s.retainedAllowance
	// 1% holds the tombstones that make 2% of the log garbage, which the highest of maxLiveShares needs.
	s.maxLiveBytes, s.reserveBytes = maxLiveBytes, totalBytes/100+int64(min(2*l.getMinSegmentBytes(), 1<<20))
	s.drainedBytes, s.drainedLiveBytes = drainedBytes, drainedLiveBytes
	capacityBytes := totalBytes + availableBytes
	s.inFlightBytes = min(maxInFlightBytes, capacityBytes/2, max(capacityBytes-minUsableBytes, 0))
	s.diskEnd = writtenBytes + availableBytes - l.getManifestReserve()
	s.sizeLimitEnd = max(writtenBytes+sizeLimit-totalBytes, min(s.sizeLimitEnd, s.appendedBytes)+minWriteBytes)
	return nil
}

// getManifestReserve is twice what a rotation needs: both copies of the manifest, and some blocks. The caller holds manifestMutex.
func (l *Log) getManifestReserve() int64 {
	return 4 * (l.getManifestBytes() + int64(min(l.getMinSegmentBytes(), preallocationBytes)))
}

func (l *Log) getManifestBytes() int64 {
	return int64(len(l.manifest.metadata) + 8*len(l.manifest.segments))
}

// getCompactionReserve covers the copies that the current compaction has yet to make, and the next one's, which
// may use the space of the segments that are deleted before it. The caller holds appendMutex.
func (l *Log) getCompactionReserve() int64 {
	s := &l.space
	return s.drainedLiveBytes + max(max(s.maxLiveBytes, l.head.liveBytes.Load())-s.drainedBytes, 0)
}

// getMaintenanceBytes returns the free bytes at PriorityMaintenance.
func (l *Log) getMaintenanceBytes() int64 {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	return l.getFreeBytes(PriorityMaintenance)
}

// getFreeBytes may be negative. The caller holds appendMutex.
func (l *Log) getFreeBytes(priority Priority) int64 {
	freeBytes := l.space.diskEnd - l.space.appendedBytes
	if priority < PriorityMaintenance {
		freeBytes -= l.getCompactionReserve() + int64(PriorityMaintenance-priority)*l.space.reserveBytes
	}
	if priority == PriorityWrite {
		freeBytes -= l.space.inFlightBytes
	}
	return freeBytes
}

// getMaxValueBytes may be negative. The caller holds appendMutex.
func (l *Log) getMaxValueBytes(priority Priority) int64 {
	maxCost := l.getFreeBytes(priority)
	if priority < PriorityMaintenance {
		maxCost /= 2 // The value may also enlarge the largest segment.
		// The head nears its limit only while no file can be created.
		maxCost = min(maxCost, maxSegmentLength/2-int64(l.batchOffset))
	}
	return maxCost - Location{Segment: 1}.GetCost()
}

// GetMaxValueBytes returns the size above which CheckSpace returns ErrDiskFull. It may be negative.
func (l *Log) GetMaxValueBytes(priority Priority) int64 {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	return l.getMaxValueBytes(priority)
}

// CheckSpace returns nil if a value of valueBytes may be appended now.
func (l *Log) CheckSpace(valueBytes int, priority Priority) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	switch {
	case int64(valueBytes) > l.getMaxValueBytes(priority):
		return ErrDiskFull
	case priority == PriorityWrite && l.space.appendedBytes >= l.space.sizeLimitEnd:
		return ErrCompactionBehind
	// Reads wait for the write-backs of the values that only some members have admitted.
	case priority < PriorityMaintenance && l.space.appendedBytes >= l.space.sizeLimitEnd+l.space.reserveBytes:
		return ErrCompactionBehind
	}
	return nil
}

// GetPressure compares the space that is left for new data with what a few segments need. The retained values are
// the last seconds' overwrites, so half of their allowance gives compaction the same time at any rate of writes.
func (l *Log) GetPressure() Pressure {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	return l.getPressureAt(min(l.getFreeBytes(PriorityWrite), l.getBytesBelowSizeLimit()))
}

// getBytesBelowSizeLimit requires appendMutex.
func (l *Log) getBytesBelowSizeLimit() int64 {
	return l.space.sizeLimitEnd - l.space.appendedBytes - l.space.retainedAllowance/2
}

func (l *Log) getPressureAt(remainingBytes int64) Pressure {
	switch segmentCount := remainingBytes / int64(l.getMinSegmentBytes()); {
	case segmentCount < lowPressureSegmentCount/2:
		return PressureHigh
	case segmentCount < lowPressureSegmentCount:
		return PressureLow
	}
	return PressureNone
}

// HasSpaceForMetadata reports whether most of the manifest's reserve is free. Only another program can use it up.
func (l *Log) HasSpaceForMetadata() bool {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	return l.getFreeBytes(PriorityMaintenance) >= -l.getManifestReserve()/4
}
