package records

import (
	"context"

	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file inspects the proposals in auxiliary registers. The activation of ballots drops them all.

// IsSlotPromised reports whether a conditional write may have proposed a value for slot. See conditional.IsSlotPromised.
func (s *Store) IsSlotPromised(ctx context.Context, key string, slot wire.Version) (bool, error) {
	env, cancel := s.newEnvironment(ctx)
	defer cancel()
	return conditional.IsSlotPromised(env, s.keyring.GetRecordID(key), slot)
}

// ReadOpenProposal returns the zero Record if the version current has no open proposal. See conditional.ReadOpenProposal.
func (s *Store) ReadOpenProposal(ctx context.Context, key string, current wire.Version) (Record, error) {
	if s.coordinator.Map().UsesBallots() {
		return Record{}, nil
	}
	env, cancel := s.newEnvironment(ctx)
	defer cancel()
	id := s.keyring.GetRecordID(key)
	result, err := conditional.ReadOpenProposal(env, id, current)
	if err != nil {
		return Record{}, err
	}
	return s.openRecord(ctx, id, key, result, nil)
}

// FirstWrite describes a conditional write that may create a record.
type FirstWrite struct {
	IsPromised bool // see conditional.IsSlotPromised
	RecordID   wire.RecordID
	Key        string // empty unless a proposed value is readable
}

// ReadFirstWrite inspects the first slot of the record to which registerID belongs.
func (s *Store) ReadFirstWrite(ctx context.Context, registerID wire.RecordID) (write FirstWrite, err error) {
	if s.coordinator.Map().UsesBallots() {
		return write, nil
	}
	env, cancel := s.newEnvironment(ctx)
	defer cancel()
	result, err := env.Read(registerID, register.ReadOptions{IsRegular: true})
	if err != nil || !conditional.IsAuxiliary(result.Version) {
		return write, err
	}
	write.RecordID = conditional.GetRecordID(registerID, result.Version)
	if write.IsPromised, err = conditional.IsSlotPromised(env, write.RecordID, conditional.GetSuccessor(wire.Version{})); !write.IsPromised {
		return write, err
	}
	if result, err = conditional.ReadOpenProposal(env, write.RecordID, wire.Version{}); err != nil {
		return write, err
	}
	proposal, err := s.openRecord(ctx, write.RecordID, "", result, nil)
	write.Key = proposal.Key
	return write, err
}
