package verdict

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// IsUndecidable reports whether a read would find no result in the replies of the members that sent listings:
// they include too few sources, or too few exclude a version that is above every vouched one.
func IsUndecidable(record wire.RecordID, listings []*wire.Reply, entries []*wire.ListEntry, rule SourceRule) bool {
	isBlocking := func(holds func(*wire.ListEntry) bool) bool {
		var excluding Tally
		holderCount := 0
		for member, listing := range listings {
			switch entry := entries[member]; {
			case entry != nil && holds(entry):
				holderCount++
			case entry != nil:
				excluding.Add(max(listing.State, entry.State), true)
			case listing != nil && GetListingEnd(listing).Compare(record) >= 0:
				excluding.Add(listing.State, true)
			}
		}
		return holderCount < rule.Vouch && !rule.IsEnough(excluding)
	}
	highestVouched := slices.MaxFunc(append(FindVouchedVersions(entries, rule.Vouch), wire.Version{}), wire.Version.Compare)
	isBlockingVersion := func(version wire.Version) bool {
		return highestVouched.Less(version) && isBlocking(func(entry *wire.ListEntry) bool { return HoldsVersion(entry.Committed, entry.Pending, version) })
	}
	return isBlocking(func(*wire.ListEntry) bool { return false }) || slices.ContainsFunc(entries, func(entry *wire.ListEntry) bool {
		return entry != nil && (isBlockingVersion(entry.Committed) || slices.ContainsFunc(entry.Pending, isBlockingVersion))
	})
}
