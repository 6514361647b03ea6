package merge

import (
	"bytes"
	"slices"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/rawjson"
)

// This file checks the references that name a version of a Medication. See journal/medication-versions.md.

// DetailMedicationVersion is the Conflict.Detail of a reference to a version of a Medication that the list lacks.
const DetailMedicationVersion = "the entry references another version of its Medication than the source has exported"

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
