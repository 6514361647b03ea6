package merge

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
)

// ChartPatient is a Patient that a chart has, or had until a client removed it. It is part of the stored format.
type ChartPatient struct {
	SourceURL     string      // see fhir.Entry.GetSourceURL; empty for a client's own
	Person        fhir.Person // zero if it is unknown; see recoverDisputes
	Digest        fhir.Digest
	ConfirmingRun int64 // in Row.OtherPatients, the number of the run that said that both are one person, or 0
}

func (p ChartPatient) isConfirmed() bool { return p.ConfirmingRun != 0 }

func (p ChartPatient) isSamePatient(other ChartPatient) bool {
	return p.SourceURL == other.SourceURL && p.Person == other.Person
}

// recoverDisputes records an unknown Patient for each ReasonOtherPerson of release 0.3.0 in a list that a client has written.
// That release recorded no persons, and the list may no longer have both.
func (m *merger) recoverDisputes() {
	for _, conflict := range m.Ledger.Conflicts {
		name := fhir.Name(conflict.Resource)
		if conflict.Reason == ReasonOtherPerson && len(m.rows[name].OtherPatients) == 0 && !m.provenance.IsImported {
			m.updateRow(name, func(row *Row) { row.OtherPatients = []ChartPatient{{}} })
		}
	}
}

// listUnconfirmedPatients returns the Patients that contradict text, an unmerged version of the one called name.
// It omits that Patient's own entry, and those that an operator has confirmed to be the same person.
func (m *merger) listUnconfirmedPatients(name fhir.Name, text []byte) []ChartPatient {
	person, earlier := fhir.ParsePerson(text), m.rows[name].OtherPatients
	if !IsPatientKey(m.Key) || person == (fhir.Person{}) {
		return nil
	}
	earlier = slices.Concat(earlier, m.listClientPatients())
	return slices.DeleteFunc(m.addEarlierPatients(m.listOtherPatients(person), earlier, person), func(other ChartPatient) bool {
		return other.SourceURL == fhir.FormatFullURL(m.Name, name) ||
			!other.Digest.IsZero() && other.Digest == getDigest(m.findEntry(newRemoval(name))) ||
			slices.ContainsFunc(earlier, func(known ChartPatient) bool { return known.isConfirmed() && known.isSamePatient(other) })
	})
}

// showsAllPatients reports whether the entries were read, and no client has removed or replaced one.
func (m *merger) showsAllPatients() bool {
	return m.provenance.IsImported && !m.isReplaced && m.bases != nil
}

// checkPatients reports the source's Patient resources that show a split chart, or one of two people.
func (m *merger) checkPatients() {
	if !IsPatientKey(m.Key) {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		var others []ChartPatient
		if m.claimsChart(name) {
			others = m.checkPatient(name)
		} else if row := m.rows[name]; row.IsRemovedAtSource() { // the source may still export that person's resources
			others = slices.DeleteFunc(m.addEarlierPatients(nil, row.OtherPatients, row.Person), ChartPatient.isConfirmed)
			// The plan supplies this person only once the ledger has the removal. An Intent may be that of this run's removal.
			if len(others) > 0 && !m.IsUndo && (!m.Ledger.Rows[name].IsRemovedAtSource() || len(m.Ledger.Intents) > 0) {
				m.result.AllowsRemovals = len(m.IncomingPersons) == 0
				m.IncomingPersons = append(slices.Clip(m.IncomingPersons), row.Person)
			}
		}
		for _, statement := range m.rows[name].Unordered {
			for _, other := range m.listUnconfirmedPatients(name, statement.Text) {
				if !slices.ContainsFunc(others, other.isSamePatient) {
					others = append(others, other)
				}
			}
		}
		m.updateRow(name, func(row *Row) { row.OtherPatients = others })
	}
}

// claimsChart reports whether the source puts the resources of the Patient called name into this chart.
// Neither a client's deletion of the entry changes that, nor a restore of an earlier list.
func (m *merger) claimsChart(name fhir.Name) bool {
	isReplacement := func(open Conflict) bool { return open.Reason == ReasonPatientReplaced && open.Resource == string(name) }
	return !m.bases[name].IsZero() || !m.rows[name].State.Digest.IsZero() && !slices.ContainsFunc(m.result.Ledger.Conflicts, isReplacement)
}

// checkPatient reports the conflicts of the Patient called name, and returns its Row.OtherPatients.
func (m *merger) checkPatient(name fhir.Name) []ChartPatient {
	row, change := m.rows[name], newStoredChange(name, cmp.Or(m.bases[name], m.rows[name].State.Digest), nil)
	person := cmp.Or(row.Person, fhir.ParsePerson(row.Text))
	if entry := m.findEntry(newRemoval(name)); entry != nil && !m.bases[name].IsZero() {
		person, change.Digest = cmp.Or(fhir.ParsePerson(entry.GetResource()), person), getDigest(entry)
		if merged := fhir.ListMergedPatients(entry.GetResource()); len(merged) > 0 {
			m.reportCondition(Conflict{Resource: string(name), Reason: ReasonPatientMerged, Digests: strings.Join(merged, " ")})
		}
	}
	others := m.addEarlierPatients(m.listOtherPatients(person), row.OtherPatients, cmp.Or(row.Person, person))
	others = m.addEarlierPatients(others, m.listClientPatients(), cmp.Or(row.Person, person))
	for index, other := range others {
		if other.ConfirmingRun == 0 {
			conflict := m.newConflict(change, other.Digest, ReasonOtherPerson)
			if runNumber := m.findConfirmingRun(name, person, other); runNumber != 0 {
				m.acceptCondition(conflict, runNumber)
			} else {
				m.reportCondition(conflict)
			}
			others[index].ConfirmingRun = m.result.Ledger.AcceptingRuns[conflict]
		}
	}
	return others
}

