package maskstore

import (
	"context"

	"pickett.example/maskstore/internal/records"
)

// Freshness is what GetLastKnown knows about the age of a value: IsCurrent, ConfirmingServers, DisputingServers and WrittenAt.
type Freshness = records.Freshness

// LastKnownRecord is the result of GetLastKnown. It has no Version, because no write may be based on it.
type LastKnownRecord struct {
	Value  []byte // owned by the caller
	Writer string // the ID in the writer's certificate
	Freshness
}

// GetLastKnown returns a value that the record has once had, for use while Get fails with ErrUnavailable.
// It needs only b+1 of the record's servers, and waits up to 500 ms for more. The value is never forged,
// but it may be stale unless IsCurrent is set, so a program must show it with a warning.
//
// It never returns ErrNotFound: an absent or deleted record gives ErrUnavailable.
// Beside ErrIncomplete it returns the whole result, as Get does.
func (c *Client) GetLastKnown(ctx context.Context, key string) (LastKnownRecord, error) {
	if err := ValidateKey(key); err != nil {
		return LastKnownRecord{}, err
	}
	record, freshness, err := c.records.ReadLastKnown(ctx, key, nil)
	if err == nil && record.IsIncomplete() {
		err = ErrIncomplete
	}
	return LastKnownRecord{Value: record.Value, Writer: record.Writer, Freshness: freshness}, err
}
