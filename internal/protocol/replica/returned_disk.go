package replica

import (
	"fmt"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/replica/lifecycle"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file protects the copies that no recovery has read. Only a recovery may replace them, or end their protection.

// awaitsRecovery reports whether a partition may be on an original disk that has returned during the
// suspension of a recovery. The caller holds the partition's lock.
func (r *Replica) awaitsRecovery(index uint32) bool {
	p := &r.partitions[index]
	mayHaveCopies := p.lifecycle.Copies == lifecycle.CopiesUnread && p.mayHaveRecords()
	return p.getState() == wire.StateIncomplete && mayHaveCopies && r.isSuspendedByRecovery(index) && (p.lifecycle.IsMember() || r.isFormerMember(index))
}

func (p *partition) mayHaveRecords() bool { return p.lifecycle.MayHaveRecords(p.hasRecords()) }

func (r *Replica) isSuspendedByRecovery(index uint32) bool {
	recovery := &r.Map().Recovery
	return recovery.IsAwaitingRestore() && recovery.IsPartitionSuspended(index)
}

// mayStore reports whether a Store may run. The caller holds the partition's lock.
func (r *Replica) mayStore(role pki.Role, request *wire.Request) bool {
	return role == pki.RoleAdmin && request.IsRecovery || !r.awaitsRecovery(r.Map().GetPartition(request.Record))
}

// summarizePartition counts at least one record in such a partition, even if none is readable, so that a restore notices it.
// A former member is always incomplete, so it also counts an undecided record. The caller holds controlMutex.
func (r *Replica) summarizePartition(index uint32) wire.Summary {
	summary := r.partitions[index].getSummary()
	if summary.RecordCount == 0 && r.hasUnreadCopies(index) {
		summary.RecordCount = 1
	}
	if !r.partitions[index].lifecycle.IsMember() && r.hasUnreadCopies(index) {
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
		if !r.partitions[index].lifecycle.IsReturned() && !omitsSuspension {
			continue
		}
		if r.awaitsRecovery(index) && !next.Recovery.IsPartitionSuspended(index) {
			return r.refuseMap(next, fmt.Errorf("%w: no recovery has read its partition %d", cluster.ErrMissedRecovery, index))
		}
	}
	return nil
}
