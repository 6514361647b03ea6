package storage

import (
	"cmp"
	"slices"
)

// A disk is exhausted if most of the manifest's reserve is gone. Another program can cause that, and so could the
// compaction of release 0.7.0. The log then copies no value, and only deletes the segments that have no live one.

// maxDroppedIndexCount bounds the redundancy that the log gives up, in case another program takes all that it frees.
const maxDroppedIndexCount = 4

// isExhausted takes the free bytes at PriorityMaintenance. The caller holds manifestMutex.
func (l *Log) isExhausted(freeBytes int64) bool { return freeBytes < -l.getManifestReserve()/2 }

// canDeleteOnExhaustedDisk reports whether s has no live value, and the disk has space for a new manifest and for
// copies of all commit entries of s. The caller holds manifestMutex.
func (l *Log) canDeleteOnExhaustedDisk(s *segment, freeBytes int64) bool {
	neededBytes := 2 * (l.getManifestBytes() + 2*blockBytes)
	if !s.isDrained {
		neededBytes += 2 * s.indexBytes.Load()
	}
	return s.hasNoLiveValue() && freeBytes+l.getManifestReserve() >= neededBytes
}

func (s *segment) hasNoLiveValue() bool {
	return s.isSealed && s.lengthWithTail == 0 && s.liveBytes.Load() <= 0
}

// dropIndexFile frees space on an exhausted disk that has too little to delete a segment without live values.
// An index file only repeats the headers in its segment, and compaction takes a segment without one first.
// The caller holds manifestMutex.
func (l *Log) dropIndexFile() error {
	freeBytes, segments := l.getMaintenanceBytes(), *l.segments.Load()
	canDelete := func(s *segment) bool { return l.canDeleteOnExhaustedDisk(s, freeBytes) }
	if !l.isExhausted(freeBytes) || !slices.ContainsFunc(segments, (*segment).hasNoLiveValue) || slices.ContainsFunc(segments, canDelete) {
		return nil
	}
	segments = slices.DeleteFunc(slices.Clone(segments), func(s *segment) bool { return !s.isSealed || s.lengthWithTail != 0 })
	slices.SortStableFunc(segments, func(a, b *segment) int { return cmp.Compare(a.liveBytes.Load(), b.liveBytes.Load()) })
	for _, s := range segments[:min(len(segments), maxDroppedIndexCount)] {
		// The index file of a damaged segment may have the only copy of an entry.
		if s.isDamaged.Load() || !s.isIntactWithoutIndex() {
			continue
		}
		s.isDamaged.Store(true)
		// A failure frees nothing, and the next call takes the next segment.
		_ = l.fileSystem.Remove(formatFileName(s.number, indexSuffix))
		return l.measureSpace()
	}
	return nil
}

// isIntactWithoutIndex reads the whole segment, and marks it as damaged unless that yields every entry.
func (s *segment) isIntactWithoutIndex() bool {
	data, hasReadError, err := readBlocks(s.file, new([]byte))
	length := s.length.Load()
	if err == nil && !hasReadError && len(data) >= int(length) {
		scan := scanner{segmentNumber: s.number, data: data[:length]}
		if contents := scan.scanBatches(); contents.length == length && contents.loss == nil {
			return true
		}
	}
	s.isDamaged.Store(true)
	return false
}
