package conditional

import (
	"encoding/binary"
	"errors"
	"slices"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file looks for a request in the logs that the activation of ballots has frozen. It sends nothing.

var errFrozenRequest = errors.New("the request may have taken effect before the cluster's upgrade; read the record to find out")

// FrozenRequest is a request of which a copy may have run before the activation of ballots.
type FrozenRequest struct {
	Record   wire.RecordID
	ID       uint64
	Expected wire.Version // the one version that the request may replace, or zero
}

// ListLogIDs returns the registers whose logs may have the request's tag.
func (r FrozenRequest) ListLogIDs() (ids []wire.RecordID) {
	for counter := range uint64(pairCount) {
		if r.Expected.IsZero() || GetSuccessor(r.Expected).Counter%pairCount == counter {
			_, accepted := getPair(wire.Version{Counter: counter})
			ids = append(ids, accepted.getID(r.Record))
		}
	}
	return ids
}

// FindInLog reports whether accepted, a read of one of those registers, proves that a copy has taken effect. version
// is then that copy's, or zero if the log does not name it. An error means that a copy may have taken effect.
func (r FrozenRequest) FindInLog(accepted register.ReadResult) (version wire.Version, isFound bool, err error) {
	if accepted.Version.IsZero() {
		return version, false, nil
	}
	log, err := decodeWinnerLog(accepted.Value)
	if err != nil {
		return version, false, err
	}
	isComplete := true
	if r.Expected.IsZero() {
		isFound = slices.Contains(log.winners, proposalID(binary.BigEndian.AppendUint64(nil, r.ID)))
	} else {
		version, isFound, isComplete = r.findInSlot(log)
	}
	// Only a marker shows that the log is decided. A recovery may have dropped the record's version since.
	isDecided := getBallot(accepted.Version) == markerBallot && accepted.Generation == 0
	if (isFound && !isDecided) || (!isFound && !isComplete) {
		return wire.Version{}, false, errFrozenRequest
	}
	return version, isFound, nil
}

// findInSlot also reports whether log has every entry that the slot after Expected ever had.
func (r FrozenRequest) findInSlot(log winnerLog) (version wire.Version, isFound, isComplete bool) {
	slot := GetSuccessor(r.Expected)
	if winners := log.listTagged(r.ID, slot, addSlots(slot, 1)); len(winners) > 0 {
		copy(slot.Digest[:], winners[0].id[:])
		return slot, true, true
	}
	hasSlotEntries := log.hasEntriesSince(slot, getProposalID(r.Expected)) && !log.hasGapSince(slot)
	return version, false, log.slot.Less(slot) || hasSlotEntries
}
