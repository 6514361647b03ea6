package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"strings"

	"github.com/klauspost/compress/zstd"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// The first byte of a record of import's own state is its format. A gob stream of a type of package ledger follows,
// which every format but the first compresses with zstd.
const (
	firstStateFormat = 1
	stateFormat      = 3
)

// maxStateBytes limits the decompressed size of a record of import's own state.
const maxStateBytes = 64 << 20

// Neither call can fail with these options.
var (
	stateCompressor, _ = zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20))
	stateDecompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxStateBytes))
)

// errUnchanged ends an update without a write.
var errUnchanged = errors.New("the record needs no write")

// decodeState returns the zero T if the record is absent or deleted, and the size of its gob stream.
func decodeState[T any, P storedState[T]](record envelope.Plaintext) (state T, encodedBytes int, err error) {
	if record.Key == "" || record.Deleted {
		return state, 0, nil
	}
	if len(record.Value) == 0 || record.Value[0] < firstStateFormat || record.Value[0] > stateFormat {
		return state, 0, fmt.Errorf(
			"the value does not begin with a format version from %d to %d",
			firstStateFormat,
			stateFormat,
		)
	}
	format, encoded := record.Value[0], record.Value[1:]
	if format != firstStateFormat {
		encoded, err = stateDecompressor.DecodeAll(encoded, nil)
	}
	if err != nil {
		return state, 0, err
	}
	err = P(&state).decodeStored(format, gob.NewDecoder(bytes.NewReader(encoded)))
	return state, len(encoded), err
}

func encodeState[T any, P storedState[T]](state P) ([]byte, error) {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(state.convertToStored()); err != nil {
		return nil, err
	}
	if encoded.Len() > maxStateBytes {
		return nil, fmt.Errorf("the state has %d bytes, expected at most %d", encoded.Len(), maxStateBytes)
	}
	return stateCompressor.EncodeAll(encoded.Bytes(), []byte{stateFormat}), nil
}

// stateStore reads and writes import's own records.
type stateStore struct {
	*Cluster
	options  Options
	isDryRun bool // an update changes only its copy of the state
	// fencedPrefix, unless empty, begins the keys whose open proposals a dry run takes as completed.
	fencedPrefix string
}

// readState returns the results of decodeState.
func readState[T any, P storedState[T]](ctx context.Context, store *stateStore, key string) (state T, encodedBytes int, err error) {
	ctx, cancel := context.WithTimeout(ctx, store.options.getTimeout())
	defer cancel()
	record, err := store.records.Read(ctx, key)
	if err == nil && store.fencedPrefix != "" && strings.HasPrefix(key, store.fencedPrefix) {
		err = store.visitOpenProposal(ctx, key, record.Version, func(proposed records.Record) error {
			record = proposed
			return nil
		})
	}
	if err == nil {
		state, encodedBytes, err = decodeState[T, P](record.Plaintext)
	}
	return state, encodedBytes, describeRecordError(key, err)
}

// updateState applies change to the record's current state, with a conditional write. change may return
// errUnchanged. It must be idempotent, because a write with an unknown outcome is repeated.
func updateState[T any, P storedState[T]](ctx context.Context, store *stateStore, key string, change func(*T) error) error {
	return store.updateRecord(ctx, key, func(current records.Record) (next envelope.Plaintext, err error) {
		state, _, err := decodeState[T, P](current.Plaintext)
		if err == nil {
			err = change(&state)
		}
		if err == nil {
			next.Value, err = encodeState(P(&state))
		}
		return next, err
	})
}

func (s *stateStore) updateRecord(
	ctx context.Context,
	key string,
	change func(records.Record) (envelope.Plaintext, error),
) error {
	ctx, cancel := context.WithTimeout(ctx, s.options.getTimeout())
	defer cancel()
	changeRecord := func(current records.Record) (envelope.Plaintext, error) {
		next, err := change(current)
		if err == nil && s.isDryRun {
			err = cmp.Or(s.visitOpenProposal(ctx, key, current.Version, func(proposed records.Record) error {
				_, err := change(proposed)
				return err
			}), errUnchanged)
		}
		next.Writer = s.identity.ID
		return next, err
	}
	_, err := retryWhile(ctx, register.ErrOutcomeUnknown, func() (records.Record, error) {
		return s.records.Update(ctx, key, changeRecord)
	})
	return describeRecordError(key, err)
}

// visitOpenProposal calls visit with the value, if any, that a conditional write on current would complete before its own.
// A dry run calls it in place of that write.
func (c *Cluster) visitOpenProposal(ctx context.Context, key string, current wire.Version, visit func(records.Record) error) error {
	proposed, err := c.records.ReadOpenProposal(ctx, key, current)
	if err != nil || proposed.Version.IsZero() {
		return err
	}
	return visit(proposed)
}

func describeRecordError(key string, err error) error {
	if err == nil || errors.Is(err, errUnchanged) {
		return nil
	}
	return fmt.Errorf("record %q: %w", key, err)
}
