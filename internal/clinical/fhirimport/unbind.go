package fhirimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records"
)

// This file removes a patient's entries from a chart whose binding has ended, by Unbind or by a confirmed move.

// Unbind ends the bindings of the patients with sourceIDs, and removes their entries. It is a run of source, and can
// be undone. Of options it uses Options, IsDryRun and the callbacks. temporaryDirectory may be empty.
func (c *Cluster) Unbind(
	ctx context.Context,
	source string,
	sourceIDs []string,
	temporaryDirectory string,
	options ImportOptions,
) (ImportResult, error) {
	r := c.newImportRun(newEmptyPlan(source, temporaryDirectory), options)
	defer r.plan.Close()
	r.unboundIDs = sourceIDs
	return r.runImport(ctx)
}

func newEmptyPlan(source, temporaryDirectory string) *plan.Plan {
	return plan.NewPlan(plan.Options{Options: fhir.Options{Source: source}, TemporaryDirectory: temporaryDirectory})
}

// takeUnbindRequest reports whether the command unbinds the patient, and notes that the patient exists.
func (s *bindingStage) takeUnbindRequest(current *patientCase) bool {
	s.stageMutex.Lock()
	defer s.stageMutex.Unlock()
	_, isRequested := s.unbindRequests[current.patient]
	delete(s.unbindRequests, current.patient)
	return isRequested
}

// checkUnbindRequests refuses to unbind a patient that the source has never had.
func (s *bindingStage) checkUnbindRequests() error {
	if len(s.unbindRequests) == 0 {
		return nil
	}
	return fmt.Errorf("source %q has no patient with the ID %.80q, so no list was written; expected the source's own ID",
		s.source.Name, slices.Min(slices.Collect(maps.Values(s.unbindRequests))))
}

// checkDepartures refuses to end or move a binding while the lists may have entries that the ledger lacks, because
// those would stay in the chart.
func (s *bindingStage) checkDepartures() error {
	isLeaving := func(confirmed verdict) bool { return confirmed.State.IsLeavingCharts() }
	startsDeparture := len(s.unboundIDs)+len(s.vacatedCharts) > 0 || slices.ContainsFunc(s.confirmed, isLeaving)
	if startsDeparture && s.state.hasRestoredLedger() {
		return errors.New("no patient can leave a chart while a restored ledger may lack some of its entries, " +
			"so no list was written; resolve the conflict with the reason restored first: " +
			"repeat the imports between the backup and this command, and pass the conflict to --keep-stored")
	}
	return nil
}

// leaver is a patient whose entries leave its former charts in this run.
type leaver struct {
	verdict
	gaps []identity.Gap // the exports that those entries came from
}

// planDepartures adds the removal of each leaver's entries to the plan, and finds the gaps that this causes.
func (s *bindingStage) planDepartures(ctx context.Context) error {
	if len(s.leavers) == 0 {
		return nil
	}
	leaversByChart := map[string][]*leaver{}
	for _, patient := range slices.Sorted(maps.Keys(s.leavers)) {
		state := s.leavers[patient].State
		if state.ChartID != "" { // after Unbind, the chart keeps its person
			s.addReassignedCharts(state.FormerChartIDs...)
		}
		for _, chartID := range state.FormerChartIDs {
			leaversByChart[chartID] = append(leaversByChart[chartID], s.leavers[patient])
			s.addDeparture(chartID, patient)
			if chartID == state.ChartID { // the export binds the patient again, after an interrupted Unbind
				continue
			}
			release := chartRequest{Operation: operationRelease, ChartID: chartID, Verdict: verdict{Patient: patient}}
			if err := s.chartUpdates.Add(plan.GetShard(chartID), release); err != nil {
				return err
			}
		}
	}
	err := s.scanLedgers(ctx, func(key string, ledger merge.Ledger) (err error) {
		for _, leaving := range leaversByChart[chart.ParsePatientID(key)] {
			err = cmp.Or(err, s.planDeparture(leaving, key, ledger))
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.visitChartLists(ctx, slices.Sorted(maps.Keys(leaversByChart)), s.planUnrecordedDepartures)
}

// planUnrecordedDepartures adds the removal of the source's entries in list that a restored ledger has no rows for.
func (s *bindingStage) planUnrecordedDepartures(ctx context.Context, key string, list records.Record) error {
	stored, _, err := bulk.ReadState[ledgerShard](ctx, s.store, formatShardKey(s.source.Name, plan.GetShard(key)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range stored.Ledgers[key].ListUnrecordedNames(s.source.Name, list.Value) {
		err = cmp.Or(err, s.plan.AddDeparture(key, name, order.SourceState{}))
	}
	return err
}

func (s *bindingStage) planDeparture(leaving *leaver, key string, ledger merge.Ledger) error {
	for _, name := range slices.Sorted(maps.Keys(ledger.Rows)) {
		row := ledger.Rows[name]
		if name.IsMedication() || !row.MayBelongTo(leaving.Patient, key) { // a Medication leaves with its prescriptions
			continue
		}
		for _, statement := range row.ListStatements() {
			// An earlier departure leaves order.Moved, and a restore may have lost the gaps of that one.
			if state := statement.State; state.Presence >= order.Moved && state.Export.Sequence != 0 {
				gap := identity.Gap{Export: state.Export, Type: name.GetType(), Cause: identity.Removed}
				leaving.gaps = identity.AddGap(leaving.gaps, gap)
			}
		}
		if err := s.plan.AddDeparture(key, name, row.State); err != nil {
			return err
		}
	}
	return nil
}

// vacateCharts removes the leavers' entries from all lists, before the export changes any.
func (s *bindingStage) vacateCharts(ctx context.Context) error {
	if len(s.leavers) > 0 {
		if err := s.mergeDepartures(ctx); err != nil {
			return err
		}
	}
	if err := s.addUnrecordedDepartures(ctx); err != nil {
		return err
	}
	return s.storeDepartures(ctx)
}
