package replica

import (
	"fmt"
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
}

// addRecoveryBoundary precedes the saving of clusterMap. No entry may be appended under an earlier map afterwards.
func (r *Replica) addRecoveryBoundary(clusterMap *cluster.Map) {
	var lastEpoch uint64
	if count := len(r.recoveryBoundaries); count > 0 {
		lastEpoch = r.recoveryBoundaries[count-1].Epoch
	}
	if lastEpoch < clusterMap.Recovery.RecoveredEpoch {
		r.recoveryBoundaries = append(r.recoveryBoundaries, recoveryBoundary{clusterMap.Epoch, r.log.GetEnd()})
	}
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
