package gateway

import (
	"context"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/records"
)

// recordStore is the part of records.Store that the handler uses.
type recordStore interface {
	ReadIfNeeded(
		ctx context.Context, key string, limit *records.MemoryLimit, needsValue func(records.Metadata) bool,
	) (records.Metadata, []byte, error)
	ReadVersion(ctx context.Context, key string, limit *records.MemoryLimit) (maskstore.Version, error)
	ReadHistory(ctx context.Context, request records.HistoryRequest, limit *records.MemoryLimit) (records.History, error)
	ReadArchivedVersion(ctx context.Context, key string, version maskstore.Version, limit *records.MemoryLimit) (records.Record, error)
	ReadLastKnown(ctx context.Context, key string, limit *records.MemoryLimit) (records.Record, records.Freshness, error)
	ReadChanges(ctx context.Context, request records.ChangesRequest) (records.Changes, error)
	Write(ctx context.Context, request records.WriteRequest) (records.Record, error)
	GetGroupSize() int
}
