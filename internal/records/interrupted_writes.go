package records

import (
	"context"

	"pickett.example/maskstore/internal/protocol/proposer"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file lets import and restore deal with the writes of an interrupted run.

// FenceRecord returns the record's version after an empty ballot, which keeps its value.
// Every write that was sent before the call has then taken effect, or never will.
func (s *Store) FenceRecord(ctx context.Context, key string) (wire.Version, error) {
	return s.FenceRecordByID(ctx, s.keyring.GetRecordID(key))
}

// FenceRecordByID is FenceRecord for a caller that does not know the key.
func (s *Store) FenceRecordByID(ctx context.Context, id wire.RecordID) (wire.Version, error) {
	return s.fenceRecord(ctx, id, nil)
}

// FenceSkippedRecord is FenceRecord for a record whose value a restore keeps. That value may contain the effects
// of requests, the Record.Requests of the backup, so none of those takes effect afterwards.
func (s *Store) FenceSkippedRecord(ctx context.Context, key string, requests []requesttable.Request) (wire.Version, error) {
	return s.fenceRecord(ctx, s.keyring.GetRecordID(key), requests)
}

func (s *Store) fenceRecord(ctx context.Context, id wire.RecordID, requests []requesttable.Request) (wire.Version, error) {
	env, cancel := s.newEnvironment(ctx)
	defer cancel()
	if err := env.requireBallots(id); err != nil {
		return wire.Version{}, err
	}
	fenced, err := proposer.FenceRecord(env, id, requests...)
	return fenced.Version.ETag(), err
}

// IsSlotUnused returns true only if no read that ended before the call returned a conditional write's version in slot.
// It shows that even after unconditional writes have replaced the record.
func (s *Store) IsSlotUnused(ctx context.Context, key string, slot wire.Version) (bool, error) {
	env, cancel := s.newEnvironment(ctx)
	defer cancel()
	id := s.keyring.GetRecordID(key)
	current, err := env.Read(id, register.ReadOptions{NeedsTable: true, OmitsValue: true})
	if err != nil {
		return false, err
	}
	table, _ := requesttable.DecodeValidTable(current.Table, current.Version.Position(), current.Epoch)
	// The table knows nothing of the writes from before the activation of ballots.
	return s.coordinator.Map().BallotEpoch == 1 && table.LastConditional.Less(slot.Position()), nil
}
