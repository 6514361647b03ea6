package merge

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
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

// hasUnresolvedSuccessor reports whether this run leaves the ReasonPatientReplaced of a Patient that the source has open.
func (m *merger) hasUnresolvedSuccessor() bool {
	return slices.ContainsFunc(m.Ledger.Conflicts, func(open Conflict) bool {
		isResolved := m.Resolutions[open] == ConfirmIdentity || m.Resolutions[open] == TakeSource
		return open.Reason == ReasonPatientReplaced && !isResolved && !m.rows[fhir.Name(open.Resource)].State.Digest.IsZero()
	})
}

// contradictsChart reports whether patient, a version of the resource called name, is not the person whom the source
// has had in this chart. If entry is nil or names nobody, the source's other and former Patients count.
func (m *merger) contradictsChart(entry *fhir.Entry, name fhir.Name, patient []byte) bool {
	if !IsPatientKey(m.Key) || entry != nil && fhir.ParsePerson(entry.GetResource()) != (fhir.Person{}) {
		return m.isOtherPerson(entry, name, patient)
	}
	if m.hasLostPerson(entry, name, patient) {
		return true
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

// hasLostPerson reports whether nothing shows if patient is the source's earlier person: release 0.3.0 has not
// recorded that, and a client has deleted or blanked entry.
func (m *merger) hasLostPerson(entry *fhir.Entry, name fhir.Name, patient []byte) bool {
	row, versions := m.rows[name], m.Ledger.listVersions(name)
	if row.Person != (fhir.Person{}) || row.GetBase().IsZero() || len(versions) == 0 || m.hasUneditedEntry(name) {
		return false
	}
	if entry != nil && isVersion(fhir.ParseDescription(fhir.CopyPerson(entry.GetResource(), patient)).Digest, versions...) {
		return false
	}
	return fhir.ParsePerson(patient) != fhir.Person{} && !slices.ContainsFunc(versions, fhir.ParseDescription(patient).Digest.HasSameContent)
}

// isOtherPerson compares patient with the source's version called name. A client may have changed that in entry.
func (m *merger) isOtherPerson(entry *fhir.Entry, name fhir.Name, patient []byte) bool {
	if !IsPatientKey(m.Key) || entry == nil {
		return false
	}
	if m.rows[name].Person != (fhir.Person{}) {
		return m.contradictsRecordedPerson(name, patient)
	}
	return fhir.AreOtherPatients(entry.GetResource(), patient) &&
		fhir.ParseDescription(fhir.CopyPerson(entry.GetResource(), patient)).Digest.Content != m.bases[name].Content
}

// contradictsRecordedPerson reports whether patient is another person than Row.Person, which only a resolution may replace with one.
func (m *merger) contradictsRecordedPerson(name fhir.Name, patient []byte) bool {
	recorded := m.rows[name].Person
	return recorded != fhir.Person{} && recorded.IsOther(fhir.ParsePerson(patient))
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
	if m.IsUndo && m.isIncluded(name) && !m.wasWithheld(name) && m.restoresBase(name) {
		return false
	}
	if m.AllowsRemovals && !m.HasDisputedTarget && m.rows[name].State.Digest.IsZero() {
		return m.wasWithheld(name)
	}
	return m.Identity == IdentityDisputed || m.Identity == IdentityUndisputed && m.wasWithheld(name) || m.needsOwnResolution(name)
}

// restoresBase reports whether the row's state is the version that the list had before the undone run.
// A Medication's own record may have that of a later run instead.
func (m *merger) restoresBase(name fhir.Name) bool {
	digest := m.rows[name].State.Digest
	return slices.ContainsFunc(m.UndoSteps, func(step Step) bool { return step.Name == name && step.Base.IsSameVersion(digest) })
}

// supersedesOtherPerson reports whether change discards an unmerged version in row that may describe another person.
func (m *merger) supersedesOtherPerson(row Row, change Change) bool {
	mayBeOther := func(statement Statement) bool {
		if statement.Text != nil {
			return fhir.AreOtherPatients(statement.Text, change.Text)
		}
		digest := statement.State.Digest
		return m.Ledger.IsDisputed && !digest.IsZero() && !digest.HasSameContent(row.GetBase()) && !digest.HasSameContent(change.Digest)
	}
	return mayBeOther(row.Statement) || slices.ContainsFunc(row.Unordered, mayBeOther)
}

// hidesOtherPerson returns Statement.HidesOtherPerson for change, which supersedes the statements of row.
func (m *merger) hidesOtherPerson(row Row, change Change) bool {
	if !m.Ledger.IsDisputed || change.State.Presence == Moved || fhir.ParsePerson(change.Text) != (fhir.Person{}) {
		return false
	}
	return row.HidesOtherPerson || slices.ContainsFunc(append([]Statement{row.Statement}, row.Unordered...), func(statement Statement) bool {
		isMerged := statement.State.Digest.HasSameContent(row.GetBase())
		return !isMerged && m.mayBeOtherPerson(newStoredChange(change.Name, statement.State.Digest, statement.Text))
	})
}

// needsOwnResolution reports whether a withheld change may be about another person than the one whom a run confirms.
func (m *merger) needsOwnResolution(name fhir.Name) bool {
	row := m.rows[name]
	return row.IsWithheld && (row.HasEndedDispute || row.isRemapped() || row.RunNumber < m.DisputeRun)
}

// isRemapped reports whether a later patient map may put the resource in another list. An export's unordered
// move replaces the statement with IsRemapped, because both have the same digest.
func (r Row) isRemapped() bool {
	return slices.ContainsFunc(r.Unordered, func(open Statement) bool { return open.State.Presence == Moved })
}

// followsFormerMap reports whether change is half of a withheld move that a later patient map contradicts:
// that map moves the resource out of this list, or back into it.
func (m *merger) followsFormerMap(change Change) bool {
	row := m.rows[change.Name]
	if change.Digest.IsZero() {
		return slices.Contains(row.TargetCharts, path.Dir(m.Key))
	}
	return m.isWithheldAndRemapped(change.Name)
}

func (m *merger) isWithheldAndRemapped(name fhir.Name) bool {
	row := m.rows[name] // a Patient's row never has IsWithheld
	return row.isRemapped() && (row.IsWithheld || m.hadConflict(name, ReasonWithheld))
}

// wasWithheld is false for a Patient; see isWithheldPatient.
func (m *merger) wasWithheld(name fhir.Name) bool {
	return !IsPatientKey(m.Key) && (m.rows[name].IsWithheld || m.hadConflict(name, ReasonWithheld))
}

// isWithheldPatient reports whether change adds a Patient without a name or birth date to a chart that the patient map disputes.
// checkPatient cannot compare such a Patient, so no other conflict would report it.
func (m *merger) isWithheldPatient(change Change) bool {
	return IsPatientKey(m.Key) && m.bases[change.Name].IsZero() && fhir.ParsePerson(change.Text) == fhir.Person{} &&
		(m.receivesOtherPerson() || m.hadConflict(change.Name, ReasonWithheld))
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
	ledger.IsDisputed = ledger.IsDisputed || slices.ContainsFunc(ledger.Conflicts, isDispute)
	m.result.AllowsRemovals = m.result.AllowsRemovals && !ledger.IsDisputed
	if ledger.IsDisputed || m.receivesOtherPerson() {
		m.result.Identity = IdentityDisputed
		m.recordClientPatients()
		if m.receivesOtherPerson() {
			ledger.IncomingPersons = m.IncomingPersons
		}
	} else if ledger.ConfirmingRun != 0 && ledger.ConfirmingRun == m.RunNumber {
		m.result.Identity = IdentityConfirmed
	}
}

// receivesOtherPerson reports whether the list or its ledgers name only other people than one of m.IncomingPersons.
// If the export has a Patient for the list, the merge of that Patient decides instead, unless only the ledgers have a person for it.
func (m *merger) receivesOtherPerson() bool {
	hasKnownPerson := slices.ContainsFunc(m.IncomingPersons, func(person fhir.Person) bool { return person != fhir.Person{} })
	isDecisive := func(change Change) bool {
		return change.Text != nil && (!hasKnownPerson || fhir.ParsePerson(change.Text) != fhir.Person{})
	}
	if len(m.IncomingPersons) == 0 || slices.ContainsFunc(m.Changes, isDecisive) {
		return false
	}
	var listed []fhir.Person
	for _, entry := range m.bundle.Entries {
		if person := fhir.ParsePerson(entry.GetResource()); !m.entries.removed[entry] && person != (fhir.Person{}) {
			listed = append(listed, person)
		}
	}
	var recorded []fhir.Person
	if !m.showsAllPatients() {
		for _, patient := range m.getRecordedPatients() {
			if !patient.Digest.IsZero() && patient.Person != (fhir.Person{}) {
				recorded = append(recorded, patient.Person)
			}
		}
	}
	var own, current []fhir.Person // as in contradictsChart, own has the source's former Patients too
	for name, row := range m.rows {
		if row.Person != (fhir.Person{}) {
			own = append(own, row.Person)
		}
		if m.claimsChart(name) {
			current = append(current, row.Person)
		}
	}
	for _, person := range m.IncomingPersons { // checkPatient decides for a person in current
		if person == (fhir.Person{}) && len(m.listClientPatients()) > 0 { // as in lacksIncomingPerson, an unknown person matches nobody
			return true
		}
		if !slices.ContainsFunc(current, person.IsSame) && len(m.addEarlierPatients(nil, m.listClientPatients(), person)) > 0 {
			return true
		}
	}
	return m.lacksIncomingPerson(listed) || m.lacksIncomingPerson(recorded) || m.lacksIncomingPerson(own)
}

// lacksIncomingPerson reports whether listed is not empty, and has no match for one of m.IncomingPersons.
func (m *merger) lacksIncomingPerson(listed []fhir.Person) bool {
	isUnlisted := func(person fhir.Person) bool { return !slices.ContainsFunc(listed, person.IsSame) }
	return len(listed) > 0 && slices.ContainsFunc(m.IncomingPersons, isUnlisted)
}

// isReassignedPatient reports whether this run's patient map gives the chart of the Patient called name to another patient.
func (m *merger) isReassignedPatient(name fhir.Name) bool {
	isRemapped := func(change Change) bool { return change.Name == name && change.IsRemapped }
	return IsPatientKey(m.Key) && !m.IsVacated && slices.ContainsFunc(m.Changes, isRemapped)
}

// hasContradictingRow reports whether the ledgers alone show a dispute.
func (m *merger) hasContradictingRow() bool {
	for name, row := range m.rows {
		isOpen := func(other ChartPatient) bool { return other.ConfirmingRun == 0 }
		mayBeListed := !row.State.Digest.IsZero() || row.IsRemovedAtSource() && !row.GetBase().IsZero()
		if row.HidesOtherPerson || mayBeListed && slices.ContainsFunc(row.OtherPatients, isOpen) {
			return true
		}
		for _, statement := range append([]Statement{row.Statement}, row.Unordered...) {
			if m.contradictsChart(nil, name, statement.Text) || len(m.listUnconfirmedPatients(name, statement.Text)) > 0 {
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
