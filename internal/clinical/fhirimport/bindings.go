package fhirimport

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records/erasurelist"
)

// bindingStage applies package identity to every patient of one command, without holding them in memory.
//
// decideBindings only reads. It joins the export's claims with the source's bindings, shard by shard, and then asks
// the claimed charts for their verdicts. storeBindings writes the result, before the command changes any list.
type bindingStage struct {
	*importRun
	coverage identity.Coverage
	// derivesBindings means that the bindings may disagree with the source's ledger or with the charts.
	derivesBindings bool
	confirmations   map[string][]uint64 // the operator's identity.Request.Confirmations, by chart ID

	rows         *plan.ShardQueue[identity.LedgerRow] // by the patient's shard
	requests     *plan.ShardQueue[chartRequest]       // by the chart's shard
	chartUpdates *plan.ShardQueue[chartRequest]       // the decided requests that change a chart
	verdicts     *plan.ShardQueue[verdict]            // by the patient's shard
	// changedCharts has the IDs of addChangedList, by the chart's shard.
	changedCharts *plan.ShardQueue[string]
	blocked       *blockedCharts
	split         *splitCharts

	stageMutex     sync.Mutex                     // guards the following
	verdictShards  plan.ShardSet                  // those that have a verdict
	gapShards      plan.ShardSet                  // those that have a binding with a gap
	conflictShards plan.ShardSet                  // those that have a binding with a conflict
	unbindRequests map[fhir.SourcePatient]string  // the importRun.unboundIDs that were not found yet
	confirmed      []verdict                      // of the confirmations that have applied
	leavers        map[fhir.SourcePatient]*leaver // the patients whose entries leave their former charts
	// confirmedChartSources has the names of the sources that are or were bound to the charts of those confirmations.
	confirmedChartSources map[string]bool
	// reassignedCharts has the IDs of the charts from which the command moves a patient, or that get another person.
	reassignedCharts map[string]bool
	// vacatedCharts has the IDs of the charts that a patient leaves in an undo.
	vacatedCharts map[string]bool
	departures    map[string][]erasurelist.SourcePatient // by chart ID; see storeDepartures
}

// verdict is the outcome of decideBindings for one patient.
type verdict struct {
	Patient  fhir.SourcePatient
	SourceID string
	// Base, unless nil, replaces the stored binding first. It has what no undo of this command reverts.
	Base  *identity.Binding
	State identity.State
	// Coverage, unless nil, is all that the verdict changes.
	Coverage *listcoverage.Log
}

// patientCase is what one command knows about one patient.
type patientCase struct {
	patient fhir.SourcePatient
	stored  identity.Binding
	claim   identity.Claim // zero unless the export has a resource of the patient
	rows    []identity.LedgerRow
}

func (c *patientCase) hasEntries(chartID string) bool {
	return slices.ContainsFunc(c.rows, func(row identity.LedgerRow) bool { return row.ChartID == chartID && row.HoldsChart() })
}

// newBindingStage requires that the command has begun. The caller must close the result.
func (r *importRun) newBindingStage(coverage identity.Coverage) *bindingStage {
	s := &bindingStage{
		importRun:        r,
		coverage:         coverage,
		derivesBindings:  !r.state.HasCheckedBindings || !r.state.HasCoverage,
		confirmations:    groupConfirmations(r.options.Resolutions),
		rows:             plan.NewShardQueue[identity.LedgerRow](r.plan.Options),
		requests:         plan.NewShardQueue[chartRequest](r.plan.Options),
		chartUpdates:     plan.NewShardQueue[chartRequest](r.plan.Options),
		verdicts:         plan.NewShardQueue[verdict](r.plan.Options),
		changedCharts:    plan.NewShardQueue[string](r.plan.Options),
		blocked:          newBlockedCharts(slices.Sorted(maps.Keys(r.plan.Types))),
		split:            &splitCharts{chartIDs: map[fhir.SourcePatient][]string{}},
		unbindRequests:   map[fhir.SourcePatient]string{},
		leavers:          map[fhir.SourcePatient]*leaver{},
		reassignedCharts: map[string]bool{},
		vacatedCharts:    map[string]bool{},
		departures:       map[string][]erasurelist.SourcePatient{},

		confirmedChartSources: map[string]bool{},
	}
	for _, sourceID := range r.unboundIDs {
		s.unbindRequests[fhir.HashPatientID(sourceID)] = sourceID
	}
	return s
}

