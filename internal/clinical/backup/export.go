package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// ExportResult describes a finished export.
type ExportResult struct {
	Summary
	// Each is the first error of its kind among the omitted records, or nil.
	UnavailableErr, UndecryptableErr error `json:"-"`
	// HasReassignment means that a chart may have changed its person during the export. A restore skips such a chart.
	HasReassignment bool `json:"-"`
}

// Export writes a backup to output while the cluster serves clients. Both the list of
// records and each value come from a vote. The backup is no snapshot of one instant: each
// record has a value that was current at some time during the call.
// A record that cannot be read is omitted, and both the result and the backup list it.
func (c *Cluster) Export(ctx context.Context, output io.Writer, options bulk.Options) (ExportResult, error) {
	var result ExportResult
	startedAt := time.Now().UTC()
	clusterMap, err := c.PrepareFullScan(ctx, options)
	if err != nil {
		return result, err
	}
	listIdleSources := c.Ledgers.WatchSources(ctx, options)
	charts := c.watchCharts(ctx, options, startedAt)
	snapshotErasures := c.beginErasureSnapshot(ctx, options)
	result.Header = archive.Header{ClusterID: clusterMap.ClusterID, StartedAt: startedAt, Epoch: clusterMap.Epoch}
	writer, err := archive.NewWriter(output, c.Keyring, clusterMap.ValueKeyID, result.Header)
	if err != nil {
		return result, err
	}
	var sources []string
	addRecord := func(record bulk.Record, readErr error) error {
		if source, path := bulk.ParseStateKey(record.Key); path == bulk.SourceStatePath {
			sources = append(sources, source)
		}
		if errors.Is(readErr, records.ErrUndecryptable) {
			result.UndecryptableErr = cmp.Or(result.UndecryptableErr, readErr)
		} else {
			result.UnavailableErr = cmp.Or(result.UnavailableErr, readErr)
		}
		result.addRecord(record)
		return writer.WriteRecord(snapshotErasures(record))
	}
	lockID := c.Keyring.GetRecordID(commandlock.Key).String()
	err = c.RunFullScan(ctx, clusterMap, options, func(record bulk.Record, readErr error) error {
		isLock := record.Key == commandlock.Key || (record.IsOmitted && record.Key == lockID)
		// Restoring a host's record would withdraw the later value keys from that host.
		if isLock || envelope.IsHostKey(record.Key) || charts.deferShard(record) {
			return nil
		}
		return addRecord(record, readErr)
	})
	if err == nil {
		result.HasReassignment, err = charts.visitShards(ctx, addRecord)
	}
	if err != nil {
		return result, err
	}
	slices.Sort(result.OmittedRecordIDs)
	idleSources := listIdleSources()
	result.setOverlappedSources(sources, idleSources)
	// Without an import, the time of the reassignment comes from a wrong clock.
	result.HasReassignment = result.HasReassignment && len(result.OverlappedSources) > 0
	if result.HasReassignment {
		idleSources = append(idleSources, archive.ReassignmentMarker)
	}
	err = writer.Finish(idleSources...)
	return result, cmp.Or(context.Cause(ctx), err)
}
