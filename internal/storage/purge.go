package storage

import (
	"cmp"
	"time"
)

// Compaction alone would keep a released value for as long as its segment is mostly live. So that an erased value
// leaves the disk, each segment also has a window in every purgePeriod, in which any released value makes it due.
// The windows depend only on the wall clock, so a restart delays none of them. A segment whose window has ended
// during an outage or a lack of space stays due. See journal/erasure.md.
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
	uncheckedTime := now.Sub(cmp.Or(s.purgeCheckedAt, now))
	s.purgeCheckedAt = now
	if s.releasedBytes.Load() == 0 || now.IsZero() {
		return false
	}
	// The directory's ID keeps the members of a group from compacting at the same time.
	fraction := float64((l.manifest.directoryID+uint64(s.number))*goldenRatioMultiplier) / (1 << 64)
	offset := time.Duration(fraction * float64(purgePeriod))
	phase := time.Duration(now.Add(offset).UnixNano()) % purgePeriod
	isInWindow := phase < purgeWindow && now.Sub(s.knownSince) >= minPurgeAge
	hasMissedWindow := uncheckedTime > (phase+purgePeriod-purgeWindow)%purgePeriod // the time since the last window's end
	s.awaitsPurge = s.awaitsPurge || isInWindow || hasMissedWindow
	return s.awaitsPurge
}

// estimateLastPurgeCheck takes the last write to any segment for the end of the previous run.
func (l *Log) estimateLastPurgeCheck() {
	var modifiedAt time.Time
	for _, s := range *l.segments.Load() {
		if file, isOSFile := s.file.(osFile); isOSFile {
			if info, err := file.Stat(); err == nil && info.ModTime().After(modifiedAt) {
				modifiedAt = info.ModTime()
			}
		}
	}
	for _, s := range *l.segments.Load() {
		s.purgeCheckedAt = modifiedAt
	}
}

// getWallTime returns the zero time without Options.Now, and no purge is then due.
func (l *Log) getWallTime() time.Time {
	if l.options.Now == nil {
		return time.Time{}
	}
	return l.options.Now()
}
