package merge

import (
	"cmp"
	"path"
	"strings"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// ListStatements returns the row's state and the other states that may be newer.
func (r Row) ListStatements() []Statement { return append([]Statement{r.Statement}, r.Unordered...) }

// ResolvePatient returns the hash of the source's ID of the statement's patient, or 0 if that is unknown.
func (s Statement) ResolvePatient(key string) fhir.SourcePatient {
	if s.State.Patient == fhir.UnmappedPatient {
		return fhir.HashPatientID(chart.ParsePatientID(key))
	}
	return s.State.Patient
}

// MayBelongTo reports whether the row of the list with key may be about patient. That includes a removed or undone
// resource, whose entry a resolution can keep and a restore can bring back.
func (r Row) MayBelongTo(patient fhir.SourcePatient, key string) bool {
	hasOwner := false
	for _, statement := range r.ListStatements() {
		owner := statement.ResolvePatient(key)
		if owner == patient {
			return true
		}
		hasOwner = hasOwner || owner != 0
	}
	return !hasOwner
}

// isReturnedPatient reports whether a restore has brought back the Patient called name after it had left the chart.
// The merge removes it without an export, because the FHIR API would take the chart's emptied lists for true ones.
func (m *merger) isReturnedPatient(name fhir.Name) bool {
	presence := m.rows[name].State.Presence
	hasLeft := presence == order.Moved || presence == order.NeverSeen
	return hasLeft && chart.IsPatientKey(m.Key) && m.provenance.BackupTime != 0 && !m.isAheadOfLedger()
}

// ListUnrecordedNames returns the names of the entries of source in value, a list, that have no row. It omits
// Medications, which leave a list with their prescriptions.
func (l Ledger) ListUnrecordedNames(source string, value []byte) (names []fhir.Name) {
	for _, entry := range cmp.Or(fhir.ParseBundle(value), fhir.NewBundle()).Entries {
		text, isOwn := strings.CutPrefix(entry.GetSourceURL(), fhir.FormatFullURL(source, ""))
		name := fhir.Name(text)
		if _, hasRow := l.Rows[name]; isOwn && !hasRow && name.IsValid() && !name.IsMedication() {
			names = append(names, name)
		}
	}
	return names
}

// checkDepartingEntries takes the base of each departing resource from the list, whatever a resolution or a restore has
// made it. So the merge removes an entry that has any version of the source, and reports every other one.
func (m *merger) checkDepartingEntries() {
	for name, change := range m.changes {
		entry := m.getMarkedEntry(name)
		switch {
		case !change.IsDeparture || entry == nil || hasVersion(entry, m.bases[name]):
		case m.provenance.IsImported || hasVersion(entry, m.listOwnVersions(name)...):
			m.bases[name] = getDigest(entry)
		case m.bases[name].IsZero():
			m.bases[name] = unknownBase
		}
	}
}

// ListPatientRows returns what the ledger of the list with key shows about the patients of that chart.
// Format 1 recorded no patients, so its rows have one only if the source hasSharedIDs with the cluster.
func (l Ledger) ListPatientRows(key string, hasSharedIDs bool) (rows []identity.LedgerRow) {
	chartID := chart.ParsePatientID(key)
	for name, row := range l.Rows {
		for _, statement := range row.ListStatements() {
			patientRow := identity.LedgerRow{
				Evidence:  row.Evidence,
				Patient:   statement.ResolvePatient(key),
				SameAs:    statement.State.SameAs,
				ChartID:   chartID,
				RunNumber: row.RunNumber,
				IsPresent: statement.State.Presence == order.Present,
				IsMerged:  !row.GetBase().IsZero(),
			}
			// A row without an export was only found in the list, where a client may have put its entry.
			isExported := statement.State.Export.Sequence != 0
			if patientRow.Patient == 0 && patientRow.IsPresent && isExported && hasSharedIDs && !name.IsMedication() {
				patientRow.Patient = fhir.HashPatientID(chartID)
			}
			if chart.IsPatientKey(key) && isExported {
				patientRow.SourceID = path.Base(string(name))
				patientRow.Patient = fhir.HashPatientID(patientRow.SourceID)
				patientRow.Base = row.GetBase()
			}
			if chartID != "" && patientRow.Patient != 0 {
				rows = append(rows, patientRow)
			}
		}
	}
	return rows
}

// RemovesEntry reports whether the undo of the step puts an entry other than a Medication back.
func (s Step) RemovesEntry() bool {
	return !s.Base.IsZero() && s.NextBase.IsZero() && !s.Name.IsMedication()
}

// FindPatient returns the patient that the step's resource had before the step, or 0.
func (s Step) FindPatient() fhir.SourcePatient {
	if s.Row == nil {
		return 0
	}
	return s.Row.ResolvePatient(s.Key)
}
