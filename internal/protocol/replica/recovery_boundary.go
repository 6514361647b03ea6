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

// recoveryBoundary describes the log when the directory got the map of its last recovery, or last detected such a segment.
// Every value from End on has at least Epoch.
type recoveryBoundary struct {
	Epoch uint64
	End   storage.Location
	// Fingerprints is Log.GetFingerprints at End, without the segments that have had an unreadable tail.
	Fingerprints map[uint32]uint64 `json:",omitempty"`
}

// addRecoveryBoundary precedes the saving of clusterMap. No entry may be appended under an earlier map afterwards.
func (r *Replica) addRecoveryBoundary(clusterMap *cluster.Map) {
	if r.recoveryBoundary.Epoch < clusterMap.Recovery.RecoveredEpoch {
		r.setRecoveryBoundary(clusterMap.Epoch)
	}
}

// setRecoveryBoundary makes later openings accept the current values of the log, and no others with an epoch below epoch.
func (r *Replica) setRecoveryBoundary(epoch uint64) {
	_ = r.recordFailure(r.log.Sync()) // The fingerprints include buffered entries. After a failure no metadata is saved.
	r.recoveryBoundary = recoveryBoundary{epoch, r.log.GetEnd(), r.log.GetFingerprints()}
	r.deleteFingerprintsOfTails()
}

// deleteFingerprintsOfTails exempts the segments with an unreadable tail, of which a later opening may replay more or fewer entries.
func (r *Replica) deleteFingerprintsOfTails() {
	for _, start := range r.discards.unreadableTails {
		delete(r.recoveryBoundary.Fingerprints, start.Segment)
	}
}

// addFingerprint adds entry to its segment's sum in replayed, if it is a value before the boundary.
func (r *Replica) addFingerprint(replayed map[uint32]uint64, entry *storage.Entry) {
	if entry.Kind.HasValue() && entry.Location.IsBefore(r.recoveryBoundary.End) {
		replayed[entry.Location.Segment] += entry.GetFingerprint()
	}
}

// checkFingerprints fails if a segment has other values before the boundary than it had then.
func (r *Replica) checkFingerprints(replayed map[uint32]uint64, unreadableTails []storage.Location) error {
	expected := r.recoveryBoundary.Fingerprints
	for _, segment := range slices.Sorted(maps.Keys(expected)) {
		hasTail := slices.ContainsFunc(unreadableTails, func(start storage.Location) bool { return start.Segment == segment })
		if replayed[segment] == expected[segment] || hasTail || !r.log.HasSegment(segment) {
			continue
		}
		return fmt.Errorf("%w: segment %d is a copy from before a recovery: its fingerprint is %x, expected %x",
			storage.ErrCorrupt, segment, replayed[segment], expected[segment])
	}
	return nil
}

// checkEntryEpoch fails if this directory cannot have appended entry. Compaction keeps the epoch of an entry without a value.
func (r *Replica) checkEntryEpoch(entry *storage.Entry) error {
	if boundary := &r.recoveryBoundary; entry.Epoch < boundary.Epoch && entry.Kind.HasValue() && !entry.Location.IsBefore(boundary.End) {
		return fmt.Errorf("%w: segment %d is a copy from before a recovery: its entry at offset %d has epoch %d, expected at least %d",
			storage.ErrCorrupt, entry.Location.Segment, entry.Location.Offset, entry.Epoch, boundary.Epoch)
	}
	return nil
}
