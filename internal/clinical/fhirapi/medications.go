package fhirapi

import (
	"slices"
	"strings"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// MedicationResolver returns the Medication that the API serves for a reference in the resource of owner, or nil.
type MedicationResolver func(owner *fhir.Entry, reference string) *fhir.Entry

// NewMedicationResolver lets import check the targets that readers get. It ignores the entries that ParseList refuses.
// The result is valid while no entry of bundle changes its fullUrl or id.
func NewMedicationResolver(name ListName, bundle *fhir.Bundle) MedicationResolver {
	valid := *bundle
	valid.Entries = slices.DeleteFunc(slices.Clone(bundle.Entries), func(stored *fhir.Entry) bool {
		return !fhir.IsValidType(newEntry(stored).resourceType)
	})
	list, _ := newList(name, &valid, Record{}) // it refuses only an invalid type
	return func(owner *fhir.Entry, reference string) *fhir.Entry {
		if target := list.findMedication(&entry{stored: owner}, reference); target != nil {
			return target.stored
		}
		return nil
	}
}

// findMedication returns nil unless reference, which is in the stored resource of e, names a Medication of the list.
func (l *List) findMedication(e *entry, reference string) *entry {
	if name := fhir.ParseReference(reference).Name; name != "" && !name.IsMedication() {
		return nil
	}
	served, _, _ := strings.Cut(l.convertToServed(e, reference), historySegment)
	return l.medicationsByReference[served]
}
