package bulktest

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// MemoryStore is a bulk.RecordStore with the versions of a cluster.
type MemoryStore struct {
	bulk.RecordStore // nil; for the methods that only export uses
	// InterceptWrite, if not nil, runs in place of each conditional write. It may call write at any later time, or never.
	InterceptWrite func(key string, write func() error) error
	// ObserveWrite, if not nil, gets each stored record and the version that it replaces. It must not call s.
	// Each new version then has its own Digest, so it differs from a lost version in the same slot.
	ObserveWrite func(record records.Record, base wire.Version)
	// KeepsMarks gives a blind write of EditValue the envelope.EraseProvenance of its base, as a client does for a chart's list.
	KeepsMarks bool

	mutex     sync.Mutex
	Records   map[string]records.Record
	LastSlots map[string]wire.Version // of each record's conditional writes

	digestCount atomic.Uint64
}

func (s *MemoryStore) addDigest(slot wire.Version) wire.Version {
	if s.ObserveWrite != nil {
		binary.BigEndian.PutUint64(slot.Digest[:], s.digestCount.Add(1))
	}
	return slot
}

// storeRecord requires s.mutex.
func (s *MemoryStore) storeRecord(record records.Record) {
	if s.ObserveWrite != nil {
		s.ObserveWrite(record, s.Records[record.Key].Version)
	}
	s.Records[record.Key] = record
}

// VisitRecords is the bulk.Cluster.ScanRecords of s.
func (s *MemoryStore) VisitRecords(_ context.Context, _ bulk.Options, visit func(envelope.Plaintext) error) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range s.Records {
		if !record.IsErased() {
			err = errors.Join(err, visit(bulk.GetPlaintext(record)))
		}
	}
	return err
}

// Read returns the zero record if key was never written.
func (s *MemoryStore) Read(ctx context.Context, key string) (records.Record, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Records[key], ctx.Err()
}

// Replace is a conditional write.
func (s *MemoryStore) Replace(_ context.Context, base wire.Version, plaintext envelope.Plaintext) (wire.Version, error) {
	successor := s.addDigest(base.NextSlot())
	write := func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.Records[plaintext.Key].IsErased() {
			return register.ErrErased
		}
		if s.Records[plaintext.Key].Version != base {
			return records.ErrConflict
		}
		s.storeRecord(records.Record{Version: successor, Plaintext: plaintext})
		s.LastSlots[plaintext.Key] = base.NextSlot()
		return nil
	}
	if s.InterceptWrite != nil {
		return successor, s.InterceptWrite(plaintext.Key, write)
	}
	return successor, write()
}

// Erase is the bulk.Cluster.EraseRecord of s.
func (s *MemoryStore) Erase(_ context.Context, key string) (wire.Version, error) {
	write := func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.storeRecord(records.Record{Version: wire.ErasureETag, Plaintext: envelope.Plaintext{Key: key, Deleted: true}})
		return nil
	}
	if s.InterceptWrite != nil {
		return wire.ErasureETag, s.InterceptWrite(key, write)
	}
	return wire.ErasureETag, write()
}

// IsSlotUnused reports whether no conditional write has reached slot.
func (s *MemoryStore) IsSlotUnused(_ context.Context, key string, slot wire.Version) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.LastSlots[key].Less(slot), nil
}

// Update repeats change until its write succeeds.
func (s *MemoryStore) Update(ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error)) (records.Record, error) {
	return UpdateByReplace(ctx, s, key, change)
}

// UpdateWithGuard is Update with a guard.
func (s *MemoryStore) UpdateWithGuard(
	ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error), guard func() error,
) (records.Record, error) {
	return s.Update(ctx, key, func(current records.Record) (envelope.Plaintext, error) {
		next, err := change(current)
		if err == nil {
			err = guard()
		}
		return next, err
	})
}

// UpdateByReplace implements Update with the Read and Replace of s.
func UpdateByReplace(ctx context.Context, s bulk.RecordStore, key string, change func(records.Record) (envelope.Plaintext, error)) (records.Record, error) {
	for {
		record, err := s.Read(ctx, key)
		if err == nil {
			record.Plaintext, err = change(record)
		}
		if record.Key = key; err == nil {
			record.Version, err = s.Replace(ctx, record.Version, record.Plaintext)
		}
		if !errors.Is(err, records.ErrConflict) {
			return record, err
		}
	}
}

// EditValue is a client's read and write, with no other write between them. A nil value means an absent or deleted record.
// It leaves an erased record as it is.
func (s *MemoryStore) EditValue(key string, isBlind bool, change func(value []byte) []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.Records[key]
	if current.IsErased() {
		return
	}
	next := records.Record{Version: wire.Version{Counter: current.Version.Counter + 1, UnixNano: 1}}
	if !isBlind {
		next.Version, next.Provenance = current.Version.NextSlot(), current.Provenance
		s.LastSlots[key] = next.Version
	} else if s.KeepsMarks && envelope.HasLastingMarks(current.Provenance) {
		next.Provenance = envelope.EraseProvenance(current.Provenance)
	}
	next.Key, next.Writer, next.Value = key, "clinician", change(current.Value)
	if next.Deleted = next.Value == nil; current.Exists() || !next.Deleted {
		next.Version = s.addDigest(next.Version)
		s.storeRecord(next)
	}
}

// FenceRecord only returns the record's version, because no write of a MemoryStore stays unfinished.
func (s *MemoryStore) FenceRecord(ctx context.Context, key string) (wire.Version, error) {
	record, err := s.Read(ctx, key)
	return record.Version, err
}

// FenceSkippedRecord is FenceRecord, because a MemoryStore has no request IDs.
func (s *MemoryStore) FenceSkippedRecord(ctx context.Context, key string, _ []requesttable.Request) (wire.Version, error) {
	return s.FenceRecord(ctx, key)
}

// RestoreValue is Replace with a guard. A MemoryStore has no request IDs.
func (s *MemoryStore) RestoreValue(ctx context.Context, base wire.Version, restored records.RestoredValue) (wire.Version, error) {
	if current, _ := s.Read(ctx, restored.Key); restored.Guard != nil {
		if current.Version != base {
			return wire.Version{}, records.ErrConflict
		}
		if err := restored.Guard(); err != nil {
			return wire.Version{}, err
		}
	}
	return s.Replace(ctx, base, restored.Plaintext)
}
