package replica

import (
	"maps"
	"slices"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/replica/lifecycle"
	"pickett.example/maskstore/internal/protocol/wire"
)

// handleActivate omits the partitions with unread copies from an agent's Activate, and refuses it if nothing remains. The caller holds controlMutex.
func (r *Replica) handleActivate(role pki.Role, control wire.ControlRequest) wire.Status {
	if role != pki.RoleAdmin && len(control.Partitions) > 0 {
		control.Partitions = slices.DeleteFunc(slices.Clone(control.Partitions), r.hasUnreadCopies)
		if len(control.Partitions) == 0 {
			if len(control.Decided) == 0 {
				return wire.StatusRecovering
			}
			control.Undecided = nil
		}
	}
	if role == pki.RoleRepair {
		r.keepDisputes(&control)
	}
	return r.activatePartitions(&control)
}

// keepDisputes changes an agent's Activate so that it decides no record that a recovery may have disputed.
// The agent's sources may have answered before they had the dispute. The caller holds controlMutex.
func (r *Replica) keepDisputes(control *wire.ControlRequest) {
	isDisputed := func(record wire.RecordID) bool {
		return r.getPartition(record).undecided[record] == wire.StateIncomplete && r.isSuspendedByRecovery(r.Map().GetPartition(record))
	}
	control.Decided, control.Undecided = slices.DeleteFunc(slices.Clone(control.Decided), isDisputed), slices.Clip(control.Undecided)
	for _, index := range control.Partitions {
		for record := range r.partitions[index].undecided {
			if isDisputed(record) {
				control.Undecided = append(control.Undecided, record)
			}
		}
	}
}

// activatePartitions applies an Activate before it persists it. That
// is safe because a crash in between only restores the stricter states.
func (r *Replica) activatePartitions(control *wire.ControlRequest) wire.Status {
	if len(control.Partitions) == 0 && len(control.Undecided) > 0 {
		return wire.StatusInvalid
	}
	if control.BootID != r.bootID.Load() {
		return wire.StatusStaleBootID
	}
	if len(r.Map().ForkedMemberships) > int(control.FencedForkCount) {
		return wire.StatusRecovering
	}
	if slices.ContainsFunc(control.Partitions, func(index uint32) bool { return !r.partitions[index].lifecycle.IsMember() }) {
		return wire.StatusNotMember
	}
	undecidedRecords := map[*partition][]wire.RecordID{}
	for _, record := range control.Undecided {
		p := r.getPartition(record)
		undecidedRecords[p] = append(undecidedRecords[p], record)
	}
	hasCompleted, hasDurableChange := false, false
	for _, index := range control.Partitions {
		if p := &r.partitions[index]; p.getState() != wire.StateActive {
			var undecided map[wire.RecordID]wire.State
			if len(undecidedRecords[p]) > 0 {
				undecided = map[wire.RecordID]wire.State{}
			}
			for _, record := range undecidedRecords[p] {
				undecided[record] = r.classifyUndecided(record)
			}
			maps.DeleteFunc(p.unreadableRecords, func(record wire.RecordID, _ bool) bool { return undecided[record] == wire.StateActive })
			hasCompleted = hasCompleted || p.getState() == wire.StateIncomplete
			hasDurableChange = hasDurableChange || !maps.Equal(p.undecided, undecided)
			p.hasBeenComplete = true
			p.mutex.Lock()
			p.applyEvent(lifecycle.Activated)
			p.undecided = undecided
			r.confirmFirstTerm(p)
			p.mutex.Unlock()
		}
	}
	for _, record := range control.Decided {
		if p := r.getPartition(record); p.getState() == wire.StateActive && p.undecided[record] != wire.StateActive {
			hasDurableChange = true
			p.mutex.Lock()
			delete(p.undecided, record)
			delete(p.unreadableRecords, record)
			p.mutex.Unlock()
		}
	}
	r.firstPosition.wasActivated = true
	hasDurableChange = r.releaseFirstPosition() || hasDurableChange
	var err error
	if hasCompleted || hasDurableChange && len(r.discards.provisional)+len(r.discards.unreadableTails) > 0 {
		err = r.saveActivation()
	} else if hasDurableChange {
		err = r.saveOrDeferMetadata(r.Map(), r.Revocations())
	}
	return r.finishActivation(err)
}

// finishActivation returns the status of a request whose sender has delivered its revocations. saveErr may be nil.
func (r *Replica) finishActivation(saveErr error) wire.Status {
	if saveErr != nil {
		return wire.StatusStorageError
	}
	r.hasBeenActivated.Store(true)
	return wire.StatusOK
}
