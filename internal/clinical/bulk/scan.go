package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/protocol/auxiliary"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/util/progress"
)

// listConcurrency is the number of partitions that are listed at a time.
const listConcurrency = 32

// visitRecords calls visit, concurrently, for each record that exists and decrypts.
func (c *Cluster) visitRecords(ctx context.Context, options Options, visit func(envelope.Plaintext) error) error {
	var estimate SizeEstimate
	return RunTasks(ctx, options, func(ctx context.Context, submit SubmitFunc) error {
		return c.VisitRecordIDs(ctx, options, func(ids []wire.RecordID) error {
			return submit(Task{ValueBytes: estimate.GetBytes(), Run: func(context.Context) error {
				record, err := c.ReadRegisters(ctx, ids, options.GetTimeout())
				estimate.AddSample(len(record.Value))
				if err == nil && record.Key != "" && (!record.Deleted || options.IncludesTombstones && !record.IsKeyless) {
					return visit(record.Plaintext)
				}
				if errors.Is(err, records.ErrUndecryptable) && !options.RequiresDecryption {
					if options.VisitUndecryptableRecord != nil {
						options.VisitUndecryptableRecord(ids)
					}
					return nil
				}
				return err
			}})
		})
	})
}

// ReadRegisters returns the record among ids, of which the others are its auxiliary registers. Each
// read has its own timeout. The result is zero if there is no record, and beside an error it is an omission.
func (c *Cluster) ReadRegisters(ctx context.Context, ids []wire.RecordID, timeout time.Duration) (fallback Record, firstErr error) {
	// Only a vote shows what a register is, but this order usually avoids the reads of auxiliary ones.
	if index := slices.IndexFunc(ids, func(id wire.RecordID) bool { return hasAuxiliaryPair(id, ids) }); index > 0 {
		ids[0], ids[index] = ids[index], ids[0]
	}
	for _, id := range ids {
		readCtx, cancel := context.WithTimeout(ctx, timeout)
		record, err := c.Records.ReadByID(readCtx, id)
		cancel()
		if record.IsErased() { // The list of erasures has its key.
			return Record{}, err
		}
		if err == nil && record.Deleted && record.Key == "" && firstErr == nil {
			// Release 0.2.0 could write such a tombstone on an auxiliary register, so a later ID may still be the record.
			fallback = NewRecord(record)
			fallback.Key, fallback.IsKeyless = id.String(), true
		}
		if err == nil && (record.Exists() || record.Key != "") {
			if c.Keyring.GetRecordID(record.Key) == id {
				return NewRecord(record), nil
			}
			err = fmt.Errorf("%w: it was written under another key", records.ErrUndecryptable)
		}
		if err != nil && firstErr == nil {
			fallback = Record{Plaintext: envelope.Plaintext{Key: id.String()}, IsOmitted: true}
			firstErr = fmt.Errorf("record %s: %w", id, err)
		}
	}
	return fallback, firstErr
}

// hasAuxiliaryPair reports whether ids include a pair of auxiliary registers of record.
func hasAuxiliaryPair(record wire.RecordID, ids []wire.RecordID) bool {
	related := auxiliary.ListRelatedIDs(record)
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

// VisitRecordIDs calls visit, concurrently, once for every record that may have a completed write,
// with its ID and those of its auxiliary registers.
func (c *Cluster) VisitRecordIDs(ctx context.Context, options Options, visit func([]wire.RecordID) error) error {
	partitionCount := c.Coordinator.Map().PartitionCount
	bar := progress.NewBar(options.Progress, "scanning", int64(partitionCount), "partitions")
	defer bar.Exit() //nolint:errcheck // a progress bar's output is optional
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(listConcurrency)
	lister := scan.NewLister(groupCtx, c.Coordinator, c.Store)
	defer lister.Close()
	for partition := range uint32(partitionCount) {
		group.Go(func() error {
			if err := groupCtx.Err(); err != nil {
				return err
			}
			ids, err := lister.ListPartition(partition, options.GetTimeout())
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
