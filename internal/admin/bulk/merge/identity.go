package merge

import (
	"cmp"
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
// has had in this chart. If entry is nil or names nobody, the source's other and former Patients count.
func (m *merger) contradictsChart(entry *fhir.Entry, name fhir.Name, patient []byte) bool {
	if !IsPatientKey(m.Key) || entry != nil && fhir.ParsePerson(entry.GetResource()) != (fhir.Person{}) {
		return m.isOtherPerson(entry, name, patient)
	}
	person, hadSame, hadOther := fhir.ParsePerson(patient), false, false
	for name, row := range m.rows {
		if !m.bases[name].IsZero() && m.isOtherPerson(m.findEntry(newRemoval(name)), name, patient) {
			return true
		}
		isOther := row.Person.IsOther(person)
		hadSame, hadOther = hadSame || row.Person != fhir.Person{} && !isOther, hadOther || isOther
	}
	return hadOther && !hadSame
}

// isOtherPerson compares patient with the source's version called name. A client may have changed that in entry.
func (m *merger) isOtherPerson(entry *fhir.Entry, name fhir.Name, patient []byte) bool {
	if !IsPatientKey(m.Key) || entry == nil {
		return false
	}
	isOther := fhir.AreOtherPatients(entry.GetResource(), patient)
	if known := m.rows[name].Person; known != (fhir.Person{}) {
		return known.IsOther(fhir.ParsePerson(patient)) && (isOther || !m.hasUneditedEntry(name))
	}
	return isOther && fhir.ParseDescription(fhir.CopyPerson(entry.GetResource(), patient)).Digest.Content != m.bases[name].Content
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
		m.updateRow(change.Name, func(row *Row) { row.Person = cmp.Or(fhir.ParsePerson(change.Text), row.Person) })
	}
}

// hadConflict reports whether the last merge, or one whose write was interrupted, found that conflict.
func (m *merger) hadConflict(name fhir.Name, reason Reason) bool {
	isMatch := func(conflict Conflict) bool { return conflict.Reason == reason && conflict.Resource == string(name) }
	return slices.ContainsFunc(m.Ledger.Conflicts, isMatch) || slices.ContainsFunc(m.Ledger.Closed, isMatch)
}

// isWithheld reports whether a change may be about another person. That outlasts the dispute, unless an operator has ended it.
func (m *merger) isWithheld(name fhir.Name) bool {
	if m.IsUndo && m.isIncluded(name) && !m.wasWithheld(name) {
		return false // the Medication returns to an earlier version
	}
	return m.Identity == IdentityDisputed || m.Identity == IdentityUndisputed && m.wasWithheld(name) || m.needsOwnResolution(name)
}

// needsOwnResolution reports whether a withheld change may be about another person than the one whom a run confirms.
func (m *merger) needsOwnResolution(name fhir.Name) bool {
	row := m.rows[name]
	isRemapped := slices.ContainsFunc(row.Unordered, func(open Statement) bool { return open.IsRemapped })
	return row.IsWithheld && (row.HasEndedDispute || isRemapped || row.RunNumber < m.DisputeRun)
}

func (m *merger) wasWithheld(name fhir.Name) bool {
	return m.rows[name].IsWithheld || m.hadConflict(name, ReasonWithheld)
}

// mayBeCorrectedPatient reports whether a client's edit of a Patient may describe the same person as change:
// it has that name or birth date, or the source's earlier ones are unknown.
func (m *merger) mayBeCorrectedPatient(change Change) bool {
	entry := m.findEntry(change)
	return !change.Digest.IsZero() && entry != nil && !m.hasUneditedEntry(change.Name) &&
		(m.rows[change.Name].Person == fhir.Person{} || change.Text != nil && !fhir.AreOtherPatients(entry.GetResource(), change.Text))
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

// decideIdentity completes Ledger.IsDisputed, and sets Result.Identity and Result.DisputeRun.
func (m *merger) decideIdentity() {
	for _, row := range m.rows {
		m.result.DisputeRun = max(m.result.DisputeRun, row.DisputeRun)
	}
	ledger := &m.result.Ledger
	if ledger.IsDisputed = ledger.IsDisputed || slices.ContainsFunc(ledger.Conflicts, isDispute); ledger.IsDisputed {
		m.result.Identity = IdentityDisputed
	} else if ledger.ConfirmingRun != 0 && ledger.ConfirmingRun == m.RunNumber {
		m.result.Identity = IdentityConfirmed
	}
}

// hasContradictingRow reports whether the rows alone show a dispute.
func (m *merger) hasContradictingRow() bool {
	for name, row := range m.rows {
		for _, statement := range append([]Statement{row.Statement}, row.Unordered...) {
			if m.contradictsChart(nil, name, statement.Text) {
				return true
			}
		}
	}
	return false
}

// decideSkippedIdentity is decideIdentity for a record whose entries are unknown.
// A dispute that only the entries have shown lasts for as long as the source has a Patient in the list.
func (m *merger) decideSkippedIdentity() {
	hasResource := false
	for name, row := range m.rows {
		hasResource = hasResource || !row.State.Digest.IsZero()
		if m.Identity == IdentityDisputed && row.State.Digest != row.GetBase() {
			m.updateRow(name, func(row *Row) { row.IsWithheld = true })
		}
	}
	isCarriedOver := m.Ledger.IsDisputed && hasResource && !newMerger(m.Input).hasContradictingRow()
	m.result.Ledger.IsDisputed = isCarriedOver || m.hasContradictingRow()
	m.decideIdentity()
}

// checkPatients reports the source's Patient resources that show a split chart, or one of two people.
func (m *merger) checkPatients() {
	if !IsPatientKey(m.Key) {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(m.bases)) {
		if m.bases[name].IsZero() {
			continue
		}
		// A client's deletion of the entry does not change whose resources the source puts into the chart.
		person, change := m.rows[name].Person, newStoredChange(name, m.bases[name], nil)
		if entry := m.findEntry(newRemoval(name)); entry != nil {
			person, change.Digest = fhir.ParsePerson(entry.GetResource()), getDigest(entry)
			if others := fhir.ListMergedPatients(entry.GetResource()); len(others) > 0 {
				m.reportCondition(Conflict{Resource: string(name), Reason: ReasonPatientMerged, Digests: strings.Join(others, " ")})
			}
		}
		for _, other := range m.bundle.Entries {
			if !m.entries.removed[other] && person.IsOther(fhir.ParsePerson(other.GetResource())) {
				m.reportCondition(m.newConflict(change, getDigest(other), ReasonOtherPerson))
			}
		}
	}
}