// findConfirmingRun returns the number of the run that confirmed other for the Patient called name, whose entry shows person.
// It returns 0 if there is none, or if the name or the birth date of either Patient has changed.
func (m *merger) findConfirmingRun(name fhir.Name, person fhir.Person, other ChartPatient) int64 {
	row := m.rows[name]
	index := slices.IndexFunc(row.OtherPatients, other.isSamePatient)
	if index < 0 || person != row.Person || row.Person != m.Ledger.Rows[name].Person {
		return 0
	}
	return row.OtherPatients[index].ConfirmingRun
}

// listOtherPatients returns the chart's Patients that are not person. The ledgers supply those that the list no longer shows.
func (m *merger) listOtherPatients(person fhir.Person) (others []ChartPatient) {
	if person == (fhir.Person{}) {
		return nil
	}
	var listed []fhir.Person
	for _, entry := range m.bundle.Entries {
		if m.entries.removed[entry] {
			continue
		}
		patient := ChartPatient{SourceURL: entry.GetSourceURL(), Person: fhir.ParsePerson(entry.GetResource())}
		if patient.Person == (fhir.Person{}) && m.getEntryName(entry) == "" {
			patient.Person = m.getRecordedPatients()[patient.SourceURL].Person
		}
		if listed = append(listed, patient.Person); person.IsOther(patient.Person) {
			patient.SourceURL, patient.Digest = cmp.Or(patient.SourceURL, m.findSourceURL(patient.Person)), getDigest(entry)
			others = append(others, patient)
		}
	}
	if m.showsAllPatients() {
		return others
	}
	recorded := m.getRecordedPatients()
	for _, sourceURL := range slices.Sorted(maps.Keys(recorded)) {
		patient, isOwn := recorded[sourceURL], strings.HasPrefix(sourceURL, fhir.FormatFullURL(m.Name, ""))
		isListed := m.entries.byFullURL[sourceURL] != nil || slices.ContainsFunc(listed, patient.Person.IsSame)
		if !isOwn && !isListed && !patient.Digest.IsZero() && person.IsOther(patient.Person) {
			others = append(others, patient)
		}
	}
	return others
}

// addEarlierPatients adds those of earlier that others lacks, unless a source has removed one or made it agree with person.
// An unknown Patient stays until a known one replaces it.
func (m *merger) addEarlierPatients(others, earlier []ChartPatient, person fhir.Person) []ChartPatient {
	for _, patient := range earlier {
		recorded, hasRow := m.getRecordedPatients()[patient.SourceURL]
		isRemoved := hasRow && recorded.Digest.IsZero()
		isIncluded := slices.ContainsFunc(others, func(other ChartPatient) bool {
			return other.SourceURL == patient.SourceURL && (hasRow || other.Person.IsSame(patient.Person))
		})
		isUnknown := patient.Person == fhir.Person{} && len(others) == 0
		if isUnknown || !isRemoved && !isIncluded && person.IsOther(cmp.Or(recorded.Person, patient.Person)) {
			others = append(others, patient)
		}
	}
	return others
}

// getRecordedPatients returns every source's rows of this list, by SourceURL. The Digest is zero if the source has removed the Patient.
func (m *merger) getRecordedPatients() map[string]ChartPatient {
	patients := map[string]ChartPatient{}
	addRows := func(source string, rows map[fhir.Name]Row, bases map[fhir.Name]fhir.Digest) {
		for name, row := range rows {
			sourceURL := fhir.FormatFullURL(source, name)
			patients[sourceURL] = ChartPatient{SourceURL: sourceURL, Person: row.Person, Digest: cmp.Or(bases[name], row.State.Digest)}
		}
	}
	addRows(m.Name, m.rows, m.bases)
	for source, ledger := range m.GetOtherLedgers() {
		addRows(source, ledger.Rows, selectBases(ledger, m.provenance, source))
	}
	return patients
}

// findSourceURL attributes an entry of person whose fullUrl a client may have dropped. It returns "" if no source has that person.
func (m *merger) findSourceURL(person fhir.Person) (sourceURL string) {
	for _, patient := range m.getRecordedPatients() {
		if patient.Person == person && !patient.Digest.IsZero() && m.entries.byFullURL[patient.SourceURL] == nil {
			sourceURL = max(sourceURL, patient.SourceURL)
		}
	}
	return sourceURL
}

// isUndone reports whether this merge undoes a step of the run with runNumber.
func (m *merger) isUndone(runNumber int64) bool {
	return slices.ContainsFunc(m.UndoSteps, func(step Step) bool { return step.RunNumber == runNumber })
}

// revertConfirmations clears each ChartPatient.ConfirmingRun that is undone.
func (m *merger) revertConfirmations() {
	for name, row := range m.rows {
		for index, patient := range row.OtherPatients {
			if m.isUndone(patient.ConfirmingRun) {
				row.OtherPatients = slices.Clone(row.OtherPatients)
				row.OtherPatients[index].ConfirmingRun = 0
				m.rows[name] = row
			}
		}
	}
}
