package register

import (
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/sentinel"
)

// This file handles a record's erasure (docs/protocol.md, "Erasures"). Its signature makes it vouched, no version is
// above it, and it has no value. So of the four conditions of a read, it lacks only stability.

// ErrErased means that the administrator has erased the record, which no write changes again.
var ErrErased = sentinel.New("the record is erased, and cannot be written again")

// ErasureVerifier is a cluster.Map.
type ErasureVerifier interface {
	ProvesErasure(record wire.RecordID, version wire.Version) bool
}

// detectErasure sets r.erasure if the highest version in a usable reply is the record's erasure.
func (r *Read) detectErasure(member int, reply *wire.Reply) {
	highest := &reply.Committed
	if count := len(reply.Versions); count > 0 && isBelow(highest, &reply.Versions[count-1]) {
		highest = &reply.Versions[count-1]
	}
	if !highest.IsErasure() || r.erasure != nil || r.group.Erasures == nil {
		return
	}
	if r.group.Erasures.ProvesErasure(r.record, *highest) {
		r.erasure = new(*highest)
	} else {
		r.mismatched.Add(member) // A correct server verifies an erasure before it stores it.
	}
}

// completeErasure replaces the other steps of a read that knows the record's erasure.
func (r *Read) completeErasure() {
	r.emptyBallot.cancelPrepare()
	c := r.getCandidate(r.erasure)
	c.value = []byte{}
	switch {
	case r.isStable(c):
		r.finish(c)
	case r.writeBack != c && r.awaited != 0 && !r.isHedged: // The outstanding replies may show its Commit.
	default:
		r.writeBack = c
		r.sendWriteBack()
	}
}
