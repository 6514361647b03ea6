package merge

import (
	"bytes"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/rawjson"
)

// A dose has a meaning only together with its Medication, which a list's prescriptions share. So an entry that was not
// written for the version of a Medication that the list now has is pinned: it gets a contained copy of the version
// that it was written for, and is in conflict with the source. See journal/medication-versions.md.

// DetailMedicationVersion is the Conflict.Detail of a reference to a version of a Medication that the list lacks.
const DetailMedicationVersion = "the entry references another version of its Medication than the source has exported"

// pinMedications requires that the merge has brought the Medications and all other entries to their new states.
func (m *merger) pinMedications() {
	replacedTexts, unrevertedTexts := m.listReplacedMedications(), m.listUnrevertedMedications()
	if len(replacedTexts)+len(unrevertedTexts) == 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		if name.IsMedication() {
			continue
		}
		entry, isAmbiguous := m.findReplaceableEntry(newRemoval(name))
		if entry == nil || isAmbiguous {
			continue
		}
		if m.IsUndo && m.isWritten(name) {
			m.pinEntry(name, entry, unrevertedTexts)
		} else if !m.isWritten(name) && !m.followsMedications(name, entry) {
			m.pinEntry(name, entry, replacedTexts)
		}
	}
}

// listReplacedMedications returns the previous text of each Medication to which this merge has given other content.
func (m *merger) listReplacedMedications() map[fhir.Name][]byte {
	texts := map[fhir.Name][]byte{}
	for name, record := range m.rewrites {
		isReplaced := record.originalText != nil && !record.current.IsZero()
		if m.isIncluded(name) && isReplaced && !record.current.HasSameContent(record.original) {
			texts[name] = record.originalText
		}
	}
	return texts
}

// listUnrevertedMedications returns the text before the undone run of each Medication that keeps other content.
func (m *merger) listUnrevertedMedications() map[fhir.Name][]byte {
	texts := map[fhir.Name][]byte{}
	for _, step := range m.UndoSteps {
		if step.RunNumber != m.UndoneRun || !m.isIncluded(step.Name) || step.Text == nil {
			continue
		}
		current := getDigest(m.findEntry(newRemoval(step.Name)))
		if !current.IsZero() && !current.HasSameContent(fhir.ParseDescription(step.Text).Digest) {
			texts[step.Name] = step.Text
		}
	}
	return texts
}

// followsMedications reports whether entry, whose content this merge has not changed, is what the source prescribes
// together with the current versions of its Medications.
func (m *merger) followsMedications(name fhir.Name, entry *fhir.Entry) bool {
	row := m.rows[name]
	isKeptNow := slices.ContainsFunc(m.Ledger.Conflicts, func(conflict Conflict) bool {
		return conflict.Resource == string(name) && m.Resolutions[conflict.WithoutDetail()] == KeepStored
	})
	isStatedLater := m.IsUndo && row.RunNumber > m.UndoneRun
	if isKeptNow || isStatedLater || len(row.Unordered) > 0 {
		return false
	}
	_, hasSourceContent := fhir.FindAddedNotes(entry.GetResource(), row.State.Digest)
	return hasSourceContent && !slices.ContainsFunc(m.listVersionedTargets(entry.GetResource()), versionedTarget.isOtherVersion)
}

// findMedicationName returns the source's Medication that reference names in an entry of the source, or "".
func (m *merger) findMedicationName(reference string) fhir.Name {
	target := fhir.ParseReference(reference)
	isOwn := target.BaseURL == "" || target.BaseURL+"/" == fhir.FormatFullURL(m.Name, "")
	if !isOwn || !target.Name.IsMedication() {
		return ""
	}
	return target.Name
}

// pinEntry does nothing unless entry references one of the Medications in earlierTexts, directly or as an ingredient.
func (m *merger) pinEntry(name fhir.Name, entry *fhir.Entry, earlierTexts map[fhir.Name][]byte) {
	isAffected := false
	text := fhir.ContainMedications(entry.GetResource(), func(reference string) []byte {
		target := m.findMedicationName(reference)
		if earlier := earlierTexts[target]; earlier != nil || target == "" {
			isAffected = isAffected || earlier != nil
			return earlier
		}
		if medication := m.findEntry(newRemoval(target)); medication != nil {
			return medication.GetResource()
		}
		return nil
	})
	if !isAffected {
		return
	}
	row := m.rows[name]
	if change, isStated := m.changes[name]; isStated {
		row.Text = change.Text
	} else if getDigest(entry) == row.State.Digest {
		row.Text = entry.GetResource()
	}
	m.applyChange(entry, newStoredChange(name, fhir.ParseDescription(text).Digest, text))
	m.rows[name], m.provenance.IsImported = row, false
	// Without a base, the entry is in conflict already, or an operator has kept it after the source's removal.
	if base := m.bases[name]; !base.IsZero() && base != unknownBase {
		m.bases[name] = derivePinnedBase(entry)
	}
	// A conflict names the digest of its entry, so those that the merge has reported are outdated.
	ledger := &m.result.Ledger
	ledger.Conflicts = slices.DeleteFunc(ledger.Conflicts, func(conflict Conflict) bool { return conflict.Resource == string(name) })
	m.mergeRow(name)
}

