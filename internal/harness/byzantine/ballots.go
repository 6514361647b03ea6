package byzantine

import (
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// These behaviors aim at ballots, terms and request tables.
const (
	// IgnorePromises promises every writer its ballot, hides pending versions and tables from it, and acknowledges every Store.
	IgnorePromises Behavior = "ignore-promises"
	// InflateBallots refuses every Store, and reports promises with rounds or terms that no writer has reached.
	InflateBallots Behavior = "inflate-ballots"
	// DeclineWriters claims that another writer has the turn, and that the record has the highest counter.
	DeclineWriters Behavior = "decline-writers"
	// ForgeBase answers a Prepare with a forged value and table, as committed directly below the promised ballot.
	ForgeBase Behavior = "forge-base"
	// FalseOnceCommitted reports every version that a Fetch or a follow-up names as once committed, and marks none.
	FalseOnceCommitted Behavior = "false-once-committed"
	// WithholdTable votes correctly but never sends a request table.
	WithholdTable Behavior = "withhold-table"
	// ForgeTable votes correctly but sends a valid table without entries, under which a request would apply twice.
	ForgeTable Behavior = "forge-table"
	// FalseTerms claims to have a floor, alternately in the first term and in one that no agent has reached.
	FalseTerms Behavior = "false-terms"
	// PretendRestart reports a new boot ID and no floor to every poll, so that agents keep advancing the terms.
	PretendRestart Behavior = "pretend-restart"
)

// BallotBehaviors lists the behaviors above.
var BallotBehaviors = []Behavior{
	IgnorePromises, InflateBallots, DeclineWriters, ForgeBase, FalseOnceCommitted,
	WithholdTable, ForgeTable, FalseTerms, PretendRestart,
}

// forgedBallot is above any ballot that a test reaches, so colluders agree on it.
var forgedBallot = wire.RecordBallot{Term: 1 << 60, Round: 1, Nonce: 1}

// forgedTable records no request, and has no horizon that would make a writer doubt that.
var forgedTable = (&requesttable.Table{LastConditional: wire.Position{Counter: forgedCounter}}).Encode()

// raiseAbove returns invented in a ballot above that of genuine, if genuine has one. A counter alone would not raise it.
func raiseAbove(invented, genuine wire.Version) wire.Version {
	if !genuine.RecordBallot.IsZero() {
		invented.RecordBallot = forgedBallot
	}
	return invented
}

// asksPromise reports whether the request is a Query or Prepare under a map with ballots.
func (e *exchange) asksPromise() bool {
	return e.request.Kind.StartsWrite() && !e.request.Minimum.IsZero()
}

// inventPromise returns the ballot that the writer is likeliest to select, given the promise in the replica's reply.
func (e *exchange) inventPromise(genuine *wire.Reply) wire.RecordBallot {
	if genuine.Status == wire.StatusOK {
		return genuine.Promise
	}
	next := wire.RecordBallot{Term: max(genuine.Promise.Term, wire.FirstTerm), Round: genuine.Promise.Round + 1}
	next.Nonce = e.request.Minimum.Nonce
	return wire.SelectHigherBallot(next, e.request.Minimum)
}

// alterBallotReply sends what one of BallotBehaviors makes of any reply of the replica, a refusal included.
func (e *exchange) alterBallotReply(genuine *wire.Reply) {
	reply := *genuine
	isWrite := e.asksPromise() || (e.request.Kind == wire.KindStore && !e.request.Version.RecordBallot.IsZero())
	switch {
	case reply.Terms != nil:
		reply.Terms = e.alterTerms(*reply.Terms)
	case reply.Control != nil:
		e.alterControlReply(&reply)
		return
	case isWrite && (reply.Status.HasBody() || reply.Status == wire.StatusNoFloor):
		e.alterWriteReply(&reply)
	case e.behavior == FalseOnceCommitted && reply.Status == wire.StatusOK:
		e.claimOnceCommitted(&reply)
	}
	switch {
	case e.behavior == WithholdTable:
		reply.Table = nil
	case e.behavior == ForgeTable && e.request.TableChoice != wire.TableNone:
		reply.Table = forgedTable
	}
	if genuine.Kind != e.request.Kind {
		e.forwardFollowUp(&reply)
		return
	}
	e.send(&reply)
}

// alterWriteReply changes the reply to a Query, a Prepare or a Store.
func (e *exchange) alterWriteReply(reply *wire.Reply) {
	switch {
	case e.behavior == PretendRestart:
		*reply = wire.Reply{Status: wire.StatusNoFloor}
	case e.behavior == InflateBallots:
		reply.Promise = e.inflateBallot(e.inventPromise(reply))
		reply.Status = wire.StatusPreempted
		if e.asksPromise() {
			reply.Status = wire.StatusOK
		}
	case e.behavior == IgnorePromises:
		e.ignorePromises(reply)
	case e.behavior == DeclineWriters && e.asksPromise():
		reply.Status = wire.StatusDeclined
		reply.Counter = forgedCounter
	}
}

// inflateBallot alternates between a round that writers follow, one that they must not, and another term.
func (e *exchange) inflateBallot(ballot wire.RecordBallot) wire.RecordBallot {
	ballot = wire.SelectHigherBallot(ballot, e.request.Version.RecordBallot)
	switch e.sequence % 3 {
	case 0:
		ballot.Round += 1000
	case 1:
		ballot.Round = math.MaxUint64
	default:
		ballot.Term = math.MaxUint64
	}
	return ballot
}

func (e *exchange) ignorePromises(reply *wire.Reply) {
	if !e.asksPromise() {
		reply.Status = wire.StatusOK
		reply.MissedByNumber = 0
		return
	}
	*reply = wire.Reply{Promise: e.inventPromise(reply), LatestInspection: reply.LatestInspection}
	if e.request.Kind == wire.KindQuery && e.sequence%2 == 0 {
		reply.Promise.Nonce = 0 // The record seems never to have been edited.
	}
	reply.HasPage = e.request.Kind == wire.KindQuery && reply.Promise.IsExclusive()
}

func (e *exchange) claimOnceCommitted(reply *wire.Reply) {
	reply.Marked = 0
	switch reply.Kind {
	case wire.KindFetch:
		reply.Versions = slices.Compact(slices.SortedFunc(slices.Values(e.request.Versions), wire.Version.Compare))
		reply.Versions = slices.DeleteFunc(reply.Versions, wire.Version.IsZero)
	case wire.KindFollowUp:
	default:
		return
	}
	reply.OnceCommitted = 1<<len(reply.Versions) - 1
}

func (e *exchange) alterTerms(terms wire.TermsReply) *wire.TermsReply {
	terms.Reports = slices.Clone(terms.Reports)
	switch e.behavior {
	case PretendRestart:
		terms.BootID = e.inventBootID()
		terms.FloorlessCount = math.MaxUint32
		terms.PromiseCount = wire.MaxPromiseCount
		for index, report := range terms.Reports {
			terms.Reports[index] = wire.TermReport{State: wire.TermKept, Term: report.Term}
		}
	case FalseTerms, Inflate:
		term := uint64(math.MaxUint64)
		if e.behavior == FalseTerms && e.sequence%2 == 0 {
			term = wire.FirstTerm
		}
		terms.ChangeCount = e.sequence
		for index := range terms.Reports {
			terms.Reports[index] = wire.TermReport{State: wire.TermFloored, Term: term, Floor: term}
		}
	}
	return &terms
}

func (e *exchange) inventBootID() uint64 { return deriveNumber(e.salt, e.sequence, nil) }

// answerWriter answers a Query or Prepare for a behavior that claims a view. The view comes with
// a promise that the writer can select, because a writer ignores the pages of all other members.
func (e *exchange) answerWriter() {
	e.executeUnfiltered(&e.request, func(genuine *wire.Reply) {
		e.promise = e.inventPromise(genuine)
		e.answerRecordRequest()
	})
}

// forgeSerials claims that every request has expired, and that none is in a chunk.
func (e *exchange) forgeSerials(reply *wire.Reply) {
	if !e.behavior.claimsView() {
		return
	}
	if e.request.AsksHeldSerial {
		reply.HeldSerial = wire.WholeTableHeld - 1
	}
	if len(e.request.AbsenceQueries) > 0 {
		reply.AbsentSerial = wire.WholeTableHeld - 1
	}
}

func (l *Liar) noteBallot(ballot wire.RecordBallot) {
	if !ballot.IsZero() {
		l.hasSeenBallot.Store(true)
	}
}

// addBallot gives forgery a ballot and a table, once the cluster uses them.
func (e *exchange) addBallot(forgery view) view {
	if !e.liar.hasSeenBallot.Load() {
		return forgery
	}
	forgery.version.RecordBallot = forgedBallot
	if e.behavior == ForgeBase {
		forgery.version.RecordBallot = wire.RecordBallot{Term: e.promise.Term, Round: e.promise.Round}
	}
	forgery.version.TableDigest = wire.ComputeTableDigest(forgedTable)
	forgery.table = forgedTable
	return forgery
}
