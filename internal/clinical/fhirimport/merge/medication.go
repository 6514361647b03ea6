package merge

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// A Medication's own record decides its version, and has its unknown-order conflicts. A patient's list has a copy.

// isPatientList reports whether the list is a patient's, and so includes the Medications that it references.
func (m *merger) isPatientList() bool { return strings.HasPrefix(m.Key, "Patient/") }

// isIncluded reports whether name is in the list only for as long as another entry references it.
func (m *merger) isIncluded(name fhir.Name) bool { return name.IsMedication() && m.isPatientList() }

// mergeMedications includes the Medications that the source's entries reference, and removes the others.
// It returns the required targets that the list cannot have.
func (m *merger) mergeMedications() (missingTargets []string) {
	if !m.isPatientList() {
		return nil
	}
	for _, name := range m.StaleMedications {
		m.recordMedication(name, m.FindMedication(name))
	}
	for _, name := range m.TakenMedications {
		m.changes[name] = m.recordMedication(name, m.FindMedication(name))
	}
	search := &referenceSearch{merger: m, isReferenced: map[fhir.Name]bool{}, isMerged: map[fhir.Name]bool{}}
	search.includeReferences(slices.DeleteFunc(slices.Clone(m.bundle.Entries), func(entry *fhir.Entry) bool {
		name := m.getEntryName(entry)
		if name == "" { // Another source's entry can name this source's Medication only by an absolute reference.
			return !bytes.Contains(entry.GetResource(), []byte(fhir.FormatFullURL(m.Name, "")))
		}
		return m.entries.removed[entry] || name.IsMedication()
	}))
	// An import that changes nothing else leaves a Medication whose prescription a client has deleted.
	removesUnreferenced := m.result.IsChanged
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		if !name.IsMedication() || search.isMerged[name] {
			continue
		}
		if m.IsUndo && !m.bases[name].IsZero() {
			m.refreshMedication(name)
		}
		_, isStated := m.changes[name]
		isReferenced := search.isReferenced[name]
		if !isReferenced && removesUnreferenced {
			m.removeUneditedMedication(name)
		}
		if isReferenced && isStated || !m.bases[name].IsZero() && (isReferenced || m.findEntry(newRemoval(name)) != nil) {
			m.mergeRow(name)
		} else {
			m.updateRow(name, func(row *Row) { row.Text, row.Unordered = nil, nil })
		}
		isOwn := func(conflict Conflict) bool { return conflict.Resource == string(name) }
		hadConflict := slices.ContainsFunc(m.Ledger.Conflicts, isOwn) || slices.ContainsFunc(m.Ledger.Closed, isOwn)
		if !isReferenced && (removesUnreferenced || hadConflict) && !slices.ContainsFunc(m.result.Ledger.Conflicts, isOwn) {
			m.removeUneditedMedication(name) // the merge may have shown that it has no edit
		}
	}
	slices.Sort(search.missing)
	return slices.Compact(search.missing)
}

// isUnreferenced reports whether no entry references target, which is the name of a Medication or the text of a reference.
func (m *merger) isUnreferenced(target string) bool {
	isTarget := func(reference fhir.MedicationReference) bool {
		return string(reference.Target) == target || reference.Text == target
	}
	return !slices.ContainsFunc(m.bundle.Entries, func(entry *fhir.Entry) bool {
		return !m.entries.removed[entry] && slices.ContainsFunc(fhir.ListMedicationReferences(entry.GetResource()), isTarget)
	})
}

func (m *merger) removeUneditedMedication(name fhir.Name) {
	if entry := m.findEntry(newRemoval(name)); m.hasUneditedEntry(name) && !m.hasOtherEdit(entry, m.bases[name], fhir.Digest{}) {
		m.applyChange(entry, newRemoval(name))
		delete(m.bases, name)
	}
}

// getEntryName returns the name that the source would have for entry, or "" if that is another source's.
func (m *merger) getEntryName(entry *fhir.Entry) fhir.Name {
	fullURL := entry.GetSourceURL()
	if fullURL == "" {
		return entry.GetDescription().Name
	}
	if name, isOwn := strings.CutPrefix(fullURL, fhir.FormatFullURL(m.Name, "")); isOwn {
		return fhir.Name(name)
	}
	return ""
}

// referenceSearch follows the references to Medications in one list.
type referenceSearch struct {
	*merger
	isReferenced map[fhir.Name]bool // by a client's entry
	isMerged     map[fhir.Name]bool
	missing      []string // the required targets that the list cannot have
}

