package plan

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"sync"

	"github.com/go-json-experiment/json"

	"pickett.example/maskstore/internal/util/spill"
)

// queueBufferDivisor is the ratio of Options.SortBufferBytes to the memory of one ShardQueue.
const queueBufferDivisor = 8

// ShardQueue groups items by shard. They need not fit in memory. Add is safe for concurrent use.
type ShardQueue[T any] struct {
	mutex  sync.Mutex
	sorter *spill.Sorter
}

// NewShardQueue returns an empty ShardQueue. The caller must close it.
func NewShardQueue[T any](options Options) *ShardQueue[T] {
	bufferBytes := cmp.Or(options.SortBufferBytes, defaultSortBufferBytes) / queueBufferDivisor
	return &ShardQueue[T]{sorter: spill.NewSorter(options.TemporaryDirectory, bufferBytes)}
}

// Add adds the exported fields of item to shard.
func (q *ShardQueue[T]) Add(shard int, item T) error {
	value, err := json.Marshal(&item, json.OmitZeroStructFields(true))
	if err != nil {
		return err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.sorter.Add(spill.Entry{Key: string(binary.BigEndian.AppendUint16(nil, uint16(shard))), Value: value})
}

// Close deletes the temporary files, and leaves the queue empty.
func (q *ShardQueue[T]) Close() error { return q.sorter.Close() }

// ShardItems are the encoded items of one shard, without duplicates.
type ShardItems[T any] [][]byte

// Decode returns the items, in an order that does not depend on that of the calls of Add.
func (s ShardItems[T]) Decode() ([]T, error) {
	items := make([]T, len(s))
	for index, value := range s {
		if err := json.Unmarshal(value, &items[index]); err != nil {
			return nil, err
		}
	}
	return items, nil
}

// CountBytes returns the encoded size of the items.
func (s ShardItems[T]) CountBytes() (count int) {
	for _, value := range s {
		count += len(value)
	}
	return count
}

// ShardReader reads a ShardQueue.
type ShardReader[T any] struct {
	pull     func() (spill.Entry, error, bool)
	stop     func()
	entry    spill.Entry // the first that has not been returned
	hasEntry bool
	err      error
}

// OpenReader returns a reader of the items that were added so far. The caller must close it before the next Add.
func (q *ShardQueue[T]) OpenReader(ctx context.Context) *ShardReader[T] {
	r := &ShardReader[T]{}
	r.pull, r.stop = iter.Pull2(q.sorter.All(ctx))
	r.entry, r.err, r.hasEntry = r.pull()
	return r
}

// ReadShard returns the items of shard. It must be called for every shard, in order.
func (r *ShardReader[T]) ReadShard(shard int) (items ShardItems[T], err error) {
	for r.hasEntry && r.err == nil && int(binary.BigEndian.Uint16([]byte(r.entry.Key))) == shard {
		if len(items) == 0 || !bytes.Equal(items[len(items)-1], r.entry.Value) {
			items = append(items, r.entry.Value)
		}
		r.entry, r.err, r.hasEntry = r.pull()
	}
	return items, r.err
}

// Close ends the reading.
func (r *ShardReader[T]) Close() { r.stop() }
