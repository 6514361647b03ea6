package replica

import (
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file protects the copies that no recovery has read. Only a recovery may replace them, or end their protection.

// awaitsRecovery reports whether a partition may be on an original disk that has returned during the
// suspension of a recovery. The caller holds the partition's lock.
func (r *Replica) awaitsRecovery(index uint32) bool {
	p := &r.partitions[index]
	mayHaveCopies := p.hadRecordsAtOpening && p.mayHaveRecords()
	return p.state == wire.StateIncomplete && mayHaveCopies && r.isSuspendedByRecovery(index) && (p.isMember || r.isFormerMember(index))
}

func (p *partition) mayHaveRecords() bool { return p.committed.count > 0 || p.hadReadErrors }

func (r *Replica) isSuspendedByRecovery(index uint32) bool {
	recovery := &r.Map().Recovery
	return recovery.IsAwaitingRestore() && recovery.IsPartitionSuspended(index)
}

// markAllReturned precedes an agent's mark, so that the minimum epoch still applies to the directory. The caller holds controlMutex.
func (r *Replica) markAllReturned() {
	r.lockPartitions()
	defer r.unlockPartitions()
	for index := range r.partitions {
		p := &r.partitions[index]
		p.isReturned = p.hasCompleteRecords()
	}
}

// mayStore reports whether a Store may run. The caller holds the partition's lock.
func (r *Replica) mayStore(role pki.Role, request *wire.Request) bool {
	return role == pki.RoleAdmin && request.IsRecovery || !r.awaitsRecovery(r.Map().GetPartition(request.Record))
}

// handleActivate omits such partitions from an agent's Activate, and refuses it if nothing remains. The caller holds controlMutex.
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

// summarizePartition counts at least one record in such a partition, even if none is readable, so that a restore notices it.
// A former member is always incomplete, so it also counts an undecided record. The caller holds controlMutex.
func (r *Replica) summarizePartition(index uint32) wire.Summary {
	summary := r.partitions[index].getSummary()
	if summary.RecordCount == 0 && r.hasUnreadCopies(index) {
		summary.RecordCount = 1
	}
	if !r.partitions[index].isMember && r.hasUnreadCopies(index) {
		summary.UndecidedCount = 1
	}
	return summary
}

// hasUnreadCopies is awaitsRecovery for a caller that does not hold the partition's lock.
func (r *Replica) hasUnreadCopies(index uint32) bool {
	p := &r.partitions[index]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return r.awaitsRecovery(index)
}

// checkResumption refuses a map that ends the suspension of such a partition, if checkMinEpoch would have refused it as the
// directory's first map, or if its signer did not know of the suspension. Any other directory may just have been
// damaged since the signer checked it. The caller holds every lock.
func (r *Replica) checkResumption(next *cluster.Map, omitsSuspension bool) error {
	for index := range uint32(len(r.partitions)) {
		if !r.partitions[index].isReturned && !omitsSuspension {
			continue
		}
		if r.awaitsRecovery(index) && !next.Recovery.IsPartitionSuspended(index) {
			return r.refuseMap(next, fmt.Errorf("%w: no recovery has read its partition %d", cluster.ErrMissedRecovery, index))
		}
	}
	return nil
}
