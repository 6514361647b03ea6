package bulk

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Outcome is the effect of an import or a restore on one record.
type Outcome string

// Every outcome but OutcomeStored means that the record was skipped and kept its value.
const (
	OutcomeStored    Outcome = "stored"
	OutcomeIdentical Outcome = "identical" // it already has this value
	OutcomeEdited    Outcome = "edited"    // it has another value from an ordinary write, or from a restored one
	OutcomeImported  Outcome = "imported"  // it has another value from another import
)

// maxWriteAttemptCount bounds the writes of a record that other imports keep superseding.
const maxWriteAttemptCount = 3

// overwriteRecord is an ordinary write.
func (c *Cluster) overwriteRecord(ctx context.Context, record envelope.Plaintext) (Outcome, error) {
	id := c.keyring.GetRecordID(record.Key)
	_, err := c.coordinator.Write(ctx, id, register.WriteOptions{Seal: func(counter uint64) (wire.Version, []byte) {
		return c.keyring.Seal(id, counter, time.Now().UnixNano(), record)
	}})
	return OutcomeStored, err
}

// insertRecord writes record with counter 0, in one round if the cluster has no higher version.
// Otherwise it reads the record to learn why it was skipped. With replaceImported, it then
// writes just above another import's version, which is still below every edit.
func (c *Cluster) insertRecord(ctx context.Context, record envelope.Plaintext, precedence int64, replaceImported bool) (Outcome, error) {
	id := c.keyring.GetRecordID(record.Key)
	for range maxWriteAttemptCount {
		result, err := c.coordinator.Write(ctx, id, register.WriteOptions{Import: true, Seal: func(uint64) (wire.Version, []byte) {
			return c.keyring.Seal(id, 0, precedence, record)
		}})
		if err != nil || !result.Skipped {
			return OutcomeStored, err
		}
		current, err := c.readRecord(ctx, id)
		if err != nil {
			return "", err
		}
		// A crashed writer's partial version can cause a skip, and still lose the vote.
		if current.version == result.Version {
			return OutcomeStored, nil
		}
		if current.version.Less(result.Version) {
			continue
		}
		if outcome := current.explainSkip(record); outcome != OutcomeImported || !replaceImported {
			return outcome, nil
		}
		precedence = current.version.UnixNano + 1
	}
	return "", fmt.Errorf("%w: the write was superseded %d times; another import may be running", register.ErrOutcomeUnknown, maxWriteAttemptCount)
}

// votedRecord is the result of a read. Its version is zero if the record does not exist.
type votedRecord struct {
	version wire.Version
	envelope.Plaintext
}

func (c *Cluster) readRecord(ctx context.Context, id wire.RecordID) (votedRecord, error) {
	result, err := c.coordinator.Read(ctx, id, register.ReadOptions{})
	if err != nil || result.Version.IsZero() {
		return votedRecord{}, err
	}
	plaintext, err := c.keyring.Open(id, result.Version, result.Value)
	if err != nil {
		return votedRecord{}, UndecryptableError{err}
	}
	return votedRecord{result.Version, plaintext}, nil
}

// UndecryptableError means that the keyring does not open a record's voted value.
type UndecryptableError struct{ error }

// Unwrap returns the keyring's error.
func (e UndecryptableError) Unwrap() error { return e.error }

// explainSkip returns the outcome for a record that v takes precedence over.
func (v votedRecord) explainSkip(record envelope.Plaintext) Outcome {
	switch {
	case v.Deleted == record.Deleted && bytes.Equal(v.Value, record.Value):
		return OutcomeIdentical
	case isImported(v.version):
		return OutcomeImported
	}
	return OutcomeEdited
}