// includeReferences merges the Medications that the source's resources among entries reference, and then their ingredients.
func (s *referenceSearch) includeReferences(entries []*fhir.Entry) {
	hasNewReference, isRequired := map[fhir.Name]bool{}, map[fhir.Name]bool{}
	addReference := func(reference fhir.MedicationReference, isNew bool) {
		hasNewReference[reference.Target] = hasNewReference[reference.Target] || isNew
		isRequired[reference.Target] = isRequired[reference.Target] || reference.IsRequired
	}
	for _, entry := range entries {
		owner := s.getEntryName(entry)
		for _, reference := range fhir.ListMedicationReferences(entry.GetResource()) {
			name := reference.Target
			fullURL := fhir.ResolveReference(entry.GetBaseURL(), reference.Text)
			isOwnURL := fullURL == fhir.FormatFullURL(s.Name, name)
			switch {
			case !isOwnURL && s.namesOtherWritersEntry(entry, reference, fullURL):
			case !isOwnURL && s.bases[owner].IsZero() && fhir.IsSourceURL(fullURL): // That source reports its absence.
			case s.bases[owner].IsZero():
				for _, ingredient := range s.keepReference(reference) {
					addReference(ingredient, false)
				}
			case isOwnURL, reference.IsLocal,
				name.IsMedication() && !owner.IsMedication() && s.rows[owner].RunNumber == 0 && !s.isWritten(owner):
				// The releases that numbered no runs stored absolute references to the source's own Medications.
				addReference(reference, s.isWritten(owner))
			case reference.IsRequired:
				s.missing = append(s.missing, reference.Text)
			}
		}
	}
	var included []*fhir.Entry
	for _, name := range slices.Sorted(maps.Keys(hasNewReference)) {
		isNew := !s.isMerged[name]
		if s.isMerged[name] = true; isNew {
			s.includeMedication(name, hasNewReference[name])
		}
		switch entry := s.findEntry(newRemoval(name)); {
		case entry != nil && isNew:
			included = append(included, entry)
		case entry == nil && isRequired[name] && s.rows[name].State.Digest.IsZero():
			s.missing = append(s.missing, string(name))
		}
	}
	if len(included) > 0 {
		s.includeReferences(included)
	}
}

// namesOtherWritersEntry reports whether reference, which is in entry and resolves to fullURL, names a resource of a client or
// of another source. fullURL is not one of the source's, but a client may have replaced the fullUrl of the source's resource.
func (m *merger) namesOtherWritersEntry(entry *fhir.Entry, reference fhir.MedicationReference, fullURL string) bool {
	resolvesByName := entry.HasForeignURL() && reference.IsLocal
	return m.entries.byFullURL[fullURL] != nil || slices.ContainsFunc(m.entries.unmarked, func(other *fhir.Entry) bool {
		isTarget := other.GetFullURL() == fullURL || (resolvesByName && other.GetDescription().Name == reference.Target)
		return isTarget && other.HasForeignURL() && !hasVersion(other, m.listOwnVersions(reference.Target)...)
	})
}

// hasLaterReference reports whether an entry that a run after step has stated references the Medication of step.
func (m *merger) hasLaterReference(step Step) bool {
	isTarget := func(reference fhir.MedicationReference) bool { return reference.Target == step.Name }
	return slices.ContainsFunc(m.bundle.Entries, func(entry *fhir.Entry) bool {
		return m.rows[m.getEntryName(entry)].RunNumber > step.RunNumber &&
			slices.ContainsFunc(fhir.ListMedicationReferences(entry.GetResource()), isTarget)
	})
}

// keepReference keeps a Medication that a client's entry references, if the list has had it.
// The caller must include the returned ingredients.
func (s *referenceSearch) keepReference(reference fhir.MedicationReference) (ingredients []fhir.MedicationReference) {
	name := reference.Target
	if len(s.rows[name].History) == 0 && s.bases[name].IsZero() {
		s.isReferenced[name] = true
		return nil
	}
	if s.IsUndo {
		s.refreshMedication(name)
	}
	change, isStated := s.changes[name]
	if entry := s.findEntry(newRemoval(name)); !isStated && entry != nil {
		change.Text = entry.GetResource()
	}
	if change.Text == nil && reference.IsRequired && s.rows[name].State.Digest.IsZero() {
		s.missing = append(s.missing, string(name))
	}
	s.isReferenced[name] = true
	for _, ingredient := range fhir.ListMedicationReferences(change.Text) {
		if ingredient.IsLocal {
			ingredients = append(ingredients, ingredient)
		} else if ingredient.IsRequired {
			s.missing = append(s.missing, ingredient.Text)
		}
	}
	return ingredients
}

// includeMedication merges a Medication that an entry of the source references. hasNewReference
// means that this merge has written such an entry.
func (m *merger) includeMedication(name fhir.Name, hasNewReference bool) {
	if m.rows[name].State.Presence == order.NeverSeen {
		// With a row, a later import of the Medication visits this list.
		m.updateRow(name, func(row *Row) { row.State.Presence = order.Present })
	}
	needsEntry := hasNewReference || m.bases[name].IsZero() || m.bases[name] == unknownBase
	if needsEntry && m.findEntry(newRemoval(name)) == nil {
		delete(m.bases, name) // a client deleted it together with an earlier prescription
	}
	if needsEntry || m.IsUndo {
		m.refreshMedication(name)
	}
	if _, isStated := m.changes[name]; isStated || !m.bases[name].IsZero() {
		m.mergeRow(name)
	} else {
		m.recordMedication(name, nil)
	}
}

// refreshMedication states the version in the Medication's own record, unless the run has stated one.
func (m *merger) refreshMedication(name fhir.Name) {
	if _, isStated := m.changes[name]; isStated || m.IsBlocked {
		return
	}
	if entry := m.FindMedication(name); entry != nil {
		m.changes[name] = m.recordMedication(name, entry)
	}
}

// recordMedication puts entry, which is that of the Medication's own record or nil, into the row.
func (m *merger) recordMedication(name fhir.Name, entry *fhir.Entry) Change {
	change := newRemoval(name)
	if entry != nil {
		change.Digest, change.Text = getDigest(entry), entry.GetResource()
	}
	m.updateRow(name, func(row *Row) {
		row.State.Digest, row.Text = change.Digest, change.Text
		// Release 0.3.0 kept the unordered versions in each list too.
		row.Unordered = slices.DeleteFunc(slices.Clone(row.Unordered), func(open Statement) bool { return open.State.Digest == change.Digest })
	})
	return change
}
