// Package verdict decides, from the summaries and listings of a group, whether a server is current,
// which records it must get, and which are undecided. It does no I/O.
package verdict

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Tally counts the sources of one partition or record. An incomplete member is never a source.
type Tally struct {
	ActiveCount     int // active sources that agree with the target
	RecoveringCount int // recovering sources that agree with the target
	DifferingCount  int
}

// Add counts a member in state, if that state is one of a source.
func (t *Tally) Add(state wire.State, agrees bool) {
	switch {
	case state != wire.StateActive && state != wire.StateRecovering:
	case !agrees:
		t.DifferingCount++
	case state == wire.StateActive:
		t.ActiveCount++
	default:
		t.RecoveringCount++
	}
}

// SourceRule says how many sources prove that a target misses no completed write.
type SourceRule struct {
	quorum.Thresholds
	// AllowsRecovering also accepts x+1 sources that are active or recovering, unless more than b differ.
	// The extra source masks one old disk on top of b Byzantine servers.
	AllowsRecovering bool
	// IsCatchUp also finds undecidable records, and checks the versions that an incomplete target has committed.
	// Its copy may be older than its membership, so a recovery in which it had no part may have dropped them.
	IsCatchUp bool
	// FollowsRecovery makes a catch-up check the pending versions too. Without a recovery, none has been dropped.
	FollowsRecovery bool
}

// IsEnough reports whether the sources of t that agree with the target prove it current.
func (r SourceRule) IsEnough(t Tally) bool {
	if !r.AllowsRecovering || t.DifferingCount > r.Faults {
		t.RecoveringCount = 0
	}
	return r.HasEnoughSources(t.ActiveCount, t.RecoveringCount)
}

// Covers reports whether target holds, or has committed past, every version in source.
// A completed write that source took part in is then safe on target.
func Covers(target, source *wire.ListEntry) bool {
	if target.Committed.Less(source.Committed) {
		return false
	}
	for _, version := range source.Pending {
		if !HoldsVersion(target.Committed, target.Pending, version) {
			return false
		}
	}
	return true
}

// HoldsVersion reports whether a server with the given state does not exclude version.
func HoldsVersion(committed wire.Version, pending []wire.Version, version wire.Version) bool {
	if !committed.Less(version) {
		return true
	}
	_, isPending := slices.BinarySearchFunc(pending, version, wire.Version.Compare)
	return isPending
}

// FindVouchedVersions returns, in ascending order, the nonzero versions that at least voteCount of entries list.
func FindVouchedVersions(entries []*wire.ListEntry, voteCount int) []wire.Version {
	var listed, vouched []wire.Version
	for _, entry := range entries {
		if entry != nil {
			listed = append(append(listed, entry.Committed), entry.Pending...)
		}
	}
	slices.SortFunc(listed, wire.Version.Compare)
	for index := voteCount - 1; index < len(listed); index++ {
		if version := listed[index]; version == listed[index-voteCount+1] && !version.IsZero() {
			vouched = append(vouched, version)
		}
	}
	return slices.Compact(vouched)
}

// ListVersions returns the nonzero committed version of entry, and its highest pendingCount pending versions.
func ListVersions(entry *wire.ListEntry, pendingCount int) []wire.Version {
	if entry == nil {
		return nil
	}
	versions := append([]wire.Version{entry.Committed}, entry.Pending[max(0, len(entry.Pending)-pendingCount):]...)
	return slices.DeleteFunc(versions, wire.Version.IsZero)
}
