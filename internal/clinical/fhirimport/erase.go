package fhirimport

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/records/provenance"
)

// This file removes erased charts from import's own records. erased_charts.go keeps later commands away from them.

// chartEraser is one call of EraseCharts.
type chartEraser struct {
	store    *bulk.StateStore
	erasures bulk.Erasures

	mutex     sync.Mutex // guards the following
	listKeys  map[string]bool
	stateKeys map[string]bool
	// erasedPatients were bound to the charts of erasures when those were erased.
	erasedPatients map[erasurelist.SourcePatient]bool
	leavers        map[string]map[fhir.SourcePatient]bool // by source, the patients that have left an erased chart
	// See bulk.ErasedState for the following.
	boundPatients, formerLists, conflictedLists map[string][]erasurelist.SourcePatient
}

// sourceEraser is the part of a chartEraser for one source.
type sourceEraser struct {
	*chartEraser
	name  string
	state sourceState

	shards plan.ShardSet // those that have something to remove
	// formerCharts has the IDs of the other charts that had the entries of an erased chart's patient before a move.
	formerCharts map[fhir.SourcePatient][]string
}

// EraseCharts implements bulk.Ledgers.
func (c *Cluster) EraseCharts(
	ctx context.Context, options bulk.Options, erasures bulk.Erasures, prepare func(bulk.ErasedState) error,
) error {
	e := &chartEraser{
		store: &bulk.StateStore{Cluster: c.Cluster, Options: options}, erasures: erasures,
		listKeys: map[string]bool{}, stateKeys: map[string]bool{},
		boundPatients: map[string][]erasurelist.SourcePatient{}, formerLists: map[string][]erasurelist.SourcePatient{},
		conflictedLists: map[string][]erasurelist.SourcePatient{},
	}
	registered, err := readSources(ctx, e.store, "")
	if err = cmp.Or(err, e.findLeavers(ctx), e.findErasedPatients(ctx)); err != nil {
		return err
	}
	var sources []*sourceEraser
	for _, source := range registered {
		s := &sourceEraser{chartEraser: e, name: source.Name, formerCharts: map[fhir.SourcePatient][]string{}}
		for _, step := range []func(context.Context) error{s.fenceCommand, s.findShards, s.findFormerLists, s.findUndoLogs} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		sources = append(sources, s)
	}
	chartShards, err := e.findChartShards(ctx, slices.ContainsFunc(sources, func(s *sourceEraser) bool { return s.state.IsUnfinished }))
	if err == nil {
		state := bulk.ErasedState{
			ListKeys: slices.Sorted(maps.Keys(e.listKeys)), StateKeys: slices.Sorted(maps.Keys(e.stateKeys)),
			BoundPatients: e.boundPatients, FormerLists: e.formerLists, ConflictedLists: e.conflictedLists,
		}
		for _, s := range sources {
			for patient := range s.formerCharts {
				state.Patients = append(state.Patients, newSourcePatient(s.name, patient))
			}
		}
		err = prepare(state)
	}
	// The bindings come last, because a repetition finds the former charts only there.
	for _, s := range sources {
		for _, eraseShard := range []func(context.Context, int) (int, error){s.eraseUndoLogs, s.eraseShard} {
			if err == nil {
				err = visitShards(ctx, options, s.shards, eraseShard)
			}
		}
	}
	if err != nil {
		return err
	}
	return visitShards(ctx, options, chartShards, func(ctx context.Context, shard int) (int, error) {
		return 0, rewriteState(ctx, e.store, formatChartShardKey(shard), func(charts *chartShard) error {
			maps.DeleteFunc(charts.Charts, func(chartID string, _ identity.Chart) bool { return erasures.HasPatient(chartID) })
			return nil
		})
	})
}

// rewriteValue is StateStore.UpdateRecord for a write that does not count as an import,
// so that a newer backup still replaces a restored record.
func rewriteValue(ctx context.Context, store *bulk.StateStore, key string, change func(records.Record) ([]byte, error)) error {
	return store.UpdateRecord(ctx, key, func(current records.Record) (envelope.Plaintext, error) {
		value, err := change(current)
		next := provenance.Rebind(current.Plaintext, current.Version, current.IsFirstFormat, value, current.Version.NextSlot())
		if current.Version.IsZero() {
			oldest := provenance.Provenance{Origin: provenance.Origin{BackupTime: bulk.PlaceholderBackupTime}}
			next = oldest.AttachToSuccessor(envelope.Plaintext{Value: value}, current.Version)
		}
		next.Deleted = false
		return next, err
	})
}

