package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// MaxSuspendedRecordCount and maxSettledRecordCount bound the size of a map.
	MaxSuspendedRecordCount = 256
	maxSettledRecordCount   = 16

	termEpochShift = 32
)

// ErrMissedRecovery is why a server refuses a map whose entry in Recovery.MinEpochs is above its own epoch,
// or that ends the suspension of a partition whose copies no recovery has read.
var ErrMissedRecovery = errors.New(`the data directory has missed a "maskstore recover"; stop the server, move the directory away, and start the server again`)

// ErrAwaitsRestore explains Recovery.SuspendedPartitions.
var ErrAwaitsRestore = errors.New(`records may be missing or stale until "maskstore restore" has finished, or "maskstore recover --accept-data-loss"`)

// Recovery is what settle and recover record and need in a map (docs/recovery.md, "Generations").
// Its methods replace the slices and maps that they change, because a successor shares them with its parent.
//
// A record's generation is the last epoch in which a command began to replace or drop its versions, or 0.
// No call of a client combines steps from before that epoch with later ones.
type Recovery struct {
	// MinGeneration applies to every record.
	MinGeneration uint64 `json:"min_generation,omitempty"`
	// Records ascend by ID. Each applies to all related IDs.
	Records []RecordGeneration `json:"records,omitempty"`
	// MinEpochs holds, by server ID, the lowest epoch of a data directory that has missed no recovery.
	MinEpochs map[string]uint64 `json:"min_epochs,omitempty"`
	// RecoveredEpoch is the generation of the last recovery that may have lost writes.
	RecoveredEpoch uint64 `json:"recovered_epoch,omitempty"`
	// RecoveryIDs has a random number for each such recovery, in ascending order. Unrelated maps may share an epoch, but no ID.
	RecoveryIDs []uint64 `json:"recovery_ids,omitempty"`
	// SuspendedPartitions has a bit for each partition that awaits a restore. Servers refuse clients there.
	SuspendedPartitions []byte `json:"suspended_partitions,omitempty"`
	// ResumedEpoch is the last epoch that ended such a suspension.
	ResumedEpoch uint64 `json:"resumed_epoch,omitempty"`
	// ChangeEpoch is the first epoch of the unfinished membership change, whose former members keep their copies.
	ChangeEpoch uint64 `json:"change_epoch,omitempty"`
	// TermEpoch is the last epoch in which a command has skipped all existing terms; see MinTerm.
	TermEpoch uint64 `json:"term_epoch,omitempty"`
}

// MinTerm returns a term that is above every term from before TermEpoch, and that no earlier map admits.
// An agent advances a partition at most once a second, so 2^32 terms last for decades.
func (r *Recovery) MinTerm() uint64 { return max(r.TermEpoch<<termEpochShift, wire.FirstTerm) }

// GetTermEpoch returns the Recovery.TermEpoch under which term arose.
func GetTermEpoch(term uint64) uint64 { return term >> termEpochShift }

// RecordGeneration is the latest settlement of one record.
type RecordGeneration struct {
	Record     wire.RecordID `json:"id"`
	Generation uint64        `json:"generation"`
	// IsSuspended makes servers refuse clients, until the settlement has finished.
	IsSuspended bool `json:"suspended,omitempty"`
}

// findRecord returns the index in Records of the entry that applies to id, or at which it would be.
func (r *Recovery) findRecord(id wire.RecordID) (index int, isFound bool) {
	return slices.BinarySearchFunc(r.Records, id.GetFirstRelatedID(), func(entry RecordGeneration, first wire.RecordID) int {
		return entry.Record.GetFirstRelatedID().Compare(first)
	})
}

// GetGeneration returns the generation of a record or an auxiliary register.
func (r *Recovery) GetGeneration(id wire.RecordID) uint64 {
	if index, isFound := r.findRecord(id); isFound {
		return max(r.MinGeneration, r.Records[index].Generation)
	}
	return r.MinGeneration
}

// FindSuspension returns the entry of the suspended record to which id is related.
func (r *Recovery) FindSuspension(id wire.RecordID) (entry RecordGeneration, isSuspended bool) {
	if index, isFound := r.findRecord(id); isFound && r.Records[index].IsSuspended {
		return r.Records[index], true
	}
	return entry, false
}

// ListSuspendedRecords returns them in ascending order.
func (r *Recovery) ListSuspendedRecords() (records []wire.RecordID) {
	for _, entry := range r.Records {
		if entry.IsSuspended {
			records = append(records, entry.Record)
		}
	}
	return records
}

// IsPartitionSuspended reports whether partition is in SuspendedPartitions.
func (r *Recovery) IsPartitionSuspended(partition uint32) bool {
	return hasBit(r.SuspendedPartitions, int(partition))
}

// IsAwaitingRestore reports whether the suspended partitions, if any, are those of a recovery, and not of an empty cluster.
func (r *Recovery) IsAwaitingRestore() bool {
	return r.RecoveredEpoch != 0 && r.RecoveredEpoch >= r.ResumedEpoch
}

