package fhirimport

import (
	"slices"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/envelope"
)

// This file tells a reader whether an empty list is an answer. See journal/exported-types.md.

// ListSourcesWithoutType returns the sources of the entries of patient, a chart's Patient list, unless one of them has
// exported its resources of resourceType. readValue returns the value of a record, which is empty if that is absent.
func ListSourcesWithoutType(
	patient []byte, resourceType string, readValue func(key string) ([]byte, error),
) (sources []string, err error) {
	bundle := fhir.ParseBundle(patient)
	if bundle == nil {
		return nil, nil
	}
	for _, entry := range bundle.Entries {
		source := entry.GetSourceName()
		if source == "" || slices.Contains(sources, source) {
			continue
		}
		record := envelope.Plaintext{Key: formatSourceKey(source)}
		if record.Value, err = readValue(record.Key); err != nil || len(record.Value) == 0 {
			return nil, err
		}
		state, _, err := bulk.DecodeState[sourceState](record)
		if err != nil || state.hasExportedType(resourceType) {
			return nil, err
		}
		sources = append(sources, source)
	}
	return sources, nil
}

// hasExportedType reports whether the lists have all resources of resourceType that the source had at some time.
func (s *sourceState) hasExportedType(resourceType string) bool {
	recordsTypes := func(r run) bool { return r.Coverage[otherTypes] != nil }
	if s.Coverage[otherTypes] == nil && !slices.ContainsFunc(s.Runs, recordsTypes) {
		return true // see otherTypes
	}
	runs := slices.DeleteFunc(slices.Clone(s.Runs), run.isUndone)
	// A source's only run writes each Patient after its lists. A later one may add a type to charts that have one.
	if len(runs) > 1 || len(s.Coverage) > 0 {
		runs = slices.DeleteFunc(runs, func(r run) bool {
			return slices.ContainsFunc(s.Problems, func(problem sourceProblem) bool {
				return problem.Kind == problemInterruptedImport && problem.RunNumber == r.Number
			})
		})
	}
	if _, hasComplete := s.getLastComplete(runs)[resourceType]; hasComplete {
		return true
	}
	imported := s.getCoverage(runs)
	periods := imported[resourceType]
	return (len(periods) > 0 && periods[0].Since == 0) || imported.findEnd(otherTypes) > 0
}
