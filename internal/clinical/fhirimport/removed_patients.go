package fhirimport

import (
	"cmp"
	"context"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
)

// keepsRemovedPatient implements merge.Input.KeepsRemovedPatient for the list with key.
// The passes before passChanges have stored the ledger of each Patient that the command cannot remove.
func (r *importRun) keepsRemovedPatient(ctx context.Context, key string) (bool, error) {
	chartID := chart.ParsePatientID(key)
	patientKey := chart.FormatPatientKey(chartID)
	patient, err := r.ReadIfDecryptable(ctx, patientKey)
	if err != nil || !chart.HasEntries(patient.Value) {
		return false, err
	}
	if r.options.IsDryRun {
		if isKept, isMerged := r.dryRunPatients.Load(patientKey); isMerged {
			return isKept.(bool), nil
		}
	}
	shard, _, err := bulk.ReadState[ledgerShard](ctx, r.store, formatShardKey(r.source.Name, getPatientKeyShard(chartID)))
	return shard.Ledgers[patientKey].KeepsRemovedPatient(), err
}

// hasLaterPatient implements merge.Input.HasLaterPatient for the list with key.
func (r *importRun) hasLaterPatient(ctx context.Context, key string, isOpen bool) (bool, error) {
	if !r.awaitsRepeatedImports() && !isOpen {
		return false, nil
	}
	chartID := chart.ParsePatientID(key)
	patientKey := chart.FormatPatientKey(chartID)
	patient, err := r.ReadIfDecryptable(ctx, patientKey)
	isOwn := func(entry *fhir.Entry) bool { return entry.GetSourceName() == r.source.Name }
	if err != nil || !slices.ContainsFunc(cmp.Or(fhir.ParseBundle(patient.Value), fhir.NewBundle()).Entries, isOwn) {
		return false, err
	}
	shard, _, err := bulk.ReadState[ledgerShard](ctx, r.store, formatShardKey(r.source.Name, getPatientKeyShard(chartID)))
	ledger := shard.Ledgers[patientKey]
	if len(ledger.Rows) == 0 { // The ledger has lost the run that stored the Patient, so no command removes that entry.
		return true, err
	}
	for _, row := range ledger.Rows {
		isLater := isOpen || (r.source.IsUndo && row.RunNumber > r.undoneRun && !r.state.isUndone(row.RunNumber))
		if isLater && r.awaitsRepeatedImports() && ledger.StatesPatient() { // keepsRemovedPatient covers the other ledgers.
			return true, err
		}
	}
	return false, err
}

// selectRemovedPatients returns the lists that passRemovedPatients stores. A dry run only notes what it would store.
func (b *batch) selectRemovedPatients() (selected []*listUpdate) {
	for _, list := range b.lists {
		next := list.result.Ledger
		if list.needsWrite {
			next = next.CommitIntent()
		}
		isKept := next.KeepsRemovedPatient()
		// An interrupted command may have removed the entry without storing that in the ledger.
		isRemoved := list.ledger.KeepsRemovedPatient() && !next.StatesPatient()
		switch {
		case !list.result.OnlyRemovesEntries() && (!isKept && !isRemoved || len(list.result.EntryChanges) > 0):
		case !b.options.IsDryRun:
			selected = append(selected, list)
		default:
			b.dryRunPatients.Store(list.Key, isKept)
		}
	}
	return selected
}