// IncludesRecoveries reports whether r has all RecoveryIDs of other.
func (r *Recovery) IncludesRecoveries(other *Recovery) bool {
	return !slices.ContainsFunc(other.RecoveryIDs, func(id uint64) bool { return !slices.Contains(r.RecoveryIDs, id) })
}

// AddRecoveryIDs adds ids to RecoveryIDs.
func (r *Recovery) AddRecoveryIDs(ids ...uint64) {
	r.RecoveryIDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.RecoveryIDs, ids))))
}

// HasIgnoredServer reports whether the last recovery that may have lost writes gave up the server's copies.
func (r *Recovery) HasIgnoredServer(serverID string) bool {
	return r.RecoveredEpoch != 0 && r.MinEpochs[serverID] == r.RecoveredEpoch
}

// CountSuspendedPartitions returns the number of bits that are set in SuspendedPartitions.
func (r *Recovery) CountSuspendedPartitions() (count int) {
	for _, mask := range r.SuspendedPartitions {
		count += bits.OnesCount8(mask)
	}
	return count
}

// SuspendPartitions adds at least one partition to SuspendedPartitions.
func (r *Recovery) SuspendPartitions(partitions []uint32) {
	r.SuspendedPartitions = mergeBitmaps(r.SuspendedPartitions, newBitmap(partitions))
}

func mergeBitmaps(a, b []byte) []byte {
	if len(a) < len(b) {
		a, b = b, a
	}
	merged := slices.Clone(a)
	for index, mask := range b {
		merged[index] |= mask
	}
	return merged
}

// SetRecord adds or replaces an entry. Beyond maxSettledRecordCount entries
// that are not suspended, it replaces the oldest one with MinGeneration.
func (r *Recovery) SetRecord(entry RecordGeneration) {
	r.Records = slices.Clone(r.Records)
	if index, isFound := r.findRecord(entry.Record); isFound {
		r.Records[index] = entry
	} else {
		r.Records = slices.Insert(r.Records, index, entry)
	}
	settled := slices.DeleteFunc(slices.Clone(r.Records), func(other RecordGeneration) bool { return other.IsSuspended })
	if len(settled) > maxSettledRecordCount {
		oldest := slices.MinFunc(settled, func(a, b RecordGeneration) int { return cmp.Compare(a.Generation, b.Generation) })
		r.MinGeneration = max(r.MinGeneration, oldest.Generation)
		r.Records = slices.DeleteFunc(r.Records, func(other RecordGeneration) bool { return other == oldest })
	}
}

// RaiseMinEpochs sets each server's entry in MinEpochs to at least that in minEpochs.
func (r *Recovery) RaiseMinEpochs(minEpochs map[string]uint64) {
	raised := map[string]uint64{}
	maps.Copy(raised, r.MinEpochs)
	for serverID, epoch := range minEpochs {
		raised[serverID] = max(raised[serverID], epoch)
	}
	r.MinEpochs = raised
}

// mergeFork adds the restrictions of another map of the same epoch.
func (r *Recovery) mergeFork(fork *Recovery) {
	for _, entry := range fork.Records {
		if entry.IsSuspended {
			r.SetRecord(entry)
		}
	}
	r.RaiseMinEpochs(fork.MinEpochs)
	switch {
	case r.RecoveredEpoch != fork.RecoveredEpoch || !slices.Equal(r.RecoveryIDs, fork.RecoveryIDs) || r.ResumedEpoch == fork.ResumedEpoch:
		r.SuspendedPartitions = mergeBitmaps(r.SuspendedPartitions, fork.SuspendedPartitions)
	case r.ResumedEpoch < fork.ResumedEpoch: // The fork has ended the suspension that both maps had.
		r.SuspendedPartitions = fork.SuspendedPartitions
	}
	r.AddRecoveryIDs(fork.RecoveryIDs...)
	r.TermEpoch = max(r.TermEpoch, fork.TermEpoch)
	r.RecoveredEpoch, r.ResumedEpoch = max(r.RecoveredEpoch, fork.RecoveredEpoch), max(r.ResumedEpoch, fork.ResumedEpoch)
}

func (r *Recovery) clone() Recovery {
	cloned := *r
	cloned.Records, cloned.MinEpochs = slices.Clone(r.Records), maps.Clone(r.MinEpochs)
	cloned.SuspendedPartitions, cloned.RecoveryIDs = slices.Clone(r.SuspendedPartitions), slices.Clone(r.RecoveryIDs)
	return cloned
}

func (r *Recovery) validate() error {
	for index := 1; index < len(r.Records); index++ {
		previous, record := r.Records[index-1].Record, r.Records[index].Record
		if previous.GetFirstRelatedID().Compare(record.GetFirstRelatedID()) >= 0 {
			return fmt.Errorf("record %s follows %s, expected unrelated IDs in ascending order", record, previous)
		}
	}
	return nil
}
