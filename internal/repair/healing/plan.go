package healing

import (
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// planAmendment returns the next map on the way to replacing exactly replaced, or nil if there is nothing to do now.
// hasAnswered is parallel to the map's servers.
func (h *Healer) planAmendment(replaced []cluster.Server, hasAnswered []bool) (*cluster.Map, error) {
	membership := h.current.Membership()
	finished := membership.WithFinishedReplacement(replaced)
	if err := h.current.CheckAmendable(); err != nil || membership.Equal(finished) && len(h.current.PreviousServers) == 0 {
		return nil, err
	}
	moved := listMovedPartitions(h.current)
	// Each new epoch restarts the catch-ups, so they get some time first.
	if h.env.Now()-h.currentSince < h.ReplaceAfter && h.hasUnfinishedCopies(moved) {
		return nil, nil
	}
	step, err := h.current.DraftAmendment(membership.StepTowardReplacement(replaced, nil), true)
	if err != nil {
		return nil, err
	}
	moving := listMovedPartitions(step)
	frozen := h.findImmovablePartitions(step, moving, hasAnswered)
	switch {
	case len(frozen) == 0 && len(moving) > 0:
		// If this step is the last one, the earlier stages are no longer needed.
		if last, err := h.current.DraftAmendment(finished, true); err == nil && hasEqualGroups(last, step) {
			return last, nil
		}
		return step, nil
	case len(frozen) < len(moving):
		return h.current.DraftAmendment(membership.StepTowardReplacement(replaced, frozen), true)
	case len(moving) == 0 && h.areGroupsComplete():
		if len(replaced) == 0 {
			finished.Transition = cluster.Transition{}
		}
		return h.current.DraftAmendment(finished, false)
	case len(moved) > 0: // This epoch records the fence, which a further failure could otherwise keep every agent from repeating.
		return h.current.DraftAmendment(membership, true)
	case len(frozen) > 0:
		return nil, fmt.Errorf("%d groups cannot move, because too few of their members are active", len(frozen))
	}
	return nil, nil
}

// hasUnfinishedCopies reports whether the new member of any of moved is not yet active there.
func (h *Healer) hasUnfinishedCopies(moved []uint32) bool {
	for index, active := range h.replicator.FindFullyActiveMembers(h.current, h.current.GroupSize, moved) {
		joining := remote.GetMembers(h.current, moved[index])[remote.FindJoiningMember(h.current, moved[index])]
		if !slices.Contains(active, joining) {
			return true
		}
	}
	return false
}

// findImmovablePartitions returns those of moving whose new member in step is silent, or in which fewer than q members
// stay that are active and have a floor. The others accept writes throughout the step, and keep their terms.
func (h *Healer) findImmovablePartitions(step *cluster.Map, moving []uint32, hasAnswered []bool) (immovable []uint32) {
	termStates := h.replicator.FetchTermStates(h.current, moving)
	isActive := func(summary *wire.Summary) bool { return summary.State == wire.StateActive }
	for index, active := range h.replicator.FindMembers(h.current, h.current.GroupSize, moving, isActive) {
		partition := moving[index]
		joiningIDs, leavingIDs := step.GetChange(partition)
		staying := slices.DeleteFunc(active, func(member cluster.Server) bool {
			return member.ID == leavingIDs[0] || termStates[partition][member.ID] != wire.TermFloored
		})
		joining, _ := h.current.FindServer(joiningIDs[0])
		if len(staying) < h.current.Thresholds().WriteQuorum || !hasAnswered[joining] {
			immovable = append(immovable, partition)
		}
	}
	return immovable
}

// areGroupsComplete reports whether b+1 correct members of every group hold each write, so that no former member's copy is needed.
func (h *Healer) areGroupsComplete() bool {
	partitions, writeQuorum := make([]uint32, h.current.PartitionCount), h.current.Thresholds().WriteQuorum
	for index := range partitions {
		partitions[index] = uint32(index)
	}
	isIncomplete := func(active []cluster.Server) bool { return len(active) < writeQuorum }
	return !slices.ContainsFunc(h.replicator.FindFullyActiveMembers(h.current, writeQuorum, partitions), isIncomplete)
}

// hasEqualGroups compares two maps of the same servers.
func hasEqualGroups(a, b *cluster.Map) bool {
	for partition := range uint32(a.PartitionCount) {
		isMissing := func(member uint16) bool { return !slices.Contains(b.GetGroup(partition), member) }
		if slices.ContainsFunc(a.GetGroup(partition), isMissing) {
			return false
		}
	}
	return true
}
