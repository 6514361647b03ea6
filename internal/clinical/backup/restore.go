package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/util/progress"
)

// RestoreOptions configure Restore.
type RestoreOptions struct {
	bulk.Options
	Overwrite bool // replace every value that differs from the backup's
	IsDryRun  bool // only read the cluster
	// KeepsStored only removes the marks that a restore has given the selected lists. It excludes the other options.
	KeepsStored bool
	// Keys and Prefixes select the records that match any of them. If both are empty, every record is selected.
	Keys, Prefixes []string
	// Part, unless zero, requires a suspended cluster, and excludes IsDryRun, Keys and Prefixes.
	Part Part
	// OnDifference, if not nil, is called for each selected record that is not identical, one call at a time.
	OnDifference func(Difference) error

	// recordStart, if not nil, is called after the checks that refuse a backup, before any part can write one of its records.
	recordStart func() error
}

// Difference is a record whose value in the cluster is not the backup's.
type Difference struct {
	Key string `json:"key"`
	// Reason is the origin of the cluster's value: absent, edited, imported, restored, stale, unknown-history,
	// other-person, erased or undecryptable. In a dry run with Overwrite, pending means an identical value that an interrupted write may replace.
	Reason     string `json:"reason"`
	Writer     string `json:"writer,omitempty"` // of the cluster's value
	IsDeleted  bool   `json:"deleted,omitempty"`
	IsReplaced bool   `json:"replaced"`

	isMarked     bool     // see bulk.Counts.Marked
	isFiltered   bool     // see bulk.LedgerGuard.RemoveErasedEntries; false once an operator has accepted the list
	unprovenKeys []string // of the lists that got the mark of provenance.RestoreOwner before this Patient was written
}

// Values of Difference.Reason.
const (
	ReasonAbsent         = "absent"          // the record was never written in the cluster
	ReasonUnknownHistory = "unknown-history" // see ErrUnknownHistory
	ReasonOtherPerson    = "other-person"    // see ErrOtherPerson
	reasonPending        = "pending"
)

// ErrOtherPerson means that a restore has finished, except for the lists of charts whose person has changed since the backup.
var ErrOtherPerson = errors.New("their charts have or had other persons than in the backup, so its lists may be " +
	"about somebody else; --dry-run lists them as other-person")

// ErrMarkedLists is an ErrOtherPerson after which no skipped or unproven list reads as complete, so a suspension can end.
var ErrMarkedLists = fmt.Errorf("%w; the lists that may lack entries or be another person's now read as incomplete, "+
	"until an import or a restore completes them, or restore --keep-stored accepts them", ErrOtherPerson)

// ErrUnknownHistory means that a restore has finished, except for records that may hold either a later edit or a value older than the backup's.
var ErrUnknownHistory = errors.New("they may be older or newer than the backup's, because a recovery followed the backup or release 0.2.0 restored them; " +
	"--dry-run lists them as unknown-history, and --overwrite --key KEY replaces one")

// isFinished reports whether a restore that has returned err has handled every selected record.
func isFinished(err error) bool {
	keepsValues := errors.Is(err, ErrUnknownHistory) || errors.Is(err, ErrOtherPerson) || errors.Is(err, erasure.ErrUnadopted)
	return endsSuspension(err) || keepsValues || errors.Is(err, ErrUnappliedDeletions)
}

// endsSuspension reports whether a restore that has returned err has left no record stale or missing without a mark.
func endsSuspension(err error) bool {
	keepsUnmarkedValues := errors.Is(err, ErrUnknownHistory) || errors.Is(err, ErrOtherPerson)
	return err == nil || errors.Is(err, ErrMarkedLists) || (erasure.NeedsOperator(err) && !keepsUnmarkedValues)
}

func (o RestoreOptions) hasSelection() bool { return len(o.Keys)+len(o.Prefixes) > 0 }

