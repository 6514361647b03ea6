package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/progress"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair"
)

// listConcurrency is the number of partitions that are listed at a time.
const listConcurrency = 32

// ExportOptions configures Export.
type ExportOptions struct {
	Options
	// OmitUndecryptable leaves out and reports the records that do not decrypt, instead of failing.
	// A breached client can write them under keys that nobody else knows, and so nobody can delete.
	// It is off by default, because an omitted record reads as absent in a restored cluster.
	OmitUndecryptable bool
}

// Export writes a backup to output while the cluster serves clients. Both the list of
// records and each value come from a vote. The backup is no snapshot of one instant: each
// record has a value that was current at some time during the call.
func (c *Cluster) Export(ctx context.Context, output io.Writer, options ExportOptions) (BackupSummary, error) {
	summary := BackupSummary{Header: backup.Header{ClusterID: c.coordinator.Map().ClusterID, StartedAt: time.Now().UTC()}}
	if c.identity.Role != pki.RoleAdmin {
		return summary, fmt.Errorf("the certificate's role is %s, and only %s may list records; use admin.toml", c.identity.Role, pki.RoleAdmin)
	}
	writer, err := backup.NewWriter(output, c.keyring, summary.Header)
	if err != nil {
		return summary, err
	}
	var mutex sync.Mutex // guards writer and summary
	// A value's size is unknown until it is read, so a moving average limits the bytes in flight.
	var estimatedBytes atomic.Int64
	estimatedBytes.Store(wire.MaxValueBytes)
	exportRecord := func(ctx context.Context, id wire.RecordID) error {
		current, err := c.readRecord(ctx, id)
		if _, isUndecryptable := errors.AsType[UndecryptableError](err); isUndecryptable && options.OmitUndecryptable {
			mutex.Lock()
			defer mutex.Unlock()
			summary.OmittedRecordIDs = append(summary.OmittedRecordIDs, id.String())
			return nil
		}
		if err != nil {
			return fmt.Errorf("record %s: %w", id, err)
		}
		estimatedBytes.Store((7*estimatedBytes.Load() + int64(len(current.Value))) / 8)
		if current.version.IsZero() {
			return nil // a faulty server listed it, or its only write did not complete
		}
		record := backup.Record{Plaintext: current.Plaintext, Counter: current.version.Counter, UnixNano: current.version.UnixNano}
		mutex.Lock()
		defer mutex.Unlock()
		summary.addRecord(record)
		return writer.WriteRecord(record)
	}
	err = runTasks(ctx, options.Options, func(ctx context.Context, submit submitFunc) error {
		return c.visitRecordIDs(ctx, options.Options, func(id wire.RecordID) error {
			return submit(task{int(estimatedBytes.Load()), func(ctx context.Context) error { return exportRecord(ctx, id) }})
		})
	})
	if err != nil {
		return summary, err
	}
	slices.Sort(summary.OmittedRecordIDs)
	return summary, writer.Finish()
}

// visitRecordIDs calls visit, concurrently, once for every record that may have a completed write.
func (c *Cluster) visitRecordIDs(ctx context.Context, options Options, visit func(wire.RecordID) error) error {
	partitionCount := c.coordinator.Map().PartitionCount
	bar := progress.NewBar(options.Progress, "exporting", int64(partitionCount), "partitions")
	defer bar.Exit() //nolint:errcheck // a progress bar's output is optional
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(listConcurrency)
	lister := repair.NewLister(groupCtx, c.coordinator, c.store)
	defer lister.Close()
	for partition := range uint32(partitionCount) {
		group.Go(func() error {
			if err := groupCtx.Err(); err != nil {
				return err
			}
			ids, err := lister.ListPartition(partition, options.getTimeout())
			if err != nil {
				return fmt.Errorf("list partition %d: %w", partition, err)
			}
			for _, id := range ids {
				if err := visit(id); err != nil {
					return err
				}
			}
			_ = bar.Add(1)
			return nil
		})
	}
	return group.Wait()
}
