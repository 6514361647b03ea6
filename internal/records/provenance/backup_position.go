package provenance

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/protocol/wire"
)

// BackupPosition orders a record's values in the backups of one cluster, without a clock. It is zero if it is unknown.
type BackupPosition struct {
	clusterHash uint64
	epoch       uint64 // precedes slot, because a recovery can lower a record's version
	slot        wire.Version
}

// NewBackupPosition returns the zero BackupPosition if epoch is 0.
func NewBackupPosition(clusterID string, epoch uint64, slot wire.Version) BackupPosition {
	if epoch == 0 {
		return BackupPosition{}
	}
	return BackupPosition{xxh3.HashString(clusterID), epoch, slot}
}

// CompareBackups orders two restored values. It uses the backups' times only where their positions do not decide.
func (p Provenance) CompareBackups(other Provenance) int {
	a, b, timeOrder := p.BackupPosition, other.BackupPosition, cmp.Compare(p.BackupTime, other.BackupTime)
	if a.clusterHash != b.clusterHash {
		return timeOrder
	}
	return cmp.Or(cmp.Compare(a.epoch, b.epoch), a.slot.Compare(b.slot), timeOrder)
}

// GetEpoch returns the epoch in which the backup began, or 0 if p is unknown.
func (p BackupPosition) GetEpoch() uint64 { return p.epoch }

// GetSlot returns the slot that the record had in the backup.
func (p BackupPosition) GetSlot() wire.Version { return p.slot }

// IsFromCluster reports whether p is known, and belongs to a backup of the cluster with clusterID.
func (p BackupPosition) IsFromCluster(clusterID string) bool {
	return p.HasSameCluster(NewBackupPosition(clusterID, 1, wire.Version{}))
}

// HasSameCluster reports whether both positions are known, and belong to the backups of one cluster.
func (p BackupPosition) HasSameCluster(other BackupPosition) bool {
	return p.epoch != 0 && p.clusterHash == other.clusterHash
}

// A BackupPosition is encoded as marks, because release 0.3.0 takes a provenance of another format for a
// blind write. The first mark has positionSourceHash, and the BackupTime that the position belongs to.
const (
	positionSourceHash = 1<<64 - 1
	positionMarkCount  = 4
)

// listEncodedMarks returns all kinds of marks and, if it applies and fits, p.BackupPosition.
func (p Provenance) listEncodedMarks() []mark {
	position := p.BackupPosition
	marks := slices.Concat(p.marks, p.incompleteMarks, p.coverageMarks, p.listTypeMarks(), p.listNotationEditMarks())
	if p.BackupTime == 0 || position.epoch == 0 || len(marks)+positionMarkCount > MaxMarkCount {
		return marks
	}
	return slices.Concat(marks, []mark{
		{positionSourceHash, p.BackupTime},
		{position.clusterHash, int64(position.epoch)},
		{position.slot.Counter, position.slot.UnixNano},
		{position.slot.Origin, int64(position.slot.Sequence)},
	})
}

// extractPosition is the inverse of listEncodedMarks. It drops a position that an earlier release has carried over to another value.
func (p *Provenance) extractPosition() {
	index := slices.IndexFunc(p.marks, func(m mark) bool { return m.SourceHash == positionSourceHash })
	if index < 0 || index+positionMarkCount > len(p.marks) {
		return
	}
	if m := p.marks[index:]; m[0].WriteID == p.BackupTime {
		slot := wire.Version{Counter: m[2].SourceHash, UnixNano: m[2].WriteID, Origin: m[3].SourceHash, Sequence: uint64(m[3].WriteID)}
		p.BackupPosition = BackupPosition{m[1].SourceHash, uint64(m[1].WriteID), slot}
	}
	p.marks = slices.Delete(p.marks, index, index+positionMarkCount)
}
