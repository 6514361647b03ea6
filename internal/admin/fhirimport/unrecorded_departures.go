package fhirimport

import (
	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/admin/fhirimport/order"
	"pickett.example/maskstore/internal/chart"
)

// Release 0.6.0 has recorded no departure. This file finds those in the ledgers, which keep the row of a Patient that has left.

// listFormerPatients returns the patients whose Patient a move, an unbinding or an undo has removed from the list with key.
func listFormerPatients(key string, ledger merge.Ledger) (patients []chartPatient) {
	if !chart.IsPatientKey(key) {
		return nil
	}
	for name, row := range ledger.Rows {
		if presence := row.State.Presence; presence == order.Moved || (presence == order.NeverSeen && len(row.History) > 0) {
			patients = append(patients, chartPatient{fhir.HashPatientID(fhir.Reference{Name: name}.GetID()), chart.ParsePatientID(key)})
		}
	}
	return patients
}
