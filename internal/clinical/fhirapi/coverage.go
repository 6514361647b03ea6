package fhirapi

import (
	"slices"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file decides whether a list is an answer. One with the coverage of a source is, unless it has an incomplete mark.
// Any other is an answer only in a chart that no source has imported. See journal/list-coverage.md.

// NewRecord returns the Record with value and the encoded provenance.
func NewRecord(value []byte, exists bool, encodedProvenance []byte) Record {
	marks := provenance.Decode(envelope.Plaintext{Provenance: encodedProvenance})
	return Record{Value: value, Exists: exists, IsIncomplete: envelope.HasIncompleteMark(encodedProvenance), marks: marks}
}

// Patient is what a chart's Patient record says about the chart's lists without coverage.
type Patient struct {
	hasResource, isImported, isIncomplete bool
	// NamesList means that import has written the list, or skips its erased chart.
	NamesList bool
}

// ParsePatient returns what record, the Patient list of a chart, says about that chart's list of resourceType.
func ParsePatient(record Record, resourceType string) Patient {
	patient := Patient{isIncomplete: record.IsIncomplete, NamesList: chart.HasListType(record.marks.ListTypes, resourceType)}
	if bundle := fhir.ParseBundle(record.Value); record.Exists && bundle != nil {
		patient.hasResource = len(bundle.Entries) > 0
		patient.isImported = slices.ContainsFunc(bundle.Entries, (*fhir.Entry).HasSource)
	}
	return patient
}

// HasResource reports whether the chart has a Patient resource.
func (p Patient) HasResource() bool { return p.hasResource }

// CheckMarks returns an error that matches ErrIncompleteList if the list's own marks forbid an answer to s, which is
// nil for a read. A subset answers with a warning, unless the result would be empty or its filter selects all matches.
func (l *List) CheckMarks(s *Search) error {
	marks := l.record.marks
	switch {
	case marks.HasMissingEntries(), marks.IsCovered() && !l.record.Exists:
		return l.newMissingError()
	case !l.isIncomplete:
		return nil
	case !marks.IsSubset():
		return newError(ErrIncompleteList, "no source covers %s, or import could not store one of its changes", l.name.Key())
	case s != nil && marks.IsCompleteFor(s.listConditions()):
		l.isIncomplete = false
	case s != nil && len(l.findMatches(s)) == 0:
		return newError(ErrIncompleteList, "a source of %s exports only some of those resources, or no longer exports "+
			"the patient, so the search may have other matches", l.name.Key())
	}
	return nil
}

// NeedsPatient reports whether only the chart's Patient can show that the list is an answer to s, which may be nil.
// An imported resource suffices for a match, because a list of an earlier release has no coverage until its next import.
func (l *List) NeedsPatient(s *Search) bool {
	if l.isIncomplete || l.record.marks.IsCovered() || l.name.Type == patientType {
		return l.name.Type == patientType && !l.provesPatient()
	}
	return !l.hasImportedResource() || (s != nil && len(l.findMatches(s)) == 0)
}

// CheckPatient returns an error unless a list for which NeedsPatient is true is an answer.
func (l *List) CheckPatient(patient Patient) error {
	if err := l.CheckCreation(patient); err != nil {
		return err
	}
	switch {
	case patient.isImported || patient.isIncomplete || l.hasImportedResource():
		return newError(ErrIncompleteList, "no imported export covers this patient's %s resources; import a complete export of "+
			"that type, or, if the source has none, run maskstore import --source NAME --empty-type %[1]s", l.name.Type)
	case l.record.marks.HasImportedWrite():
		return newError(ErrIncompleteList, "%s has lost its source; import the patient again, "+
			"or review the list and store it without a condition", l.name.Key())
	}
	return nil
}

// CheckCreation returns an error if the patient is unknown, or if a new resource would hide that the list is missing.
func (l *List) CheckCreation(patient Patient) error {
	switch {
	case !patient.hasResource && !l.provesPatient() && patient.isIncomplete:
		return newError(ErrIncompleteList, "%s has no Patient, so the chart may lack other resources too", l.name.PatientList().Key())
	case !patient.hasResource && !l.provesPatient():
		return newError(ErrUnknownPatient, "the store has no Patient/%s, so it cannot say which %s resources that patient has",
			l.name.PatientID, l.name.Type)
	case (patient.NamesList || l.record.marks.IsCovered()) && !l.record.Exists && !l.isIncomplete:
		return l.newMissingError()
	}
	return nil
}

// HasOnlyClientEntries reports whether the list has entries, and no import has written it.
func (l *List) HasOnlyClientEntries() bool {
	return len(l.entries) > 0 && !l.hasImportedResource() && !l.record.marks.HasImportedWrite()
}

func (l *List) provesPatient() bool {
	return len(l.entries) > 0 || l.isIncomplete || (l.record.Exists && l.record.marks.IsCovered())
}

func (l *List) hasImportedResource() bool {
	return slices.ContainsFunc(l.entries, func(e *entry) bool { return e.resourceType == l.name.Type && e.stored.HasSource() })
}

func (l *List) newMissingError() error {
	return newError(ErrIncompleteList, "%s was deleted, erased or not restored; restore it, "+
		"or store a Bundle under that key without a condition", l.name.Key())
}

// listConditions returns the argument of provenance.Provenance.IsCompleteFor.
func (s *Search) listConditions() (conditions [][]string) {
	for name, values := range s.query {
		for _, value := range values {
			if criteria := fhir.FormatCriteria(name, value); criteria != nil {
				conditions = append(conditions, criteria)
			}
		}
	}
	return conditions
}
