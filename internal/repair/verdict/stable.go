package verdict

import (
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// StableCopy is a version that a target may get without a read (docs/recovery.md).
type StableCopy struct {
	// Version is nil if the listings show no such version. It points into one of them.
	Version *wire.Version
	Holders quorum.Set // the active members that list Version as committed
}

// findStableCopy returns the highest version that b+1 active members list as committed, provided that rule accepts
// the target once it has committed that version too. One of those members is correct, so the version is chosen.
func findStableCopy(record wire.RecordID, target *wire.ListEntry, listings []*wire.Reply, entries []*wire.ListEntry, rule SourceRule) StableCopy {
	var highest StableCopy
	var counted quorum.Set
	for member, entry := range entries[:rule.GroupSize] {
		if entry == nil || counted.Contains(member) {
			continue
		}
		holders := findActiveCommitters(&entry.Committed, listings, entries[:rule.GroupSize])
		counted |= holders
		if holders.Len() >= rule.Vouch && (highest.Version == nil || highest.Version.Less(entry.Committed)) {
			highest = StableCopy{&entry.Committed, holders}
		}
	}
	if highest.Version == nil || !target.Committed.Less(*highest.Version) {
		return StableCopy{}
	}
	updated := &wire.ListEntry{Committed: *highest.Version, Pending: target.Pending}
	if !rule.IsEnough(countSources(record, updated, listings[:rule.GroupSize], entries)) {
		return StableCopy{}
	}
	return highest
}

func findActiveCommitters(version *wire.Version, listings []*wire.Reply, entries []*wire.ListEntry) (committers quorum.Set) {
	for member, entry := range entries {
		if entry != nil && max(listings[member].State, entry.State) == wire.StateActive && entry.Committed == *version {
			committers.Add(member)
		}
	}
	return committers
}
