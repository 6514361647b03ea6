package acceptor

import (
	"math"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Record names a record, and has the one stored fact on which its promise depends.
type Record struct {
	ID              wire.RecordID
	CommittedBallot wire.RecordBallot
}

// GetPromise returns the ballot below which the server admits no further version of record.
// It never falls while the partition has a floor.
func (p *Partition) GetPromise(record Record) wire.RecordBallot {
	implied := wire.SelectHigherBallot(p.getFloorBallot(), record.CommittedBallot)
	return wire.SelectHigherBallot(implied, p.promises.Get(record.ID))
}

// GetPromiseInTerm is GetPromise, raised to the partition's term. Every new promise is at least as high.
func (p *Partition) GetPromiseInTerm(record Record) wire.RecordBallot {
	return wire.SelectHigherBallot(p.GetPromise(record), wire.RecordBallot{Term: p.report.Term})
}

// PromiseShared executes a Query of a record without a request table.
// It promises the lowest shared ballot that is at least the current promise, and has at least the round of minimum.
func (p *Partition) PromiseShared(record Record, minimum wire.RecordBallot) (wire.RecordBallot, wire.Status) {
	minimum.Nonce = 0
	return p.promiseNonce(record, minimum, false)
}

// PromiseExclusive executes a Prepare. A repetition gets the same ballot, unless another writer has come between.
//
// With sharesRound, it promises minimum itself if that is higher only by its nonce. The members then agree on the ballot of
// a writer that takes over a turn which another one has had on some of them. It suits only writers that a queue orders.
func (p *Partition) PromiseExclusive(record Record, minimum wire.RecordBallot, sharesRound bool) (wire.RecordBallot, wire.Status) {
	if !minimum.IsExclusive() {
		return wire.RecordBallot{}, wire.StatusInvalid
	}
	return p.promiseNonce(record, minimum, sharesRound)
}

// promiseNonce promises a ballot with the nonce of minimum. A change of the nonce normally takes a new round.
func (p *Partition) promiseNonce(record Record, minimum wire.RecordBallot, sharesRound bool) (wire.RecordBallot, wire.Status) {
	if !p.HasFloor() {
		return wire.RecordBallot{}, wire.StatusNoFloor
	}
	promise := p.GetPromiseInTerm(record)
	if promise.Nonce != minimum.Nonce && (!sharesRound || minimum.Less(promise)) {
		if promise.Round == math.MaxUint64 {
			return wire.RecordBallot{}, wire.StatusInvalid
		}
		promise = wire.RecordBallot{Term: promise.Term, Round: promise.Round + 1, Nonce: minimum.Nonce}
	}
	promise = wire.SelectHigherBallot(promise, minimum)
	_, takesMemory := p.promises.Find(record.ID)
	needsMemory := !takesMemory && p.GetPromise(record).Less(promise)
	if needsMemory && p.totals.PromiseCount() >= p.totals.MaxPromiseCount {
		return wire.RecordBallot{}, wire.StatusOverloaded
	}
	p.raisePromise(record, promise)
	return promise, wire.StatusOK
}

// RecordAdmission raises the promise to the ballot of an admitted version, and to highestRound in its term.
// The promise then outlasts a removal of that version. MaxPromiseCount does not apply, because reads wait for Stores.
func (p *Partition) RecordAdmission(record Record, ballot wire.RecordBallot, highestRound uint64) {
	ballot.Round = max(ballot.Round, highestRound)
	p.raisePromise(record, ballot)
}

// RecordCommit frees the memory of the record's promise, if its newly committed ballot has reached that.
func (p *Partition) RecordCommit(record Record) {
	if promise, takesMemory := p.promises.Find(record.ID); takesMemory && !record.CommittedBallot.Less(promise) {
		previousCount := p.promises.Len()
		p.promises.Delete(record.ID)
		p.accountForPromises(previousCount)
	}
}

func (p *Partition) raisePromise(record Record, ballot wire.RecordBallot) {
	if !p.GetPromise(record).Less(ballot) {
		return
	}
	previousCount := p.promises.Len()
	p.promises.Set(record.ID, ballot)
	p.accountForPromises(previousCount)
}
