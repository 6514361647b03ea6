package backup

import (
	"context"
	"errors"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// readInterval makes one of this many records be read in any case, because only reads show a congested link.
const readInterval = 16

// restoreValue is recordRestorer.restoreRecord. While the cluster's records turn out to be absent, it skips most
// reads: the write's own Prepare shows whether a record has a version. See journal/restore-speed.md.
func (s *stateRestorer) restoreValue(ctx context.Context, record bulk.Record, overwrite bool) (Difference, error) {
	if bulk.IsStateKey(record.Key) { // the guard may change its value
		return s.restorer.restoreRecord(ctx, record, overwrite)
	}
	var unconfirmed Difference
	if !s.options.IsDryRun && s.wasAbsent.Load() && s.recordCount.Add(1)%readInterval != 0 {
		created := Difference{Key: record.Key, Reason: ReasonAbsent, IsReplaced: true}
		switch isCreated, err := s.restorer.createRecord(ctx, record, overwrite); {
		case errors.Is(err, register.ErrOutcomeUnknown):
			unconfirmed = created
		case isCreated || err != nil:
			return created, bulk.DescribeRecordError(record.Key, err)
		}
	}
	difference, err := s.restorer.restoreRecord(ctx, record, overwrite)
	s.wasAbsent.Store(difference.Reason == ReasonAbsent)
	return confirmReplacement(unconfirmed, difference), err
}

// createRecord writes record if the cluster has no version of it. After register.ErrOutcomeUnknown,
// or if it returns neither true nor an error, the caller must compare the records.
func (r *recordRestorer) createRecord(ctx context.Context, record bulk.Record, overwrite bool) (isCreated bool, err error) {
	if isReassigned, err := r.guard.IsReassigned(ctx, record.Key, true); isReassigned || err != nil {
		return false, err
	}
	hasUnprovenLists := chart.IsPatientKey(record.Key) && len(r.guard.ListUnprovenLists(record.Key)) > 0
	if hasUnprovenLists || erasure.NeedsPlaceholder(record.Plaintext) {
		return false, nil
	}
	restored := r.newProvenance(record)
	r.applyOverwrite(&restored, overwrite)
	prepareWrite := func() error {
		_, err := r.guard.PrepareWrite(ctx, bulk.RestoredWrite{Record: record.Plaintext, IsReplaced: true, IsOutdated: true})
		return err
	}
	err = r.replaceVersion(ctx, wire.Version{}, records.RestoredValue{
		Plaintext: restored.AttachToSuccessor(record.Plaintext, wire.Version{}), Requests: record.Requests, Guard: prepareWrite,
	})
	hadNoEffect := errors.Is(err, register.ErrUnavailable) || errors.Is(err, records.ErrConflict) || errors.Is(err, register.ErrErased)
	if hadNoEffect && !errors.Is(err, register.ErrOutcomeUnknown) {
		return false, nil
	}
	return err == nil, err
}
