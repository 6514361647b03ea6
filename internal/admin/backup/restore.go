package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/progress"
	"pickett.example/maskstore/internal/records"
)

// RestoreOptions configure Restore.
type RestoreOptions struct {
	bulk.Options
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
	// Reason is the origin of the cluster's value: absent, edited, imported, restored, stale, unknown-history,
	// other-person or undecryptable. In a dry run, pending means an identical value that an interrupted write may replace.
	Reason     string `json:"reason"`
	Writer     string `json:"writer,omitempty"` // of the cluster's value
	IsDeleted  bool   `json:"deleted,omitempty"`
	IsReplaced bool   `json:"replaced"`
}

// Values of Difference.Reason.
const (
	ReasonAbsent         = "absent"          // the record was never written in the cluster
	ReasonUnknownHistory = "unknown-history" // see ErrUnknownHistory
	ReasonOtherPerson    = "other-person"    // see ErrOtherPerson
)

// ErrOtherPerson means that a restore has finished, except for the lists of charts whose person has changed since the backup.
var ErrOtherPerson = errors.New("their charts have or had other persons than in the backup, so its lists may be " +
	"about somebody else; --dry-run lists them as other-person")

// ErrUnknownHistory means that a restore has finished, except for records that may hold either a later edit or a value older than the backup's.
var ErrUnknownHistory = errors.New("they may be older or newer than the backup's, because a recovery followed the backup or release 0.2.0 restored them; " +
	"--dry-run lists them as unknown-history, and --overwrite --key KEY replaces one")

func (o RestoreOptions) hasSelection() bool { return len(o.Keys)+len(o.Prefixes) > 0 }

// getSelector returns a function that reports whether o selects a key.
func (o RestoreOptions) getSelector() func(key string) bool {
	keys := slices.Sorted(slices.Values(o.Keys))
	return func(key string) bool {
		_, isListed := slices.BinarySearch(keys, key)
		return !o.hasSelection() || isListed || slices.ContainsFunc(o.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	}
}

// checkSelection refuses a key or a prefix that matches no record, as a mistyped one would, and a Patient without its lists.
func (c *Cluster) checkSelection(ctx context.Context, source *Backup, options RestoreOptions) error {
	isSelected := options.getSelector()
	unselectedKeys := map[string][]string{}
	keys, prefixes := slices.Compact(slices.Sorted(slices.Values(options.Keys))), slices.Clone(options.Prefixes)
	// With Overwrite, this key removes the cluster's damaged list of deletions, which the backup may lack.
	keys = slices.DeleteFunc(keys, func(key string) bool { return key == keylessDeletionsKey })
	_, err := source.VisitRecords(func(record bulk.Record) error {
		if !record.IsOmitted {
			if index, ok := slices.BinarySearch(keys, record.Key); ok {
				keys = slices.Delete(keys, index, index+1)
			}
			prefixes = slices.DeleteFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(record.Key, prefix) })
		}
		if patientKey := findPatientKey(record); patientKey != "" && isSelected(patientKey) && !isSelected(record.Key) {
			unselectedKeys[patientKey] = append(unselectedKeys[patientKey], record.Key)
		}
		return ctx.Err()
	})
	switch {
	case err != nil:
		return err
	case len(keys) > 0:
		return fmt.Errorf("the backup has no record with the key %q, so no record was written", keys[0])
	case len(prefixes) > 0:
		return fmt.Errorf("the backup has no record with the prefix %q, so no record was written", prefixes[0])
	}
	return c.checkUnselectedLists(ctx, options.Options, unselectedKeys)
}

// Restore writes the values and tombstones of source under this cluster's secrets.
// After an error the Counts cover the records that finished.
func (c *Cluster) Restore(ctx context.Context, source *Backup, options RestoreOptions) (bulk.Counts, error) {
	ctx = records.WithSuspendedPartitions(ctx)
	isSelected, recordCount := options.getSelector(), source.Summary.RecordCount
	if options.hasSelection() {
		if err := c.checkSelection(ctx, source, options); err != nil {
			return bulk.Counts{}, err
		}
		recordCount = -1
	}
	bar := progress.NewBar(options.Progress, "restoring", recordCount, "records")
	defer bar.Exit()     //nolint:errcheck // a progress bar's output is optional
	var mutex sync.Mutex // guards the counts and the calls of options.OnDifference
	var counts bulk.Counts
	unknownCount := 0
	reassignedCount := 0
	restorer := newStateRestorer(c, source, options)
	newTask := func(record bulk.Record) bulk.Task {
		return bulk.Task{ValueBytes: len(record.Value), Run: func(ctx context.Context) error {
			difference, err := restorer.restoreRecord(ctx, record)
			if err != nil || bulk.IsStateKey(record.Key) && !options.hasSelection() {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			counts.AddOutcome(difference.getOutcome())
			if difference.Reason == ReasonUnknownHistory && !difference.IsReplaced {
				unknownCount++
			}
			if difference.Reason == ReasonOtherPerson {
				reassignedCount++
			}
			_ = bar.Add(1)
			if options.OnDifference == nil || difference.getOutcome() == bulk.OutcomeIdentical {
				return nil
			}
			return options.OnDifference(difference)
		}}
	}
	err := restorer.beginRestore(ctx)
	if err != nil {
		return counts, err
	}
	// The sources' states come first, because they hold the conflicts that the other writes cause.
	err = bulk.RunTasks(ctx, options.Options, func(_ context.Context, submit bulk.SubmitFunc) (err error) {
		for _, record := range source.sourceStates {
			if err == nil && isSelected(record.Key) {
				err = submit(newTask(record))
			}
		}
		return err
	})
	for phase := restorePhase(0); err == nil && phase < phaseCount; phase++ {
		err = bulk.RunTasks(ctx, options.Options, func(ctx context.Context, submit bulk.SubmitFunc) error {
			return restorer.visitPhase(ctx, phase, func(record bulk.Record) error { return submit(newTask(record)) })
		})
	}
	if err == nil {
		err = restorer.finishRestore(ctx)
	}
	if err == nil && reassignedCount > 0 && unknownCount == 0 {
		return counts, fmt.Errorf("%d records keep their values: %w", reassignedCount, ErrOtherPerson)
	}
	if err == nil && unknownCount > 0 {
		return counts, fmt.Errorf("%d records keep their values: %w", unknownCount, ErrUnknownHistory)
	}
	return counts, counts.DescribeInterruption(err)
}

func (d Difference) getOutcome() bulk.Outcome {
	switch outcome := bulk.Outcome(d.Reason); {
	case d.IsReplaced:
		return bulk.OutcomeStored
	case outcome == bulk.OutcomeIdentical || outcome == bulk.OutcomeImported:
		return outcome
	}
	return bulk.OutcomeEdited
}
