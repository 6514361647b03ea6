package bulk

import (
	"context"
	"fmt"
	"sync"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/progress"
)

// WriteOptions are common to Import and Restore.
type WriteOptions struct {
	Options
	Overwrite bool // use ordinary writes, which replace edits too
	// OnConflict, if not nil, is called for each record that keeps a different value, one call at a time.
	OnConflict func(key string, outcome Outcome) error
}

// Counts are the numbers of records by Outcome. Skipped is the sum of the last three.
type Counts struct {
	Stored           int64 `json:"stored"`
	Skipped          int64 `json:"skipped"`
	SkippedIdentical int64 `json:"skippedIdentical"`
	SkippedEdited    int64 `json:"skippedEdited"`
	SkippedImported  int64 `json:"skippedImported"`
}

func (c *Counts) addOutcome(outcome Outcome) {
	switch outcome {
	case OutcomeStored:
		c.Stored++
		return
	case OutcomeIdentical:
		c.SkippedIdentical++
	case OutcomeEdited:
		c.SkippedEdited++
	case OutcomeImported:
		c.SkippedImported++
	}
	c.Skipped++
}

// conditionalWrite writes one record unless the cluster's value takes precedence.
type conditionalWrite func(context.Context) (Outcome, error)

// recordSource calls submit for each record to write.
type recordSource func(ctx context.Context, submit func(envelope.Plaintext, conditionalWrite) error) error

// writeRecords writes the recordCount records of source. After an error the Counts cover the records that finished.
func (c *Cluster) writeRecords(ctx context.Context, options WriteOptions, recordCount int64, source recordSource) (Counts, error) {
	bar := progress.NewBar(options.Progress, "writing", recordCount, "records")
	defer bar.Exit() //nolint:errcheck // a progress bar's output is optional
	var mutex sync.Mutex
	var counts Counts
	reportOutcome := func(key string, outcome Outcome) error {
		mutex.Lock()
		defer mutex.Unlock()
		counts.addOutcome(outcome)
		_ = bar.Add(1)
		if options.OnConflict == nil || outcome == OutcomeStored || outcome == OutcomeIdentical {
			return nil
		}
		return options.OnConflict(key, outcome)
	}
	err := runTasks(ctx, options.Options, func(ctx context.Context, submit submitFunc) error {
		return source(ctx, func(record envelope.Plaintext, write conditionalWrite) error {
			if options.Overwrite {
				write = func(ctx context.Context) (Outcome, error) { return c.overwriteRecord(ctx, record) }
			}
			return submit(task{len(record.Value), func(ctx context.Context) error {
				outcome, err := write(ctx)
				if err != nil {
					return fmt.Errorf("record %q: %w", record.Key, err)
				}
				return reportOutcome(record.Key, outcome)
			}})
		})
	})
	if err != nil {
		err = fmt.Errorf("stopped after %d of %d records (%d stored, %d skipped); run the command again to continue: %w",
			counts.Stored+counts.Skipped, recordCount, counts.Stored, counts.Skipped, err)
	}
	return counts, err
}
