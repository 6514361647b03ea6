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

// Identity says whether the source's patient is the person in a chart.
type Identity uint8

// The values of Identity.
const (
	IdentityUndisputed Identity = iota
	IdentityDisputed            // a conflict of the chart's Patient list is about that
	IdentityConfirmed           // this run's operator has said so
)

// replacesPatient reports whether change would put another person in place of entry, a Patient that the source has had.
func (m *merger) replacesPatient(entry *fhir.Entry, change Change) bool {
	base := m.bases[change.Name]
	if !IsPatientKey(m.Key) || entry == nil || base.IsZero() || change.Digest.HasSameContent(base) {
		return false
	}
	// The Ledger may have dropped the text of an open conflict.
	if slices.Contains(m.Ledger.Conflicts, m.newConflict(change, getDigest(entry), ReasonPatientReplaced)) {
		return true
	}
	if !change.Digest.IsZero() {
		return m.isOtherPerson(entry, change.Name, change.Text)
	}
	for _, other := range m.Changes {
		if m.isOtherPerson(entry, change.Name, other.Text) {
			return !m.hadConflict(change.Name, ReasonOtherPerson) // whose remedy is this removal
		}
	}
	return false
}

// isOtherPerson compares patient with entry, and with the source's version called name, because a client may have corrected that.
func (m *merger) isOtherPerson(entry *fhir.Entry, name fhir.Name, patient []byte) bool {
	known := m.rows[name].Person
	return IsPatientKey(m.Key) && entry != nil && fhir.AreOtherPatients(entry.GetResource(), patient) &&
		(known == fhir.Person{} || known.IsOther(fhir.ParsePerson(patient)))
}

// recordPerson sets Row.Person if change is a Patient that has become the base.
func (m *merger) recordPerson(change Change) {
	if IsPatientKey(m.Key) && change.Text != nil && m.bases[change.Name] == change.Digest {
		m.updateRow(change.Name, func(row *Row) { row.Person = fhir.ParsePerson(change.Text) })
	}
}

// hadConflict reports whether the last merge, or one whose write was interrupted, found that conflict.
func (m *merger) hadConflict(name fhir.Name, reason Reason) bool {
	isMatch := func(conflict Conflict) bool { return conflict.Reason == reason && conflict.Resource == string(name) }
	return slices.ContainsFunc(m.Ledger.Conflicts, isMatch) || slices.ContainsFunc(m.Ledger.Closed, isMatch)
}

// isWithheld reports whether change may be about another person. That outlasts the dispute, unless an operator has ended it.
func (m *merger) isWithheld(change Change) bool {
	return !m.isIncluded(change.Name) &&
		(m.Identity == IdentityDisputed || m.Identity == IdentityUndisputed && m.hadConflict(change.Name, ReasonWithheld))
}

// mayBeCorrectedPatient reports whether a client has edited a Patient whose source's name and birth date are unknown.
// Its ReasonPatientReplaced may then come from that edit alone.
func (m *merger) mayBeCorrectedPatient(change Change) bool {
	return !change.Digest.IsZero() && m.rows[change.Name].Person == fhir.Person{} && !m.hasUneditedEntry(change.Name)
}

// restateWithheldChanges repeats the changes of earlier exports that were withheld.
func (m *merger) restateWithheldChanges() {
	for name, row := range m.rows {
		_, isStated := m.changes[name]
		isKnown := row.Text != nil || row.State.Digest.IsZero()
		if m.Identity == IdentityConfirmed && !isStated && isKnown && m.hadConflict(name, ReasonWithheld) {
			m.changes[name] = newStoredChange(name, row.State.Digest, row.Text)
		}
	}
}

// decideIdentity completes Result.Identity.
func (m *merger) decideIdentity() {
	for _, conflict := range m.result.Ledger.Conflicts {
		if conflict.Reason == ReasonOtherPerson || conflict.Reason == ReasonPatientReplaced {
			m.result.Identity = IdentityDisputed
		}
	}
	for _, conflict := range m.IdentityConflicts[m.Key] {
		isAccepted := m.Resolutions[conflict] == KeepStored && slices.Contains(m.result.Ledger.Accepted, conflict)
		isResolved := conflict.Reason == ReasonPatientReplaced &&
			strings.HasSuffix(conflict.Digests, "-"+m.bases[fhir.Name(conflict.Resource)].String())
		if (isAccepted || isResolved) && m.result.Identity != IdentityDisputed {
			m.result.Identity = IdentityConfirmed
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
