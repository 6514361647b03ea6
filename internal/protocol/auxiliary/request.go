package auxiliary

import (
	"encoding/binary"
	"errors"
	"slices"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

var errUnknownOutcome = errors.New("the request may have taken effect before the cluster's upgrade; read the record to find out")

// Request is a request of which a copy may have run before the activation of ballots.
type Request struct {
	Record   wire.RecordID
	ID       uint64
	Expected wire.Version // the one version that the request may replace, or zero
}

// ListLogIDs returns the registers whose logs may have the request's tag.
func (r Request) ListLogIDs() (ids []wire.RecordID) {
	if !r.Expected.IsZero() {
		return []wire.RecordID{GetLogID(r.Record, r.Expected.NextSlot().Counter)}
	}
	for counter := range uint64(pairCount) {
		ids = append(ids, GetLogID(r.Record, counter))
	}
	return ids
}

// FindInLog reports whether accepted, a read of one of those registers, proves that a copy has taken effect. version
// is then that copy's, or zero if the log does not name it. An error means that a copy may have taken effect.
func (r Request) FindInLog(accepted register.ReadResult) (version wire.Version, isFound bool, err error) {
	if accepted.Version.IsZero() {
		return version, false, nil
	}
	log, err := decodeWinnerLog(accepted.Value)
	if err != nil {
		return version, false, err
	}
	isComplete := true
	if r.Expected.IsZero() {
		isFound = slices.Contains(log.entries, r.ID)
	} else {
		version, isFound, isComplete = r.findInSlot(log)
	}
	// A recovery may have dropped the record's version since the log was decided.
	isFinal := isDecided(accepted.Version) && accepted.Generation == 0
	if (isFound && !isFinal) || (!isFound && !isComplete) {
		return wire.Version{}, false, errUnknownOutcome
	}
	return version, isFound, nil
}

// findInSlot also reports whether log has every entry that the slot after Expected ever had.
func (r Request) findInSlot(log winnerLog) (version wire.Version, isFound, isComplete bool) {
	slot := r.Expected.NextSlot()
	if digestPrefix, isFound := log.findTaggedWinner(slot, r.ID); isFound {
		binary.BigEndian.PutUint64(slot.Digest[:], digestPrefix)
		return slot, true, true
	}
	return version, false, log.getLastSlot().Less(slot) || log.hasEntriesAfter(r.Expected)
}
