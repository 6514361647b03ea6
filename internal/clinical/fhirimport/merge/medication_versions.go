package merge

import (
	"bytes"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/util/rawjson"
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

// newVersionConflict returns the conflict of entry if it references a version that the list does not have.
// isEqual means that each such version is known to be equal to the list's.
func (m *merger) newVersionConflict(entry *fhir.Entry) (conflict Conflict, isEqual bool) {
	digests, isEqual := "", !m.IsUndo // an undo logs no acceptance
	for _, target := range m.listVersionedTargets(entry.GetResource()) {
		if target.statesOtherVersion() {
			isEqual = isEqual && m.replacesEqualVersion(target)
			digests += target.referencedVersion + "-" + fhir.Digest{Content: getDigest(target.entry).Content}.String()
		}
	}
	if digests == "" || !entry.HasSource() || m.entries.removed[entry] || m.getEntryName(entry) == "" {
		return Conflict{}, false
	}
	return Conflict{
		Key: m.Key, Resource: string(m.getEntryName(entry)), Reason: ReasonIncompleteResource, Digests: digests,
		Detail: DetailMedicationVersion,
	}, isEqual
}

// checkMedicationVersions reports each result of newVersionConflict. It accepts the conflict if the versions are equal,
// or if an operator takes the source's. That lasts until the Medication's content changes.
func (m *merger) checkMedicationVersions() {
	for _, entry := range m.bundle.Entries {
		if conflict, isEqual := m.newVersionConflict(entry); conflict.Resource != "" {
			m.reportUnlessKept(conflict, isEqual || m.Resolutions[conflict.WithoutDetail()] == TakeSource)
		}
	}
}

// listReferencedVersions returns what the versioned references of the source's entry name instead of the list's
// Medications: the version that this merge has replaced while it wrote the entry, or else an unknown one if an operator
// keeps the entry of a newVersionConflict. name is empty unless entry is the source's.
func (m *merger) listReferencedVersions(entry *fhir.Entry, name fhir.Name) medicationTexts {
	targets := m.listVersionedTargets(entry.GetResource())
	if len(targets) == 0 || name == "" || m.IsUndo || m.entries.removed[entry] {
		return nil
	}
	conflict, isEqual := m.newVersionConflict(entry)
	_, wasAccepted := m.findAcceptance(conflict.WithoutDetail())
	isKept := m.Resolutions[conflict.WithoutDetail()] == KeepStored && !isEqual && !wasAccepted
	texts := medicationTexts{}
	for _, target := range targets {
		switch {
		case m.isWritten(name) && m.replacesReferencedVersion(name, target):
			texts[target.name] = m.rewrites[target.name].originalText
		case isKept && target.statesOtherVersion():
			texts[target.name] = fhir.FormatUnknownMedication(target.name)
		}
	}
	return texts
}

// replacesReferencedVersion reports whether this merge has replaced the version that the entry called name references
// with other content. If the Medication states no version, an unchanged reference shows that, and one from which
// an earlier release has removed the version may be unchanged.
func (m *merger) replacesReferencedVersion(name fhir.Name, target versionedTarget) bool {
	record := m.rewrites[target.name]
	if record.originalText == nil || record.current.HasSameContent(record.original) || !target.isOtherVersion() {
		return false
	}
	if replacedVersion := getVersionID(record.originalText); replacedVersion != "" {
		return replacedVersion == target.referencedVersion
	}
	originalText := m.rewrites[name].originalText
	mayHaveLostVersion := m.Ledger.Rows[name].RunNumber < m.FirstVersionedRun && target.storedVersion == "" &&
		slices.ContainsFunc(fhir.ListMedicationReferences(originalText), func(earlier fhir.MedicationReference) bool {
			return earlier.Target == target.name
		})
	return mayHaveLostVersion || slices.ContainsFunc(m.listVersionedTargets(originalText), func(earlier versionedTarget) bool {
		return earlier.name == target.name && earlier.referencedVersion == target.referencedVersion
	})
}

// isUnapprovedVersion reports whether reference, in the source's entry called name, names another version than
// medication states, and the entry has no accepted conflict about that.
func (m *merger) isUnapprovedVersion(name fhir.Name, reference string, medication []byte) bool {
	target := versionedTarget{referencedVersion: fhir.ParseVersion(reference), storedVersion: getVersionID(medication)}
	isApproval := func(conflict Conflict) bool {
		return conflict.Resource == string(name) && conflict.Reason == ReasonIncompleteResource
	}
	return name != "" && target.referencedVersion != "" && target.statesOtherVersion() &&
		!slices.ContainsFunc(m.Ledger.Accepted, isApproval)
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
