package merge

import (
	"maps"
	"path"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/identity"
	"pickett.example/maskstore/internal/admin/fhirimport/order"
	"pickett.example/maskstore/internal/chart"
)

// checkMergedPatients reports each of the source's Patient resources that says that its chart is split.
func (m *merger) checkMergedPatients() {
	if !chart.IsPatientKey(m.Key) {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		entry := m.findEntry(newRemoval(name))
		if entry == nil || m.bases[name].IsZero() {
			continue
		}
		if merged := fhir.ListMergedPatients(entry.GetResource()); len(merged) > 0 {
			references := strings.Join(merged, " ")
			m.reportCondition(Conflict{Resource: string(name), Reason: ReasonPatientMerged, Digests: references})
		}
	}
}

// ListStatements returns the row's state and the other states that may be newer.
func (r Row) ListStatements() []Statement { return append([]Statement{r.Statement}, r.Unordered...) }

// resolvePatient returns the hash of the source's ID of the statement's patient, or 0 if that is unknown.
func (s Statement) resolvePatient(key string) fhir.SourcePatient {
	if s.State.Patient == fhir.UnmappedPatient {
		return fhir.HashPatientID(chart.ParsePatientID(key))
	}
	return s.State.Patient
}

// MayBelongTo reports whether the row of the list with key may be about patient. That includes a removed resource,
// whose entry a restore can bring back.
func (r Row) MayBelongTo(patient fhir.SourcePatient, key string) bool {
	return slices.ContainsFunc(r.ListStatements(), func(statement Statement) bool {
		owner := statement.resolvePatient(key)
		mayBeListed := statement.State.Presence >= order.Present || !r.GetBase().IsZero()
		return owner == patient || (owner == 0 && mayBeListed)
	})
}

// ListPatientRows returns what the ledger of the list with key shows about the patients of that chart.
// Format 1 recorded no patients, so its rows have one only if the source hasSharedIDs with the cluster.
func (l Ledger) ListPatientRows(key string, hasSharedIDs bool) (rows []identity.LedgerRow) {
	chartID := chart.ParsePatientID(key)
	for name, row := range l.Rows {
		for _, statement := range row.ListStatements() {
			patientRow := identity.LedgerRow{
				Evidence:  row.Evidence,
				Patient:   statement.resolvePatient(key),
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

// FindReturningPatient returns the patient whose entry the undo of the step puts back, or 0.
func (s Step) FindReturningPatient() fhir.SourcePatient {
	if s.Base.IsZero() || !s.NextBase.IsZero() {
		return 0
	}
	return s.FindPatient()
}

// FindPatient returns the patient that the step's resource had before the step, or 0.
func (s Step) FindPatient() fhir.SourcePatient {
	if s.Row == nil {
		return 0
	}
	return s.Row.resolvePatient(s.Key)
}
