package storage

import (
	"bytes"
	"cmp"
	"io/fs"
	"sync/atomic"
	"time"
)

// Compaction alone would keep a released value for as long as its segment is mostly live. So that an erased value
// leaves the disk, each segment also has a window in every purgePeriod, in which any released value makes it due.
// The windows depend only on the wall clock, so a restart delays none of them. A segment whose window has ended
// during an outage or a lack of space stays due, also after a restart. See journal/erasure.md.
const (
	purgePeriod = 6 * 24 * time.Hour
	purgeWindow = 24 * time.Hour
	// minPurgeAge keeps the copies in a new segment from being copied again at once.
	minPurgeAge = time.Hour

	// PurgeDeadline is how long the files may hold a released value, if the server is down for less than a day at a time.
	PurgeDeadline = purgePeriod + purgeWindow
)

// A server that was down releases an erased value only once repair has brought it the tombstone. So the windows that
// it has missed in an outage of over purgeWindow stay open until the first of these delays, and count again after each.
var purgeRecheckDelays = []time.Duration{time.Hour, 6 * time.Hour, 24 * time.Hour}

// outage is the period before the log was opened.
type outage struct {
	startedAt, endedAt time.Time
	recheckDelays      []time.Duration // those of purgeRecheckDelays that are yet to pass
}

// purgeRequestDelay lets one compaction serve all the tombstones that repair brings to a server.
const purgeRequestDelay = time.Hour

// purgeRequest is the state of RequestPurge.
type purgeRequest struct {
	isNew atomic.Bool
	dueAt time.Time // zero without a request; guarded by manifestMutex
}

// RequestPurge has every segment with a released value compacted after purgeRequestDelay. It takes no lock.
func (l *Log) RequestPurge() { l.purgeRequest.isNew.Store(true) }

// applyPurgeRequest makes each segment's last window count as missed. The caller holds manifestMutex.
func (l *Log) applyPurgeRequest(now time.Time) {
	request := &l.purgeRequest
	if request.dueAt.IsZero() && request.isNew.Swap(false) {
		request.dueAt = now.Add(purgeRequestDelay)
	}
	if request.dueAt.IsZero() || now.Before(request.dueAt) {
		return
	}
	request.dueAt = time.Time{}
	for _, s := range *l.segments.Load() {
		s.purgeCheckedAt = now.Add(-PurgeDeadline)
	}
}

// This side file has the time before which every due purge has been done.
//
//	format version(4) Unix time in seconds(8) checksum(4)
const (
	purgeFileName      = "PURGED"
	purgeFormatVersion = 1
	// purgeSaveInterval bounds the windows that a restart repeats.
	purgeSaveInterval = 10 * time.Minute
)

// goldenRatioMultiplier spreads consecutive numbers evenly over the range of a uint64.
const goldenRatioMultiplier = 0x9e3779b97f4a7c15

// isPurgeDue reports whether s must be compacted at now, whatever its live share. The caller holds manifestMutex.
func (l *Log) isPurgeDue(s *segment, now time.Time) bool {
	if s.knownSince.IsZero() {
		s.knownSince = now
	}
	s.purgeCheckedAt = cmp.Or(s.purgeCheckedAt, now)
	s.awaitsPurge = s.awaitsPurge || (s.releasedBytes.Load() > 0 && !now.IsZero() && l.hasReachedPurgeWindow(s, now))
	if !s.awaitsPurge && len(l.outage.recheckDelays) < len(purgeRecheckDelays) {
		s.purgeCheckedAt = now
	}
	return s.awaitsPurge
}

// recheckMissedWindows also covers the segments to which compaction has copied values since. The caller holds manifestMutex.
func (l *Log) recheckMissedWindows(now time.Time) {
	o := &l.outage
	for ; len(o.recheckDelays) > 0 && now.Sub(o.endedAt) >= o.recheckDelays[0]; o.recheckDelays = o.recheckDelays[1:] {
		for _, s := range *l.segments.Load() {
			s.purgeCheckedAt = o.startedAt
		}
	}
}

