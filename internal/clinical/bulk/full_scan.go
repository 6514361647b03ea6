package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/repair/scan"
)

// This file has the scan of export and list, which accounts for every record, including those that it cannot read.

// maxUnavailableCount is the number of unavailable records above which a scan assumes an outage, and fails.
const maxUnavailableCount = 1000

// PrepareFullScan checks that a scan can run, and returns the current map for RunFullScan.
func (c *Cluster) PrepareFullScan(ctx context.Context, options Options) (*cluster.Map, error) {
	if c.Identity.Role != pki.RoleAdmin {
		return nil, fmt.Errorf("the certificate's role is %s, and only %s may list records; use admin.toml", c.Identity.Role, pki.RoleAdmin)
	}
	// Servers refuse to list a partition under an old map. Unlike a read, that needs no record to be available.
	lister := scan.NewLister(ctx, c.Coordinator, c.Store)
	defer lister.Close()
	if _, err := lister.ListPartition(0, options.GetTimeout()); err != nil {
		return nil, fmt.Errorf("list partition 0: %w", err)
	}
	clusterMap := c.Store.Map()
	return clusterMap, c.checkSuspensionSince(clusterMap.Epoch)
}

// RunFullScan calls visit for each value and tombstone, one at a time. For a record
// that it cannot read, it passes the read's error and a Record with IsOmitted.
func (c *Cluster) RunFullScan(ctx context.Context, startMap *cluster.Map, options Options, visit func(Record, error) error) error {
	var mutex sync.Mutex // guards visit and unavailableCount
	unavailableCount := 0
	var estimate SizeEstimate
	scanRecord := func(ctx context.Context, ids []wire.RecordID) error {
		record, err := c.ReadRegisters(ctx, ids, options.GetTimeout())
		estimate.AddSample(len(record.Value))
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case errors.Is(err, records.ErrUndecryptable):
		case err != nil:
			if unavailableCount++; unavailableCount > maxUnavailableCount || ctx.Err() != nil {
				return err
			}
		case record.Key == "":
			return nil // a faulty server listed it, or its only write did not complete
		}
		return visit(record, err)
	}
	err := RunTasks(ctx, options, func(ctx context.Context, submit SubmitFunc) error {
		return c.VisitRecordIDs(ctx, options, func(ids []wire.RecordID) error {
			return submit(Task{ValueBytes: estimate.GetBytes(), Run: func(context.Context) error { return scanRecord(ctx, ids) }})
		})
	})
	return cmp.Or(c.checkSuspensionSince(startMap.Epoch), err)
}

// checkSuspensionSince keeps a scan from passing off what a recovery has left as complete.
func (c *Cluster) checkSuspensionSince(epoch uint64) error {
	if state := &c.Store.Map().Recovery; state.CountSuspendedPartitions() > 0 || state.ResumedEpoch > epoch {
		return fmt.Errorf("%w: partitions were suspended during the scan: %w", register.ErrUnavailable, cluster.ErrAwaitsRestore)
	}
	return nil
}
