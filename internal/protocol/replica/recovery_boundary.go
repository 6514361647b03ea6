package replica

import (
	"fmt"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/storage"
)

// A segment from before a recovery has valid checksums in the directory that replaced its own. Its versions
// may have been dropped, and checkMinEpoch sees only the manifest. This file detects such a segment.

// recoveryBoundary is the end of the log when the directory got its first map of a recovery. Every later value has at least Epoch.
type recoveryBoundary struct {
	Epoch uint64
	End   storage.Location
	// Fingerprints is Log.GetFingerprints at End, without the segments that have had an unreadable tail. Only the last boundary has it.
	Fingerprints map[uint32]uint64 `json:",omitempty"`
}

// addRecoveryBoundary precedes the saving of clusterMap. No entry may be appended under an earlier map afterwards.
func (r *Replica) addRecoveryBoundary(clusterMap *cluster.Map) {
	last := r.getLastBoundary()
	if last.Epoch >= clusterMap.Recovery.RecoveredEpoch {
		return
	}
	_ = r.recordFailure(r.log.Sync()) // The fingerprints include buffered entries. After a failure no metadata is saved.
	last.Fingerprints = nil
	r.recoveryBoundaries = append(r.recoveryBoundaries, recoveryBoundary{clusterMap.Epoch, r.log.GetEnd(), r.log.GetFingerprints()})
	r.deleteFingerprintsOfTails()
}

// getLastBoundary returns a zero boundary if there is none.
func (r *Replica) getLastBoundary() *recoveryBoundary {
	if count := len(r.recoveryBoundaries); count > 0 {
		return &r.recoveryBoundaries[count-1]
	}
	return &recoveryBoundary{}
}

// deleteFingerprintsOfTails exempts the segments with an unreadable tail, of which a later opening may replay more or fewer entries.
func (r *Replica) deleteFingerprintsOfTails() {
	for _, start := range r.discards.unreadableTails {
		delete(r.getLastBoundary().Fingerprints, start.Segment)
	}
}

// addFingerprint adds entry to its segment's sum in replayed, if it is a value before the last boundary.
func (r *Replica) addFingerprint(replayed map[uint32]uint64, entry *storage.Entry) {
	if entry.Kind.HasValue() && entry.Location.IsBefore(r.getLastBoundary().End) {
		replayed[entry.Location.Segment] += entry.GetFingerprint()
	}
}

// checkFingerprints fails if a segment has other values before the last boundary than it had then. It adds such segments to oldSegments.
func (r *Replica) checkFingerprints(replayed map[uint32]uint64, unreadableTails []storage.Location) (err error) {
	expected := r.getLastBoundary().Fingerprints
	for _, segment := range slices.Sorted(maps.Keys(expected)) {
		hasTail := slices.ContainsFunc(unreadableTails, func(start storage.Location) bool { return start.Segment == segment })
		if replayed[segment] == expected[segment] || hasTail || !r.log.HasSegment(segment) || slices.Contains(r.oldSegments, segment) {
			continue
		}
		r.oldSegments = append(r.oldSegments, segment)
		err = fmt.Errorf("%w: segment %d is a copy from before a recovery: its fingerprint is %x, expected %x",
			storage.ErrCorrupt, segment, replayed[segment], expected[segment])
	}
	return err
}

// checkEntryEpoch fails if this directory cannot have appended entry. Compaction keeps the epoch of an entry without a value.
// It adds the segment to oldSegments, so that the openings after the repair accept it.
func (r *Replica) checkEntryEpoch(entry *storage.Entry) error {
	if slices.Contains(r.oldSegments, entry.Location.Segment) {
		return nil
	}
	for _, boundary := range r.recoveryBoundaries {
		if entry.Epoch < boundary.Epoch && entry.Kind.HasValue() && !entry.Location.IsBefore(boundary.End) {
			r.oldSegments = append(r.oldSegments, entry.Location.Segment)
			return fmt.Errorf("%w: segment %d is a copy from before a recovery: its entry at offset %d has epoch %d, expected at least %d",
				storage.ErrCorrupt, entry.Location.Segment, entry.Location.Offset, entry.Epoch, boundary.Epoch)
		}
	}
	return nil
}