// hasReachedPurgeWindow reports whether s is in its window, or one has ended since s.purgeCheckedAt.
func (l *Log) hasReachedPurgeWindow(s *segment, now time.Time) bool {
	// The directory's ID keeps the members of a group from compacting at the same time.
	fraction := float64((l.manifest.directoryID+uint64(s.number))*goldenRatioMultiplier) / (1 << 64)
	offset := time.Duration(fraction * float64(purgePeriod))
	phase := time.Duration(now.Add(offset).UnixNano()) % purgePeriod
	isInWindow := phase < purgeWindow && now.Sub(s.knownSince) >= minPurgeAge
	hasMissedWindow := now.Sub(s.purgeCheckedAt) > (phase+purgePeriod-purgeWindow)%purgePeriod // the time since the last window's end
	return isInWindow || hasMissedWindow
}

func encodePurgeTime(at time.Time) []byte {
	data := byteOrder.AppendUint64(byteOrder.AppendUint32(nil, purgeFormatVersion), uint64(at.Unix()))
	return byteOrder.AppendUint32(data, computeChecksum(data))
}

// readPurgeTime returns the zero time if the file is missing or damaged.
func (l *Log) readPurgeTime() time.Time {
	data, _ := l.ReadSideFile(purgeFileName)
	if len(data) != len(encodePurgeTime(time.Time{})) {
		return time.Time{}
	}
	if at := time.Unix(int64(byteOrder.Uint64(data[4:])), 0); bytes.Equal(data, encodePurgeTime(at)) {
		return at
	}
	return time.Time{}
}

// savePurgeTime saves the earliest purgeCheckedAt once that has changed by purgeSaveInterval.
// The caller holds manifestMutex, or is Start.
func (l *Log) savePurgeTime() {
	earliest := l.getWallTime()
	if len(l.outage.recheckDelays) > 0 {
		earliest = l.outage.startedAt
	}
	if dueAt := l.purgeRequest.dueAt; !dueAt.IsZero() && dueAt.Add(-PurgeDeadline).Before(earliest) {
		earliest = dueAt.Add(-PurgeDeadline) // A restart then keeps the request.
	}
	for _, s := range *l.segments.Load() {
		if !s.purgeCheckedAt.IsZero() && s.purgeCheckedAt.Before(earliest) {
			earliest = s.purgeCheckedAt
		}
	}
	if earliest.Sub(l.savedPurgeTime).Abs() < purgeSaveInterval || l.head.verifyLink() != nil {
		return
	}
	l.savedPurgeTime = earliest
	// A failure, as on a full disk, leaves an earlier time or none.
	_ = l.SaveSideFile(purgeFileName, encodePurgeTime(earliest))
}

// estimateLastPurgeCheck takes the saved time, or the last write to any segment if that is earlier.
func (l *Log) estimateLastPurgeCheck() {
	var modifiedAt time.Time
	for _, s := range *l.segments.Load() {
		if file, isOSFile := s.file.(interface{ Stat() (fs.FileInfo, error) }); isOSFile {
			if info, err := file.Stat(); err == nil && info.ModTime().After(modifiedAt) {
				modifiedAt = info.ModTime()
			}
		}
	}
	if l.options.Now != nil {
		l.savedPurgeTime = l.readPurgeTime()
	}
	checkedAt := modifiedAt
	if !l.savedPurgeTime.IsZero() && (modifiedAt.IsZero() || l.savedPurgeTime.Before(modifiedAt)) {
		checkedAt = l.savedPurgeTime
	}
	for _, s := range *l.segments.Load() {
		s.purgeCheckedAt = checkedAt
	}
	if now := l.getWallTime(); !checkedAt.IsZero() && now.Sub(checkedAt) > purgeWindow {
		l.outage = outage{checkedAt, now, purgeRecheckDelays}
	}
}

// getWallTime returns the zero time without Options.Now, and no purge is then due.
func (l *Log) getWallTime() time.Time {
	if l.options.Now == nil {
		return time.Time{}
	}
	return l.options.Now()
}