func (s *bindingStage) close() error {
	return errors.Join(s.rows.Close(), s.requests.Close(), s.chartUpdates.Close(), s.verdicts.Close(), s.changedCharts.Close())
}

// planBindings is decideBindings for an import, which may confirm and end bindings.
func (s *bindingStage) planBindings(ctx context.Context, visit ledgerVisitor) error {
	if s.derivesBindings {
		if err := s.scanLedgers(ctx, s.addLedgerRows); err != nil {
			return err
		}
	}
	if err := s.decideBindings(ctx, visit); err != nil {
		return err
	}
	if err := s.planDepartures(ctx); err != nil {
		return err
	}
	return cmp.Or(s.checkUnbindRequests(), s.checkDepartures(), s.checkConfirmations(), s.checkOtherSources(ctx))
}

// decideBindings decides every binding. It reads each shard of the source, and passes its ledgers to visit.
func (s *bindingStage) decideBindings(ctx context.Context, visit ledgerVisitor) error {
	err := bulk.RunTasks(ctx, s.options.Options, func(ctx context.Context, submitTask bulk.SubmitFunc) error {
		submit := s.addSizeEstimates(submitTask)
		claimReader := s.plan.Claims.OpenReader(ctx)
		defer claimReader.Close()
		rowReader := s.rows.OpenReader(ctx)
		defer rowReader.Close()
		return runShardTasks(ctx, s.options.Options, func(shard int) (shardTask, error) {
			claims, claimsErr := claimReader.ReadShard(shard)
			rows, rowsErr := rowReader.ReadShard(shard)
			if len(claims)+len(rows) == 0 && !s.state.Shards.HasShard(shard) {
				return nil, cmp.Or(claimsErr, rowsErr)
			}
			return func(ctx context.Context) (int, error) {
				cases, err := s.loadCases(ctx, shard, claims, rows, visit)
				if err == nil {
					err = s.decideCases(ctx, submit, cases)
				}
				return s.shards[shard].encodedBytes + claims.CountBytes() + rows.CountBytes(), err
			}, cmp.Or(claimsErr, rowsErr)
		})
	})
	if err != nil {
		return err
	}
	s.needsFence = false
	if !s.source.IsUndo {
		err = s.compareUnnamedPatients(ctx)
	}
	if err = cmp.Or(err, s.plan.Claims.Close(), s.rows.Close(), s.changedCharts.Close()); err != nil {
		return err
	}
	err = s.decideRequests(ctx)
	s.plan.Shards.AddShards(s.verdictShards)
	return cmp.Or(err, s.requests.Close())
}

// loadCases returns the patients of one shard, in a fixed order.
func (s *bindingStage) loadCases(
	ctx context.Context,
	shard int,
	encodedClaims plan.ShardItems[identity.Claim],
	encodedRows plan.ShardItems[identity.LedgerRow],
	visit ledgerVisitor,
) ([]*patientCase, error) {
	cases := map[fhir.SourcePatient]*patientCase{}
	getCase := func(patient fhir.SourcePatient) *patientCase {
		if cases[patient] == nil {
			cases[patient] = &patientCase{patient: patient}
		}
		return cases[patient]
	}
	if s.state.Shards.HasShard(shard) {
		stored, err := s.scanShard(ctx, shard, visit)
		if err != nil {
			return nil, err
		}
		for patient, binding := range stored.Bindings {
			getCase(patient).stored = binding
		}
	}
	claims, claimsErr := encodedClaims.Decode()
	for _, claim := range claims {
		current := getCase(fhir.HashPatientID(claim.SourceID))
		claim.Persons = append(current.claim.Persons, claim.Persons...)
		claim.HasOwnResource = claim.HasOwnResource || current.claim.HasOwnResource
		current.claim = claim
	}
	rows, rowsErr := encodedRows.Decode()
	for _, row := range rows {
		current := getCase(row.Patient)
		current.rows = append(current.rows, row)
	}
	comparePatients := func(a, b *patientCase) int { return cmp.Compare(a.patient, b.patient) }
	return slices.SortedFunc(maps.Values(cases), comparePatients), cmp.Or(claimsErr, rowsErr)
}

