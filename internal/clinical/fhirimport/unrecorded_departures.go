package fhirimport

import (
	"cmp"
	"context"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/erasurelist"
)

// Release 0.6.0 has recorded no departure. This file finds those in the ledgers, which keep the row of a Patient that has left.

// chartPatient is one of the source's patients in one chart.
type chartPatient struct {
	patient fhir.SourcePatient
	chartID string
}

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

// addUnrecordedDepartures follows storeVerdicts. It calls addDeparture for each of s.formerPatients that lacks one.
func (s *bindingStage) addUnrecordedDepartures(ctx context.Context) error {
	erasedPatients := s.erasures.CollectSourcePatients()
	return bulk.RunTasks(ctx, s.options.Options, func(_ context.Context, submit bulk.SubmitFunc) (err error) {
		for _, former := range s.formerPatients {
			if !erasedPatients[newSourcePatient(s.source.Name, former.patient)] {
				err = cmp.Or(err, submit(bulk.Task{Run: func(ctx context.Context) error { return s.addDepartureIfUnrecorded(ctx, former) }}))
			}
		}
		return err
	})
}

func (s *bindingStage) addDepartureIfUnrecorded(ctx context.Context, former chartPatient) error {
	record, _, err := readStateRecord(ctx, s.store, records.FormatDeparturesKey(former.chartID))
	departures, _, _ := bulk.DecodeState[erasurelist.Departures](record.Plaintext) // a damaged record names nobody
	departure := departures.Lists[chart.FormatPatientKey(former.chartID)]
	if err != nil || slices.Contains(departure.Patients, newSourcePatient(s.source.Name, former.patient)) {
		return err
	}
	shard, _, err := bulk.ReadState[ledgerShard](ctx, s.store, formatShardKey(s.source.Name, plan.GetPatientShard(former.patient)))
	// An undo can remove only the Patient, and leave the entries of earlier runs.
	if err == nil && !slices.Contains(shard.Bindings[former.patient].ListHeldCharts(), former.chartID) {
		s.stageMutex.Lock()
		defer s.stageMutex.Unlock()
		s.addDeparture(former.chartID, former.patient)
	}
	return err
}