// derivePinnedBase returns the base of an entry that was just pinned. It is the digest of no resource, so both sides
// count as changed. An undo tells by it that nobody has edited the entry since.
func derivePinnedBase(entry *fhir.Entry) fhir.Digest {
	base := getDigest(entry)
	base.Content[0] ^= 0xff
	return base
}

// versionedTarget is the Medication of a reference that names a version.
type versionedTarget struct {
	name                             fhir.Name
	entry                            *fhir.Entry
	referencedVersion, storedVersion string // storedVersion is empty if the Medication states none
}

func (t versionedTarget) isOtherVersion() bool { return t.referencedVersion != t.storedVersion }

func (t versionedTarget) statesOtherVersion() bool {
	return t.storedVersion != "" && t.isOtherVersion()
}

func getVersionID(resource []byte) string {
	return rawjson.SplitObject(rawjson.FindValue(resource, "meta")).GetString("versionId")
}

func (m *merger) listVersionedTargets(resource []byte) (targets []versionedTarget) {
	if !bytes.Contains(resource, []byte("_history")) {
		return nil
	}
	for _, reference := range fhir.ListMedicationReferences(resource) {
		name, version := m.findMedicationName(reference.Text), fhir.ParseVersion(reference.Text)
		if name == "" || version == "" {
			continue
		}
		if medication := m.findEntry(newRemoval(name)); medication != nil {
			targets = append(targets, versionedTarget{name, medication, version, getVersionID(medication.GetResource())})
		}
	}
	return targets
}

// onlyAddsVersion reports whether change differs from base only in that its medicationReference names the version
// which the list has. Releases up to 0.6.0 removed that version before they computed the digest.
func (m *merger) onlyAddsVersion(change Change, base fhir.Digest) bool {
	targets := m.listVersionedTargets(change.Text)
	return len(targets) > 0 && !slices.ContainsFunc(targets, versionedTarget.statesOtherVersion) &&
		fhir.ParseDescription(fhir.RemoveMedicationVersion(change.Text)).Digest.HasSameContent(base)
}

// replacesEqualVersion reports whether this merge has replaced the referenced version of target with one of equal content.
func (m *merger) replacesEqualVersion(target versionedTarget) bool {
	record := m.rewrites[target.name]
	return record.originalText != nil && record.current.HasSameContent(record.original) &&
		getVersionID(record.originalText) == target.referencedVersion
}

// checkMedicationVersions reports each of the source's entries that references a version which the list does not have.
// It accepts the conflict if the versions are known to be equal. That lasts until the Medication's content changes.
func (m *merger) checkMedicationVersions() {
	for _, entry := range m.bundle.Entries {
		digests, isEqual := "", !m.IsUndo // an undo logs no acceptance
		for _, target := range m.listVersionedTargets(entry.GetResource()) {
			if target.statesOtherVersion() {
				isEqual = isEqual && m.replacesEqualVersion(target)
				digests += target.referencedVersion + "-" + fhir.Digest{Content: getDigest(target.entry).Content}.String()
			}
		}
		if digests == "" || !entry.HasSource() || m.entries.removed[entry] {
			continue
		}
		if name := m.getEntryName(entry); name != "" {
			conflict := Conflict{
				Resource: string(name), Reason: ReasonIncompleteResource, Digests: digests, Detail: DetailMedicationVersion,
			}
			if isEqual {
				m.reportUnlessKept(conflict, true)
			} else {
				m.reportCondition(conflict)
			}
		}
	}
}

// isPinned reports whether a merge has pinned the entry called name. That shows a change of the source without the Ledger.
func (m *merger) isPinned(name fhir.Name) bool {
	entry := m.findEntry(newRemoval(name))
	return entry != nil && fhir.HasMedicationCopy(entry.GetResource())
}

// missesMedicationChange reports whether the list is blocked, and the source has changed one of its Medications.
// Any other list takes such a change, or has a conflict.
func (m *merger) missesMedicationChange() bool {
	if !m.IsBlocked {
		return false
	}
	for name, base := range m.bases {
		if !name.IsMedication() || base.IsZero() {
			continue
		}
		if current := m.FindMedication(name); current != nil && !getDigest(current).HasSameContent(base) {
			return true
		}
	}
	return false
}
