package repair

import (
	"errors"

	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// This file returns the auxiliary registers to service that remain from before the activation of ballots.

// findUndecidedRegisters activates the record's registers that a vote decides, and returns the others.
func (s *settlement) findUndecidedRegisters() (undecided []wire.RecordID, err error) {
	for _, id := range conditional.ListRelatedIDs(s.record) {
		if !s.hasAbstainer(id) {
			continue
		}
		if _, err := s.decideByVote(id); errors.Is(err, errUndecided) {
			undecided = append(undecided, id)
		} else if err != nil {
			return nil, err
		}
	}
	return undecided, nil
}

// fenceFrozenRegisters replaces the versions of ids. The record has just been written as settled,
// so its request table already says that the outcome of every earlier request is unknown.
func (s *settlement) fenceFrozenRegisters(ids []wire.RecordID, settled wire.Version) error {
	for _, id := range ids {
		fence := conditional.NewFence(s.record, id, settled.Counter)
		chosen, err := s.chooseInNewBallot(id, remote.Copy{Version: fence.Version, Value: fence.Value}, replacesAnyVersion)
		if err != nil {
			return err
		}
		if err := s.storeAndActivate(id, chosen); err != nil {
			return err
		}
	}
	return nil
}