// rewriteState is bulk.UpdateState with rewriteValue.
func rewriteState[T any, P bulk.StoredState[T]](ctx context.Context, store *bulk.StateStore, key string, change func(*T) error) error {
	return rewriteValue(ctx, store, key, func(current records.Record) ([]byte, error) {
		state, _, err := bulk.DecodeState[T, P](current.Plaintext)
		if err == nil {
			err = change(&state)
		}
		if err != nil {
			return nil, err
		}
		return bulk.EncodeState(P(&state))
	})
}

// fenceCommand supersedes the source's command if that has begun to write. Any other
// command reads the cluster's list of erasures before it does; see importRun.checkErasures.
func (s *sourceEraser) fenceCommand(ctx context.Context) error {
	err := rewriteState(ctx, s.store, formatSourceKey(s.name), func(state *sourceState) error {
		if s.state = *state; !state.IsUnfinished {
			return bulk.ErrUnchanged
		}
		state.RunID++
		s.state = *state
		return nil
	})
	if err != nil || !s.state.IsUnfinished {
		return err
	}
	return visitShards(ctx, s.store.Options, s.state.Shards, func(ctx context.Context, shard int) (int, error) {
		return 0, rewriteState(ctx, s.store, formatShardKey(s.name, shard), func(stored *ledgerShard) error {
			stored.RunID = max(stored.RunID, s.state.RunID)
			return nil
		})
	})
}

// findShards finds the ledgers and the bindings of the erased charts.
func (s *sourceEraser) findShards(ctx context.Context) error {
	unlistedLeavers := maps.Clone(s.leavers[s.name]) // those without a binding
	var formerPatients []chartPatient
	err := visitShards(ctx, s.store.Options, s.state.Shards, func(ctx context.Context, shard int) (int, error) {
		record, err := s.readRecord(ctx, formatShardKey(s.name, shard))
		if err != nil {
			return 0, err
		}
		stored, encodedBytes, err := bulk.DecodeState[ledgerShard](record.Plaintext)
		if err != nil {
			return 0, bulk.DescribeRecordError(formatShardKey(s.name, shard), err)
		}
		isRestored := provenance.Decode(record.Plaintext).BackupTime != 0
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for key, ledger := range stored.Ledgers {
			formerPatients = append(formerPatients, listFormerPatients(key, ledger)...)
			if s.erasures.HasChartKey(key) {
				s.listKeys[key] = true
				s.shards.AddShard(shard)
			}
		}
		for patient, binding := range stored.Bindings {
			delete(unlistedLeavers, patient)
			if !binding.BelongsToCharts(s.erasures.HasPatient) && !s.isUnboundFromErasedChart(patient, binding) {
				if isRestored && s.isErasedPatient(patient, binding) { // The backup precedes its move into the erased chart.
					s.formerCharts[patient] = nil
				}
				continue
			}
			s.shards.AddShard(shard)
			if binding.ChartID != "" {
				s.boundPatients[binding.ChartID] = append(s.boundPatients[binding.ChartID], newSourcePatient(s.name, patient))
			}
			s.formerCharts[patient] = binding.ListHeldCharts()
			for _, revision := range binding.History {
				s.formerCharts[patient] = append(s.formerCharts[patient], revision.Previous.ListHeldCharts()...)
			}
		}
		return encodedBytes, err
	})
	for patient := range unlistedLeavers {
		s.formerCharts[patient] = nil
	}
	for _, former := range formerPatients { // A binding forgets a chart after an undo, and after ten runs.
		if chartIDs, isErased := s.formerCharts[former.patient]; isErased {
			s.formerCharts[former.patient] = append(slices.Clip(chartIDs), former.chartID)
		}
	}
	return err
}

// isErasedPatient reports whether patient was erased, and binding has no confirmation that could have admitted it again.
func (s *sourceEraser) isErasedPatient(patient fhir.SourcePatient, binding identity.Binding) bool {
	return s.erasedPatients[newSourcePatient(s.name, patient)] && binding.ConfirmedDigest == 0
}

// findErasedPatients sets e.erasedPatients.
func (e *chartEraser) findErasedPatients(ctx context.Context) error {
	listed, err := e.store.ReadErasures(ctx)
	e.erasedPatients = e.erasures.Merge(bulk.Erasures{SourcePatients: listed.SourcePatients}).CollectSourcePatients()
	return err
}

