package storage

import (
	"cmp"
	"slices"
)

// A segment is an eighth of the live data, within these limits. A
// small server then wastes little space, and a large one has few files.
const (
	minSegmentBytes = 8 << 20
	maxSegmentBytes = 64 << 20
)

func (l *Log) getMinSegmentBytes() int { return cmp.Or(l.fixedSegmentBytes, minSegmentBytes) }

// maintenancePlan is the background work that is due.
type maintenancePlan struct {
	rotatesHead bool
	unused      []*segment // drained, with every value released
	victim      *segment   // the next to compact
}

// planMaintenance compacts the emptiest segment while the log is more than twice as large
// as its live data. Compaction then copies at most one byte for each byte that it frees.
// The caller holds manifestMutex.
func (l *Log) planMaintenance() (plan maintenancePlan) {
	segments := *l.segments.Load()
	var totalBytes, liveBytes int64
	var emptiest *segment
	lowestLiveShare := 0.5
	for _, s := range segments {
		length, live := int64(s.length.Load()), s.liveBytes.Load()
		if s.isDrained {
			if live <= 0 {
				plan.unused = append(plan.unused, s)
			}
			continue
		}
		totalBytes, liveBytes = totalBytes+length, liveBytes+live
		if liveShare := float64(live) / float64(length+1); s.isSealed && liveShare < lowestLiveShare {
			emptiest, lowestLiveShare = s, liveShare
		}
		if s.isSealed && s.isDamaged.Load() {
			plan.victim = s
		}
	}
	if plan.victim == nil && totalBytes > 2*liveBytes+int64(l.getMinSegmentBytes()) {
		plan.victim = emptiest
	}
	head := segments[len(segments)-1]
	segmentBytes := cmp.Or(int64(l.fixedSegmentBytes), min(max(liveBytes/8, minSegmentBytes), maxSegmentBytes))
	plan.rotatesHead = int64(head.length.Load()) >= segmentBytes || head.isDamaged.Load()
	return plan
}

// NeedsMaintenance reports whether Maintain has work to do.
func (l *Log) NeedsMaintenance() bool {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	plan := l.planMaintenance()
	return plan.rotatesHead || len(plan.unused) > 0 || plan.victim != nil
}

// Maintain rotates and deletes segments, and returns the entries of the next segment to compact. Before it calls
// Maintain again, the caller must append and sync copies of those that it still needs, and release the originals.
func (l *Log) Maintain() ([]Entry, error) {
	if err := l.guardTail(true); err != nil {
		return nil, err
	}
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	plan := l.planMaintenance()
	if plan.rotatesHead {
		if err := l.rotateHead(); err != nil {
			return nil, err
		}
	}
	if len(plan.unused) > 0 {
		if err := l.deleteSegments(plan.unused); err != nil {
			return nil, err
		}
	}
	if plan.victim == nil {
		return nil, nil
	}
	return l.drainSegment(plan.victim)
}

// rotateHead prepares the next segment without syncMutex, so that group commit continues meanwhile.
func (l *Log) rotateHead() error {
	next, err := l.addSegment()
	if err != nil {
		return err
	}
	// Growing the index would copy megabytes during a group commit.
	nextIndex := make([]byte, 0, l.previousIndexBytes*9/8)
	l.syncMutex.Lock()
	l.appendMutex.Lock()
	previous, batch := l.head, l.takeBatch()
	l.head, l.batchOffset = next, 0
	l.appendMutex.Unlock()
	err = l.writeBatch(previous, batch)
	index := l.headIndex
	l.headIndex, l.allocatedEnd = nextIndex, 0
	l.syncMutex.Unlock()
	if err != nil {
		return err
	}
	l.previousIndexBytes = len(index)
	previous.isSealed = true // the next manifest records its length
	previous.writeIndexFile(l.fileSystem, index)
	return l.recordFailure(previous.file.Truncate(int64(previous.length.Load())))
}

func (l *Log) drainSegment(s *segment) ([]Entry, error) {
	contents, _, err := s.readContents(l.fileSystem, s.length.Load(), new([]byte))
	if err := cmp.Or(err, contents.loss); err != nil {
		return nil, l.recordFailure(err)
	}
	entries := make([]Entry, 0, len(contents.index)/entryHeaderBytes)
	visitIndexEntries(contents.index, s.number, func(entry Entry) { entries = append(entries, entry) })
	s.isDrained = true
	return entries, nil
}

func (l *Log) deleteSegments(unused []*segment) error {
	// The commits that superseded their values may still be buffered.
	if err := l.Sync(); err != nil {
		return err
	}
	remaining := slices.DeleteFunc(slices.Clone(*l.segments.Load()), func(s *segment) bool { return slices.Contains(unused, s) })
	if err := l.saveSegments(remaining); err != nil {
		return err
	}
	for _, s := range unused {
		// The next Start removes any file that remains.
		_ = s.file.Close()
		_ = l.fileSystem.Remove(formatFileName(s.number, indexSuffix))
		_ = l.fileSystem.Remove(formatFileName(s.number, segmentSuffix))
	}
	return nil
}
