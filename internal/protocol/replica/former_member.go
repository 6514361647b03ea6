package replica

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/replica/lifecycle"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file extends the protection of returned disks to the groups that the server has left in an unfinished membership change.

// isFormerMember reports whether the server has left a partition's group in the unfinished change. The caller holds the partition's lock.
func (r *Replica) isFormerMember(index uint32) bool {
	return !r.partitions[index].lifecycle.IsMember() && r.getFormerPartitions().contains(int(index))
}

// areSuspendedAndLeft reports whether partitions names only suspended partitions of which the server is no member.
// The caller holds controlMutex.
func (r *Replica) areSuspendedAndLeft(partitions []uint32) bool {
	return len(partitions) > 0 && !slices.ContainsFunc(partitions, func(index uint32) bool {
		return index >= uint32(len(r.partitions)) || r.partitions[index].lifecycle.IsMember() || !r.isSuspendedByRecovery(index)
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
		previous := p.lifecycle
		p.applyEvent(lifecycle.CopiesConfirmed)
		p.mutex.Unlock()
		isNewlyRead := p.lifecycle.Copies == lifecycle.CopiesRead && previous.Copies != lifecycle.CopiesRead
		hasDurableChange = hasDurableChange || previous.IsReturned() || isNewlyRead
		if previous.IsReturned() { // After a restart the directory would refuse the end of the suspension.
			save = r.saveMetadata
		}
	}
	if !hasDurableChange {
		return r.finishActivation(nil)
	}
	return r.finishActivation(save(r.Map(), r.Revocations()))
}