// isUnboundFromErasedChart reports whether patient has no chart, and was last in an erased one, or was erased before a restore.
func (s *sourceEraser) isUnboundFromErasedChart(patient fhir.SourcePatient, binding identity.Binding) bool {
	if len(binding.ListHeldCharts()) > 0 {
		return false
	}
	if binding.ClaimedChartID == "" && s.isErasedPatient(patient, binding) {
		return true
	}
	for _, revision := range slices.Backward(binding.History) {
		if revision.Previous.ChartID != "" {
			return s.erasures.HasPatient(revision.Previous.ChartID)
		}
	}
	return s.leavers[s.name][patient]
}

// findLeavers sets e.leavers.
func (e *chartEraser) findLeavers(ctx context.Context) error {
	e.leavers = map[string]map[fhir.SourcePatient]bool{}
	return bulk.RunTasks(ctx, e.store.Options, func(_ context.Context, submit bulk.SubmitFunc) (err error) {
		for chartID := range e.erasures.Patients {
			err = cmp.Or(err, submit(bulk.Task{Run: func(ctx context.Context) error { return e.addLeavers(ctx, chartID) }}))
		}
		return err
	})
}

func (e *chartEraser) addLeavers(ctx context.Context, chartID string) error {
	record, _, err := readStateRecord(ctx, e.store, records.FormatDeparturesKey(chartID))
	departures, _, _ := bulk.DecodeState[erasurelist.Departures](record.Plaintext) // a damaged record names nobody
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, departure := range departures.Lists {
		for _, patient := range departure.Patients {
			if e.leavers[patient.Source] == nil {
				e.leavers[patient.Source] = map[fhir.SourcePatient]bool{}
			}
			e.leavers[patient.Source][fhir.SourcePatient(patient.IDHash)] = true
		}
	}
	return err
}

func newSourcePatient(source string, patient fhir.SourcePatient) erasurelist.SourcePatient {
	return erasurelist.SourcePatient{Source: source, IDHash: uint64(patient)}
}

// findFormerLists follows findShards. It reads the ledger again only if a patient has left a chart that is not erased.
func (s *sourceEraser) findFormerLists(ctx context.Context) error {
	leavers := map[string][]erasurelist.SourcePatient{} // by chart ID
	for patient, chartIDs := range s.formerCharts {
		for _, chartID := range slices.DeleteFunc(slices.Clone(chartIDs), s.erasures.HasPatient) {
			leavers[chartID] = append(leavers[chartID], newSourcePatient(s.name, patient))
		}
	}
	if len(leavers) == 0 {
		return nil
	}
	return visitShards(ctx, s.store.Options, s.state.Shards, func(ctx context.Context, shard int) (int, error) {
		stored, encodedBytes, err := bulk.ReadState[ledgerShard](ctx, s.store, formatShardKey(s.name, shard))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for key, ledger := range stored.Ledgers {
			for _, patient := range leavers[chart.ParsePatientID(key)] {
				s.formerLists[key] = append(s.formerLists[key], patient)
				isAboutPatient := func(conflict merge.Conflict) bool {
					name := fhir.Name(conflict.Resource)
					row, hasRow := ledger.Rows[name]
					return hasRow && !name.IsMedication() && row.MayBelongTo(fhir.SourcePatient(patient.IDHash), key)
				}
				if slices.ContainsFunc(ledger.Conflicts, isAboutPatient) {
					s.conflictedLists[key] = append(s.conflictedLists[key], patient)
				}
			}
		}
		return encodedBytes, err
	})
}

func (s *sourceEraser) eraseShard(ctx context.Context, shard int) (int, error) {
	return 0, rewriteState(ctx, s.store, formatShardKey(s.name, shard), func(stored *ledgerShard) error {
		removeErasedCharts(stored, s.erasures)
		eraseBindings(stored.Bindings, s.erasures, s.isUnboundFromErasedChart)
		return nil
	})
}

// findChartShards returns the shards that have an erased chart. With mayBeInFlight, a superseded command may yet add one.
func (e *chartEraser) findChartShards(ctx context.Context, mayBeInFlight bool) (shards plan.ShardSet, err error) {
	var candidates plan.ShardSet
	for chartID := range e.erasures.Patients {
		candidates.AddShard(plan.GetShard(chartID))
	}
	err = visitShards(ctx, e.store.Options, candidates, func(ctx context.Context, shard int) (int, error) {
		stored, encodedBytes, err := bulk.ReadState[chartShard](ctx, e.store, formatChartShardKey(shard))
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if mayBeInFlight || slices.ContainsFunc(slices.Collect(maps.Keys(stored.Charts)), e.erasures.HasPatient) {
			shards.AddShard(shard)
			e.stateKeys[formatChartShardKey(shard)] = true
		}
		return encodedBytes, err
	})
	return shards, err
}
