package bulk

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/stateformat"
)

// The formats of a record of import's own state, which holds a type of package ledger.
const (
	FirstStateFormat = stateformat.First
	StateFormat      = stateformat.Current
)

// ErrUnchanged ends an update without a write.
var ErrUnchanged = errors.New("the record needs no write")

// StoredState is a pointer to the working type T of one of import's own records.
type StoredState[T any] interface {
	*T
	// ConvertToStored returns a value of a frozen type in the newest format.
	ConvertToStored() any
	// DecodeStored reads a value of the frozen type for format.
	DecodeStored(format byte, decoder *gob.Decoder) error
}

// IsDecodable reports whether DecodeState succeeds.
func IsDecodable[T any, P StoredState[T]](record envelope.Plaintext) bool {
	_, _, err := DecodeState[T, P](record)
	return err == nil
}

// DecodeState returns the zero T if the record is absent or deleted, and the size of its gob stream.
func DecodeState[T any, P StoredState[T]](record envelope.Plaintext) (state T, encodedBytes int, err error) {
	if record.Key == "" || record.Deleted {
		return state, 0, nil
	}
	encodedBytes, err = stateformat.DecodeValue(record.Value, P(&state).DecodeStored)
	return state, encodedBytes, err
}

// EncodeState returns the value of a record that holds state. A state with the method SelectFormat chooses its format.
func EncodeState[T any, P StoredState[T]](state P) ([]byte, error) {
	if selector, isSelector := any(state).(interface{ SelectFormat() byte }); isSelector {
		return stateformat.EncodeFormat(state.ConvertToStored(), selector.SelectFormat())
	}
	return stateformat.EncodeValue(state.ConvertToStored())
}

// StateStore reads and writes import's own records.
type StateStore struct {
	*Cluster
	Options  Options
	IsDryRun bool // an update changes only its copy of the state
	// FencesRecords makes a dry run decide the interrupted writes of each record that it reads.
	FencesRecords bool
}

// ReadState returns the results of DecodeState.
func ReadState[T any, P StoredState[T]](ctx context.Context, store *StateStore, key string) (state T, encodedBytes int, err error) {
	ctx, cancel := context.WithTimeout(ctx, store.Options.GetTimeout())
	defer cancel()
	if store.FencesRecords {
		if _, err := store.Records.FenceRecord(ctx, key); err != nil {
			return state, 0, DescribeRecordError(key, err)
		}
	}
	record, err := store.Records.Read(ctx, key)
	if err == nil {
		state, encodedBytes, err = DecodeState[T, P](record.Plaintext)
	}
	return state, encodedBytes, DescribeRecordError(key, err)
}

// UpdateState applies change to the record's current state, with a conditional write. change may return
// ErrUnchanged. It must be idempotent, because a write with an unknown outcome is repeated.
func UpdateState[T any, P StoredState[T]](ctx context.Context, store *StateStore, key string, change func(*T) error) error {
	return store.UpdateRecord(ctx, key, func(current records.Record) (next envelope.Plaintext, err error) {
		state, _, err := DecodeState[T, P](current.Plaintext)
		if err == nil {
			err = change(&state)
		}
		if err == nil {
			next.Value, err = EncodeState(P(&state))
		}
		return next, err
	})
}

// UpdateRecord is UpdateState for a change of the whole record.
func (s *StateStore) UpdateRecord(
	ctx context.Context,
	key string,
	change func(records.Record) (envelope.Plaintext, error),
) error {
	ctx, cancel := context.WithTimeout(ctx, s.Options.GetTimeout())
	defer cancel()
	changeRecord := func(current records.Record) (envelope.Plaintext, error) {
		next, err := change(current)
		if err == nil && s.IsDryRun {
			err = ErrUnchanged
		}
		next.Writer = s.Identity.ID
		return next, err
	}
	_, err := RetryWhile(ctx, register.ErrOutcomeUnknown, func() (records.Record, error) {
		return s.Records.Update(ctx, key, changeRecord)
	})
	return DescribeRecordError(key, err)
}

// DescribeRecordError adds key to err. It returns nil for ErrUnchanged.
func DescribeRecordError(key string, err error) error {
	if err == nil || errors.Is(err, ErrUnchanged) {
		return nil
	}
	return fmt.Errorf("record %q: %w", key, err)
}