// getSelector returns a function that reports whether o selects a key.
func (o RestoreOptions) getSelector() func(key string) bool {
	keys := slices.Sorted(slices.Values(o.Keys))
	return func(key string) bool {
		_, isListed := slices.BinarySearch(keys, key)
		return !o.hasSelection() || isListed || slices.ContainsFunc(o.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	}
}

// Restore writes the values and tombstones of source under this cluster's secrets.
// After an error the Counts cover the records that finished. Those of a successful part 1 cover all parts.
func (c *Cluster) Restore(ctx context.Context, source *Backup, options RestoreOptions) (bulk.Counts, error) {
	ctx = records.WithSuspendedPartitions(ctx)
	if options.KeepsStored {
		return c.removeMarks(ctx, source, options)
	}
	recordCount := source.Summary.RecordCount / int64(max(options.Part.Count, 1))
	if options.hasSelection() {
		if err := c.checkSelection(ctx, source, options); err != nil {
			return bulk.Counts{}, err
		}
		recordCount = -1
	}
	restorer := newStateRestorer(c, source, options)
	if options.Part.Count > 0 {
		if finished, err := restorer.waitForSuspension(ctx); finished != nil || err != nil {
			return cmp.Or(finished, &receipt{}).Counts, err
		}
	}
	if err := restorer.acquireLock(ctx); err != nil {
		return bulk.Counts{}, err
	}
	hasReceipt, err := restorer.beginPart(ctx)
	if err == nil {
		err = restorer.beginRestore(ctx)
	}
	if err != nil {
		return bulk.Counts{}, restorer.cancelLock(ctx, err)
	}
	counts, err := restorer.restorePhases(ctx, recordCount, hasReceipt)
	return counts, restorer.finishLock(ctx, err)
}

// restorePhases follows beginRestore. With hasReceipt, it writes only the sources' states.
func (s *stateRestorer) restorePhases(ctx context.Context, recordCount int64, hasReceipt bool) (bulk.Counts, error) {
	t := newTally(s.options, recordCount)
	// The sources' states come first, because they hold the conflicts that the other writes cause.
	err := s.restoreRecords(ctx, t, s.visitSourceStates)
	for phase := chart.WritePhase(0); err == nil && !hasReceipt && phase < chart.PhaseCount; phase++ {
		err = s.restoreRecords(ctx, t, func(ctx context.Context, visit func(bulk.Record) error) error {
			return s.visitPhase(ctx, phase, visit)
		})
	}
	_ = t.bar.Exit() // a progress bar's output is optional
	if err == nil {
		err = s.finishRestore(ctx, t)
	}
	if err != nil {
		return t.counts, t.counts.DescribeInterruption(err)
	}
	return t.counts, errors.Join(cmp.Or(t.checkKeptValues(), t.checkMarkedLists()), s.erasureErr)
}

// restoreRecords restores the records of visitRecords concurrently, and adds them to t.
func (s *stateRestorer) restoreRecords(
	ctx context.Context, t *tally, visitRecords func(context.Context, func(bulk.Record) error) error,
) error {
	return bulk.RunTasks(ctx, s.options.Options, func(ctx context.Context, submit bulk.SubmitFunc) error {
		return visitRecords(ctx, func(record bulk.Record) error {
			return submit(bulk.Task{ValueBytes: len(record.Value), Run: func(ctx context.Context) error {
				difference, err := s.restoreRecord(ctx, record)
				if err != nil || (bulk.IsStateKey(record.Key) && !s.options.hasSelection()) {
					return err
				}
				return t.addDifference(difference)
			}})
		})
	})
}

// tally counts the records of one restore.
type tally struct {
	options RestoreOptions
	bar     *progress.Bar

	mutex           sync.Mutex // guards the following, and the calls of options.OnDifference
	counts          bulk.Counts
	unknownCount    int
	reassignedCount int // without counts.Marked
	unprovenKeys    []string
	filteredKeys    []string
}

func newTally(options RestoreOptions, recordCount int64) *tally {
	return &tally{options: options, bar: progress.NewBar(options.Progress, "restoring", recordCount, "records")}
}

func (t *tally) addDifference(difference Difference) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.counts.AddOutcome(difference.getOutcome())
	if difference.Reason == ReasonUnknownHistory && !difference.IsReplaced {
		t.unknownCount++
	}
	if difference.isMarked {
		t.counts.Marked++
	} else if difference.Reason == ReasonOtherPerson {
		t.reassignedCount++
	}
	if difference.isFiltered {
		t.filteredKeys = append(t.filteredKeys, difference.Key)
	}
	t.unprovenKeys = append(t.unprovenKeys, difference.unprovenKeys...)
	_ = t.bar.Add(1)
	if t.options.OnDifference == nil || difference.getOutcome() == bulk.OutcomeIdentical {
		return nil
	}
	return t.options.OnDifference(difference)
}

// checkKeptValues returns an error if a record keeps a value that may be wrong.
func (t *tally) checkKeptValues() error {
	switch {
	case t.unknownCount > 0:
		return fmt.Errorf("%d records keep their values: %w", t.unknownCount, ErrUnknownHistory)
	case t.reassignedCount > 0:
		return fmt.Errorf("%d records keep their values: %w", int64(t.reassignedCount)+t.counts.Marked, ErrOtherPerson)
	}
	return nil
}

// checkMarkedLists returns ErrMarkedLists if an operator has to look at a list.
func (t *tally) checkMarkedLists() error {
	switch {
	case len(t.unprovenKeys) > 0:
		return fmt.Errorf("%d records keep their values, and no surviving record shows whose these newer lists are: %s: %w",
			t.counts.Marked, joinFirstItems(t.unprovenKeys), ErrMarkedLists)
	case len(t.filteredKeys) > 0:
		return fmt.Errorf("%d records keep their values, and these lists were restored without an erased patient's entries: %s: %w",
			t.counts.Marked, joinFirstItems(t.filteredKeys), ErrMarkedLists)
	case t.counts.Marked > 0:
		return fmt.Errorf("%d records keep their values: %w", t.counts.Marked, ErrMarkedLists)
	}
	return nil
}

func (d Difference) getOutcome() bulk.Outcome {
	switch outcome := bulk.Outcome(d.Reason); {
	case d.IsReplaced:
		return bulk.OutcomeStored
	case outcome == bulk.OutcomeIdentical || outcome == bulk.OutcomeImported || outcome == bulk.OutcomeErased:
		return outcome
	}
	return bulk.OutcomeEdited
}
