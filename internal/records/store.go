// Package records reads and writes records by key: it joins the envelope, the coordinator and the
// conditional write. Unlike the public client, it shows tombstones and provenance.
package records

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/sentinel"
)

const (
	// closeTimeout bounds how long Close waits for background writes.
	closeTimeout = time.Second
	// maxBackgroundWriteCount bounds the memory of background writes. Further updates wait for them.
	maxBackgroundWriteCount = 2048
)

var (
	// ErrUndecryptable means that the keyring does not open a record's voted value.
	ErrUndecryptable = sentinel.New("record cannot be decrypted")
	// ErrValueTooLarge means that a value or its provenance exceeds its limit.
	ErrValueTooLarge = sentinel.New("value too large")
)

// Record is a decrypted version of a record. It is zero if the record was never written.
type Record struct {
	Version wire.Version
	envelope.Plaintext
	IsFirstFormat bool // release 0.1.0 wrote this version
}

// Exists reports whether the record is neither absent nor deleted.
func (r Record) Exists() bool { return !r.Version.IsZero() && !r.Deleted }

// Store is safe for concurrent use. Its callers validate the keys.
type Store struct {
	coordinator      *coordinator.Coordinator
	keyring          *envelope.Keyring
	backgroundWrites *semaphore.Weighted
	untilClose       context.Context // ends when Close begins
	beginClose       context.CancelFunc
}

// NewStore takes ownership of c.
func NewStore(c *coordinator.Coordinator, keyring *envelope.Keyring) *Store {
	s := &Store{coordinator: c, keyring: keyring, backgroundWrites: semaphore.NewWeighted(maxBackgroundWriteCount)}
	s.untilClose, s.beginClose = context.WithCancel(context.Background())
	return s
}

// Close lets the background writes of completed updates finish, and closes the coordinator.
func (s *Store) Close() error {
	s.beginClose()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	if s.backgroundWrites.Acquire(ctx, maxBackgroundWriteCount) == nil {
		defer s.backgroundWrites.Release(maxBackgroundWriteCount)
	}
	return s.coordinator.Close()
}

// Read returns the record's current version. Beside ErrUndecryptable, the result has only its Version.
func (s *Store) Read(ctx context.Context, key string) (Record, error) {
	return s.readRecord(ctx, s.keyring.GetRecordID(key), key)
}

// ReadByID is Read for a caller that does not know the key. An auxiliary register reads as never written.
func (s *Store) ReadByID(ctx context.Context, id wire.RecordID) (Record, error) {
	return s.readRecord(ctx, id, "")
}

func (s *Store) readRecord(ctx context.Context, id wire.RecordID, key string) (Record, error) {
	result, err := s.readRegister(ctx, id, register.ReadOptions{})
	if err != nil || key == "" && conditional.IsAuxiliary(result.Version) {
		return Record{}, err
	}
	return s.openRecord(ctx, id, key, result)
}

// Write replaces the record that plaintext names, whatever its version.
func (s *Store) Write(ctx context.Context, plaintext envelope.Plaintext) (wire.Version, error) {
	if err := CheckSize(plaintext); err != nil {
		return wire.Version{}, err
	}
	if requestID := getUnanchoredRequestID(ctx); requestID != 0 {
		return s.writeOnce(ctx, requestID, plaintext)
	}
	id := s.keyring.GetRecordID(plaintext.Key)
	var sealErr error
	result, err := s.coordinator.Write(ctx, id, register.WriteOptions{SealedBytes: plaintext.GetSealedBytes(), Seal: func(counter uint64) (version wire.Version, stored []byte) {
		if sealErr = s.checkSuspension(ctx, id); sealErr == nil {
			version, stored, sealErr = s.sealValue(ctx, id, wire.Version{Counter: counter, UnixNano: time.Now().UnixNano()}, plaintext)
		}
		return version, stored
	}})
	return result.Version, cmp.Or(sealErr, err)
}

// Update reads the record, and replaces exactly that version with the result of change, whose Key
// it fills in. It calls change again if another write intervenes. See conditional.Update for the errors.
func (s *Store) Update(ctx context.Context, key string, change func(current Record) (envelope.Plaintext, error)) (Record, error) {
	return s.runUpdate(ctx, key, change, func(env conditional.QueueEnvironment, id wire.RecordID, change conditional.Change) (wire.Version, error) {
		if requestID := getUnanchoredRequestID(ctx); requestID != 0 {
			return conditional.UpdateOnce(env, id, requestID, change)
		}
		return conditional.UpdateForRequest(env, id, getRequestID(ctx), change)
	})
}

// UpdateInTurn is Update for a change that applies to any version. It waits behind earlier writers.
func (s *Store) UpdateInTurn(ctx context.Context, key string, change func(current Record) (envelope.Plaintext, error)) (Record, error) {
	return s.runUpdate(ctx, key, change, conditional.UpdateInTurn)
}

