package replica

import (
	"errors"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// handleCommand executes a wire.Command. It holds controlMutex for the other functions of this file.
func (r *Replica) handleCommand(mapID wire.MapID, command wire.Command) wire.Status {
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	switch command := command.(type) {
	case *wire.MarkStaleDisk:
		return r.markStaleDisk(command)
	case *wire.ChangeDirectoryID:
		return r.changeDirectoryID(command)
	case *wire.AcceptDisk:
		return r.acceptDisk(command)
	}
	if status := r.checkMap(mapID); status != wire.StatusOK {
		return status
	}
	switch command := command.(type) {
	case *wire.ResetPartition:
		return r.resetPartition(command)
	case *wire.MarkIncomplete:
		return r.markRecordsIncomplete(command)
	case *wire.ConfirmCopies:
		return r.confirmCopies(command)
	}
	return wire.StatusInvalid
}

// markStaleDisk keeps the data, which a recovery may need. Agents treat the new
// directory ID as a replacement, so they keep the saved position until it has served.
func (r *Replica) markStaleDisk(command *wire.MarkStaleDisk) wire.Status {
	if command.BootID != r.bootID.Load() {
		return wire.StatusStaleBootID
	}
	r.bootID.Store(r.options.Random())
	r.markPartitionsStale(command)
	r.options.Logger.Error("a repair agent has found that the data directory is an old copy; every partition is incomplete until it is repaired")
	if r.saveMetadata(r.Map(), r.Revocations()) != nil || r.recordFailure(r.setDirectoryID(r.bootID.Load())) != nil {
		return wire.StatusStorageError
	}
	return wire.StatusOK
}

func (r *Replica) markPartitionsStale(command *wire.MarkStaleDisk) {
	r.lockPartitions()
	defer r.unlockPartitions()
	for index := range r.partitions {
		p := &r.partitions[index]
		p.applyEvent(p.selectMarkEvent(command))
		p.acceptor.LoseTerm()
		// An agent would take undecided records for a part of an old disk that is still a source.
		p.undecided, p.unreadableRecords = nil, nil
	}
}

func (r *Replica) changeDirectoryID(command *wire.ChangeDirectoryID) wire.Status {
	if command.DirectoryID != r.log.GetPosition().DirectoryID {
		return wire.StatusOK
	}
	// On a full disk reads continue, and the agent repeats its request.
	if err := r.setDirectoryID(r.options.Random()); !errors.Is(err, storage.ErrDiskFull) && r.recordFailure(err) != nil {
		return wire.StatusStorageError
	}
	return wire.StatusOK
}

func (r *Replica) setDirectoryID(id uint64) error {
	if err := r.log.ChangeDirectoryID(id); err != nil {
		return err
	}
	r.opening.AtOpening.DirectoryID = id
	if r.opening.BeforeRepair != (wire.LogPosition{}) {
		r.opening.BeforeRepair.DirectoryID = id
	}
	return nil
}

func (r *Replica) markRecordsIncomplete(command *wire.MarkIncomplete) wire.Status {
	if command.BootID != r.bootID.Load() {
		return wire.StatusStaleBootID
	}
	if len(r.Map().ForkedMemberships) > 0 { // Only agents fence them.
		return wire.StatusRecovering
	}
	for _, record := range command.Records {
		p := r.getPartition(record)
		p.setUndecided(record, wire.StateIncomplete)
		delete(p.unreadableRecords, record)
	}
	return r.finishActivation(r.saveMetadata(r.Map(), r.Revocations()))
}

// resetPartition discards a copy that has a version which a recovery has dropped.
//
// To the protocol this is a lost disk. The partition's entries of earlier epochs are void at once.
// The discards cover those that compaction has copied in this epoch.
func (r *Replica) resetPartition(command *wire.ResetPartition) wire.Status {
	clusterMap, p := r.Map(), r.getPartition(command.Record)
	if clusterMap.Recovery.IsPartitionSuspended(clusterMap.GetPartition(command.Record)) {
		return wire.StatusRecovering // The administrator has not accepted the loss of this copy.
	}
	p.mutex.Lock()
	held := p.appendPendingVersions([]wire.Version{p.committed.getVersion(command.Record).version}, command.Record)
	if p.getRecordState(command.Record) != wire.StateIncomplete || !slices.Contains(held, command.Version) {
		p.mutex.Unlock()
		return wire.StatusOK
	}
	r.bootID.Store(r.options.Random())
	p.markIncomplete()
	p.acceptor.DropFloor()
	p.undecided = nil
	for _, stored := range p.listVersions() {
		r.discards.provisional = append(r.discards.provisional, r.newDiscard(p, stored))
	}
	detached := p.detachRecords()
	p.mutex.Unlock()
	index := clusterMap.GetPartition(command.Record)
	r.deletedAt[index] = clusterMap.Epoch
	if r.saveMetadata(clusterMap, r.Revocations()) != nil {
		return wire.StatusStorageError
	}
	r.releaseRecords(detached)
	r.options.Logger.Warn("discarded a partition's copy, which had a version that a recovery has dropped", "partition", index)
	return wire.StatusOK
}
