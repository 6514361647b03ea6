package replica

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// This file keeps wire.DiskPosition.BeforeRepair, the first position, while an agent may need it to detect an old disk.
// Any append can move an old disk's log past the position that the agent has saved.

// firstPosition says what the current opening has done about the first position. Replica.controlMutex guards the flags.
type firstPosition struct {
	mustSave                                 atomic.Bool // no manifest has it yet
	wasActivated, isDiskAccepted, isReleased bool
}

// saveFirstPosition precedes an append for a request. On a full disk it returns storage.ErrDiskFull, and reads continue.
func (r *Replica) saveFirstPosition() error {
	if !r.firstPosition.mustSave.Load() {
		return nil
	}
	err := r.log.SaveStagedMetadata()
	if err == nil {
		r.firstPosition.mustSave.Store(false)
	}
	if errors.Is(err, storage.ErrDiskFull) {
		return err
	}
	return r.recordFailure(err)
}

// acceptDisk records that an agent has compared this opening's positions, and has found no old disk. The caller holds controlMutex.
func (r *Replica) acceptDisk(command *wire.AcceptDisk) wire.Status {
	if command.OpeningID != r.opening.OpeningID {
		return wire.StatusOK
	}
	r.firstPosition.isDiskAccepted = true
	r.firstPosition.mustSave.Store(false)
	if r.releaseFirstPosition() {
		_ = r.saveOrDeferMetadata(r.Map(), r.Revocations()) // The next Status reply reports a storage failure.
	}
	return wire.StatusOK
}

// releaseFirstPosition ends the first position after an Activate, unless a disk that no agent has accepted may still be
// a source. It reports whether the metadata must be saved, because a manifest has that position. The caller holds controlMutex.
func (r *Replica) releaseFirstPosition() (needsSave bool) {
	if !r.firstPosition.wasActivated || r.firstPosition.isReleased {
		return false
	}
	if !r.firstPosition.isDiskAccepted && slices.ContainsFunc(*r.members.Load(), r.mayBeUncheckedSource) {
		return false
	}
	r.firstPosition.isReleased = true
	if needsSave = !r.log.StageMetadata(nil); !needsSave && !r.isMetadataDeferred {
		r.clearPositionBeforeRepair()
	}
	return needsSave
}

func (r *Replica) mayBeUncheckedSource(partition uint32) bool {
	p := &r.partitions[partition]
	hasRecoveringRecord := slices.Contains(slices.Collect(maps.Values(p.undecided)), wire.StateRecovering)
	return p.getState() == wire.StateRecovering || hasRecoveringRecord || r.hasUnreadableData(partition)
}

// clearPositionBeforeRepair requires that the manifest is current. A copy from before the activation
// has the same BeforeRepair, which an agent must then no longer accept. The caller holds controlMutex.
func (r *Replica) clearPositionBeforeRepair() {
	if r.firstPosition.isReleased && r.opening.BeforeRepair.Length != wire.UnknownLength {
		r.opening.BeforeRepair = wire.LogPosition{}
	}
}