type updateProtocol func(conditional.QueueEnvironment, wire.RecordID, conditional.Change) (wire.Version, error)

func (s *Store) runUpdate(ctx context.Context, key string, change func(Record) (envelope.Plaintext, error), update updateProtocol) (Record, error) {
	env, cancel := s.newEnvironment(ctx)
	defer cancel()
	id := s.keyring.GetRecordID(key)
	var next envelope.Plaintext
	version, err := update(env, id, func(result register.ReadResult, successor wire.Version) ([]byte, error) {
		current, err := s.openRecord(ctx, id, key, result)
		if err != nil {
			return nil, err
		}
		if next, err = change(current); err != nil {
			return nil, err
		}
		next.Key = key
		_, stored, err := s.sealValue(ctx, id, successor, next)
		return stored, err
	})
	if err != nil {
		return Record{}, err
	}
	return Record{Version: version, Plaintext: next}, nil
}

// Replace is one attempt of Update, for a caller that has already read base from the record that
// plaintext names. See conditional.Replace.
func (s *Store) Replace(ctx context.Context, base wire.Version, plaintext envelope.Plaintext) (wire.Version, error) {
	env, cancel := s.newEnvironment(ctx)
	defer cancel()
	id := s.keyring.GetRecordID(plaintext.Key)
	_, stored, err := s.sealValue(ctx, id, conditional.GetSuccessor(base), plaintext)
	if err != nil {
		return wire.Version{}, err
	}
	if s.coordinator.Map().Recovery.GetGeneration(id) == 0 {
		if version, err := conditional.Replace(env, id, base, stored); !conditional.CanRestart(err) {
			return version, err
		}
	}
	// The caller may have read base in an earlier generation, so the record is read again.
	return conditional.UpdateForRequest(env, id, getRequestID(ctx), func(current register.ReadResult, _ wire.Version) ([]byte, error) {
		if current.Version != base {
			return nil, conditional.ErrConflict
		}
		return stored, nil
	})
}

// CheckSize returns an error that wraps ErrValueTooLarge if plaintext does not fit in an envelope.
func CheckSize(plaintext envelope.Plaintext) error {
	if len(plaintext.Value) > wire.MaxValueBytes {
		return fmt.Errorf("%w: length is %d bytes, expected at most %d", ErrValueTooLarge, len(plaintext.Value), wire.MaxValueBytes)
	}
	if len(plaintext.Provenance) > envelope.MaxProvenanceBytes {
		return fmt.Errorf("%w: provenance has %d bytes, expected at most %d", ErrValueTooLarge, len(plaintext.Provenance), envelope.MaxProvenanceBytes)
	}
	return nil
}

// sealValue encrypts under the value key that the cluster map names. It runs after a write's first
// round, because a client that has just started learns the current map only from that round.
func (s *Store) sealValue(ctx context.Context, id wire.RecordID, version wire.Version, plaintext envelope.Plaintext) (wire.Version, []byte, error) {
	if err := cmp.Or(CheckSize(plaintext), CheckWriteGuard(ctx)); err != nil {
		return wire.Version{}, nil, err
	}
	version, stored, err := s.keyring.SealVersion(s.coordinator.Map().ValueKeyID, id, version, plaintext)
	if err != nil {
		return version, nil, fmt.Errorf("%w: cannot encrypt under the cluster's active key: %w", register.ErrUnavailable, err)
	}
	if witness := getWitness(ctx); witness != nil {
		witness.Sealed = version
	}
	return version, stored, nil
}

// openRecord overwrites result.Value. An empty key matches any.
func (s *Store) openRecord(ctx context.Context, id wire.RecordID, key string, result register.ReadResult) (record Record, err error) {
	if err := s.checkSuspension(ctx, id); err != nil {
		return Record{}, err
	}
	record = Record{Version: result.Version, IsFirstFormat: envelope.IsFirstFormat(result.Value)}
	if !result.Version.IsZero() {
		if record.Plaintext, err = s.keyring.OpenInPlace(id, result.Version, result.Value); err != nil {
			return Record{Version: result.Version}, fmt.Errorf("%w: %w", ErrUndecryptable, err)
		}
	}
	if record.IsFirstFormat {
		record.Provenance = []byte(envelope.FirstFormatProvenance)
	}
	// An administrator who settles a record as absent knows only its ID, so that tombstone has no key.
	if key != "" && record.Key != key && (record.Exists() || record.Key != "") {
		return Record{Version: result.Version}, fmt.Errorf("%w: record %v was written under another key", ErrUndecryptable, id)
	}
	if witness := getWitness(ctx); witness != nil {
		witness.Read = record
	}
	return record, nil
}
