package gateway

import (
	"cmp"
	"context"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/records"
)

// recordStore is the part of the client that the handler uses.
type recordStore interface {
	// Get is maskstore.Client.Get within limit.
	Get(ctx context.Context, key string, limit *records.MemoryLimit) (maskstore.Record, error)
	Write(ctx context.Context, request records.WriteRequest) (records.Record, error)
	UsesBallots() bool
}

// clientStore is the recordStore of a client. Its calls have options that the public API lacks.
type clientStore struct{ *records.Store }

func (s clientStore) Get(ctx context.Context, key string, limit *records.MemoryLimit) (maskstore.Record, error) {
	if err := maskstore.ValidateKey(key); err != nil {
		return maskstore.Record{}, err
	}
	record, err := s.ReadWithLimit(ctx, key, limit)
	if err != nil {
		return maskstore.Record{}, err
	}
	result := maskstore.Record{Value: record.Value, Version: record.Version, Writer: record.Writer}
	if record.IsIncomplete() {
		return result, maskstore.ErrIncomplete
	}
	if !record.Exists() {
		return maskstore.Record{Version: cmp.Or(record.Version, records.NeverWritten)}, maskstore.ErrNotFound
	}
	return result, nil
}
