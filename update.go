package maskstore

import (
	"context"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/util/sentinel"
)

// Update atomically replaces the record's value with the result of change, and returns the new record.
// exists is false if the record is absent or deleted. change may modify and return current.
//
// If another write intervenes, Update waits for its turn and calls change again with the newer value, until
// the deadline. Contending calls finish one at a time, so many should use Patch. While 2b+1 servers answer
// their queue, they finish in order of arrival, and the servers' time orders those that arrive during the same write.
// A caller whose link loses its turns moves behind the others.
// At most one result is ever stored, that of the last call, so change should have no
// other effect. If change returns an error, Update stores nothing and returns that error. Should it
// wrap an outcome that is false of this call, such as another record's ErrNotFound, the result matches
// everything in it except that outcome. Like a write, such a call ensures that no earlier failed write
// replaces the value that change has seen. It returns ErrUnavailable instead if it cannot, as when
// another write replaces that value first. It never calls change after an error.
//
// For an incomplete list, Update returns ErrIncomplete without calling change. Patch and PutIf can edit such a list.
//
// After ErrOutcomeUnknown the last result may or may not take effect. Repeat the call only with
// a change that recognizes its own earlier result.
func (c *Client) Update(ctx context.Context, key string, change func(current []byte, exists bool) ([]byte, error)) (Record, error) {
	update := func(current records.Record) (envelope.Plaintext, error) {
		if current.IsIncomplete() {
			return envelope.Plaintext{}, ErrIncomplete
		}
		if !current.Exists() {
			current.Value = nil
		}
		value, err := change(current.Value, current.Exists())
		return envelope.Plaintext{Value: value}, maskChangeError(err, current.Exists())
	}
	request := records.WriteRequest{Key: key, Change: records.Update{Func: update}, IsErrorFinal: true}
	record, err := c.records.Write(ctx, chart.GuardWrite(request, false))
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
