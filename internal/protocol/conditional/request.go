package conditional

import (
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// FindRequest returns the version that a call of UpdateForRequest with requestID, by any client, has stored as the
// successor of base. The result has only the start of its digest. It is zero if no such call has taken effect, and
// if base is replaced then none ever will. An error wraps register.ErrOutcomeUnknown.
func FindRequest(env Environment, record wire.RecordID, base wire.Version, requestID uint64) (wire.Version, error) {
	winner, err := findTaggedWinner(&generationEnvironment{Environment: env}, record, base, requestID)
	if err != nil {
		return wire.Version{}, outcomeError{register.ErrOutcomeUnknown, err}
	}
	return winner, nil
}

func findTaggedWinner(env Environment, record wire.RecordID, base wire.Version, id uint64) (wire.Version, error) {
	slot := GetSuccessor(base)
	current, err := env.Read(record, register.ReadOptions{})
	isInvented := slot.Sequence == 0 || slot == getChainEnd(slot)
	if err == nil && current.Generation != 0 && current.Version != base && current.Version.Less(slot) {
		return wire.Version{}, errWinnerUnknown // A recovery has lost base, and a restore may have brought back its successor's value.
	}
	if err != nil || isInvented || current.Version.Less(slot) {
		return wire.Version{}, err
	}
	var log winnerLog
	if isSameChain(GetSuccessor(current.Version), slot) {
		// The record is stable at slot, so every later log has the entry of slot, unless a recovery has lost it.
		if _, log, err = newObserver(env, record, slot).readAccepted(); err == nil && log.slot.Less(slot) {
			err = errWinnerUnknown
		}
	} else {
		log, err = waitForClosedChain(env, record, slot)
	}
	if err != nil {
		return wire.Version{}, err
	}
	if winners := log.listTagged(id, slot, addSlots(slot, 1)); len(winners) > 0 {
		copy(slot.Digest[:], winners[0].id[:])
		return slot, nil
	}
	if log.hasGapSince(slot) || current.Generation != 0 && log.lacksWinner(base) {
		return wire.Version{}, errWinnerUnknown
	}
	// If a conditional write stored base, its entry directly precedes those of slot.
	if !log.hasEntriesSince(slot, getProposalID(base)) {
		return wire.Version{}, errWinnerUnknown
	}
	return wire.Version{}, nil
}
