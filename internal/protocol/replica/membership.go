package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/wire"
)

func (r *Replica) handleExchange(request *wire.Request, reply *wire.Reply) wire.Status {
	err := r.installSignedState(request.Control)
	if r.Err() != nil {
		return wire.StatusStorageError
	}
	if err != nil && !errors.Is(err, cluster.ErrMissedRecovery) { // The reply then shows the map that the server keeps.
		return wire.StatusInvalid
	}
	// The boot ID changes before the map does, so it is never older than the map in the reply.
	clusterMap, revocations := r.Map(), r.Revocations()
	reply.Map = clusterMap.ID()
	reply.Control = distribution.NewReply(request, clusterMap, revocations)
	reply.Control.BootID = r.bootID.Load()
	reply.State = wire.StateRecovering // Revision 4 requires this constant in an Exchange reply.
	return wire.StatusOK
}

func (r *Replica) installSignedState(control *wire.ControlRequest) error {
	if len(control.SignedRevocations) > 0 && !bytes.Equal(control.SignedRevocations, r.Revocations().Signed()) {
		revocations, err := r.Revocations().ParseUpdate(control.SignedRevocations, r.options.PublicKey)
		if err != nil {
			return err
		}
		if err := r.installRevocations(revocations); err != nil {
			return err
		}
	}
	if len(control.SignedMap) == 0 || bytes.Equal(control.SignedMap, r.Map().Signed()) {
		return nil
	}
	next, err := r.parseMap(control.SignedMap)
	if err != nil {
		return err
	}
	return r.installMap(next)
}

func (r *Replica) installRevocations(next *revocation.List) error {
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	if next = r.Revocations().Merge(next); next == r.Revocations() {
		return nil
	}
	if err := r.saveOrDeferMetadata(r.Map(), next); err != nil {
		return err
	}
	r.revocations.Store(next)
	return nil
}

// parseMap verifies that signed is a map of this server's cluster.
func (r *Replica) parseMap(signed []byte) (*cluster.Map, error) {
	parsed, err := cluster.ParseMap(signed, r.options.PublicKey)
	if err != nil {
		return nil, err
	}
	return parsed, r.options.BootstrapMap.CheckSuccessor(parsed)
}

// installMap makes next the current map if it is newer. Every partition stays locked until next is
// durable, so no request sees the new map early, and none completes under the old map afterwards.
func (r *Replica) installMap(next *cluster.Map) error {
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	current := r.Map()
	if next.Epoch <= current.Epoch {
		return nil
	}
	if err := current.CheckKeepsBallots(next); err != nil {
		return r.refuseMap(next, err)
	}
	members := next.GetPartitionsOf(r.options.ServerID)
	// In an epoch that it never saw, the server may have been outside one of its groups.
	uninterrupted := next.GetUninterruptedPartitions(r.options.ServerID, current.Epoch)
	skipsEpoch := !next.IsDerivedFrom(current)
	followsRecovery := current.Epoch < next.Recovery.RecoveredEpoch
	hasMissedRecovery := current.Epoch < next.Recovery.MinEpochs[r.options.ServerID]
	// A recovery from an old copy of the administrator's directory may have lower epochs than a map from before it.
	omitsSuspension := current.Recovery.IsAwaitingRestore() && !next.Recovery.IncludesRecoveries(&current.Recovery)
	entersRecovery := omitsSuspension
	var deleted []*partition
	r.lockPartitions()
	if err := errors.Join(r.checkMinEpoch(next), r.checkResumption(next, omitsSuspension)); err != nil {
		r.unlockPartitions()
		return err
	}
	isReturned := hasMissedRecovery && r.hasCompleteRecords()
	for index := range r.partitions {
		p := &r.partitions[index]
		_, isNextMember := slices.BinarySearch(members, uint32(index))
		if p.wasRead && (hasMissedRecovery || omitsSuspension || isNextMember || len(next.PreviousServers) == 0) {
			p.wasRead, p.hadRecordsAtOpening = false, p.mayHaveRecords()
		}
		p.isReturned = p.isReturned || isReturned && p.hadRecordsAtOpening
		if followsRecovery {
			p.unreadableRecords = nil
		}
		if followsRecovery && p.isOnlyUnreadable {
			p.markIncomplete() // The recovery may drop the versions that are unreadable now.
		}
		if omitsSuspension && current.Recovery.IsPartitionSuspended(uint32(index)) {
			p.markIncomplete()
		}
		if _, isUninterrupted := slices.BinarySearch(uninterrupted, uint32(index)); hasMissedRecovery || !p.isMember || !isUninterrupted {
			p.isMember = isNextMember
			p.markIncomplete()
			p.acceptor.LoseTerm()
			p.undecided = nil
			entersRecovery = entersRecovery || p.isMember
		} else if skipsEpoch {
			p.state, entersRecovery = max(p.state, wire.StateRecovering), true
		}
		if !p.isMember && len(next.PreviousServers) == 0 && p.committed.count+len(p.pending) > 0 {
			r.deletedAt[uint32(index)] = next.Epoch
			deleted = append(deleted, p.detachRecords())
		}
	}
	if entersRecovery {
		r.bootID.Store(r.options.Random())
	}
	r.addRecoveryBoundary(next)
	err := r.saveMetadata(next, r.Revocations())
	if err == nil {
		r.members.Store(&members)
		r.setMap(next)
	}
	r.unlockPartitions()
	if err != nil {
		return err
	}
	for _, p := range deleted {
		r.releaseRecords(p)
	}
	if next.HasDeletedRegisters() && !current.HasDeletedRegisters() {
		r.deleteRegisters()
	}
	r.options.Logger.Info("installed a cluster map", "epoch", next.Epoch, "previous_epoch", current.Epoch, "deleted_partitions", len(deleted))
	return nil
}

