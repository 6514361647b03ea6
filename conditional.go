package maskstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/sentinel"
)

// PutIf replaces the record's value if its version is expected, and otherwise returns ErrConflict.
// A zero expected means that the record must be absent or deleted, which holds again after a deletion. To create
// a record at most once, pass the version that Get returned with ErrNotFound. It does not retain value.
func (c *Client) PutIf(ctx context.Context, key string, expected Version, value []byte) (Version, error) {
	next := envelope.Plaintext{Value: value}
	if err := records.CheckSize(next); err != nil {
		return Version{}, err
	}
	return c.writeIf(ctx, key, expected, func(records.Record) (envelope.Plaintext, error) { return next, nil })
}

// DeleteIf deletes the record if its version is expected, and otherwise returns ErrConflict.
// A zero expected means that the record must be absent or deleted.
func (c *Client) DeleteIf(ctx context.Context, key string, expected Version) (Version, error) {
	return c.writeIf(ctx, key, expected, func(records.Record) (envelope.Plaintext, error) {
		return envelope.Plaintext{Deleted: true}, nil
	})
}

// Update atomically replaces the record's value with the result of change, and returns the new record.
// exists is false if the record is absent or deleted. change may modify and return current.
//
// If another write intervenes, Update waits for its turn and calls change again with the newer value, until
// the deadline. Contending calls finish one at a time, so many should use Patch. While 2b+1 servers answer
// their queue, they finish in order of arrival, and those that arrive during the same write in random order.
// At most one result is ever stored, that of the last call, so change should have no
// other effect. If change returns an error, Update stores nothing and returns that error. Should it
// wrap an outcome that is false of this call, such as another record's ErrNotFound, the result matches
// everything in it except that outcome.
//
// After ErrOutcomeUnknown the last result may or may not take effect. Repeat the call only with
// a change that recognizes its own earlier result.
func (c *Client) Update(ctx context.Context, key string, change func(current []byte, exists bool) ([]byte, error)) (Record, error) {
	record, err := c.updateRecord(ctx, key, c.records.UpdateInTurn, func(current records.Record) (envelope.Plaintext, error) {
		if !current.Exists() {
			current.Value = nil
		}
		value, err := change(current.Value, current.Exists())
		return envelope.Plaintext{Value: value}, maskChangeError(err, current.Exists())
	})
	return newRecord(record), err
}

// maskChangeError keeps the outcomes that are true of an Update that its function has ended: the
// write had no effect, and the record may be absent.
func maskChangeError(err error, exists bool) error {
	allowed := []error{ErrConflict, ErrUnavailable, ErrValueTooLarge, ErrInvalidVersion}
	if !exists {
		allowed = append(allowed, ErrNotFound)
	}
	return sentinel.Mask(err, allowed...)
}

func (c *Client) writeIf(ctx context.Context, key string, expected Version, change changeFunc) (Version, error) {
	record, err := c.updateRecord(ctx, key, c.records.Update, func(current records.Record) (envelope.Plaintext, error) {
		if !conditional.IsExpected(expected, cmp.Or(current.Version, neverWritten), current.Exists()) {
			return envelope.Plaintext{}, fmt.Errorf("%w: record is %s, expected it to be %s", ErrConflict,
				describeVersion(current.Version, current.Exists()), describeVersion(expected, !expected.IsZero()))
		}
		return change(current)
	})
	if errors.Is(err, ErrConflict) {
		return c.records.ResolveConflict(ctx, key, expected, err)
	}
	return record.Version, err
}

func describeVersion(version Version, exists bool) string {
	if !exists {
		return "absent or deleted"
	}
	return "at version " + version.String()
}

type (
	changeFunc = func(records.Record) (envelope.Plaintext, error)
	updateFunc = func(context.Context, string, changeFunc) (records.Record, error)
)

// updateRecord keeps the record's provenance, from which a later import learns what this write changed.
func (c *Client) updateRecord(ctx context.Context, key string, update updateFunc, change changeFunc) (records.Record, error) {
	if err := ValidateKey(key); err != nil {
		return records.Record{}, err
	}
	return update(ctx, key, func(current records.Record) (envelope.Plaintext, error) {
		next, err := change(current)
		next.Writer, next.Provenance = c.credentials.Identity().ID, records.InheritProvenance(ctx, current)
		return next, err
	})
}
