package fhirimport

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// This file detects a skipped export. Each export covers the source's changes of some types during a period, and an
// incremental one must begin where the imported periods end. See journal/import-manifest.md.

// period is a span of the source's clock, in Unix microseconds. Since is 0 for all changes up to Until.
type period struct {
	Since, Until  int64
	SelectionHash uint64 // of the export that ends at Until (see fhir.Request.HashSelection), or 0 if that is unknown
}

// coverage has, by resource type, the sorted and disjoint periods whose changes were imported.
// It has more than one only after the undo of an export that later ones have followed.
type coverage map[string][]period

// otherTypes is the key of the coverage of the types that no export has had. An export with a _type or without a
// manifest gives it an empty period.
// A state lacks the key if only earlier releases have written it, whose exports count as having all types.
const otherTypes = "*"

// mergeCoverage returns the union of parts.
func mergeCoverage(parts ...coverage) coverage {
	union := coverage{}
	for _, part := range parts {
		for resourceType, periods := range part {
			union[resourceType] = mergePeriods(slices.Concat(union[resourceType], periods))
		}
	}
	return union
}

func mergePeriods(periods []period) (merged []period) {
	slices.SortStableFunc(periods, func(a, b period) int { return cmp.Compare(a.Since, b.Since) })
	for _, next := range periods {
		if last := len(merged) - 1; last >= 0 && next.Since <= merged[last].Until {
			if next.Until >= merged[last].Until {
				next.Since = merged[last].Since
				merged[last] = next
			}
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// findEnd returns the time up to which every change of resourceType was imported, or 0.
func (c coverage) findEnd(resourceType string) int64 {
	if periods := c[resourceType]; len(periods) > 0 && periods[0].Since == 0 {
		return periods[0].Until
	}
	return 0
}

// findLastEnd returns the time of the last imported export of resourceType, or 0.
func (c coverage) findLastEnd(resourceType string) int64 {
	if periods := c[resourceType]; len(periods) > 0 {
		return periods[len(periods)-1].Until
	}
	return 0
}

// findSelection returns the SelectionHash of the last export of resourceType, or 0.
func (c coverage) findSelection(resourceType string) uint64 {
	if periods := c[resourceType]; len(periods) > 0 {
		return periods[len(periods)-1].SelectionHash
	}
	return 0
}

// deriveCoverage gives a state of an earlier format its coverage. That format has the times of the exports but
// not their types, so each export counts for every type with a positive count in entryCounts.
func (s *sourceState) deriveCoverage(entryCounts map[string]int64) {
	if len(s.Coverage) > 0 || slices.ContainsFunc(s.Runs, func(r run) bool { return len(r.Coverage) > 0 }) {
		return
	}
	for _, past := range s.PastExports {
		derived := coverage{}
		for resourceType, entryCount := range entryCounts {
			if entryCount > 0 && fhir.MayBeListed(resourceType) {
				derived[resourceType] = []period{{}}
				if !past.Export.IsMisdated() {
					derived[resourceType][0].Until = past.Export.Time
				}
			}
		}
		if s.findRun(past.RunNumber) != nil {
			s.addCoverage(past.RunNumber, derived)
		} else {
			s.Coverage = mergeCoverage(s.Coverage, derived)
		}
	}
}

// getCoverage returns s.Coverage after runs.
func (s *sourceState) getCoverage(runs []run) coverage {
	parts := []coverage{s.Coverage}
	for _, r := range runs {
		if !r.isUndone() {
			parts = append(parts, r.Coverage)
		}
	}
	return mergeCoverage(parts...)
}

// addCoverage extends the coverage of a run, whose repetition may have other flags.
func (s *sourceState) addCoverage(runNumber int64, added coverage) {
	current := s.findRun(runNumber)
	current.Coverage = mergeCoverage(current.Coverage, added)
}

// listCoveredTypes returns the types whose changes the export has. Without a _type, those are all of the source's.
func (r *importRun) listCoveredTypes(imported coverage) []string {
	types := slices.Clone(r.plan.Options.RequestedTypes)
	if len(types) == 0 {
		types = slices.AppendSeq(slices.Collect(maps.Keys(imported)), maps.Keys(r.plan.Types))
	}
	slices.Sort(types)
	return slices.DeleteFunc(slices.Compact(types), func(resourceType string) bool {
		return !fhir.MayBeListed(resourceType) || r.result.OtherTypes[resourceType] > 0 || r.omitsType(resourceType, imported)
	})
}

// omitsType reports whether the server's not-supported issue may be about resourceType. It is taken to be about another
// parameter only if the server has exported that type before, does not mention it, and need not have exported an entry.
func (r *importRun) omitsType(resourceType string, imported coverage) bool {
	lacksEntries := r.plan.Options.IsComplete && r.result.EntryCounts[resourceType] > 0
	isUnproven := imported.findEnd(resourceType) == 0 || r.plan.Export.UnsupportedTypes[resourceType] || lacksEntries
	return r.plan.MayOmitType(resourceType) && isUnproven
}

// isFirstExport reports whether the source has imported no export other than export.
func (r *importRun) isFirstExport(export order.Export) bool {
	isOther := func(past pastExport) bool { return past.Export.Sequence != export.Sequence }
	return !slices.ContainsFunc(r.state.PastExports, isOther)
}

// getExportCoverage returns what the import of export adds to the source's coverage.
func (r *importRun) getExportCoverage(export order.Export) coverage {
	hasSince := !r.options.Since.IsZero()
	isKnownPeriod := hasSince || r.plan.Options.IsComplete || (r.isFirstExport(export) && r.options.getNamedPatients() == nil)
	// A date in the future would hide every gap until then.
	if export.IsMisdated() && r.isFirstExport(export) {
		return coverage{otherTypes: {{}}}
	}
	if !r.plan.HasExport() || !isKnownPeriod || export.IsMisdated() {
		return nil
	}
	covered := period{Until: export.GetDate()}
	if export.Time != 0 {
		covered.Until = export.Time // a resource may have been updated while the export ran
	}
	if request := r.options.Request; request != nil && !request.Until.IsZero() {
		covered.Until = min(covered.Until, request.Until.UnixMicro())
	}
	imported := r.state.getCoverage(r.state.Runs)
	added := coverage{otherTypes: {{}}}
	types := r.listCoveredTypes(imported)
	// Without a manifest, the file of a type may have been lost.
	if r.plan.Options.ManifestFiles != nil && len(r.plan.Options.RequestedTypes)+len(r.result.OtherTypes) == 0 &&
		r.plan.Export.UnsupportedTypes == nil {
		types = append(types, otherTypes)
	}
	for _, resourceType := range types {
		previousHash := imported.findSelection(resourceType)
		covered.SelectionHash = previousHash
		if r.options.Request != nil {
			covered.SelectionHash = r.options.Request.HashSelection(resourceType)
		}
		if previousHash != 0 && covered.SelectionHash != previousHash && !r.plan.Options.IsComplete {
			continue // the export lacks the changes of the other resources
		}
		added[resourceType] = []period{covered}
		// If checkCoverage has accepted the first period of a type, or an operator a gap, no earlier change is due.
		if hasSince && !r.options.AllowsGap && imported[resourceType] != nil {
			added[resourceType][0].Since = max(r.options.Since.UnixMicro(), 0)
		}
	}
	return added
}

// checkCoverage refuses an export that may not follow the imported ones without a gap.
func (r *importRun) checkCoverage(export order.Export) error {
	switch {
	case !r.plan.HasFiles() || r.plan.Options.IsComplete || r.options.AllowsGap || r.options.getNamedPatients() != nil:
		return nil
	case r.options.Since.IsZero() && r.isFirstExport(export):
		return errors.New("nothing shows that the files have all of the source's resources, so no list was written; " +
			"pass the export's --manifest, or --complete if no file or line is missing and the export had no _since")
	case r.options.Since.IsZero():
		return errors.New("nothing shows that no export was skipped before this one, so no list was written; pass " +
			"--since with its _since parameter, --complete if it had none, or --allow-gap for files outside the regular exports")
	}
	imported := r.state.getCoverage(r.state.Runs)
	if len(imported) == 0 {
		return r.checkSince("the source", 0)
	}
	for _, resourceType := range r.listCoveredTypes(imported) {
		end := imported.findEnd(resourceType)
		// Earlier exports of all types have no file for a type whose first resource is new.
		if imported[resourceType] == nil && len(r.plan.Options.RequestedTypes) == 0 {
			if imported[otherTypes] == nil {
				continue
			}
			end = imported.findEnd(otherTypes)
		}
		if err := r.checkSince(resourceType, end); err != nil {
			return err
		}
	}
	return nil
}

// checkSelection refuses a manifest that selects other resources than the source's earlier exports. As an incremental
// export it would hide a skipped one, and as a complete one it would remove the resources that it does not select.
func (r *importRun) checkSelection() error {
	if r.options.Request == nil || r.options.AllowsGap {
		return nil
	}
	imported := r.state.getCoverage(r.state.Runs)
	for _, resourceType := range r.listCoveredTypes(imported) {
		expected := cmp.Or(imported.findSelection(resourceType), fhir.Request{}.HashSelection(resourceType))
		if imported[resourceType] != nil && r.options.Request.HashSelection(resourceType) != expected {
			return fmt.Errorf("the export's Group or _typeFilter for %s is not known to be that of the earlier exports, "+
				"so no list was written; use another --source, or pass --allow-gap if that is intended", resourceType)
		}
	}
	return nil
}

// checkSince refuses an export that begins after end, up to which the changes of subject were imported.
func (r *importRun) checkSince(subject string, end int64) error {
	if r.options.Since.UnixMicro() <= end {
		return nil
	}
	cause := fmt.Sprintf("no dated export of %s was imported", subject)
	if end != 0 {
		cause = fmt.Sprintf("the imported exports of %s end at %s", subject, time.UnixMicro(end).UTC().Format(time.RFC3339Nano))
	}
	return fmt.Errorf("the export has the changes since %s, and %s, so no list was written; "+
		"first import the missing export or a complete one, or accept the missing changes with --allow-gap",
		r.options.Since.UTC().Format(time.RFC3339Nano), cause)
}
