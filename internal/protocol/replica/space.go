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
	replaced := p.committed.getVersion(request.Record).location
	// A tombstone is encrypted, so a server can tell it only by its size.
	if int64(request.GetPayloadBytes()) <= getMaxDeletionBytes(replaced) {
		priority = storage.PriorityDeletion
	}
	switch err := r.log.CheckSpace(request.GetPayloadBytes(), priority); {
	case errors.Is(err, storage.ErrDiskFull):
		return wire.StatusStorageError
	case err != nil:
		return wire.StatusOverloaded
	case r.saveFirstPosition() != nil:
		return wire.StatusStorageError
	}
	return wire.StatusOK
}

// getMaxDeletionBytes returns the largest payload that counts as a deletion of replaced, or -1.
// A deletion keeps the request table, and has under half of the value.
func getMaxDeletionBytes(replaced storage.Location) int64 {
	return (int64(replaced.ValueBytes)+1)/2 - 1 + int64(replaced.TableBytes)
}

// getRefusedValueBytes returns wire.Reply.RefusedValueBytes, by the rules of admitValue for the Store that follows request.
// The caller holds p.mutex.
func (r *Replica) getRefusedValueBytes(p *partition, role pki.Role, request *wire.Request) uint32 {
	priority := storage.PriorityWrite
	if request.Kind == wire.KindPrepare && (request.IsWriteBack || role == pki.RoleRepair) {
		priority = storage.PriorityRepair
	}
	maxBytes := r.log.GetMaxValueBytes(priority)
	if maxBytes >= wire.MaxStoredBytes+wire.MaxTableBytes {
		return 0
	}
	replaced := p.committed.getVersion(request.Record).location
	maxDeletionBytes := min(getMaxDeletionBytes(replaced), r.log.GetMaxValueBytes(storage.PriorityDeletion))
	return uint32(max(maxBytes, maxDeletionBytes, 0) + 1)
}

// admitCommit precedes an entry without a value. It is false only if another program has filled the disk.
// A Commit then counts as lost on the network.
func (r *Replica) admitCommit() bool {
	return r.log.CheckSpace(0, storage.PriorityMaintenance) == nil && r.saveFirstPosition() == nil
}

// IsDiskFull reports whether a client's Store of the largest value would be refused for lack of space, or the log cannot add a file.
func (r *Replica) IsDiskFull() bool {
	return r.cannotCreateFiles.Load() || errors.Is(r.log.CheckSpace(wire.MaxStoredBytes, storage.PriorityWrite), storage.ErrDiskFull)
}

// GetSpareBytes returns how much temporary files may take: at most half of the space that remains for new data. It may be negative.
func (r *Replica) GetSpareBytes() int64 { return r.log.GetMaxValueBytes(storage.PriorityWrite) }
