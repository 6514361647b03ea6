package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"pickett.example/maskstore/internal/admin/backup/archive"
	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/records"
)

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
	clusterMap, err := c.PrepareFullScan(ctx, options)
	if err != nil {
		return result, err
	}
	listIdleSources := c.Ledgers.WatchSources(ctx, options)
	result.Header = archive.Header{ClusterID: clusterMap.ClusterID, StartedAt: startedAt, Epoch: clusterMap.Epoch}
	writer, err := archive.NewWriter(output, c.Keyring, clusterMap.ValueKeyID, result.Header)
	if err != nil {
		return result, err
	}
	err = c.RunFullScan(ctx, clusterMap, options, func(record bulk.Record, readErr error) error {
		if envelope.IsHostKey(record.Key) { // Restoring it would withdraw the later value keys from a host.
			return nil
		}
		if errors.Is(readErr, records.ErrUndecryptable) {
			result.UndecryptableErr = cmp.Or(result.UndecryptableErr, readErr)
		} else {
			result.UnavailableErr = cmp.Or(result.UnavailableErr, readErr)
		}
		result.addRecord(record)
		return writer.WriteRecord(record)
	})
	if err != nil {
		return result, err
	}
	slices.Sort(result.OmittedRecordIDs)
	err = writer.Finish(listIdleSources()...)
	return result, cmp.Or(context.Cause(ctx), err)
}
