package fhirimport

import (
	"context"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records"
)

// This file keeps a dry run exact, also after an interrupted command. No read can predict whether the next write
// completes a value that has reached too few servers. So the dry run decides such a write with an empty ballot.

// findUnfinishedSources sets r.unfinishedSources to the sources whose writes may still take effect. If there are any,
// it makes r.store fence what it reads. It does nothing unless this is a dry run.
func (r *importRun) findUnfinishedSources(ctx context.Context) error {
	if !r.options.IsDryRun {
		return nil
	}
	r.store.FencesRecords = true
	sources, _, err := bulk.ReadState[registry](ctx, r.store, registryKey)
	if err != nil {
		return err
	}
	for _, source := range sources.Sources {
		state, _, err := bulk.ReadState[sourceState](ctx, r.store, formatSourceKey(source.Name))
		if err != nil {
			return err
		}
		if state.IsUnfinished {
			r.unfinishedSources = append(r.unfinishedSources, source.Name)
		}
	}
	r.store.FencesRecords = len(r.unfinishedSources) > 0
	return nil
}

// findIntents sets hasIntent of the lists to which one of b.unfinishedSources may have sent a write.
func (b *batch) findIntents(ctx context.Context) error {
	for _, source := range b.unfinishedSources {
		shard, _, err := bulk.ReadState[ledgerShard](ctx, b.store, formatShardKey(source, b.shard))
		if err != nil {
			return err
		}
		for _, list := range b.lists {
			list.hasIntent = list.hasIntent || len(shard.Ledgers[list.Key].Intents) > 0
		}
	}
	return nil
}

// previewList is mergeList for a dry run, which has no passDepartures. It merges that pass's changes in memory first.
func (b *batch) previewList(ctx context.Context, list *listUpdate, current records.Record) error {
	departure := *list
	departure.undoSteps = selectAdditions(list.undoSteps, b.undoneRun)
	hasDeparture := len(departure.undoSteps) > 0 && b.vacatesCharts() && b.bindings.vacatedCharts[chart.ParsePatientID(list.Key)]
	if len(list.Departures) > 0 {
		departure.List, hasDeparture = plan.List{Key: list.Key, Changes: list.Departures}, true
	}
	if hasDeparture {
		if err := b.previewMerge(ctx, &departure, current); err != nil {
			return err
		}
		list.ledger = departure.result.Ledger
	}
	if !departure.needsWrite {
		return b.previewMerge(ctx, list, current)
	}
	list.ledger = list.ledger.CommitIntent()
	err := b.mergeList(ctx, list, records.Record{Version: departure.version.NextSlot(), Plaintext: *departure.result.Record})
	list.result.EntryChanges = append(departure.result.EntryChanges, list.result.EntryChanges...)
	return err
}

// previewMerge merges list, and repeats that if the list's next write finds another value than current.
func (b *batch) previewMerge(ctx context.Context, list *listUpdate, current records.Record) error {
	if err := b.mergeList(ctx, list, current); err != nil || !list.needsWrite || !list.hasIntent {
		return err
	}
	if fenced, err := b.Records.FenceRecord(ctx, list.Key); err != nil || fenced == current.Version {
		return err
	}
	written, err := b.Records.Read(ctx, list.Key)
	if err != nil {
		return err
	}
	err = b.mergeList(ctx, list, written)
	foreign := merge.ListForeignChanges(b.source.Name, list.Key, current.Plaintext, written.Plaintext)
	list.result.EntryChanges = append(list.result.EntryChanges, foreign...)
	return err
}
