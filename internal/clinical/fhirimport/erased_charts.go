package fhirimport

import (
	"context"
	"errors"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// No command reads or writes a list of an erased chart, or binds a patient to it. Its resources
// cause no conflict, and whatever a restore or an unfinished erasure has left of it in a shard is absent.
// Only the erasure removes that, because it must find the shard for the archives.

// ErrErasure means that an erasure has begun since the command read the list of erasures.
var ErrErasure = errors.New("a patient was erased meanwhile, so no list was written; run the command again")

// checkErasures follows the write that marks the source's command as unfinished.
// So either the command finds an erasure, or that erasure finds and supersedes the command.
func (r *importRun) checkErasures(ctx context.Context) error {
	current, err := r.store.ReadErasures(ctx)
	if err == nil && len(current.Patients) != len(r.erasures.Patients) {
		return ErrErasure
	}
	return err
}

// checkUnfinishedErasures refuses an undo whose log may still have the entries of an erased patient in a former chart.
func (r *importRun) checkUnfinishedErasures() error {
	if len(r.erasures.Select(func(erasure bulk.Erasure) bool { return !erasure.IsFinished() }).Patients) > 0 {
		return errors.New(`no run can be undone while the erasure of a patient is unfinished; see "maskstore erase status"`)
	}
	return nil
}

// removeErasedCharts removes the ledgers and the bindings of the erased charts from shard.
func removeErasedCharts(shard *ledgerShard, erasures bulk.Erasures) {
	if len(erasures.Patients) == 0 {
		return
	}
	maps.DeleteFunc(shard.Ledgers, func(key string, _ merge.Ledger) bool { return erasures.HasChartKey(key) })
	eraseBindings(shard.Bindings, erasures, func(_ fhir.SourcePatient, binding identity.Binding) bool {
		return binding.BelongsToCharts(erasures.HasPatient)
	})
}

// eraseBindings removes the bindings for which isErased is true, apart from their MarkedKeys in charts that remain.
// The source's next command clears those marks, after it has renewed the ones that another merge needs.
func eraseBindings(bindings bindingMap, erasures bulk.Erasures, isErased func(fhir.SourcePatient, identity.Binding) bool) {
	for patient, binding := range bindings {
		if !isErased(patient, binding) {
			continue
		}
		if keys := slices.DeleteFunc(slices.Clone(binding.MarkedKeys), erasures.HasChartKey); len(keys) > 0 {
			bindings[patient] = identity.Binding{MarkedKeys: keys}
		} else {
			delete(bindings, patient)
		}
	}
}

// isErasedCase reports whether the export claims an erased chart for a patient that has no other. A patient that
// is bound elsewhere is blocked as usual, so that a wrong map does not remove its entries.
func (s *bindingStage) isErasedCase(current *patientCase) bool {
	return s.erasures.HasPatient(current.claim.ChartID) && len(s.computeBase(current).ListHeldCharts()) == 0
}
