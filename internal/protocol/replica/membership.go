package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/replica/lifecycle"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/inlinemap"
)

// membership is the server's cluster map, and its groups in that map. It changes only while
// Replica.controlMutex and every partition are locked, so any of those locks permits reading it.
type membership struct {
	clusterMap atomic.Pointer[cluster.Map]
	members    atomic.Pointer[[]uint32] // the server's partitions, ascending
	// getFormerPartitions returns the server's partitions in the earlier epochs of an unfinished change.
	getFormerPartitions func() bitSet
	// refusedMinEpoch keeps a directory that has missed a recovery from qualifying through an earlier map,
	// and from answering clients.
	refusedMinEpoch uint64
	refusedEpoch    uint64 // of the last map whose refusal was logged; only controlMutex guards it
}

// Map returns the current cluster map.
func (m *membership) Map() *cluster.Map { return m.clusterMap.Load() }

// setMap makes clusterMap current. The caller holds every lock, or has the only reference to m.
func (m *membership) setMap(serverID string, clusterMap *cluster.Map, members []uint32) {
	// The set costs a placement for each epoch of the change, and only a recovery needs it.
	m.getFormerPartitions = sync.OnceValue(func() bitSet {
		partitions := newBitSet(clusterMap.PartitionCount)
		for _, former := range clusterMap.ListFormerMemberships() {
			isServer := func(server uint16) bool { return former.PreviousServers[server].ID == serverID }
			for index := range clusterMap.PartitionCount {
				if slices.ContainsFunc(former.GetPreviousGroup(uint32(index)), isServer) {
					partitions.add(index)
				}
			}
		}
		return partitions
	})
	m.members.Store(&members)
	m.clusterMap.Store(clusterMap)
}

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
	reply.State = wire.StateRecovering // Revision 5 requires this constant in an Exchange reply.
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
	if err := current.CheckKeepsUpgrades(next); err != nil {
		return r.refuseMap(next, err)
	}
	change := newMapChange(r.options.ServerID, current, next)
	r.lockPartitions()
	if err := errors.Join(r.checkMinEpoch(next), r.checkResumption(next, change.omitsSuspension)); err != nil {
		r.unlockPartitions()
		return err
	}
	deleted := r.applyMapChange(change)
	r.addRecoveryBoundary(next)
	err := r.saveMetadata(next, r.Revocations())
	if err == nil {
		r.setMap(r.options.ServerID, next, change.members)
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
		if p.lifecycle.HasCompleteRecords(p.hasRecords()) || (p.mayHaveRecords() && r.isFormerMember(uint32(index))) {
			return true
		}
	}
	return false
}

// detachRecords empties p and returns a partition that has its records.
func (p *partition) detachRecords() *partition {
	detached := &partition{committed: p.committed, pending: p.pending}
	p.committed, p.pending, p.hash, p.storedBytes = recordTable{}, inlinemap.Map[wire.RecordID, []pendingVersion]{}, xxh3.Uint128{}, 0
	p.firstSketch = nil
	p.applyEvent(lifecycle.Emptied)
	return detached
}

// releaseRecords frees the values of a detached partition. Its deletion must be in the metadata.
func (r *Replica) releaseRecords(detached *partition) {
	for _, stored := range detached.listVersions() {
		r.log.Release(stored.location)
	}
}
