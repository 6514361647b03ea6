package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/progress"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/records"
)

// Backup is a backup file that has been verified from start to end.
type Backup struct {
	Summary BackupSummary

	file    *os.File
	keyring *envelope.Keyring
}

// OpenBackup verifies the backup at path with the secrets of the cluster that wrote it.
// It contacts no server. progressOutput may be nil. The caller must close the Backup.
func OpenBackup(ctx context.Context, path string, keyring *envelope.Keyring, progressOutput io.Writer) (*Backup, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	bar := progress.NewBar(progressOutput, "verifying", -1, "records")
	defer bar.Exit() //nolint:errcheck // a progress bar's output is optional
	b := &Backup{file: file, keyring: keyring}
	b.Summary.Header, err = b.visitRecords(func(record backup.Record) error {
		b.Summary.addRecord(record)
		_ = bar.Add(1)
		return ctx.Err()
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), b.Close())
	}
	return b, nil
}

// Close closes the file.
func (b *Backup) Close() error { return b.file.Close() }

func (b *Backup) visitRecords(visit func(backup.Record) error) (backup.Header, error) {
	if _, err := b.file.Seek(0, io.SeekStart); err != nil {
		return backup.Header{}, err
	}
	reader, err := backup.NewReader(b.file, b.keyring)
	if err != nil {
		return backup.Header{}, err
	}
	for {
		record, err := reader.ReadRecord()
		if errors.Is(err, io.EOF) {
			return reader.Header, nil
		}
		if reader.IsFirstFormat {
			record.Plaintext = merge.GetLegacyProvenance(record.Counter, record.UnixNano).AttachTo(record.Plaintext)
		}
		if err == nil {
			err = visit(record)
		}
		if err != nil {
			return reader.Header, err
		}
	}
}

// RestoreOptions configure Restore.
type RestoreOptions struct {
	Options
	Overwrite bool // replace every value that differs from the backup's
	IsDryRun  bool // only read the cluster
	// Keys and Prefixes select the records that match any of them. If both are empty, every record is selected.
	Keys, Prefixes []string
	// OnDifference, if not nil, is called for each selected record that is not identical, one call at a time.
	OnDifference func(Difference) error
}

// Difference is a record whose value in the cluster is not the backup's.
type Difference struct {
	Key string `json:"key"`
	// Reason is the origin of the cluster's value: absent, edited, imported, restored or undecryptable.
	Reason     string `json:"reason"`
	Writer     string `json:"writer,omitempty"` // of the cluster's value
	IsDeleted  bool   `json:"deleted,omitempty"`
	IsReplaced bool   `json:"replaced"`
}

// ReasonAbsent is the Reason of a record that was never written in the cluster.
const ReasonAbsent = "absent"

// getSelector returns a function that reports whether a key matches o.Keys or o.Prefixes.
func (o RestoreOptions) getSelector() func(key string) bool {
	keys := slices.Sorted(slices.Values(o.Keys))
	return func(key string) bool {
		_, isListed := slices.BinarySearch(keys, key)
		return isListed || slices.ContainsFunc(o.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	}
}

// checkSelection refuses a key or a prefix that matches no record, as a mistyped one would.
func (b *Backup) checkSelection(ctx context.Context, options RestoreOptions) error {
	keys, prefixes := slices.Compact(slices.Sorted(slices.Values(options.Keys))), slices.Clone(options.Prefixes)
	_, err := b.visitRecords(func(record backup.Record) error {
		if !record.IsOmitted {
			if index, ok := slices.BinarySearch(keys, record.Key); ok {
				keys = slices.Delete(keys, index, index+1)
			}
			prefixes = slices.DeleteFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(record.Key, prefix) })
		}
		return ctx.Err()
	})
	switch {
	case err == nil && len(keys) > 0:
		return fmt.Errorf("the backup has no record with the key %q, so no record was written", keys[0])
	case err == nil && len(prefixes) > 0:
		return fmt.Errorf("the backup has no record with the prefix %q, so no record was written", prefixes[0])
	}
	return err
}

