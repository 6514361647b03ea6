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

// areSuspendedAndLeft reports whether partitions names only suspended partitions of which the server is no member.
// The caller holds controlMutex.
func (r *Replica) areSuspendedAndLeft(partitions []uint32) bool {
	return len(partitions) > 0 && !slices.ContainsFunc(partitions, func(index uint32) bool {
		return index >= uint32(len(r.partitions)) || r.partitions[index].isMember || !r.isSuspendedByRecovery(index)
	})
}

// confirmCopies leaves the partitions incomplete. The caller holds controlMutex.
func (r *Replica) confirmCopies(command *wire.ConfirmCopies) wire.Status {
	if command.BootID != r.bootID.Load() {
		return wire.StatusStaleBootID
	}
	if !r.areSuspendedAndLeft(command.Partitions) {
		return wire.StatusInvalid
	}
	hasDurableChange, save := false, r.saveOrDeferMetadata
	for _, index := range command.Partitions {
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
	if !hasDurableChange {
		return r.finishActivation(nil)
	}
	return r.finishActivation(save(r.Map(), r.Revocations()))
}
