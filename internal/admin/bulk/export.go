package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/progress"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/repair"
)

const (
	// listConcurrency is the number of partitions that are listed at a time.
	listConcurrency = 32
	// maxUnavailableCount is the number of unavailable records above which an export assumes an outage, and fails.
	maxUnavailableCount = 1000
)

// ExportResult describes a finished export.
type ExportResult struct {
	BackupSummary
	// Each is the first error of its kind among the omitted records, or nil.
	UnavailableErr, UndecryptableErr error `json:"-"`
}

// Export writes a backup to output while the cluster serves clients. Both the list of
// records and each value come from a vote. The backup is no snapshot of one instant: each
// record has a value that was current at some time during the call.
// A record that cannot be read is omitted, and both the result and the backup list it.
func (c *Cluster) Export(ctx context.Context, output io.Writer, options Options) (ExportResult, error) {
	var result ExportResult
	startedAt := time.Now().UTC()
	if c.identity.Role != pki.RoleAdmin {
		return result, fmt.Errorf("the certificate's role is %s, and only %s may list records; use admin.toml", c.identity.Role, pki.RoleAdmin)
	}
	clusterMap, err := c.learnCurrentMap(ctx, options)
	if err != nil {
		return result, err
	}
	if err := c.checkSuspensionSince(clusterMap.Epoch); err != nil {
		return result, err
	}
	sourceVersions := c.readSourceVersions(ctx, options)
	result.Header = backup.Header{ClusterID: clusterMap.ClusterID, StartedAt: startedAt, Epoch: clusterMap.Epoch}
	writer, err := backup.NewWriter(output, c.keyring, clusterMap.ValueKeyID, result.Header)
	if err != nil {
		return result, err
	}
	var mutex sync.Mutex // guards writer, result and unavailableCount
	unavailableCount := 0
	var estimate sizeEstimate
	exportRecord := func(ctx context.Context, ids []wire.RecordID) error {
		record, err := c.readRegisters(ctx, ids, options.getTimeout())
		estimate.addSample(len(record.Value))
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
	err = runTasks(ctx, options, func(ctx context.Context, submit submitFunc) error {
		return c.visitRecordIDs(ctx, options, func(ids []wire.RecordID) error {
			return submit(task{estimate.getBytes(), func(context.Context) error { return exportRecord(ctx, ids) }})
		})
	})
	if err := cmp.Or(c.checkSuspensionSince(clusterMap.Epoch), err); err != nil {
		return result, err
	}
	slices.Sort(result.OmittedRecordIDs)
	return result, c.finishBackup(ctx, options, writer, sourceVersions)
}

// learnCurrentMap lists one partition, which servers refuse under an old map. Unlike a read, that needs no record to be available.
func (c *Cluster) learnCurrentMap(ctx context.Context, options Options) (*cluster.Map, error) {
	lister := repair.NewLister(ctx, c.coordinator, c.store)
	defer lister.Close()
	if _, err := lister.ListPartition(0, options.getTimeout()); err != nil {
		return nil, fmt.Errorf("list partition 0: %w", err)
	}
	return c.store.Map(), nil
}

// readSourceVersions returns, by source, the version of each state that is readable and has no unfinished command.
func (c *Cluster) readSourceVersions(ctx context.Context, options Options) map[string]wire.Version {
	ctx, cancel := context.WithTimeout(ctx, options.getTimeout())
	defer cancel()
	versions := map[string]wire.Version{}
	store := &stateStore{Cluster: c, options: options}
	sources, _ := store.readSources(ctx, "") // the export reports an unreadable record when it reaches it
	for _, source := range sources {
		record, readErr := c.records.Read(ctx, formatSourceKey(source.Name))
		state, _, err := decodeState[sourceState](record.Plaintext)
		if readErr == nil && err == nil && !state.IsUnfinished {
			versions[source.Name] = record.Version
		}
	}
	return versions
}

// finishBackup ends the backup with the sources that still have their initialVersions. Every import
// first writes its source's state, so the backup's ledgers of these sources agree with its lists.
func (c *Cluster) finishBackup(ctx context.Context, options Options, writer *backup.Writer, initialVersions map[string]wire.Version) error {
	for source, version := range c.readSourceVersions(ctx, options) {
		if version != initialVersions[source] {
			continue
		}
		if err := writer.WriteIdleSource(source); err != nil {
			return err
		}
	}
	return cmp.Or(context.Cause(ctx), writer.Finish())
}

func newBackupRecord(record records.Record) backup.Record {
	return backup.Record{Plaintext: getPlaintext(record), Slot: getSlot(record.Version)}
}

// getSlot returns version in the form of backup.Record.Slot.
func getSlot(version wire.Version) wire.Version {
	return wire.Version{Counter: version.Counter, UnixNano: version.UnixNano, Origin: version.GetOrigin(), Sequence: version.Sequence}
}

// readRegisters returns the record among ids, of which the others are its auxiliary registers. Each
// read has its own timeout. The result is zero if there is no record, and beside an error it is an omission.
func (c *Cluster) readRegisters(ctx context.Context, ids []wire.RecordID, timeout time.Duration) (fallback backup.Record, firstErr error) {
	// Only a vote shows what a register is, but this order usually avoids the reads of auxiliary ones.
	if index := slices.IndexFunc(ids, func(id wire.RecordID) bool { return hasAuxiliaryPair(id, ids) }); index > 0 {
		ids[0], ids[index] = ids[index], ids[0]
	}
	for _, id := range ids {
		readCtx, cancel := context.WithTimeout(ctx, timeout)
		record, err := c.records.ReadByID(readCtx, id)
		cancel()
		if err == nil && record.Deleted && record.Key == "" && firstErr == nil {
			// Release 0.2.0 could write such a tombstone on an auxiliary register, so a later ID may still be the record.
			fallback = newBackupRecord(record)
			fallback.Key, fallback.IsKeyless = id.String(), true
		}
		if err == nil && (record.Exists() || record.Key != "") {
			if c.keyring.GetRecordID(record.Key) == id {
				return newBackupRecord(record), nil
			}
			err = fmt.Errorf("%w: it was written under another key", records.ErrUndecryptable)
		}
		if err != nil && firstErr == nil {
			fallback = backup.Record{Plaintext: envelope.Plaintext{Key: id.String()}, IsOmitted: true}
			firstErr = fmt.Errorf("record %s: %w", id, err)
		}
	}
	return fallback, firstErr
}

// hasAuxiliaryPair reports whether ids include a pair of auxiliary registers of record.
func hasAuxiliaryPair(record wire.RecordID, ids []wire.RecordID) bool {
	related := conditional.ListRelatedIDs(record)
	for pair := range slices.Chunk(related[:], 2) {
		if slices.Contains(ids, pair[0]) && slices.Contains(ids, pair[1]) {
			return true
		}
	}
	return false
}

// countRelatedIDs returns how many of the sorted ids, from the start, belong to one record. Such IDs differ only in their last four bits.
func countRelatedIDs(ids []wire.RecordID) int {
	highest := ids[0]
	highest[len(highest)-1] |= 0xf
	return sort.Search(len(ids), func(index int) bool { return bytes.Compare(ids[index][:], highest[:]) > 0 })
}

// visitRecordIDs calls visit, concurrently, once for every record that may have a completed write,
// with its ID and those of its auxiliary registers.
func (c *Cluster) visitRecordIDs(ctx context.Context, options Options, visit func([]wire.RecordID) error) error {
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
			for len(ids) > 0 {
				count := countRelatedIDs(ids)
				if err := visit(ids[:count]); err != nil {
					return err
				}
				ids = ids[count:]
			}
			_ = bar.Add(1)
			return nil
		})
	}
	return group.Wait()
}
