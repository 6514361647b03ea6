package records

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/protocol/register"
)

// Freshness is what a downtime read knows about the age of its value.
type Freshness struct {
	// IsCurrent means that enough servers have answered to prove that no later write had completed before the call.
	// Otherwise the value may be stale, and no bound on its age can be proven.
	IsCurrent bool
	// ConfirmingServers of the record's group have no later value, and DisputingServers claim one. Up to b may lie.
	ConfirmingServers, DisputingServers int
	// WrittenAfter is the time, on the writer's clock, of the record's creation or its last unconditional write.
	// The value is that of this write or of a later edit.
	WrittenAfter time.Time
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
		WrittenAfter:      time.Unix(0, found.Version.UnixNano).UTC(),
	}, nil
}
