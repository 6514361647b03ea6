package merge

import (
	"maps"
	"path"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/admin/bulk/fhir"
)

// IsPatientKey reports whether key is that of a list of Patient resources.
func IsPatientKey(key string) bool {
	return strings.HasPrefix(key, "Patient/") && path.Base(key) == "Patient"
}

// DisputesIdentity reports whether the source's patient may be another person than the one in the chart.
func (c Conflict) DisputesIdentity() bool {
	return c.Reason == ReasonOtherPerson || c.Reason == ReasonPatientReplaced
}

// replacesPatient reports whether change would turn entry, a Patient that the source has had, into another person.
func (m *merger) replacesPatient(entry *fhir.Entry, change Change) bool {
	base := m.bases[change.Name]
	if !IsPatientKey(m.Key) || entry == nil || base.IsZero() || change.Digest.HasSameContent(base) {
		return false
	}
	// The Ledger may have dropped the text of an open conflict.
	return fhir.AreOtherPatients(entry.GetResource(), change.Text) ||
		slices.Contains(m.Ledger.Conflicts, m.newConflict(change, getDigest(entry), ReasonPatientReplaced))
}

// restateWithheldChanges repeats the changes of earlier exports that were withheld.
func (m *merger) restateWithheldChanges() {
	for _, conflict := range slices.Concat(m.Ledger.Conflicts, m.Ledger.Closed) {
		name := fhir.Name(conflict.Resource)
		row := m.rows[name]
		if _, isStated := m.changes[name]; conflict.Reason == ReasonWithheld && !isStated && row.Text != nil {
			m.changes[name] = newStoredChange(name, row.State.Digest, row.Text)
		}
	}
}

// checkPatients reports the source's Patient resources that show a split chart, or one of two people.
func (m *merger) checkPatients() {
	if !IsPatientKey(m.Key) {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(m.bases)) {
		entry := m.findEntry(newRemoval(name))
		if entry == nil || m.bases[name].IsZero() {
			continue
		}
		if others := fhir.ListMergedPatients(entry.GetResource()); len(others) > 0 {
			m.reportCondition(
				Conflict{Resource: string(name), Reason: ReasonPatientMerged, Digests: strings.Join(others, " ")},
			)
		}
		for _, other := range m.bundle.Entries {
			if !m.entries.removed[other] && fhir.AreOtherPatients(entry.GetResource(), other.GetResource()) {
				change := Change{Description: fhir.Description{Name: name, Digest: entry.GetDescription().Digest}}
				m.reportCondition(m.newConflict(change, other.GetDescription().Digest, ReasonOtherPerson))
			}
		}
	}
}
