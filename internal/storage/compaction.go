package storage

import (
	"cmp"
	"errors"
	"slices"
)

// A segment is an eighth of the live data, within these limits. A
// small server then wastes little space, and a large one has few files.
const (
	minSegmentBytes = 8 << 20
	maxSegmentBytes = 64 << 20
)

func (l *Log) getMinSegmentBytes() int { return cmp.Or(l.options.SegmentBytes, minSegmentBytes) }

// A segment is compacted only if its live share is below the limit for the disk's pressure.
// With enough free space, compaction copies at most one byte for each byte that it frees.
var maxLiveShares = [...]float64{PressureNone: 0.5, PressureLow: 0.75, PressureHigh: 0.98}

// maintenancePlan is the background work that is due.
type maintenancePlan struct {
	rotatesHead bool
	unused      []*segment // drained, with every value released
	victim      *segment   // the next to compact
}

// planMaintenance compacts a damaged segment, or else the emptiest one while the log is more than twice
// as large as its live data or space is short, or else one whose purge is due. The caller holds manifestMutex.
func (l *Log) planMaintenance() (plan maintenancePlan) {
	l.appendMutex.Lock()
	freeBytes, freeWriteBytes := l.getFreeBytes(PriorityMaintenance), l.getFreeBytes(PriorityWrite)
	// The compacted segments count as deleted here. Each compaction would otherwise add to the pressure, and cause the next.
	pressure := l.getPressureAt(min(freeWriteBytes, l.getBytesBelowSizeLimit()+l.space.drainedBytes))
	l.appendMutex.Unlock()
	if l.isExhausted(freeBytes) {
		return l.planDeletions(freeBytes)
	}
	diskPressure := l.getPressureAt(freeWriteBytes)
	// The reserve covers one segment. Beside one that is not deleted yet, a compaction may use only spare space.
	maxCopiedBytes := freeBytes
	if slices.ContainsFunc(*l.segments.Load(), func(s *segment) bool { return s.isDrained }) {
		maxCopiedBytes = freeWriteBytes - lowPressureSegmentCount*int64(l.getMinSegmentBytes())
	}
	var totalBytes, liveBytes int64
	var emptiest, purged *segment
	now := l.getWallTime()
	l.recheckMissedWindows(now)
	l.applyPurgeRequest(now)
	lowestLiveShare := maxLiveShares[diskPressure]
	for _, s := range *l.segments.Load() {
		diskBytes, live := s.getDiskBytes(), s.liveBytes.Load()
		if s.isDrained {
			if live <= 0 {
				plan.unused = append(plan.unused, s)
			}
			continue
		}
		totalBytes, liveBytes = totalBytes+diskBytes, liveBytes+live
		isPurgeDue := l.isPurgeDue(s, now)
		if !s.isSealed || s.lengthWithTail != 0 || live > max(maxCopiedBytes, 0) {
			continue
		}
		if liveShare := float64(live+s.copiedCommitBytes.Load()) / float64(max(diskBytes, live+s.releasedBytes.Load(), 1)); liveShare < lowestLiveShare {
			emptiest, lowestLiveShare = s, liveShare
		}
		if s.isDamaged.Load() {
			plan.victim = s
		}
		if isPurgeDue {
			purged = s
		}
	}
	minBytes := int64(l.getMinSegmentBytes())
	if pressure > PressureNone || lowestLiveShare < maxLiveShares[PressureNone] && totalBytes > 2*liveBytes+minBytes {
		plan.victim = cmp.Or(plan.victim, emptiest)
	}
	plan.victim = cmp.Or(plan.victim, purged)
	segmentBytes := cmp.Or(int64(l.options.SegmentBytes), min(max((liveBytes-l.retainedBytes)/8, minSegmentBytes), maxSegmentBytes))
	hasGarbageOnlyInHead := emptiest == nil && l.head.releasedBytes.Load() > max(l.head.getDiskBytes(), minBytes)/32
	plan.rotatesHead = int64(l.head.length.Load()) >= segmentBytes || l.head.isDamaged.Load() || diskPressure == PressureHigh && hasGarbageOnlyInHead
	plan.rotatesHead = plan.rotatesHead || l.isPurgeDue(l.head, now)
	return plan
}

