package merge

import (
	"maps"
	"path"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/admin/bulk/fhir"
)

// hasMedications reports whether the list's type has a medicationReference, as MedicationRequest does.
func (m *merger) hasMedications() bool {
	return strings.HasPrefix(m.Key, "Patient/") && strings.HasPrefix(path.Base(m.Key), "Medication")
}

// isIncluded reports whether name is in the list only for as long as another entry references it.
func (m *merger) isIncluded(name fhir.Name) bool { return name.IsMedication() && m.hasMedications() }

// mergeMedications includes the Medications that the source's entries reference, and removes the others.
func (m *merger) mergeMedications() {
	if !m.hasMedications() {
		return
	}
	isReferenced, ownPrefix := map[fhir.Name]bool{}, fhir.FormatFullURL(m.Name, "")
	for _, entry := range m.bundle.Entries {
		if !m.entries.removed[entry] && (!entry.HasSource() || strings.HasPrefix(entry.GetFullURL(), ownPrefix)) {
			isReferenced[entry.GetDescription().Medication] = true
		}
	}
	isMissing := map[fhir.Name]bool{}
	for _, change := range m.Changes {
		name := change.Medication
		if name != "" && isReferenced[name] && !m.requireMedication(change) && !change.HasDrugName && !isMissing[name] {
			isMissing[name] = true
			m.resolveConflict(Conflict{Resource: string(name), Reason: ReasonMissingMedication})
		}
	}
	// An import that changes nothing else leaves a Medication whose prescription a client has deleted.
	removesUnreferenced := m.result.IsChanged
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		if !name.IsMedication() {
			continue
		}
		if change, ok := m.changes[name]; ok && isReferenced[name] {
			m.mergeResource(change)
		} else if !isReferenced[name] && removesUnreferenced && m.hasUneditedEntry(name) {
			removal := Change{Description: fhir.Description{Name: name}}
			m.applyChange(m.findEntry(removal), removal)
			delete(m.bases, name)
		}
	}
}

// requireMedication adds a change for the Medication that request references, unless
// the list has it already. It returns false if neither the list nor the source has it.
func (m *merger) requireMedication(request Change) bool {
	name := request.Medication
	m.addMissingRow(name) // so that a later import of the Medication visits this list
	if !m.written[request.Name] && !m.bases[name].IsZero() && m.bases[name] != unknownBase {
		return true
	}
	isListed := m.findEntry(Change{Description: fhir.Description{Name: name}}) != nil
	if !isListed {
		delete(m.bases, name) // a client deleted it together with an earlier prescription
	}
	if _, ok := m.changes[name]; ok {
		return true
	}
	entry := m.FindMedication(name)
	if entry != nil {
		m.changes[name] = Change{Description: entry.GetDescription(), Text: entry.GetResource(), State: m.rows[name].State}
	}
	return entry != nil || isListed
}
