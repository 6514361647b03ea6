package records

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/records/provenance"
)

// Freshness is what a downtime read knows about the age of its value.
type Freshness struct {
	// IsCurrent means that enough servers have answered to prove that no later write had completed before the call.
	// Otherwise the value may be stale, and no bound on its age can be proven.
	IsCurrent bool
	// ConfirmingServers of the record's group have no later value, and DisputingServers claim one. Up to b may lie.
	ConfirmingServers, DisputingServers int
	// WrittenAt is when the value was written, on the writer's clock. It is zero if that is unknown:
	// for a restored value, and for an edit by an earlier release than 0.8.0.
	WrittenAt time.Time
}

// ReadLastKnown returns a value that the record has once had.
// A deleted or absent record gives coordinator.ErrNoLastKnownValue.
func (s *Store) ReadLastKnown(ctx context.Context, key string, limit *MemoryLimit) (Record, Freshness, error) {
	id := s.keyring.GetRecordID(key)
	found, err := s.coordinator.ReadLastKnown(ctx, id, limit.RequireMemory)
	if err != nil {
		return Record{}, Freshness{}, err
	}
	record, err := s.openRecord(ctx, id, key, register.ReadResult{Version: found.Version, Value: found.Value}, limit)
	if err == nil {
		err = s.checkOpen(record)
	}
	if err != nil {
		return Record{}, Freshness{}, err
	}
	if !record.Exists() {
		return Record{}, Freshness{}, coordinator.ErrNoLastKnownValue
	}
	return record, Freshness{
		IsCurrent:         found.IsCurrent,
		ConfirmingServers: found.ConfirmingCount,
		DisputingServers:  found.DisputingCount,
		WrittenAt:         record.getWriteTime().UTC(),
	}, nil
}

func (r Record) getWriteTime() time.Time {
	// Restore and settle store a value that is older than their write.
	if provenance.Decode(r.Plaintext).BackupTime != 0 || provenance.GetSourceVersion(r.Plaintext, r.Version) != r.Version {
		return time.Time{}
	}
	if r.Version.Sequence == 0 && r.Version.UnixNano > 0 {
		return time.Unix(0, r.Version.UnixNano)
	}
	return decodeAttribution(r.Plaintext).editedAt
}
