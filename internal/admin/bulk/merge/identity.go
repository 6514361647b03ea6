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

// replacesPatient reports whether change would give the chart to another person. entry is nil if the list lacks the resource.
func (m *merger) replacesPatient(entry *fhir.Entry, change Change) bool {
	if !IsPatientKey(m.Key) || change.Digest.HasSameContent(m.bases[change.Name]) {
		return false
	}
	conflict := m.newConflict(change, getDigest(entry), ReasonPatientReplaced)
	for _, open := range m.Ledger.Conflicts {
		// The Ledger may have dropped the text of an open conflict, and a client may have changed the entry.
		isSameChange := open.Reason == conflict.Reason && open.Resource == conflict.Resource &&
			strings.HasSuffix(open.Digests, "-"+change.Digest.String())
		if open == conflict || isSameChange && change.Text == nil {
			return true
		}
	}
	if !change.Digest.IsZero() {
		return m.contradictsChart(entry, change.Name, change.Text)
	}
	for name, row := range m.rows { // a Patient stays for as long as its successor is disputed
		if m.bases[name].IsZero() && m.isOtherPerson(entry, change.Name, row.Text) && m.contradictsChart(nil, name, row.Text) {
			return true
		}
	}
	return false
}

// contradictsChart reports whether patient, a version of the resource called name, is not the person whom the source
// has had in this chart. If the list lacks that resource, entry is nil, and the source's other and former Patients count.
func (m *merger) contradictsChart(entry *fhir.Entry, name fhir.Name, patient []byte) bool {
	if entry != nil || !IsPatientKey(m.Key) {
		return m.isOtherPerson(entry, name, patient)
	}
	person := fhir.ParsePerson(patient)
	isSame := func(other fhir.Person) bool { return other != fhir.Person{} && !other.IsOther(person) }
	for _, listed := range m.bundle.Entries {
		if !m.entries.removed[listed] && isSame(fhir.ParsePerson(listed.GetResource())) {
			return false
		}
	}
	hadSame, hadOther := false, false
	for name, row := range m.rows {
		if !m.bases[name].IsZero() && m.isOtherPerson(m.findEntry(newRemoval(name)), name, patient) {
			return true
		}
		hadSame, hadOther = hadSame || isSame(row.Person), hadOther || row.Person.IsOther(person)
	}
	return hadOther && !hadSame
}

// isOtherPerson compares patient with entry, and with the source's version called name, because a client may have corrected that.
func (m *merger) isOtherPerson(entry *fhir.Entry, name fhir.Name, patient []byte) bool {
	known := m.rows[name].Person
	return IsPatientKey(m.Key) && entry != nil && fhir.AreOtherPatients(entry.GetResource(), patient) &&
		(known == fhir.Person{} || known.IsOther(fhir.ParsePerson(patient)))
}

// recoverPersons sets each Row.Person that an earlier release has omitted, if the list still has the source's version.
func (m *merger) recoverPersons() {
	if !IsPatientKey(m.Key) {
		return
	}
	for name, row := range m.rows {
		if entry := m.findEntry(newRemoval(name)); row.Person == (fhir.Person{}) && entry != nil && hasVersion(entry, m.bases[name]) {
			m.recordPerson(newStoredChange(name, m.bases[name], entry.GetResource()))
		}
	}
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

// isWithheld reports whether a change may be about another person. That outlasts the dispute, unless an operator has ended it.
func (m *merger) isWithheld(name fhir.Name) bool {
	return m.Identity == IdentityDisputed || m.Identity == IdentityUndisputed && m.wasWithheld(name) || m.needsOwnResolution(name)
}

// needsOwnResolution reports whether a withheld change may be about another person than the one whom a run confirms.
func (m *merger) needsOwnResolution(name fhir.Name) bool {
	row := m.rows[name]
	return row.IsWithheld && (row.HasEndedDispute || slices.ContainsFunc(row.Unordered, func(open Statement) bool { return open.IsRemapped }))
}

func (m *merger) wasWithheld(name fhir.Name) bool {
	return m.rows[name].IsWithheld || m.hadConflict(name, ReasonWithheld)
}

// mayBeCorrectedPatient reports whether a client has edited a Patient whose source's name and birth date are unknown.
// Its ReasonPatientReplaced may then come from that edit alone.
func (m *merger) mayBeCorrectedPatient(change Change) bool {
	return !change.Digest.IsZero() && m.rows[change.Name].Person == fhir.Person{} &&
		m.findEntry(change) != nil && !m.hasUneditedEntry(change.Name)
}

// restateWithheldChanges repeats the changes of earlier exports that were withheld.
func (m *merger) restateWithheldChanges() {
	for name, row := range m.rows {
		_, isStated := m.changes[name]
		isKnown := row.Text != nil || row.State.Digest.IsZero()
		if m.Identity == IdentityConfirmed && !isStated && isKnown && m.wasWithheld(name) {
			m.changes[name] = newStoredChange(name, row.State.Digest, row.Text)
		}
	}
}

// recordConfirmation notes that this run has accepted conflict, if that says that two Patients are one person.
func (m *merger) recordConfirmation(conflict Conflict) {
	if isDispute(conflict) && !strings.HasSuffix(conflict.Digests, "-"+fhir.Digest{}.String()) {
		m.result.Ledger.ConfirmingRun = m.RunNumber
	}
}

func isDispute(conflict Conflict) bool {
	return conflict.Reason == ReasonOtherPerson || conflict.Reason == ReasonPatientReplaced
}

// decideIdentity completes Ledger.IsDisputed, and sets Result.Identity.
func (m *merger) decideIdentity() {
	ledger := &m.result.Ledger
	if ledger.IsDisputed = ledger.IsDisputed || slices.ContainsFunc(ledger.Conflicts, isDispute); ledger.IsDisputed {
		m.result.Identity = IdentityDisputed
	} else if ledger.ConfirmingRun != 0 && ledger.ConfirmingRun == m.RunNumber {
		m.result.Identity = IdentityConfirmed
	}
}

// decideSkippedIdentity is decideIdentity for a record whose entries are unknown.
func (m *merger) decideSkippedIdentity() {
	m.result.Ledger.IsDisputed = m.Ledger.IsDisputed
	for name, row := range m.rows {
		for _, statement := range append([]Statement{row.Statement}, row.Unordered...) {
			m.result.Ledger.IsDisputed = m.result.Ledger.IsDisputed || m.contradictsChart(nil, name, statement.Text)
		}
		if m.Identity == IdentityDisputed && row.State.Digest != row.GetBase() {
			m.updateRow(name, func(row *Row) { row.IsWithheld = true })
		}
	}
	m.decideIdentity()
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
