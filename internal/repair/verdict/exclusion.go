package verdict

import (
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// ExcludedVersions are pending versions of one record on one server that x active members exclude.
type ExcludedVersions struct {
	Record   wire.RecordID
	Versions []wire.Version // ascending
}

// findExcludedVersions returns the pending versions of target that at least exclusionCount active members exclude.
// listings has each member's listing or nil, and entries its entry for the record or nil.
func findExcludedVersions(target *wire.ListEntry, listings []*wire.Reply, entries []*wire.ListEntry, exclusionCount int) (excluded []wire.Version) {
	for _, version := range target.Pending {
		if countExcluders(target.Record, version, listings, entries) >= exclusionCount {
			excluded = append(excluded, version)
		}
	}
	return excluded
}

func countExcluders(record wire.RecordID, version wire.Version, listings []*wire.Reply, entries []*wire.ListEntry) (excluderCount int) {
	for member, listing := range listings {
		if listing == nil || listing.State != wire.StateActive || GetListingEnd(listing).Compare(record) < 0 {
			continue
		}
		if entry := entries[member]; entry == nil || entry.State == wire.StateActive && !HoldsVersion(entry.Committed, entry.Pending, version) {
			excluderCount++
		}
	}
	return excluderCount
}

// IsOvertakenByEdit reports whether version is an excluded blind write whose completion would replace a conditional write.
func IsOvertakenByEdit(record wire.RecordID, version wire.Version, listings []*wire.Reply, entries []*wire.ListEntry, thresholds quorum.Thresholds) bool {
	editHolderCount := 0
	for _, entry := range entries[:len(listings)] {
		if entry != nil && entry.Committed.Sequence > 0 && entry.Committed.Less(version) {
			editHolderCount++
		}
	}
	return version.Sequence == 0 && editHolderCount >= thresholds.Vouch && countExcluders(record, version, listings, entries) >= thresholds.Exclusion
}