// checkMinEpoch refuses next if the data directory has missed a recovery, which may have dropped some of its
// versions. The server would acknowledge lower versions without storing them, and help to bring the dropped ones back.
// It deletes nothing, because after a mistaken recovery these are the last copies.
//
// It lets the directory become incomplete instead if no client has written since, so that the next recovery can use it,
// or if it is incomplete anyway: it may then have lost its map. The caller holds every lock.
func (r *Replica) checkMinEpoch(next *cluster.Map) error {
	epoch, minEpoch := r.Map().Epoch, max(r.refusedMinEpoch, next.Recovery.MinEpochs[r.options.ServerID])
	// An ignored server's minimum is RecoveredEpoch itself.
	awaitsRestore := next.Recovery.ResumedEpoch <= epoch && minEpoch < next.Recovery.RecoveredEpoch
	if epoch >= minEpoch || awaitsRestore || !r.hasCompleteRecords() {
		return nil
	}
	r.refusedMinEpoch = minEpoch
	return r.refuseMap(next, fmt.Errorf("%w: it has epoch %d, expected at least %d", cluster.ErrMissedRecovery, epoch, minEpoch))
}

// refuseMap returns err, and logs it once for each epoch.
func (r *Replica) refuseMap(next *cluster.Map, err error) error {
	if r.refusedEpoch != next.Epoch {
		r.refusedEpoch = next.Epoch
		r.options.Logger.Error("refused a cluster map", "epoch", next.Epoch, "error", err)
	}
	return err
}

// hasCompleteRecords also counts the copies of a former member. It requires every partition's lock.
func (r *Replica) hasCompleteRecords() bool {
	for index := range r.partitions {
		p := &r.partitions[index]
		if p.hasCompleteRecords() || p.mayHaveRecords() && r.isFormerMember(uint32(index)) {
			return true
		}
	}
	return false
}

// hasCompleteRecords reports whether p has a record and is not incomplete, or is incomplete only through read errors or its directory's age.
func (p *partition) hasCompleteRecords() bool {
	if p.isReturned || p.isOnlyUnreadable {
		return true
	}
	return p.state != wire.StateIncomplete && p.committed.count+len(p.pending) > 0
}

// detachRecords empties p and returns a partition that has its records.
func (p *partition) detachRecords() *partition {
	detached := &partition{committed: p.committed, pending: p.pending}
	p.committed, p.pending, p.hash, p.storedBytes = recordTable{}, nil, xxh3.Uint128{}, 0
	p.hadRecordsAtOpening, p.isReturned = false, false
	return detached
}

// releaseRecords frees the values of a detached partition. Its deletion must be in the metadata.
func (r *Replica) releaseRecords(detached *partition) {
	for _, stored := range detached.listVersions() {
		r.log.Release(stored.location)
	}
}
