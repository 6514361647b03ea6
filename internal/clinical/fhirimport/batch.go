package fhirimport

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"sync"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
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
	isBlocked                   bool // see merge.Input
	hasIntent                   bool // of any source; set only by findIntents
	// The following are set only for a Patient list.
	listTypes      envelope.ListTypes
	lacksListTypes bool // also after the write of result
}

func (r *importRun) newListUpdate(ctx context.Context, list plan.List) (update *listUpdate, err error) {
	update = &listUpdate{List: list, isBlocked: r.bindings.blocked.HasList(list.Key)}
	if update.isBlocked {
		update.Checks = merge.Checks{StatedLinks: list.Checks.StatedLinks} // an undo plans its Medications for every list
	}
	for _, change := range list.Changes {
		update.changeBytes = fhir.AddEntryBytes(update.changeBytes, fhir.FormatFullURL(r.source.Name, change.Name), change.Text)
	}
	if r.recordsListTypes() && chart.IsPatientKey(list.Key) {
		update.listTypes, err = r.listTypes.takeTypes(ctx, chart.ParsePatientID(list.Key))
	}
	return update, err
}

func (b *batch) run(ctx context.Context) error {
	shard, _, err := bulk.ReadState[ledgerShard](ctx, b.store, formatShardKey(b.source.Name, b.shard))
	var undoSteps map[string][]merge.Step
	if err == nil && b.source.IsUndo && b.pass != passCoverage {
		undoSteps, _, err = b.readSteps(ctx, b.shard, shard.UndoLogs)
	}
	if err != nil {
		return err
	}
	for _, list := range b.lists {
		list.ledger, list.startedAt = shard.Ledgers[list.Key], time.Now().UnixMicro()
		list.KeepKnownReferences(list.ledger)
		list.oldConflicts, list.undoSteps = list.ledger.Conflicts, undoSteps[list.Key]
		if b.pass.isDeparture() {
			list.undoSteps = selectAdditions(list.undoSteps, b.undoneRun)
		}
	}
	if err := b.findIntents(ctx); err != nil {
		return err
	}
	if err := b.runForEach(ctx, b.lists, b.prepareList); err != nil {
		return err
	}
	if b.pass == passLinks {
		return b.markSplitCharts(ctx)
	}
	if b.pass == passRemovedPatients {
		b.lists = b.selectRemovedPatients()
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
	if err := b.markSplitCharts(ctx); err != nil {
		return err
	}
	var writes []*listUpdate
	var steps []merge.Step
	ledgers := map[string]merge.Ledger{}
	for _, list := range b.lists {
		if list.needsWrite {
			writes = append(writes, list)
		}
		list.storedLedger = list.result.Ledger
		hasContent := len(list.result.Ledger.Rows) > 0 || list.result.Ledger.HasPatientMerge() ||
			list.result.Ledger.Coverage != list.ledger.Coverage
		hasNewLedger := hasContent && !reflect.DeepEqual(list.result.Ledger, list.ledger)
		if list.needsWrite || list.result.IsAheadOfLedger || hasNewLedger {
			ledgers[list.Key], steps = list.result.Ledger, append(steps, list.result.Steps...)
		}
	}
	if err := b.storeLedgers(ctx, b.shard, ledgers, steps); err != nil {
		return err
	}
	if err := b.writeLists(ctx, writes); err != nil {
		return err
	}
	return b.markIncompleteLists(ctx)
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
	tasks := make([]bulk.Task, len(lists))
	for index, list := range lists {
		tasks[index] = bulk.Task{ValueBytes: list.changeBytes, Run: func(ctx context.Context) error {
			return bulk.DescribeRecordError(list.Key, step(ctx, list))
		}}
	}
	return runAndWait(ctx, b.submit, tasks)
}

func (b *batch) prepareList(ctx context.Context, list *listUpdate) error {
	if b.hasRestoredLists && !b.options.IsDryRun { // A stopped restore or revert may have a write in flight.
		if _, err := b.Records.FenceRecord(ctx, list.Key); err != nil {
			return err
		}
	}
	current, err := b.Records.Read(ctx, list.Key)
	b.listSize.AddSample(len(current.Value))
	list.isUndecryptable = errors.Is(err, records.ErrUndecryptable)
	switch {
	case err != nil && !list.isUndecryptable:
	case b.options.IsDryRun:
		err = b.previewList(ctx, list, current)
	default:
		err = b.mergeList(ctx, list, current)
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
		if !errors.Is(err, records.ErrConflict) && !errors.Is(err, register.ErrUnavailable) {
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
	result := merge.ApplyChanges(merge.Input{
		Source: b.source, Key: list.Key, Version: current.Version, Record: bulk.GetPlaintext(current),
		IsUndecryptable: list.isUndecryptable, Ledger: list.ledger, Changes: list.Changes, UndoSteps: list.undoSteps,
		Complete: list.Complete, Now: list.startedAt, Checks: list.Checks, Snapshot: list.result.Snapshot, IsBlocked: list.isBlocked,
		Coverage: b.selectCoverage(list), HasBoundPatient: list.HasPatient(),
		ListTypes: list.listTypes, IsDeparturePass: b.pass.isDeparture(), IsReassigned: b.bindings.isListReassigned(list.Key),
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
		KeepsRemovedPatient: func() bool {
			isKept, err := b.keepsRemovedPatient(ctx, list.Key)
			lookupErr = cmp.Or(lookupErr, err)
			return isKept
		},
		HasLaterPatient: func(isOpen bool) bool {
			hasLater, err := b.hasLaterPatient(ctx, list.Key, isOpen)
			lookupErr = cmp.Or(lookupErr, err)
			return hasLater
		},
		HasRemovedPatient: func() bool {
			patient, err := b.ReadIfDecryptable(ctx, chart.FormatPatientKey(chart.ParsePatientID(list.Key)))
			lookupErr = cmp.Or(lookupErr, err)
			return !patient.Version.IsZero() && !chart.HasEntries(patient.Value)
		},
		MayBeOtherSourcesList: func() bool {
			if !b.hasOtherSources {
				return false
			}
			isNamed, err := b.isListNamed(ctx, list.Key)
			lookupErr = cmp.Or(lookupErr, err)
			return isNamed
		},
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
	list.lacksListTypes = !list.needsWrite && lacksListTypes(current, list.listTypes)
	return nil
}

// selectCoverage returns merge.Input.Coverage for the current pass.
func (b *batch) selectCoverage(list *listUpdate) *listcoverage.Verdict {
	switch {
	case b.pass.isDeparture(): // The write that removes a patient's entries also ends the coverage.
		return &listcoverage.Verdict{}
	case b.pass == passChanges, b.pass == passCoverage:
		return &list.Coverage
	}
	return nil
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