// decideCases queues a request for each patient whose binding may change. Most patients of most imports need none.
func (s *bindingStage) decideCases(ctx context.Context, submit bulk.SubmitFunc, cases []*patientCase) error {
	var tasks []bulk.Task
	for _, current := range cases {
		if err := cmp.Or(s.checkRequestPath(current.patient), s.addDuplicateClaim(current.claim)); err != nil {
			return err
		}
		if len(current.stored.Gaps)+len(current.stored.MarkedKeys) > 0 {
			s.addShard(&s.gapShards, plan.GetPatientShard(current.patient))
		}
		if s.isErasedCase(current) {
			if current.stored.ClaimedChartID != "" { // its claim of another chart ends
				base := identity.Binding{MarkedKeys: current.stored.MarkedKeys}
				if err := s.addVerdict(verdict{Patient: current.patient, Base: &base}); err != nil {
					return err
				}
			}
			continue
		}
		base, isUnbound := s.computeBase(current), s.takeUnbindRequest(current)
		next := s.applyClaim(base, current)
		if err := s.decideCoverage(current, base, next, isUnbound); err != nil {
			return err
		}
		if !s.needsRequests(current, next) && !isUnbound {
			continue
		}
		tasks = append(tasks, bulk.Task{Run: func(ctx context.Context) error {
			return s.queueRequests(ctx, current, base, isUnbound)
		}})
	}
	return runAndWait(ctx, submit, tasks)
}

// decideCoverage queues the patient's log if the command changes it. base and next are as in decidePatient.
func (s *bindingStage) decideCoverage(current *patientCase, base, next identity.Binding, isUnbound bool) error {
	if isUnbound {
		next.Unbind()
	}
	log, err := s.listCoverage.decidePatient(current, base, next)
	if err != nil || slices.Equal(log, current.stored.Coverage) {
		return err
	}
	return s.addVerdict(verdict{Patient: current.patient, Coverage: &log})
}

// needsRequests reports whether the binding next may differ from the stored one, or the export needs its chart's person.
func (s *bindingStage) needsRequests(current *patientCase, next identity.Binding) bool {
	// A client may have stored another person since the source's last Patient, which this export need not repeat.
	return current.claim.ChartID != "" || !s.isRoutine(current, next)
}

// isRoutine reports whether the chart has already admitted the patient with the binding next.
func (s *bindingStage) isRoutine(current *patientCase, next identity.Binding) bool {
	isSettled := !next.IsBlocked() && !next.IsLeavingCharts()
	return isSettled && !s.derivesBindings && next.IsIdentical(current.stored)
}

// computeBase returns the stored binding without the undone runs, and with what the ledger implies.
func (s *bindingStage) computeBase(current *patientCase) identity.Binding {
	base := current.stored
	if s.source.IsUndo {
		base.RevertRuns(s.state.isUndone, current.rows)
	}
	base.AddLedgerRows(current.rows)
	// A restored state can be behind its shards, and no new export may count as an earlier one.
	base.PersonStart.Sequence = min(base.PersonStart.Sequence, s.state.LastSequence+1)
	return base
}

// applyClaim returns binding after the claim of the export, or else that of the patient map.
func (s *bindingStage) applyClaim(binding identity.Binding, current *patientCase) identity.Binding {
	claim := current.claim
	if claim.ChartID == "" && binding.ClaimedChartID != "" {
		claim = s.plan.FindMappedClaim(current.patient, binding.SourceID)
	}
	position := s.coverage.Position()
	if claim.ChartID != "" {
		binding.ApplyClaim(claim, position)
	}
	if binding.PredatesPerson(position, claim.Persons) {
		s.blocked.addCharts(binding.ListCharts(), 0)
	}
	return binding
}

