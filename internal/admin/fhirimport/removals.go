package fhirimport

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Without ImportOptions.MaxRemovals, a run may remove DefaultMaxRemovals entries, and a complete export may lack one
// in omissionDivisor of the source's entries of a type. The second limit protects a source with few entries.
const (
	DefaultMaxRemovals = 100
	omissionDivisor    = 10
)

// ErrTooManyRemovals means that an export may be partial, or incremental instead of complete.
var ErrTooManyRemovals = errors.New(
	"no list was written; if --dry-run lists only intended removals, pass --max-removals",
)

func (r *importRun) checkRemovals() error {
	comparison, limit := r.result.Comparison, int64(DefaultMaxRemovals)
	if r.options.MaxRemovals != nil {
		limit = *r.options.MaxRemovals
	}
	if comparison.RemovalCount > limit {
		return fmt.Errorf(
			"the export removes %d entries, and the limit is %d, so %w %[1]d",
			comparison.RemovalCount,
			limit,
			ErrTooManyRemovals,
		)
	}
	for _, resourceType := range slices.Sorted(maps.Keys(comparison.OmissionCounts)) {
		omissionCount, entryCount := comparison.OmissionCounts[resourceType], comparison.EntryCounts[resourceType]
		if r.options.MaxRemovals == nil && omissionCount*omissionDivisor > entryCount {
			return fmt.Errorf("the export lacks %d of the source's %d %s entries, more than 1 in %d, so %w %d",
				omissionCount, entryCount, resourceType, omissionDivisor, ErrTooManyRemovals, comparison.RemovalCount)
		}
	}
	return nil
}
