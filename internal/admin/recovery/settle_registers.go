package recovery

import (
	"errors"
	"slices"

	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
)

// This file is the part of SettleIDs that applies only under a map without ballots.

// settleWithRegisters returns the record and its auxiliary registers to service.
func (s *settlement) settleWithRegisters() (wire.Version, error) {
	undecided, err := s.findUndecidedRegisters()
	if err != nil {
		return wire.Version{}, err
	}
	// Only a listing from before the vote can show that a register is ahead of the record.
	earlierPages := s.pages
	current, err := s.decideByVote(s.record)
	version := current.Version
	promise, accepted := conditional.GetPairIDs(s.record, version)
	isInPair := func(id wire.RecordID) bool { return id == promise || id == accepted }
	// A recovery from lost disks can keep a later slot on either register of the pair, and drop it on the other.
	isAhead := func(id wire.RecordID) bool {
		return conditional.IsAheadOf(s.findHighestVouched(getCopies(earlierPages, id)), version)
	}
	isOutOfReach := func(id wire.RecordID) bool {
		return conditional.IsInLaterChain(s.findHighestVouched(getCopies(earlierPages, id)), version)
	}
	switch {
	case err != nil && !errors.Is(err, scan.ErrUndecided):
	case err == nil && s.wasInterrupted():
		version, err = s.rewriteWithProposals(current)
	case err != nil, isOutOfReach(promise), isOutOfReach(accepted), slices.ContainsFunc(undecided, isOutOfReach):
		version, err = s.writeChoice(s.newDispute(s.fetchCandidates(s.record)))
	case slices.ContainsFunc(undecided, isInPair), isAhead(promise), isAhead(accepted):
		version, err = s.continueChain(current)
		undecided = slices.DeleteFunc(undecided, isInPair)
	}
	if err != nil {
		return version, err
	}
	return version, s.fenceRegisters(undecided, version)
}

// rewriteWithProposals follows an interrupted run, and replaces current although a vote has decided it.
// That run's choice may be on silent members, and would otherwise replace the next writes of clients.
func (s *settlement) rewriteWithProposals(current remote.Copy) (wire.Version, error) {
	_, accepted := conditional.GetPairIDs(s.record, current.Version)
	dispute := s.newChainDispute(current, s.fetchCandidates(accepted))
	dispute.KeepsValue = !slices.ContainsFunc(dispute.Candidates, func(c StoredCandidate) bool { return c.Version != current.Version })
	return s.writeChoice(dispute)
}

// fenceRegisters closes the slots of earlier chains on ids, none of which has a slot of the chain of current.
func (s *settlement) fenceRegisters(ids []wire.RecordID, current wire.Version) error {
	for _, id := range ids {
		if err := s.storeFence(id, conditional.NewFence(s.record, id, max(current.Counter, 1))); err != nil {
			return err
		}
	}
	return nil
}

func (s *settlement) storeFence(id wire.RecordID, fence register.WriteOptions) error {
	return s.storeAndActivate(id, remote.Copy{Version: fence.Version, Value: fence.Value})
}

// continueChain moves the record past the slot that follows current, whose winner no vote can establish.
//
// The new version is a far later slot of the same chain. Every blind write is below current or above that slot, so
// it replaces none. The fence on the promise register stops the conditional writes before the value is read.
func (s *settlement) continueChain(current remote.Copy) (wire.Version, error) {
	promise, accepted := conditional.GetPairIDs(s.record, current.Version)
	slot := conditional.GetSuccessor(current.Version)
	// The generation puts the slot above that of an earlier settlement, which only silent members may hold.
	slot.Sequence = max(addSaturated(slot.Sequence, counterMargin), s.getGenerationNumber())
	if err := s.requireSuspension(s.newChainDispute(current, s.fetchCandidates(accepted)), slot); err != nil {
		return slot, err
	}
	err := s.storeFence(promise, conditional.NewChainFence(s.record, promise, slot, register.WriteOptions{}))
	if err != nil {
		return slot, err
	}
	return s.writeSlot(accepted, slot)
}

// writeSlot writes the record in slot, which is fenced on the promise register.
func (s *settlement) writeSlot(accepted wire.RecordID, slot wire.Version) (wire.Version, error) {
	// A decided value leaves the accepted register only after it has reached the record, so the record is read last.
	var logs []StoredCandidate
	switch log, err := s.decideByVote(accepted); {
	case errors.Is(err, scan.ErrUndecided):
		logs = s.fetchCandidates(accepted)
	case err != nil:
		return slot, err
	default:
		logs = []StoredCandidate{s.newVotedCandidate(accepted, log)}
	}
	current, err := s.decideByVote(s.record)
	if err != nil {
		return slot, err
	}
	if !current.Version.Less(slot) {
		return s.rewriteWithProposals(current) // An agent has completed a blind write.
	}
	dispute := s.newChainDispute(current, logs)
	var proposal register.WriteOptions // The fence keeps it, in case this run ends before the record's write.
	for _, candidate := range dispute.Candidates {
		if candidate.IsVouched && candidate.Version != current.Version {
			proposal = register.WriteOptions{Version: candidate.Version, Value: candidate.Value}
		}
	}
	// The fence comes first, because a proposer takes an entry for a winner once the chain has continued after it.
	if err := s.storeFence(accepted, conditional.NewChainFence(s.record, accepted, slot, proposal)); err != nil {
		return slot, err
	}
	return s.storeChoice(dispute, slot)
}

// newChainDispute offers the values that logs, the accepted register's candidates, propose as the successor of
// current. It offers current too, unless a proposal is vouched: that one may be decided, and its writer may return.
// After a recovery that may have lost writes it always offers current, because a vouched proposal may have lost its slot.
func (s *settlement) newChainDispute(current remote.Copy, logs []StoredCandidate) Dispute {
	dispute := s.newDispute(nil)
	dispute.IsValueKnown, dispute.Current = true, current.Version
	isVouched := false
	for _, candidate := range logs {
		proposal, isFound := conditional.FindProposal(candidate.Value, current.Version)
		if !isFound {
			continue
		}
		// Several ballots may have proposed one value. The vouched one is the last.
		dispute.Candidates = slices.DeleteFunc(
			dispute.Candidates,
			func(c StoredCandidate) bool { return c.Version == proposal.Version },
		)
		candidate.Version, candidate.Value, candidate.CommitterIDs = proposal.Version, proposal.Value, nil
		dispute.Candidates = append(dispute.Candidates, candidate)
		if isVouched = candidate.IsVouched; isVouched {
			break
		}
	}
	if !current.Version.IsZero() && (!isVouched || s.clusterMap.Recovery.RecoveredEpoch != 0) {
		dispute.Candidates = append(dispute.Candidates, s.newVotedCandidate(s.record, current))
	}
	return dispute
}