// planDeletions is planMaintenance for an exhausted disk.
func (l *Log) planDeletions(freeBytes int64) (plan maintenancePlan) {
	for _, s := range *l.segments.Load() {
		switch {
		case !l.canDeleteOnExhaustedDisk(s, freeBytes):
		case s.isDrained:
			plan.unused = append(plan.unused, s)
		default:
			plan.victim = cmp.Or(plan.victim, s)
		}
	}
	return plan
}

// NeedsMaintenance reports whether Maintain or DrainSegment has work to do.
func (l *Log) NeedsMaintenance() bool {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	plan := l.planMaintenance()
	return plan.rotatesHead || len(plan.unused) > 0 || plan.victim != nil
}

// Maintain syncs the index file, measures the free space, and starts a new segment when that is due.
// retainedBytes is the cost of the values that are superseded but not yet released.
func (l *Log) Maintain(retainedBytes int64) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if err := l.syncIndex(); err != nil {
		return err
	}
	l.retainedBytes = retainedBytes
	l.savePurgeTime()
	if err := l.measureSpace(); err != nil {
		return err
	}
	if err := l.dropIndexFile(); err != nil || !l.planMaintenance().rotatesHead {
		return err
	}
	return l.recordFailure(l.rotateHead())
}

// rotateHead prepares the next segment without syncMutex, so that group commit continues meanwhile.
func (l *Log) rotateHead() error {
	if err := l.head.verifyLink(); err != nil {
		return err
	}
	next, nextIndexFile, err := l.addSegment(false)
	if err != nil {
		return err
	}
	previous, previousIndexFile := l.head, l.indexFile
	defer previousIndexFile.Close()
	l.syncMutex.Lock()
	l.appendMutex.Lock()
	batch := l.takeBatch()
	l.head, l.batchOffset = next, emptyBatchBytes
	l.space.maxLiveBytes = max(l.space.maxLiveBytes, previous.liveBytes.Load())
	l.appendMutex.Unlock()
	err = l.writeBatch(previous, batch)
	l.indexFile, l.syncedIndexBytes, l.allocatedEnd = nextIndexFile, next.indexBytes.Load(), emptyBatchBytes
	l.syncMutex.Unlock()
	if err == nil {
		err = errors.Join(previousIndexFile.Sync(), previous.file.Truncate(int64(previous.length.Load())))
	}
	if err != nil {
		return err
	}
	previous.isSealed = true
	return l.saveSegments(*l.segments.Load())
}

// DrainSegment deletes the segments that are compacted, and returns the entries of the next one to compact. Before
// the next call, the caller must append copies of those that it still needs, sync the values, and release the originals.
func (l *Log) DrainSegment() ([]Entry, error) {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if unused := l.planMaintenance().unused; len(unused) > 0 {
		if err := l.deleteSegments(unused); err != nil {
			return nil, err
		}
	}
	s := l.planMaintenance().victim
	if s == nil {
		return nil, nil
	}
	if err := l.saveStagedMetadata(); err != nil { // It must be durable before the copies advance the position.
		return nil, err
	}
	contents, err := s.readContents(l.fileSystem, s.length.Load(), new([]byte))
	if err := cmp.Or(err, contents.loss); err != nil {
		return nil, l.recordFailure(err)
	}
	s.isDrained = true
	return slices.AppendSeq(make([]Entry, 0, len(contents.index)/entryHeaderBytes), decodeEntries(contents.index, s.number)), nil
}

// CopyCommit appends a commit entry for the version of entry, which DrainSegment returned. The copy
// keeps the original epoch. It counts as live, or else compaction would copy it again and again.
func (l *Log) CopyCommit(entry Entry) {
	entry.Kind = KindCommit
	l.appendLiveCopy(entry)
}

// CopyRemoval is CopyCommit for a removal entry. It does nothing if no older segment remains that may have the removed value.
func (l *Log) CopyRemoval(entry Entry) {
	if slices.ContainsFunc(*l.segments.Load(), func(s *segment) bool { return s.number < entry.Location.Segment }) {
		l.appendLiveCopy(entry)
	}
}

func (l *Log) appendLiveCopy(entry Entry) {
	location := l.Append(entry, Payload{})
	l.findSegment(location.Segment).copiedCommitBytes.Add(location.GetCost())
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
	return l.measureSpace()
}
