package replica

import (
	"slices"
	"sync"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file extends the protection of returned disks to the groups that the server has left in an unfinished membership change.

// setMap makes clusterMap current. The caller holds every lock, or has the only reference to r.
func (r *Replica) setMap(clusterMap *cluster.Map) {
	// The set costs a placement for each epoch of the change, and only a recovery needs it.
	r.getFormerPartitions = sync.OnceValue(func() partitionSet {
		partitions := newPartitionSet(clusterMap.PartitionCount)
		for _, former := range clusterMap.ListFormerMemberships() {
			isServer := func(server uint16) bool { return former.PreviousServers[server].ID == r.options.ServerID }
			for index := range clusterMap.PartitionCount {
				if slices.ContainsFunc(former.GetPreviousGroup(uint32(index)), isServer) {
					partitions.add(index)
				}
			}
		}
		return partitions
	})
	r.clusterMap.Store(clusterMap)
}

// isFormerMember reports whether the server has left a partition's group in the unfinished change. The caller holds the partition's lock.
func (r *Replica) isFormerMember(index uint32) bool {
	return !r.partitions[index].isMember && r.getFormerPartitions().contains(int(index))
}

// confirmsFormerCopies reports whether the administrator's Activate names only suspended partitions of which the server is no member.
func (r *Replica) confirmsFormerCopies(control *wire.ControlRequest) bool {
	return len(control.Partitions) > 0 && !slices.ContainsFunc(control.Partitions, func(index uint32) bool {
		return r.partitions[index].isMember || !r.isSuspendedByRecovery(index)
	})
}

// markCopiesRead executes such an Activate. The partitions stay incomplete. The caller holds controlMutex.
func (r *Replica) markCopiesRead(control *wire.ControlRequest) wire.Status {
	if control.BootID != r.bootID.Load() {
		return wire.StatusStaleBootID
	}
	hasDurableChange, save := false, r.saveOrDeferMetadata
	for _, index := range control.Partitions {
		p := &r.partitions[index]
		p.mutex.Lock()
		wasRead := p.wasRead || p.mayHaveRecords() && !p.hadReadErrors // A restart may make further copies readable.
		hasDurableChange = hasDurableChange || p.isReturned || wasRead != p.wasRead
		if p.isReturned { // After a restart the directory would refuse the end of the suspension.
			save = r.saveMetadata
		}
		p.wasRead = wasRead
		p.isReturned, p.hadRecordsAtOpening = false, false
		p.mutex.Unlock()
	}
	if hasDurableChange && save(r.Map(), r.Revocations()) != nil {
		return wire.StatusStorageError
	}
	return wire.StatusOK
}
