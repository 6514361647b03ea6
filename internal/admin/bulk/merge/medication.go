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
	isReferenced, isMissing := map[fhir.Name]bool{}, map[fhir.Name]bool{}
	ownPrefix := fhir.FormatFullURL(m.Name, "")
	for _, entry := range m.bundle.Entries {
		isOwn := strings.HasPrefix(entry.GetSourceURL(), ownPrefix)
		if m.entries.removed[entry] || entry.HasSource() && !isOwn {
			continue
		}
		request := entry.GetDescription()
		name := request.Medication
		isReferenced[name] = true
		if name == "" || m.bases[request.Name].IsZero() || m.requireMedication(request) || request.HasDrugName {
			continue
		}
		if !isMissing[name] {
			isMissing[name] = true
			m.reportCondition(Conflict{Resource: string(name), Reason: ReasonMissingMedication})
		}
	}
	// An import that changes nothing else leaves a Medication whose prescription a client has deleted.
	removesUnreferenced := m.result.IsChanged
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		if !name.IsMedication() {
			continue
		}
		_, isStated := m.changes[name]
		if isReferenced[name] && (isStated || !m.bases[name].IsZero()) {
			m.mergeRow(name)
			continue
		}
		m.updateRow(name, func(row *Row) { row.Text, row.Unordered = nil, nil })
		if removesUnreferenced && m.hasUneditedEntry(name) {
			m.applyChange(m.findEntry(newRemoval(name)), newRemoval(name))
			delete(m.bases, name)
		}
	}
}

// requireMedication adds a change for the Medication that request references, unless
// the list has it already. It returns false if neither the list nor the source has it.
func (m *merger) requireMedication(request fhir.Description) bool {
	name := request.Medication
	// With a row, a later import of the Medication visits this list.
	m.updateRow(name, func(row *Row) { row.State.Presence = Present })
	needsEntry := m.isWritten(request.Name) || m.bases[name].IsZero() || m.bases[name] == unknownBase
	if !needsEntry && !m.IsUndo {
		return true
	}
	isListed := m.findEntry(newRemoval(name)) != nil
	if !isListed && needsEntry {
		delete(m.bases, name) // a client deleted it together with an earlier prescription
	}
	if _, ok := m.changes[name]; ok {
		return true
	}
	entry := m.FindMedication(name)
	if entry != nil {
		m.changes[name] = Change{Description: entry.GetDescription(), Text: entry.GetResource()}
		m.updateRow(
			name,
			func(row *Row) { row.State.Digest, row.Text = entry.GetDescription().Digest, entry.GetResource() },
		)
	}
	return entry != nil || isListed
}
