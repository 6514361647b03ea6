package fhirimport

import (
	"cmp"
	"context"
	"errors"
	"path"
	"reflect"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/admin/fhirimport/plan"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// maxRetainedBytes is how much larger than its changes a merged value may be while it waits for
// its ledger. A larger one is merged again, because the batch's memory estimate does not cover it.
const maxRetainedBytes = 32 << 10

// batch imports lists of one shard, with one write of each changed list, one of the undo log and two of the shard.
type batch struct {
	*importRun
	submit bulk.SubmitFunc
	shard  int
	lists  []*listUpdate
}

// listUpdate is the progress of one list of a batch.
type listUpdate struct {
	plan.List
	changeBytes                 int
	startedAt                   int64
	oldConflicts                []merge.Conflict // that were open before this batch
	undoSteps                   []merge.Step
	ledger                      merge.Ledger // that result was merged from
	storedLedger                merge.Ledger // that the shard is known to have
	version                     wire.Version // of the record that result was merged into
	result                      merge.Result // its Record is nil also if it was too large to retain
	needsWrite, isUndecryptable bool
}

func newListUpdate(source string, list plan.List) *listUpdate {
	update := &listUpdate{List: list}
	for _, change := range list.Changes {
		update.changeBytes = fhir.AddEntryBytes(update.changeBytes, fhir.FormatFullURL(source, change.Name), change.Text)
	}
	return update
}

func (b *batch) run(ctx context.Context) error {
	shard, _, err := bulk.ReadState[ledgerShard](ctx, b.store, formatShardKey(b.source.Name, b.shard))
	var undoSteps map[string][]merge.Step
	if err == nil && b.source.IsUndo {
		undoSteps, _, err = b.readSteps(ctx, b.shard, shard.UndoLogs)
	}
	if err != nil {
		return err
	}
	for _, list := range b.lists {
		list.ledger, list.startedAt = shard.Ledgers[list.Key], time.Now().UnixMicro()
		list.oldConflicts, list.undoSteps = list.ledger.Conflicts, undoSteps[list.Key]
	}
	if err := b.runForEach(ctx, b.lists, b.prepareList); err != nil {
		return err
	}
	if !b.options.IsDryRun {
		if err := b.storeResults(ctx); err != nil {
			return err
		}
	}
	for _, list := range b.lists {
		if err := b.reportResult(list); err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) storeResults(ctx context.Context) error {
	var writes []*listUpdate
	var steps []merge.Step
	ledgers := map[string]merge.Ledger{}
	for _, list := range b.lists {
		if list.needsWrite {
			writes = append(writes, list)
		}
		list.storedLedger = list.result.Ledger
		hasContent := len(list.result.Ledger.Rows)+len(list.result.Ledger.ClientPatients) > 0 ||
			len(list.result.Ledger.IncomingPersons)+len(list.ledger.IncomingPersons) > 0
		if list.needsWrite || list.result.IsAheadOfLedger ||
			hasContent && !reflect.DeepEqual(list.result.Ledger, list.ledger) {
			ledgers[list.Key], steps = list.result.Ledger, append(steps, list.result.Steps...)
		}
	}
	if err := b.storeLedgers(ctx, b.shard, ledgers, steps); err != nil {
		return err
	}
	return b.writeLists(ctx, writes)
}

// writeLists requires that the lists' intents are stored.
func (b *batch) writeLists(ctx context.Context, lists []*listUpdate) error {
	if len(lists) == 0 {
		return nil
	}
	if err := b.checkRun(ctx); err != nil {
		return err
	}
	if err := b.runForEach(ctx, lists, b.writeList); err != nil {
		return err
	}
	ledgers := map[string]merge.Ledger{}
	for _, list := range lists {
		if list.needsWrite {
			ledgers[list.Key] = list.result.Ledger.CommitIntent()
		}
	}
	return b.storeLedgers(ctx, b.shard, ledgers, nil)
}

// runForEach runs step for each list on the workers, and waits. An error of step cancels ctx.
func (b *batch) runForEach(ctx context.Context, lists []*listUpdate, step func(context.Context, *listUpdate) error) error {
	succeeded := make(chan struct{}, len(lists))
	for _, list := range lists {
		err := b.submit(bulk.Task{ValueBytes: list.changeBytes, Run: func(ctx context.Context) error {
			err := bulk.DescribeRecordError(list.Key, step(ctx, list))
			if err == nil {
				succeeded <- struct{}{}
			}
			return err
		}})
		if err != nil {
			return err
		}
	}
	for range lists {
		select {
		case <-succeeded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (b *batch) prepareList(ctx context.Context, list *listUpdate) error {
	current, err := b.Records.Read(ctx, list.Key)
	b.listSize.AddSample(len(current.Value))
	list.isUndecryptable = errors.Is(err, records.ErrUndecryptable)
	if err == nil || list.isUndecryptable {
		err = b.mergeList(ctx, list, current)
	}
	if err == nil && b.options.IsDryRun && list.needsWrite && len(list.ledger.Intents) > 0 {
		err = b.VisitOpenProposal(ctx, list.Key, current.Version, func(proposed records.Record) error {
			return b.mergeList(ctx, list, proposed)
		})
	}
	if list.needsWrite && b.options.IsDryRun && bulk.IsStateKey(list.Key) {
		b.dryRunMedications.Store(list.Key, list.result.Record.Value)
	}
	if list.needsWrite && len(list.result.Record.Value) > list.changeBytes+maxRetainedBytes {
		list.result.Record = nil
	}
	return err
}

// writeList treats a write with an unknown outcome like that of an interrupted import: its intent stays.
func (b *batch) writeList(ctx context.Context, list *listUpdate) error {
	_, err := bulk.RetryWhile(ctx, register.ErrOutcomeUnknown, func() (struct{}, error) {
		err := b.attemptWrite(ctx, list)
		list.ledger, list.result.Record = list.result.Ledger, nil
		return struct{}{}, err
	})
	return err
}

func (b *batch) attemptWrite(ctx context.Context, list *listUpdate) error {
	// A recovery can give a version's slot to another value, so an older read is no base for a write.
	expiresAt := time.UnixMicro(list.startedAt).Add(quorum.EvidenceWindow)
	if list.result.Record != nil && time.Now().Before(expiresAt) {
		replaceCtx, cancel := context.WithDeadline(ctx, expiresAt)
		_, err := b.Records.Replace(replaceCtx, list.version, *list.result.Record)
		cancel()
		if !errors.Is(err, conditional.ErrConflict) && !errors.Is(err, register.ErrUnavailable) {
			return err
		}
	}
	_, err := b.Records.Update(ctx, list.Key, func(current records.Record) (envelope.Plaintext, error) {
		storedSteps := list.result.Steps
		err := b.mergeList(ctx, list, current)
		// The earlier attempts never take effect, so the new intent replaces theirs.
		isStored := reflect.DeepEqual(list.result.Ledger, list.storedLedger) ||
			list.needsWrite && list.result.Ledger.HasSameIntent(list.storedLedger)
		if err == nil && (!isStored || !reflect.DeepEqual(list.result.Steps, storedSteps)) {
			err = b.storeLedgers(ctx, b.shard, map[string]merge.Ledger{list.Key: list.result.Ledger}, list.result.Steps)
			if err == nil {
				list.storedLedger = list.result.Ledger
			}
		}
		if err != nil || !list.needsWrite {
			return envelope.Plaintext{}, cmp.Or(err, bulk.ErrUnchanged)
		}
		return *list.result.Record, b.checkRun(ctx)
	})
	return err
}

// mergeList sets the list's result for the record's current version.
func (b *batch) mergeList(ctx context.Context, list *listUpdate, current records.Record) (lookupErr error) {
	chart := b.getListIdentity(list)
	result := merge.ApplyChanges(merge.Input{
		Source: b.source, Key: list.Key, Version: current.Version, Record: bulk.GetPlaintext(current),
		IsUndecryptable: list.isUndecryptable, Ledger: list.ledger, Changes: list.Changes, UndoSteps: list.undoSteps,
		Complete: list.Complete, Now: list.startedAt, Checks: list.Checks, Identity: chart.identity, DisputeRun: chart.disputeRun,
		Snapshot: list.result.Snapshot, HasDisputedTarget: chart.hasDisputedTarget, AllowsRemovals: chart.allowsRemovals,
		FindMedication: func(name fhir.Name) *fhir.Entry {
			entry, err := b.findMedication(ctx, name)
			lookupErr = cmp.Or(lookupErr, err)
			return entry
		},
		GetOtherLedgers: sync.OnceValue(func() map[string]merge.Ledger {
			ledgers, err := b.readOtherLedgers(ctx, list.Key)
			lookupErr = cmp.Or(lookupErr, err)
			return ledgers
		}),
		IsSlotUnused: func(slot wire.Version) bool {
			isUnused, err := b.Records.IsSlotUnused(ctx, list.Key, slot)
			lookupErr = cmp.Or(lookupErr, err)
			return isUnused
		},
	})
	if lookupErr == nil && result.IsAdopted {
		lookupErr = b.requireLegacyScan(ctx)
	}
	if lookupErr != nil {
		return lookupErr
	}
	if record := result.Record; record != nil {
		// With the first attempt's slot, a further attempt usually needs no new intent, and so loses fewer races.
		if intents, stored := result.Ledger.Intents, list.storedLedger.Intents; len(intents) == len(stored) {
			if last := len(intents) - 1; intents[last].Slot.Counter == stored[last].Slot.Counter {
				intents[last].Slot = stored[last].Slot
			}
		}
		if record.Key, record.Writer = list.Key, current.Writer; result.IsChanged || record.Writer == "" {
			record.Writer = b.Identity.ID
		}
	}
	list.version, list.result, list.needsWrite = current.Version, result, result.Record != nil
	return nil
}

// getListIdentity returns the identity of the list's chart. A list that the patient map moves to a disputed chart
// is disputed too, because its resources would otherwise be in no chart.
func (r *importRun) getListIdentity(list *listUpdate) chartIdentity {
	loadIdentity := func(chart string) chartIdentity {
		stored, _ := r.identities.Load(chart)
		identity, _ := stored.(chartIdentity)
		return identity
	}
	identity := loadIdentity(path.Dir(list.Key))
	if identity.identity == merge.IdentityConfirmed {
		return identity // the chart is now another person's, so the former one's resources must leave it
	}
	for _, target := range slices.Concat(list.Checks.TargetCharts, list.ledger.ListTargetCharts()) {
		switch isDisputed := loadIdentity(target).identity == merge.IdentityDisputed; {
		case r.deferredKeys[list.Key]:
			// Another deferred list is merged concurrently. Its own wrong-patient conflict counts as its dispute.
			targetKey := path.Join(target, "Patient")
			identity.hasDisputedTarget = identity.hasDisputedTarget || targetKey != list.Key && (isDisputed || r.deferredKeys[targetKey])
		case !merge.IsPatientKey(list.Key) && isDisputed: // the other Patient lists are merged concurrently too
			identity.identity = merge.IdentityDisputed
			identity.hasDisputedTarget = true
		}
	}
	return identity
}

// findMedication returns nil if the source has no Medication called name.
func (r *importRun) findMedication(ctx context.Context, name fhir.Name) (entry *fhir.Entry, err error) {
	key := plan.FormatUnlistedKey(r.source.Name, name)
	var record records.Record
	if value, ok := r.dryRunMedications.Load(key); ok {
		record.Value = value.([]byte)
	} else {
		record, err = r.Records.Read(ctx, key)
	}
	if bundle := fhir.ParseBundle(record.Value); bundle != nil && len(bundle.Entries) > 0 {
		entry = bundle.Entries[0]
	}
	return entry, err
}
