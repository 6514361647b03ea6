package replica

import (
	"maps"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func (r *Replica) handleStatus(now time.Duration, request *wire.Request, reply *wire.Reply) wire.Status {
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	reply.Map = r.Map().ID()
	reply.Control = &wire.ControlReply{BootID: r.bootID.Load(), RevocationVersion: r.Revocations().GetVersion(), Server: r.Status()}
	reply.Control.Accusations, reply.Control.Position = r.accusations.list(now, r.Map()), r.opening
	reply.Control.Server.StorageFailed = r.HasStorageFailed()
	reply.Control.HasSpaceForMap = reply.Control.Server.DiskFull && !reply.Control.Server.StorageFailed && r.log.HasSpaceForMetadata()
	reply.Control.Position.Current = wire.LogPosition(r.log.GetPosition())
	reply.Control.Position.HasUnreadableData = slices.ContainsFunc(*r.members.Load(), r.hasUnreadableData)
	reply.HasOutsideCopies = request.AsksOutsideCopies && r.hasOutsideCopies()
	return wire.StatusOK
}

// hasOutsideCopies reports whether the next map without previous servers would delete records.
func (r *Replica) hasOutsideCopies() bool {
	for index := range r.partitions {
		p := &r.partitions[index]
		p.mutex.Lock()
		hasCopies := !p.lifecycle.IsMember() && p.hasRecords()
		p.mutex.Unlock()
		if hasCopies {
			return true
		}
	}
	return false
}

// Status counts the partitions, records and undecided records of the server's current groups.
func (r *Replica) Status() wire.ServerStatus {
	status := wire.ServerStatus{StorageFailed: r.Err() != nil, DiskFull: r.IsDiskFull(), Release: r.options.Release}
	for _, index := range *r.members.Load() {
		r.partitions[index].addToStatus(&status)
	}
	if !r.Map().IsActivated() { // No partition serves clients yet.
		status.ActiveCount, status.RecoveringCount = 0, status.ActiveCount+status.RecoveringCount
	}
	status.Undecided = status.Undecided[:min(len(status.Undecided), wire.MaxListEntryCount)]
	return status
}

func (p *partition) addToStatus(status *wire.ServerStatus) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch p.getState() {
	case wire.StateActive:
		status.ActiveCount++
	case wire.StateRecovering:
		status.RecoveringCount++
	case wire.StateIncomplete:
		status.IncompleteCount++
	}
	status.RecordCount += uint64(p.committed.count - p.committed.auxiliaryCount)
	status.StoredBytes += p.storedBytes
	status.UndecidedCount += uint32(len(p.undecided))
	if len(p.undecided) > 0 && len(status.Undecided) < wire.MaxListEntryCount {
		status.Undecided = append(status.Undecided, slices.SortedFunc(maps.Keys(p.undecided), wire.RecordID.Compare)...)
	}
}