// Restore writes the values and tombstones of source under this cluster's secrets.
// After an error the Counts cover the records that finished.
func (c *Cluster) Restore(ctx context.Context, source *Backup, options RestoreOptions) (Counts, error) {
	hasSelection, isSelected, recordCount := len(options.Keys)+len(options.Prefixes) > 0, options.getSelector(), source.Summary.RecordCount
	if hasSelection {
		if err := source.checkSelection(ctx, options); err != nil {
			return Counts{}, err
		}
		recordCount = -1
	}
	bar := progress.NewBar(options.Progress, "restoring", recordCount, "records")
	defer bar.Exit()     //nolint:errcheck // a progress bar's output is optional
	var mutex sync.Mutex // guards counts and the calls of options.OnDifference
	var counts Counts
	backupTime := source.Summary.StartedAt.UnixMicro()
	states := newStateRestorer(c, options)
	restoreAndCount := func(ctx context.Context, record envelope.Plaintext) error {
		restore := c.restoreRecord
		if plan.IsStateKey(record.Key) {
			restore = states.restoreRecord
		}
		difference, err := restore(ctx, record, backupTime, options.Overwrite, options.IsDryRun)
		if err != nil || plan.IsStateKey(record.Key) && !hasSelection {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		counts.addOutcome(difference.getOutcome())
		_ = bar.Add(1)
		if options.OnDifference == nil || difference.getOutcome() == OutcomeIdentical {
			return nil
		}
		return options.OnDifference(difference)
	}
	err := runTasks(ctx, options.Options, func(ctx context.Context, submit submitFunc) error {
		_, err := source.visitRecords(func(record backup.Record) error {
			if record.IsOmitted || hasSelection && !isSelected(record.Key) {
				return ctx.Err()
			}
			return submit(task{len(record.Value), func(ctx context.Context) error { return restoreAndCount(ctx, record.Plaintext) }})
		})
		return err
	})
	return counts, counts.describeInterruption(err)
}

func (d Difference) getOutcome() Outcome {
	switch outcome := Outcome(d.Reason); {
	case d.IsReplaced:
		return OutcomeStored
	case outcome == OutcomeIdentical || outcome == OutcomeImported:
		return outcome
	}
	return OutcomeEdited
}

// restoreRecord replaces exactly the version that it compared with record.
func (c *Cluster) restoreRecord(ctx context.Context, record envelope.Plaintext, backupTime int64, overwrite, isDryRun bool) (Difference, error) {
	provenance := merge.DecodeProvenance(record)
	provenance.BackupTime, provenance.DefaultWriteID = backupTime, cmp.Or(provenance.DefaultWriteID, backupTime)
	for {
		current, err := c.records.Read(ctx, record.Key)
		difference := compareRecords(current, record, provenance.Origin, overwrite)
		if errors.Is(err, records.ErrUndecryptable) && (overwrite || isDryRun) {
			difference, err = Difference{Key: record.Key, Reason: "undecryptable", IsReplaced: overwrite}, nil
		}
		if err == nil && difference.IsReplaced && !isDryRun {
			_, err = c.records.Replace(ctx, current.Version, provenance.AttachToSuccessor(record, current.Version))
		}
		// A write with an unknown outcome can only replace that version, so comparing again is safe.
		isTemporary := errors.Is(err, register.ErrOutcomeUnknown) || errors.Is(err, register.ErrUnavailable)
		if !errors.Is(err, conditional.ErrConflict) && (!isTemporary || !clock.Sleep(ctx, retryDelay)) {
			return difference, describeRecordError(record.Key, err)
		}
	}
}

// compareRecords applies the order of precedence: imports, then restored edits by the time of their backup, then edits.
func compareRecords(current records.Record, restored envelope.Plaintext, restoredOrigin merge.Origin, overwrite bool) Difference {
	difference := Difference{Key: restored.Key, Reason: string(OutcomeEdited), Writer: current.Writer, IsDeleted: current.Deleted, IsReplaced: overwrite}
	switch origin := merge.DecodeProvenance(getPlaintext(current)).Origin; {
	case current.Version.IsZero():
		difference.Reason, difference.IsReplaced = ReasonAbsent, true
	case current.Deleted == restored.Deleted && bytes.Equal(current.Value, restored.Value):
		difference.Reason, difference.IsReplaced = string(OutcomeIdentical), false
	case origin.BackupTime != 0 && origin.BackupTime < restoredOrigin.BackupTime:
		difference.Reason, difference.IsReplaced = "restored", true
	case origin.IsImported:
		difference.Reason = string(OutcomeImported)
		difference.IsReplaced = overwrite || origin.BackupTime == 0 && !restoredOrigin.IsImported
	}
	return difference
}
