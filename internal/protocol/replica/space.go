package replica

import (
	"errors"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// admitValue decides whether the log has space for the value of a Store. The caller holds p.mutex.
func (r *Replica) admitValue(p *partition, role pki.Role, request *wire.Request) wire.Status {
	priority := storage.PriorityWrite
	if isWriteBack(role, request) {
		priority = storage.PriorityRepair
	}
	// A tombstone is encrypted, so a server can tell it only by its size.
	if 2*len(request.Value) < int(p.committed.getVersion(request.Record).location.ValueBytes) {
		priority = storage.PriorityDeletion
	}
	switch err := r.log.CheckSpace(len(request.Value), priority); {
	case errors.Is(err, storage.ErrDiskFull):
		return wire.StatusStorageError
	case err != nil:
		return wire.StatusOverloaded
	}
	return wire.StatusOK
}

// hasSpaceForCommit is false only if another program has filled the disk. The Commit then counts as lost on the network.
func (r *Replica) hasSpaceForCommit() bool {
	return r.log.CheckSpace(0, storage.PriorityMaintenance) == nil
}

// IsDiskFull reports whether a client's Store of the largest value would be refused for lack of space.
func (r *Replica) IsDiskFull() bool {
	return errors.Is(r.log.CheckSpace(wire.MaxStoredBytes, storage.PriorityWrite), storage.ErrDiskFull)
}
