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

// giveUpRegisters activates ids with their highest versions that are known to be stable. The record has been
// written before, so its request table already says that the outcome of every earlier request is unknown.
func (s *settlement) giveUpRegisters(ids []wire.RecordID) error {
	for _, id := range ids {
		c := getCopies(s.pages, id)
		var stable remote.Copy
		for _, version := range findVouchedVersions(c, s.Vouch) {
			if s.isKnownStable(c, version) {
				stable, _ = s.fetchCopy(c, id, version)
			}
		}
		if err := s.storeAndActivate(id, stable); err != nil {
			return err
		}
	}
	return nil
}
