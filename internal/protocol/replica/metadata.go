package replica

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/replica/lifecycle"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// bitSet is a set of small numbers, such as partitions.
type bitSet []byte

func newBitSet(bitCount int) bitSet {
	return make(bitSet, (bitCount+7)/8)
}

func (s bitSet) add(index int) { s[index/8] |= 1 << (index % 8) }

func (s bitSet) contains(index int) bool {
	return index/8 < len(s) && s[index/8]&(1<<(index%8)) != 0
}

// encodeMetadata takes the map and the revocations as parameters, because
// a new one must be durable before it is visible. The caller holds controlMutex.
func (r *Replica) encodeMetadata(clusterMap *cluster.Map, revocations *revocation.List) []byte {
	return r.encodeMetadataWithTerms(clusterMap, revocations, r.listTermReports())
}

func (r *Replica) encodeMetadataWithTerms(clusterMap *cluster.Map, revocations *revocation.List, terms []wire.TermReport) []byte {
	state := metadata{
		FormatVersion:     formatWithoutBallots,
		ServerID:          r.options.ServerID,
		SignedMap:         clusterMap.Signed(),
		SignedRevocations: revocations.Signed(),
		Complete:          newBitSet(len(r.partitions)),
		DeletedAt:         r.deletedAt,
		RecoveryBoundary:  encodeBoundary(r.recoveryBoundary),
		Discarded:         convertSlice(r.discards.final, encodeDiscard),
		DiscardedTails:    convertSlice(r.discards.finalTails, encodeTail),
	}
	if clusterMap.UsesBallots() {
		state.FormatVersion = metadataFormatVersion
		state.Terms = encodeTerms(terms)
	}
	awaitsTail := false
	for index := range r.partitions {
		p := &r.partitions[index]
		if p.lifecycle.IsReturned() {
			state.Returned = append(state.Returned, uint32(index))
		}
		if p.lifecycle.Copies == lifecycle.CopiesRead {
			if state.ReadPartitions == nil {
				state.ReadPartitions = newBitSet(len(r.partitions))
			}
			state.ReadPartitions.add(index)
		}
		switch {
		case p.lifecycle.Phase == lifecycle.Unreadable:
			state.Unreadable = append(state.Unreadable, uint32(index))
			awaitsTail = awaitsTail || r.discards.awaitsTail(index)
		case p.getState() == wire.StateIncomplete:
			continue
		default:
			state.Complete.add(index)
		}
		if len(p.undecided) > 0 {
			for _, record := range slices.SortedFunc(maps.Keys(p.undecided), wire.RecordID.Compare) {
				state.Undecided = append(state.Undecided, undecidedRecord{record[:], p.getStateIfReadable(record)})
				awaitsTail = awaitsTail || p.unreadableRecords[record] && r.awaitsTailOf(record)
			}
		}
	}
	// An agent cannot compare a position whose length is unknown.
	if isUnknown := r.opening.BeforeRepair.Length == wire.UnknownLength; isUnknown && awaitsTail || !isUnknown && !r.firstPosition.isReleased {
		state.BeforeRepair = storedPosition(r.opening.BeforeRepair)
	}
	encoded, err := json.Marshal(state)
	if err != nil {
		panic(err) // every field type is encodable
	}
	return encoded
}

// saveMetadata fails the replica unless the metadata is durable.
func (r *Replica) saveMetadata(clusterMap *cluster.Map, revocations *revocation.List) error {
	if err := r.saveOrDeferMetadata(clusterMap, revocations); err != nil || !r.isMetadataDeferred {
		return err
	}
	return r.recordFailure(storage.ErrDiskFull)
}

// saveOrDeferMetadata is saveMetadata for a change that a repair agent or a recovery repeats after a restart.
// On a full disk it leaves the change to saveDeferredMetadata, so that reads continue.
func (r *Replica) saveOrDeferMetadata(clusterMap *cluster.Map, revocations *revocation.List) error {
	return r.saveOrDeferEncoded(r.encodeMetadata(clusterMap, revocations), revocations)
}

// saveOrDeferEncoded is saveOrDeferMetadata for encoded metadata that has revocations.
func (r *Replica) saveOrDeferEncoded(encoded []byte, revocations *revocation.List) error {
	if err := r.Err(); err != nil {
		return err
	}
	err := r.log.SaveMetadata(encoded)
	r.isMetadataDeferred = errors.Is(err, storage.ErrDiskFull)
	if r.isMetadataDeferred {
		return nil
	}
	if err == nil {
		r.savedRevocations.Store(revocations)
		r.clearPositionBeforeRepair()
	}
	return r.recordFailure(err)
}

func (r *Replica) saveDeferredMetadata() error {
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	if !r.isMetadataDeferred {
		return nil
	}
	return r.saveOrDeferMetadata(r.Map(), r.Revocations())
}

// hideUnsavedRevocations applies to a reply to the administrator, who takes it for a confirmation.
func (r *Replica) hideUnsavedRevocations(control *wire.ControlReply) {
	saved := r.savedRevocations.Load()
	control.RevocationVersion = min(control.RevocationVersion, saved.GetVersion())
	if control.SignedRevocations != nil {
		control.SignedRevocations = saved.Signed()
	}
}
