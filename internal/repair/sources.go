package repair

import (
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// tally counts the sources of one partition or record. An incomplete member is never a source.
type tally struct {
	activeCount     int // active sources that agree with the target
	recoveringCount int // recovering sources that agree with the target
	differingCount  int
}

func (t *tally) add(state wire.State, agrees bool) {
	switch {
	case state != wire.StateActive && state != wire.StateRecovering:
	case !agrees:
		t.differingCount++
	case state == wire.StateActive:
		t.activeCount++
	default:
		t.recoveringCount++
	}
}

// sourceRule says how many sources prove that a target misses no completed write.
type sourceRule struct {
	quorum.Thresholds
	// allowsRecovering also accepts x+1 sources that are active or recovering, unless more than b differ.
	// The extra source masks one old disk on top of b Byzantine servers.
	allowsRecovering bool
	// isCatchUp also finds undecidable records, and checks the versions that an incomplete target has committed.
	// Its copy may be older than its membership, so a recovery in which it had no part may have dropped them.
	isCatchUp bool
	// followsRecovery makes a catch-up check the pending versions too. Without a recovery, none has been dropped.
	followsRecovery bool
}

func (r sourceRule) isEnough(t tally) bool {
	if !r.allowsRecovering || t.differingCount > r.Faults {
		t.recoveringCount = 0
	}
	return r.HasEnoughSources(t.activeCount, t.recoveringCount)
}

// newCatchUpRule returns the rule for a read of partition on behalf of the member target, which may be noMember.
func newCatchUpRule(clusterMap *cluster.Map, partition uint32, target int) register.CatchUp {
	counted := ^quorum.Set(0)
	// A new member's own catch-up has fenced the previous epoch. No other has.
	if joining := remote.FindJoiningMember(clusterMap, partition); joining != noMember && joining != target {
		counted.Remove(joining)
	}
	return register.CatchUp{CountedIfIncomplete: counted}
}

// covers reports whether target holds, or has committed past, every version in source.
// A completed write that source took part in is then safe on target.
func covers(target, source *wire.ListEntry) bool {
	if target.Committed.Less(source.Committed) {
		return false
	}
	for _, version := range source.Pending {
		if !holdsVersion(target.Committed, target.Pending, version) {
			return false
		}
	}
	return true
}

// holdsVersion reports whether a server with the given state does not exclude version.
func holdsVersion(committed wire.Version, pending []wire.Version, version wire.Version) bool {
	if !committed.Less(version) {
		return true
	}
	_, isPending := slices.BinarySearchFunc(pending, version, wire.Version.Compare)
	return isPending
}

// findVouchedVersions returns, in ascending order, the nonzero versions that at least voteCount of entries list.
func findVouchedVersions(entries []*wire.ListEntry, voteCount int) []wire.Version {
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

// GetJoinedPartitions returns, in ascending order, the partitions whose group
// has the server in clusterMap but not in its previous membership.
func GetJoinedPartitions(clusterMap *cluster.Map, serverID string) []uint32 {
	if len(clusterMap.PreviousServers) == 0 {
		return nil
	}
	isServer := func(index uint16) bool { return clusterMap.PreviousServers[index].ID == serverID }
	var joined []uint32
	for _, partition := range clusterMap.GetPartitionsOf(serverID) {
		if !slices.ContainsFunc(clusterMap.GetPreviousGroup(partition), isServer) {
			joined = append(joined, partition)
		}
	}
	return joined
}
