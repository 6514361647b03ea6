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
	p, recovery := &r.partitions[index], &r.Map().Recovery
	return p.isMember && p.state == wire.StateIncomplete && p.hadRecordsAtOpening && p.committed.count > 0 &&
		recovery.IsAwaitingRestore() && recovery.IsPartitionSuspended(index)
}

// mayStore reports whether a Store may run. The caller holds the partition's lock.
func (r *Replica) mayStore(role pki.Role, request *wire.Request) bool {
	return role == pki.RoleAdmin && request.IsRecovery || !r.awaitsRecovery(r.Map().GetPartition(request.Record))
}

// mayActivate lets an agent activate such a partition only if all its records agree with the group's.
func (r *Replica) mayActivate(role pki.Role, control *wire.ControlRequest) bool {
	return role == pki.RoleAdmin || !slices.ContainsFunc(control.Undecided, func(record wire.RecordID) bool {
		p := r.getPartition(record)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return r.awaitsRecovery(r.Map().GetPartition(record))
	})
}

// checkResumption refuses a map that ends the suspension of such a partition. The caller holds every lock.
func (r *Replica) checkResumption(next *cluster.Map) error {
	for index := range uint32(len(r.partitions)) {
		if r.awaitsRecovery(index) && !next.Recovery.IsPartitionSuspended(index) {
			return r.refuseMap(next, fmt.Errorf("%w: no recovery has read its partition %d", cluster.ErrMissedRecovery, index))
		}
	}
	return nil
}
