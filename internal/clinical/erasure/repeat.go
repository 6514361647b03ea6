package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/storage"
)

// This file repeats erasures, and lists them.

// NeedsOperator reports whether err only names what an operator has to do after a finished repetition or restore.
func NeedsOperator(err error) bool {
	return errors.Is(err, ErrOutdatedLog) || errors.Is(err, ErrPossiblyFailedWrite) || errors.Is(err, ErrUnloggedErasure) ||
		errors.Is(err, ErrUnorderedErasure) || errors.Is(err, ErrUnappliedRecords) || errors.Is(err, ErrOutdatedArchives) ||
		errors.Is(err, ErrBackupLacksErasures) || errors.Is(err, ErrReplacedValue) || errors.Is(err, errArchiveUpdate)
}

// errArchiveUpdate prolongs no suspension, because clients refuse an outdated archive's values of erased keys.
var errArchiveUpdate = errors.New(`an outdated archive was not updated; start every repair agent, and run "maskstore erase repeat"`)

// RepeatErasures erases what a restore or a recovery has brought back: the erased charts in import's own records, and
// each value that is older than its tombstone. It keeps what clients have written since. It also updates every outdated archive.
// An error that satisfies NeedsOperator, and names only suspended keys, follows all of that.
func (e *Eraser) RepeatErasures(ctx context.Context) error {
	kept, err := e.repeatErasures(ctx, true)
	if err != nil && !errors.Is(err, errArchiveUpdate) {
		return err
	}
	kept.belowTombstone = slices.DeleteFunc(kept.belowTombstone, e.isServed)
	kept.blindWrites = slices.DeleteFunc(kept.blindWrites, e.isServed)
	kept.unlogged = slices.DeleteFunc(kept.unlogged, e.isServed)
	kept.replaced = slices.DeleteFunc(kept.replaced, e.isServed)
	return errors.Join(e.checkKeptKeys(kept), err)
}

// deferSilentArchives returns a copy of e that only logs the keys that the archives have to erase, if an agent is silent
// during the suspension of a new cluster in which no erasure has finished. Clients refuse the archived values of an
// unfinished erasure, and its end changes the digest. Any other repetition changes no digest, so it needs every archive.
func (e *Eraser) deferSilentArchives(ctx context.Context, log erasureLog) *Eraser {
	isNewCluster := e.Store != nil && !e.wasRecovered() && e.Store.Map().Recovery.CountSuspendedPartitions() > 0
	if !isNewCluster || !log.Erasures.Select(bulk.Erasure.IsFinished).IsEmpty() || e.beginArchiveUpdate(ctx, log.Erasures).err == nil {
		return e
	}
	deferring := *e
	deferring.defersArchives = true
	return &deferring
}

// repeatErasures waits for the archives only to erase pending keys, unless updatesArchives.
func (e *Eraser) repeatErasures(ctx context.Context, updatesArchives bool) (kept keptKeys, err error) {
	log, unlock, err := e.lockLog(ctx)
	defer unlock()
	if err != nil {
		return kept, err
	}
	if log.Erasures, err = log.shareErasures(ctx, e.newStore(), bulk.Erasures{}); err != nil || log.Erasures.IsEmpty() {
		return kept, err
	}
	e = e.deferSilentArchives(ctx, log)
	deleteStaleRecords := func(state bulk.ErasedState) (err error) {
		if err := e.addUnfinishedFormerLists(ctx, &log, state); err != nil {
			return err
		}
		if err := e.repeatFinalErasures(ctx, &log); err != nil {
			return err
		}
		if err := e.addRecoveredStateKeys(ctx, &log); err != nil {
			return err
		}
		var staleKeys []string
		if staleKeys, kept, err = e.findStaleKeys(ctx, &log); err != nil {
			return err
		}
		if kept.unlogged, err = e.findUnloggedValues(ctx, log, staleKeys); err != nil {
			return err
		}
		return e.repeatTombstones(ctx, &log, staleKeys)
	}
	_, err = e.destroyData(ctx, &log, log.Erasures, deleteStaleRecords, true)
	err = cmp.Or(err, e.markErasedPatients(ctx, log.Erasures.Select(bulk.Erasure.IsFinished)))
	if err != nil || e.defersArchives || !updatesArchives {
		return kept, err
	}
	if err := e.updateOutdatedArchives(ctx, log); err != nil {
		return kept, fmt.Errorf("%w: %w", errArchiveUpdate, err)
	}
	return kept, nil
}

// UpdateArchives applies the finished erasures to the outdated archives, and then returns the result of CheckArchives.
// It changes only the list of erasures, and the records whose signed tombstones were lost.
func (e *Eraser) UpdateArchives(ctx context.Context) error {
	log, unlock, err := e.lockLog(ctx)
	defer unlock()
	if err == nil {
		err = e.replaceDamagedList(records.WithSuspendedPartitions(ctx), log) // No suspension can end without the list.
	}
	if err == nil && e.Store != nil && !e.isServed(bulk.ErasuresKey) {
		err = fmt.Errorf("the list of erasures is intact now, but no archive was updated: %w", cluster.ErrAwaitsRestore)
	}
	if err == nil {
		log.Erasures, err = log.shareErasures(ctx, e.newStore(), bulk.Erasures{})
	}
	if err == nil {
		err = cmp.Or(e.repeatFinalErasures(ctx, &log), e.adoptUnloggedErasures(ctx, &log))
	}
	if err == nil {
		_, _, err = e.findStaleKeys(ctx, &log) // It dates the tombstones of release 0.6.0.
		err = cmp.Or(err, e.saveLog(log))
	}
	if err == nil {
		err = e.markErasedPatients(ctx, log.Erasures.Select(bulk.Erasure.IsFinished))
	}
	// An unfinished erasure may have yet to write its pending keys, and only its repetition does that.
	if err == nil && len(log.PendingKeys) > 0 && log.Erasures.SelectUnfinished().IsEmpty() {
		_, err = e.erasePendingKeys(ctx, &log, bulk.Erasures{})
	}
	if err == nil {
		err = e.updateOutdatedArchives(ctx, log)
	}
	if err != nil {
		return err
	}
	return e.CheckArchives(ctx)
}

