package bulk

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/records"
)

// stateFormat is the first byte of a record of import's own state. A gob stream follows.
const stateFormat = 1

// errUnchanged ends an update without a write.
var errUnchanged = errors.New("the record needs no write")

func decodeState[T any](record records.Record) (state T, err error) {
	if !record.Exists() {
		return state, nil
	}
	encoded, ok := bytes.CutPrefix(record.Value, []byte{stateFormat})
	if !ok {
		return state, fmt.Errorf("the value does not begin with the format version %d", stateFormat)
	}
	err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&state)
	return state, err
}

// readState returns the zero T if the record is absent, and the size of its value.
func readState[T any](ctx context.Context, run *importRun, key string) (state T, valueBytes int, err error) {
	ctx, cancel := context.WithTimeout(ctx, run.options.getTimeout())
	defer cancel()
	record, err := run.records.Read(ctx, key)
	if err == nil {
		state, err = decodeState[T](record)
	}
	return state, len(record.Value), describeRecordError(key, err)
}

// updateState applies change to the record's current state, with a conditional write. change may return
// errUnchanged. It must be idempotent, because a write with an unknown outcome is repeated.
func updateState[T any](ctx context.Context, run *importRun, key string, change func(*T) error) error {
	ctx, cancel := context.WithTimeout(ctx, run.options.getTimeout())
	defer cancel()
	changeRecord := func(current records.Record) (envelope.Plaintext, error) {
		state, err := decodeState[T](current)
		if err == nil {
			err = change(&state)
		}
		encoded := bytes.NewBuffer([]byte{stateFormat})
		if err == nil {
			err = gob.NewEncoder(encoded).Encode(&state)
		}
		return envelope.Plaintext{Writer: run.identity.ID, Value: encoded.Bytes()}, err
	}
	_, err := retryWhile(ctx, register.ErrOutcomeUnknown, func() (records.Record, error) { return run.records.Update(ctx, key, changeRecord) })
	return describeRecordError(key, err)
}

func describeRecordError(key string, err error) error {
	if err == nil || errors.Is(err, errUnchanged) {
		return nil
	}
	return fmt.Errorf("record %q: %w", key, err)
}
