package storage

import "time"

// Compaction alone would keep a released value for as long as its segment is mostly live. So that an erased value
// leaves the disk, each segment also has a window in every purgePeriod, in which any released value makes it due.
// The windows depend only on the wall clock, so a restart delays none of them. See journal/erasure.md.
const (
	purgePeriod = 6 * 24 * time.Hour
	purgeWindow = 24 * time.Hour
	// minPurgeAge keeps the copies in a new segment from being copied again at once.
	minPurgeAge = time.Hour

	// PurgeDeadline is how long the files may hold a released value, if the server is down for less than a day at a time.
	PurgeDeadline = purgePeriod + purgeWindow
)

// goldenRatioMultiplier spreads consecutive numbers evenly over the range of a uint64.
const goldenRatioMultiplier = 0x9e3779b97f4a7c15

// isPurgeDue reports whether s must be compacted at now, whatever its live share. The caller holds manifestMutex.
func (l *Log) isPurgeDue(s *segment, now time.Time) bool {
	if s.knownSince.IsZero() {
		s.knownSince = now
	}
	if s.releasedBytes.Load() == 0 || now.Sub(s.knownSince) < minPurgeAge {
		return false
	}
	// The directory's ID keeps the members of a group from compacting at the same time.
	fraction := float64((l.manifest.directoryID+uint64(s.number))*goldenRatioMultiplier) / (1 << 64)
	offset := time.Duration(fraction * float64(purgePeriod))
	return time.Duration(now.Add(offset).UnixNano())%purgePeriod < purgeWindow
}

// getWallTime returns the zero time without Options.Now, and no purge is then due.
func (l *Log) getWallTime() time.Time {
	if l.options.Now == nil {
		return time.Time{}
	}
	return l.options.Now()
}