// queueRequests reads the Patient records that one patient needs, and queues its requests to the charts.
func (s *bindingStage) queueRequests(
	ctx context.Context,
	current *patientCase,
	base identity.Binding,
	isUnbound bool,
) (err error) {
	var record patientValue
	isPersonLost := false
	patientRow, hasPatientRow := base.FindPatientRow(current.rows)
	if hasPatientRow {
		if record, err = s.readPatientRecord(ctx, base.ChartID); err != nil {
			return err
		}
		person := identity.RecoverPerson(s.source.Name, patientRow, record.value)
		isPersonLost = person == nil
		base.Person = cmp.Or(base.Person, person)
	}
	next := s.applyClaim(base, current)
	if isUnbound {
		next.Unbind()
	}
	request := chartRequest{
		Operation:     operationDecide,
		ChartID:       next.ClaimedChartID,
		Verdict:       verdict{Patient: current.patient, SourceID: next.SourceID, State: next.State},
		WasConfirmed:  patientRow.Verdict == identity.ConfirmedVerdict && next.Equal(base.State),
		HasEntries:    current.hasEntries(next.ChartID),
		RevertsPerson: s.source.IsUndo && current.stored.Person != nil && !reflect.DeepEqual(current.stored.Person, next.Person),
	}
	if !next.PredatesPerson(s.coverage.Position(), current.claim.Persons) {
		request.Descriptions = current.claim.Persons
	}
	if !base.IsIdentical(current.stored) {
		request.Verdict.Base = &base
	}
	if err := s.queueMembershipChanges(current, base, isPersonLost); err != nil {
		return err
	}
	if request.ChartID == "" {
		return s.addVerdict(request.Verdict)
	}
	if !hasPatientRow || request.ChartID != base.ChartID {
		if record, err = s.readPatientRecord(ctx, request.ChartID); err != nil {
			return err
		}
	}
	if record.wasWritten {
		request.Record, request.IsPatientLost = record.parseRecord(), record.isLost
		request.Record.AttributeReplacedEntry(s.getMemberID(request), next)
	}
	if s.isRoutine(current, next) && !request.Record.MayHaveClientStranger(next.Person) {
		return nil
	}
	return s.addRequest(request)
}

// queueMembershipChanges makes the charts agree with base, which an undo or the ledger may have changed.
func (s *bindingStage) queueMembershipChanges(current *patientCase, base identity.Binding, isPersonLost bool) (err error) {
	addRequest := func(operation chartOperation, chartID string) {
		subject := verdict{Patient: current.patient, State: identity.State{Person: base.Person}}
		request := chartRequest{Operation: operation, ChartID: chartID, Verdict: subject, IsPersonLost: isPersonLost}
		err = cmp.Or(err, s.addRequest(request))
	}
	storedCharts, heldCharts := current.stored.ListHeldCharts(), base.ListHeldCharts()
	// The chart must forget the person that an undone confirmation has given it.
	isRevoked := current.stored.ConfirmedDigest != base.ConfirmedDigest
	for _, chartID := range storedCharts {
		if isRevoked || !slices.Contains(heldCharts, chartID) {
			addRequest(operationRelease, chartID)
		}
	}
	for _, chartID := range heldCharts {
		if isRevoked {
			addRequest(operationReturn, chartID)
		} else if current.hasEntries(chartID) {
			addRequest(operationReserve, chartID)
		}
	}
	return err
}

// addVerdict queues the final State of a patient, and notes what follows from it for the lists.
func (s *bindingStage) addVerdict(next verdict) error {
	shard := plan.GetPatientShard(next.Patient)
	if next.State.IsBlocked() {
		s.blocked.addCharts(next.State.ListCharts(), 0)
		s.blocked.addPatient(next.Patient, next.State.ChartID == next.State.ClaimedChartID)
	}
	s.addShard(&s.verdictShards, shard)
	if next.State.IsLeavingCharts() && !s.source.IsUndo {
		s.stageMutex.Lock()
		s.leavers[next.Patient] = &leaver{verdict: next}
		s.stageMutex.Unlock()
	}
	return s.verdicts.Add(shard, next)
}

func (s *bindingStage) addShard(shards *plan.ShardSet, shard int) {
	s.stageMutex.Lock()
	defer s.stageMutex.Unlock()
	shards.AddShard(shard)
}

// addLedgerRows queues what the ledger of the list with key shows about its patients.
func (s *bindingStage) addLedgerRows(key string, ledger merge.Ledger) error {
	for _, row := range ledger.ListPatientRows(key, s.definesPatientIDs || s.options.SharesPatientIDs) {
		if err := s.rows.Add(plan.GetPatientShard(row.Patient), row); err != nil {
			return err
		}
	}
	return nil
}
