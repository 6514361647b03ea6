package fhirimport

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/clinical/fhir"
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

// checkRemovals refuses an export whose removals may be due to lost lines or files.
func (r *importRun) checkRemovals() error {
	comparison := r.result.Comparison
	limit := int64(DefaultMaxRemovals)
	if r.options.MaxRemovals != nil {
		limit = *r.options.MaxRemovals
	}
	if comparison.RemovalCount > limit {
		return fmt.Errorf("the export removes %d entries, and the limit is %d, so %w %[1]d",
			comparison.RemovalCount, limit, ErrTooManyRemovals)
	}
	if r.options.MaxRemovals != nil {
		return nil
	}
	for _, resourceType := range slices.Sorted(maps.Keys(comparison.OmissionCounts)) {
		omissionCount, entryCount := comparison.OmissionCounts[resourceType], comparison.EntryCounts[resourceType]
		var cause string
		switch {
		case omissionCount*omissionDivisor > entryCount:
			cause = fmt.Sprint("more than 1 in ", omissionDivisor)
		case !r.plan.Export.IsVerified:
			cause = "and no manifest with counts or gzip files rules out lost lines"
		default:
			continue
		}
		return fmt.Errorf("the export lacks %d of the source's %d %s entries, %s, so %w %d",
			omissionCount, entryCount, resourceType, cause, ErrTooManyRemovals, comparison.RemovalCount)
	}
	return nil
}

// checkAbsentTypes refuses a complete export that lacks one of the source's types and does not say why. An export
// has no file for a type that was not requested, and none for a type whose last resource was removed.
func (r *importRun) checkAbsentTypes() error {
	if r.options.AllowsGap {
		return nil
	}
	for _, resourceType := range r.plan.Options.RequestedTypes {
		hasEntries := r.result.EntryCounts[resourceType] > 0 && !fhir.Name(resourceType).IsMedication()
		if r.plan.Options.IsComplete && hasEntries && r.plan.MayOmitType(resourceType) {
			return fmt.Errorf("the source has %s entries, and the complete export has no such resource but an issue with the code not-supported, "+
				"so no list was written; pass --empty-type %[1]s if the source has removed them all, or --allow-gap to keep them", resourceType)
		}
	}
	if len(r.result.OtherTypes) == 0 {
		return nil
	}
	return fmt.Errorf("the source has %s entries, and the complete export has no such resource, so no list was written; "+
		"pass --empty-type %[1]s if the source has removed them all, or else --type with the types that were exported",
		strings.Join(slices.Sorted(maps.Keys(r.result.OtherTypes)), ","))
}
