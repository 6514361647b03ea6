package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/admin/backup/archive"
	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/repair"
)

// maxUnavailableCount is the number of unavailable records above which an export assumes an outage, and fails.
const maxUnavailableCount = 1000

// ExportResult describes a finished export.
type ExportResult struct {
	Summary
	// Each is the first error of its kind among the omitted records, or nil.
	UnavailableErr, UndecryptableErr error `json:"-"`
}

// Export writes a backup to output while the cluster serves clients. Both the list of
// records and each value come from a vote. The backup is no snapshot of one instant: each
// record has a value that was current at some time during the call.
// A record that cannot be read is omitted, and both the result and the backup list it.
func (c *Cluster) Export(ctx context.Context, output io.Writer, options bulk.Options) (ExportResult, error) {
	var result ExportResult
	startedAt := time.Now().UTC()
	if c.Identity.Role != pki.RoleAdmin {
		return result, fmt.Errorf("the certificate's role is %s, and only %s may list records; use admin.toml", c.Identity.Role, pki.RoleAdmin)
	}
	clusterMap, err := c.learnCurrentMap(ctx, options)
	if err != nil {
		return result, err
	}
	if err := c.checkSuspensionSince(clusterMap.Epoch); err != nil {
		return result, err
	}
	listIdleSources := c.Ledgers.WatchSources(ctx, options)
	result.Header = archive.Header{ClusterID: clusterMap.ClusterID, StartedAt: startedAt, Epoch: clusterMap.Epoch}
	writer, err := archive.NewWriter(output, c.Keyring, clusterMap.ValueKeyID, result.Header)
	if err != nil {
		return result, err
	}
	var mutex sync.Mutex // guards writer, result and unavailableCount
	unavailableCount := 0
	var estimate bulk.SizeEstimate
	exportRecord := func(ctx context.Context, ids []wire.RecordID) error {
		record, err := c.ReadRegisters(ctx, ids, options.GetTimeout())
		estimate.AddSample(len(record.Value))
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case errors.Is(err, records.ErrUndecryptable):
			result.UndecryptableErr = cmp.Or(result.UndecryptableErr, err)
		case err != nil:
			if unavailableCount++; unavailableCount > maxUnavailableCount || ctx.Err() != nil {
				return err
			}
			result.UnavailableErr = cmp.Or(result.UnavailableErr, err)
		case record.Key == "":
			return nil // a faulty server listed it, or its only write did not complete
		}
		result.addRecord(record)
		return writer.WriteRecord(record)
	}
	err = bulk.RunTasks(ctx, options, func(ctx context.Context, submit bulk.SubmitFunc) error {
		return c.VisitRecordIDs(ctx, options, func(ids []wire.RecordID) error {
			return submit(bulk.Task{ValueBytes: estimate.GetBytes(), Run: func(context.Context) error { return exportRecord(ctx, ids) }})
		})
	})
	if err := cmp.Or(c.checkSuspensionSince(clusterMap.Epoch), err); err != nil {
		return result, err
	}
	slices.Sort(result.OmittedRecordIDs)
	err = writer.Finish(listIdleSources()...)
	return result, cmp.Or(context.Cause(ctx), err)
}

// learnCurrentMap lists one partition, which servers refuse under an old map. Unlike a read, that needs no record to be available.
func (c *Cluster) learnCurrentMap(ctx context.Context, options bulk.Options) (*cluster.Map, error) {
	lister := repair.NewLister(ctx, c.Coordinator, c.Store)
	defer lister.Close()
	if _, err := lister.ListPartition(0, options.GetTimeout()); err != nil {
		return nil, fmt.Errorf("list partition 0: %w", err)
	}
	return c.Store.Map(), nil
}