// updateOutdatedArchives fails for a silent agent only if another one is outdated.
func (e *Eraser) updateOutdatedArchives(ctx context.Context, log erasureLog) error {
	update := e.beginArchiveUpdate(ctx, log.Erasures)
	if len(e.listOutdatedAgents(update)) == 0 {
		return nil
	}
	return e.finishArchiveUpdate(ctx, log, update, log.Erasures)
}

// replaceDamagedList replaces the cluster's list with that of log if it cannot be decoded.
func (e *Eraser) replaceDamagedList(ctx context.Context, log erasureLog) error {
	return e.visitRecords(ctx, []string{bulk.ErasuresKey}, func(ctx context.Context, key string, current records.Record) error {
		if !isUndecryptable(current) && bulk.IsDecodable[bulk.Erasures](current.Plaintext) {
			return nil
		}
		value, err := bulk.EncodeState(&log.Erasures)
		if err == nil {
			_, err = e.Records.Replace(ctx, current.Version, envelope.Plaintext{Key: key, Writer: e.Identity.ID, Value: value})
		}
		return err
	})
}

// RepeatAfterRecovery is RepeatErasures, unless the log is empty and the cluster's list is empty or unreadable, because it may await settle.
func (e *Eraser) RepeatAfterRecovery(ctx context.Context) error {
	kept, err := e.repeatLoggedErasures(ctx, true)
	if err != nil && !errors.Is(err, errArchiveUpdate) {
		return err
	}
	return errors.Join(e.checkKeptKeys(kept), err)
}

// RepeatBeforeResumption is RepeatAfterRecovery for suspended partitions.
// The next repetition reports the kept values, and updates the outdated archives.
func (e *Eraser) RepeatBeforeResumption(ctx context.Context) error {
	_, err := e.repeatLoggedErasures(records.WithSuspendedPartitions(ctx), false)
	return err
}

func (e *Eraser) repeatLoggedErasures(ctx context.Context, updatesArchives bool) (kept keptKeys, err error) {
	log, err := e.loadLog()
	if err == nil && (!log.Erasures.IsEmpty() || e.hasListedErasures(ctx)) {
		kept, err = e.repeatErasures(ctx, updatesArchives)
	}
	if err != nil && !errors.Is(err, errArchiveUpdate) {
		return kept, fmt.Errorf("the partitions are recovered, but erased values may have returned; "+
			"settle the undecided records, start every repair agent, and run the command again: %w", err)
	}
	return kept, err
}

// Status describes the erasure of one key or patient.
type Status struct {
	Key       string    `json:"key,omitempty"`
	PatientID string    `json:"patient,omitempty"`
	StartedAt time.Time `json:"started"`
	// FinishedAt and Deadline are zero if the erasure must be repeated.
	FinishedAt time.Time `json:"finished,omitzero"`
	// Deadline is when every correct server that runs has removed the erased values from its files.
	Deadline time.Time `json:"deadline,omitzero"`
}

// ListStatuses returns the erasures of the log and the cluster, oldest first.
func (e *Eraser) ListStatuses(ctx context.Context) ([]Status, error) {
	if e.LogPath == "" {
		return nil, ErrNeedsAdministrator
	}
	log, err := e.loadLog()
	if err != nil {
		return nil, err
	}
	erasures, err := e.newStore().ReadErasures(ctx)
	erasures = erasures.Merge(log.Erasures)
	statuses := []Status{}
	addStatus := func(status Status, erasure bulk.Erasure) {
		status.StartedAt = time.UnixMicro(erasure.StartedAt).UTC()
		if erasure.IsFinished() {
			status.FinishedAt = time.UnixMicro(erasure.FinishedAt).UTC()
			status.Deadline = status.FinishedAt.Add(storage.PurgeDeadline)
		}
		statuses = append(statuses, status)
	}
	for key, erasure := range erasures.Keys {
		addStatus(Status{Key: key}, erasure)
	}
	for patientID, erasure := range erasures.Patients {
		addStatus(Status{PatientID: patientID}, erasure)
	}
	slices.SortFunc(statuses, func(a, b Status) int {
		return cmp.Or(a.StartedAt.Compare(b.StartedAt), cmp.Compare(a.Key, b.Key), cmp.Compare(a.PatientID, b.PatientID))
	})
	return statuses, err
}

// CheckFinished returns an error if one of statuses is unfinished.
func CheckFinished(statuses []Status) error {
	if slices.ContainsFunc(statuses, func(status Status) bool { return status.FinishedAt.IsZero() }) {
		return errors.New("an erasure is unfinished; run it again")
	}
	return nil
}
