package recovery

import (
	"errors"
	"slices"

	"pickett.example/maskstore/internal/protocol/auxiliary"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/verdict"
)

// This file returns the auxiliary registers to service that remain from before the activation of ballots.

// listRegisterIDs returns the IDs of the record's auxiliary registers, if the cluster may have any.
func (s *settlement) listRegisterIDs() []wire.RecordID {
	if !s.clusterMap.HasFrozenLogs() {
		return nil
	}
	ids := auxiliary.ListRelatedIDs(s.record)
	return ids[:]
}

// findUndecidedRegisters activates the record's registers that a vote decides, and returns the others.
func (s *settlement) findUndecidedRegisters() (undecided []wire.RecordID, err error) {
	for _, id := range s.listRegisterIDs() {
		if !s.hasAbstainer(id) {
			continue
		}
		if _, err := s.decideByVote(id); errors.Is(err, scan.ErrUndecided) {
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
		version, value := auxiliary.NewFence(s.record, id, settled.Counter)
		chosen, err := s.chooseInNewBallot(id, remote.Copy{Version: version, Value: value}, replacesAnyVersion)
		if err != nil {
			return err
		}
		if err := s.storeAndActivate(id, chosen); err != nil {
			return err
		}
	}
	return nil
}

// listLaterSlotHolders returns the servers whose auxiliary registers show that s.record had a version. Only a write
// above those slots settles it: as an absent record it would start again below them.
func (s *settlement) listLaterSlotHolders() (holderIDs []string) {
	for _, id := range s.listRegisterIDs() {
		c := getCopies(s.pages, id)
		isAhead := func(version wire.Version) bool {
			return auxiliary.GetRecordID(id, version) == s.record && auxiliary.ProvesRecordWritten(version)
		}
		holderIDs = mergeIDs(holderIDs, s.selectIDs(func(index int) bool { return slices.ContainsFunc(verdict.ListVersions(c[index], 1), isAhead) }))
	}
	return holderIDs
}

// replacesAnyVersion is the AdoptionRule of a fence.
func replacesAnyVersion(verdict.PromisedPages, wire.Version) bool { return true }
