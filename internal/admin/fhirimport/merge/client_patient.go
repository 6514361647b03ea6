package merge

import (
	"maps"
	"slices"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
)

// listClientPatients returns the clients' Patients that the entries may not show:
// every source's Ledger.ClientPatients, and the record's value if that is a bare Patient.
func (m *merger) listClientPatients() []ChartPatient {
	patients := slices.Concat(m.Ledger.ClientPatients, m.listBarePatients())
	if !m.showsAllPatients() {
		ledgers := m.GetOtherLedgers()
		for _, source := range slices.Sorted(maps.Keys(ledgers)) {
			patients = append(patients, ledgers[source].ClientPatients...)
		}
	}
	return patients
}

// listBarePatients returns the record's value if that is a Patient without a Bundle, whom no row has.
func (m *merger) listBarePatients() []ChartPatient {
	if !IsPatientKey(m.Key) || m.bases != nil && !m.isReplaced {
		return nil
	}
	return m.appendClientPatient(nil, "", m.Record.Value)
}

// appendClientPatient appends resource, unless it names nobody or a Row.Person stands for it.
func (m *merger) appendClientPatient(patients []ChartPatient, sourceURL string, resource []byte) []ChartPatient {
	person := fhir.ParsePerson(resource)
	if person == (fhir.Person{}) || m.getRecordedPatients()[sourceURL].Person != (fhir.Person{}) || m.findSourceURL(person) != "" {
		return patients
	}
	return append(patients, ChartPatient{SourceURL: sourceURL, Person: person, Digest: fhir.ParseDescription(resource).Digest})
}

// recordClientPatients adds to Ledger.ClientPatients those of a disputed list that no Row.OtherPatients may have.
func (m *merger) recordClientPatients() {
	patients, ledger := m.listBarePatients(), &m.result.Ledger
	for _, entry := range m.bundle.Entries {
		if len(m.IncomingPersons) > 0 && !m.entries.removed[entry] {
			patients = m.appendClientPatient(patients, entry.GetSourceURL(), entry.GetResource())
		}
	}
	for _, patient := range patients {
		if !slices.ContainsFunc(ledger.ClientPatients, patient.isSamePatient) {
			ledger.ClientPatients = append(slices.Clip(ledger.ClientPatients), patient)
		}
	}
}
