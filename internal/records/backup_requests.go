package records

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// maxChunkReadCount bounds the concurrent reads of one record's chunks.
const maxChunkReadCount = 32

// listRequests returns the Record.Requests of current, a version of the record with id.
func (s *Store) listRequests(ctx context.Context, id wire.RecordID, current register.ReadResult) ([]requesttable.Request, error) {
	table, isValid := requesttable.DecodeValidTable(current.Table, current.Version.Position(), current.Epoch)
	if !isValid {
		table.Evicted.AddWildcard(0)
	}
	chunks, err := s.readChunks(ctx, table.ListBackupChunks(id))
	if err != nil {
		return nil, err
	}
	return table.ListBackupRequests(id, chunks, time.Now()), nil
}

func (s *Store) readChunks(ctx context.Context, ids []wire.RecordID) (map[wire.RecordID][]byte, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	chunks := map[wire.RecordID][]byte{}
	var mutex sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxChunkReadCount)
	for _, id := range ids {
		reads.Go(func() error {
			chunk, err := s.readWithinLimit(ctx, id, register.ReadOptions{}, nil)
			mutex.Lock()
			defer mutex.Unlock()
			chunks[id] = chunk.Value
			return err
		})
	}
	return chunks, reads.Wait()
}
