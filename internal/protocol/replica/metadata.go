package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// Release 0.3.0 opens only version 1, and saves it without the fields that it does not know. See selectFormatVersion.
const metadataFormatVersion = 2

// metadata is the durable state besides the records. The log replaces it atomically.
type metadata struct {
	FormatVersion     int
	ServerID          string
	SignedMap         []byte
	SignedRevocations []byte `json:",omitempty"`
	// RevocationsUnion is the second result of cluster.Revocations.SplitForStorage.
	RevocationsUnion []byte `json:",omitempty"`
	// Complete has one bit for each partition, set unless it is incomplete.
	Complete  partitionSet
	Undecided []undecidedRecord `json:",omitempty"`
	// DeletedAt holds the epoch in which a partition was last deleted. Its entries from earlier epochs are void.
	DeletedAt map[uint32]uint64 `json:",omitempty"`
	// Unreadable lists, in ascending order, the partitions that are complete if all of their data can be read.
	Unreadable []uint32 `json:",omitempty"`
	// Returned lists, in ascending order, the partitions with isReturned.
	Returned []uint32 `json:",omitempty"`
	// ReadPartitions has one bit for each partition with wasRead, or is empty.
	ReadPartitions partitionSet `json:",omitempty"`
	// Discarded lists the versions without which a partition was activated, until compaction has deleted their entries.
	// A log entry could not say this, because compaction reorders entries.
	Discarded      []discardedVersion `json:",omitempty"`
	DiscardedTails []discardedTail    `json:",omitempty"`
	// BeforeRepair is wire.DiskPosition.BeforeRepair for the next opening.
	BeforeRepair wire.LogPosition `json:",omitzero"`
	// RecoveryBoundary is zero until the directory has installed the map of a recovery.
	RecoveryBoundary recoveryBoundary `json:",omitzero"`
}

// selectFormatVersion returns 2 if the loss of a field could revive a dropped version, or expose the last copy of one to deletion.
// The loss of ReadPartitions only requires another recovery. Every catch-up saves BeforeRepair, and agents detect no old disk of release 0.3.0 anyway.
func (m *metadata) selectFormatVersion() int {
	if len(m.Discarded)+len(m.DiscardedTails)+len(m.Returned)+len(m.Unreadable) > 0 || m.RecoveryBoundary.Epoch != 0 {
		return metadataFormatVersion
	}
	return 1
}

type undecidedRecord struct {
	Record []byte
	State  wire.State
}

// partitionSet has one bit for each partition.
type partitionSet []byte

func newPartitionSet(partitionCount int) partitionSet {
	return make(partitionSet, (partitionCount+7)/8)
}

func (s partitionSet) add(index int) { s[index/8] |= 1 << (index % 8) }

func (s partitionSet) contains(index int) bool {
	return index/8 < len(s) && s[index/8]&(1<<(index%8)) != 0
}

func decodeMetadata(encoded []byte, serverID string) (metadata, error) {
	var decoded metadata
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return decoded, fmt.Errorf("decode metadata: %w", err)
	}
	if decoded.FormatVersion < 1 || decoded.FormatVersion > metadataFormatVersion {
		return decoded, fmt.Errorf("metadata format version is %d, expected 1 to %d", decoded.FormatVersion, metadataFormatVersion)
	}
	if decoded.ServerID != serverID {
		return decoded, fmt.Errorf("the data belongs to server %q, expected %q", decoded.ServerID, serverID)
	}
	return decoded, nil
}

// encodeMetadata takes the map and the revocations as parameters, because
// a new one must be durable before it is visible. The caller holds controlMutex.
func (r *Replica) encodeMetadata(clusterMap *cluster.Map, revocations *cluster.Revocations) []byte {
	newestList, union := revocations.SplitForStorage()
	state := metadata{
		ServerID:          r.options.ServerID,
		SignedMap:         clusterMap.Signed(),
		SignedRevocations: newestList,
		RevocationsUnion:  union,
		Complete:          newPartitionSet(len(r.partitions)),
		DeletedAt:         r.deletedAt,
		RecoveryBoundary:  r.recoveryBoundary,
	}
	state.Discarded, state.DiscardedTails = r.discards.final, r.discards.finalTails
	awaitsTail := false
	for index := range r.partitions {
		p := &r.partitions[index]
		if p.isReturned {
			state.Returned = append(state.Returned, uint32(index))
		}
		if p.wasRead {
			if state.ReadPartitions == nil {
				state.ReadPartitions = newPartitionSet(len(r.partitions))
			}
			state.ReadPartitions.add(index)
		}
		switch {
		case p.isOnlyUnreadable:
			state.Unreadable = append(state.Unreadable, uint32(index))
			awaitsTail = awaitsTail || r.discards.awaitsTail(index)
		case p.state == wire.StateIncomplete:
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
	if isUnknown := r.opening.BeforeRepair.Length == wire.UnknownLength; isUnknown && awaitsTail || !isUnknown && !r.isFirstPositionReleased {
		state.BeforeRepair = r.opening.BeforeRepair
	}
	state.FormatVersion = state.selectFormatVersion()
	encoded, err := json.Marshal(state)
	if err != nil {
		panic(err) // every field type is encodable
	}
	return encoded
}

// saveMetadata fails the replica unless the metadata is durable.
func (r *Replica) saveMetadata(clusterMap *cluster.Map, revocations *cluster.Revocations) error {
	if err := r.saveOrDeferMetadata(clusterMap, revocations); err != nil || !r.isMetadataDeferred {
		return err
	}
	return r.recordFailure(storage.ErrDiskFull)
}

// saveOrDeferMetadata is saveMetadata for a change that a repair agent or a recovery repeats after a restart.
// On a full disk it leaves the change to saveDeferredMetadata, so that reads continue.
func (r *Replica) saveOrDeferMetadata(clusterMap *cluster.Map, revocations *cluster.Revocations) error {
	if err := r.Err(); err != nil {
		return err
	}
	err := r.log.SaveMetadata(r.encodeMetadata(clusterMap, revocations))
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
