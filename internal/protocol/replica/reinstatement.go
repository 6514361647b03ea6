package replica

import (
	"pickett.example/maskstore/internal/protocol/replica/lifecycle"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file lets an agent prove that a replaced directory has missed no write of a partition (docs/recovery.md, "Replaced directories").
// Its functions require controlMutex.

// isTermUnchanged returns wire.TermReport.IsUnchanged.
func (p *partition) isTermUnchanged() bool {
	report := p.acceptor.Report()
	if p.lifecycle.Phase == lifecycle.Active && report.State == wire.TermFloored {
		return true
	}
	hasLostNothing := p.lifecycle.IsReinstatable || (p.lifecycle.IsComplete() && report.State != wire.TermLost)
	return hasLostNothing && report.Term == p.openingTerm
}

// selectMarkEvent returns the event by which command takes the partition out of service.
func (p *partition) selectMarkEvent(command *wire.MarkStaleDisk) lifecycle.Event {
	// The mark forgets the undecided records, so it cannot be undone where there are any.
	if command.IsIntact && len(p.undecided) == 0 && p.isTermUnchanged() {
		return lifecycle.DiskMarkedReplaced
	}
	return lifecycle.DiskMarkedStale
}

func (r *Replica) reinstatePartitions(request *wire.ReinstateRequest) wire.Status {
	if request.BootID != r.bootID.Load() {
		return wire.StatusStaleBootID
	}
	if status := r.checkMembership(request.Partitions); status != wire.StatusOK {
		return status
	}
	reinstatedCount := 0
	for _, index := range request.Partitions {
		p := &r.partitions[index]
		p.mutex.Lock()
		if p.lifecycle.IsReinstatable && p.isTermUnchanged() {
			p.applyEvent(lifecycle.Reinstated)
			p.acceptor.KeepTerm()
			reinstatedCount++
		}
		p.mutex.Unlock()
	}
	if reinstatedCount == 0 {
		return wire.StatusOK
	}
	r.options.Logger.Info("partitions are complete again, because their groups accepted no write on another directory", "partitions", reinstatedCount)
	if r.saveOrDeferMetadata(r.Map(), r.Revocations()) != nil {
		return wire.StatusStorageError
	}
	return wire.StatusOK
}
