package conditional

import (
	"encoding/binary"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file keeps a log from proving anything about the entries that a recovery has lost.

// GapRequestID has the tag which says that the log may lack a former winner of the tag's slot, or of an earlier one.
// A restore writes with it, because the value of such a winner may be in the backup.
const GapRequestID = 0x9e37_79b9_7f4a_7c15

// addGapTag returns l with that tag for the slot before next, if l lacks the entry of that slot.
func (l winnerLog) addGapTag(next wire.Version) winnerLog {
	previous := getSlot(next)
	if previous.Sequence--; previous.Sequence > 0 && l.slot != previous && !l.beginsAtChainFence(previous) {
		l.winners = append(l.winners, getTag(previous, GapRequestID))
	}
	return l
}

// beginsAtChainFence reports whether l has every entry since a chain fence in slot, which has no entry itself.
func (l winnerLog) beginsAtChainFence(slot wire.Version) bool {
	return l.droppedCount == slot.Sequence && len(l.winners) < maxWinnerCount
}

// hasGapSince reports whether l has that tag for slot, or for a later slot of its chain.
func (l winnerLog) hasGapSince(slot wire.Version) bool {
	const maxSlotDistance = 1 << 32 // keeps a digest from passing for a tag
	first := getTag(slot, GapRequestID)
	return slices.ContainsFunc(l.winners, func(entry proposalID) bool {
		return binary.BigEndian.Uint64(entry[:])-binary.BigEndian.Uint64(first[:]) < maxSlotDistance
	})
}

// lacksWinner reports whether version is a conditional write's and has no entry. l may then be of another history of its slots.
func (l winnerLog) lacksWinner(version wire.Version) bool {
	return version.Sequence > 0 && !slices.Contains(l.winners, getProposalID(version)) && !l.beginsAtChainFence(version)
}
