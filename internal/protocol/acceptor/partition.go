// Package acceptor holds the rules by which a server promises ballots and admits versions (docs/protocol.md).
// It has no lock, clock or disk. Package replica supplies the stored versions, and makes terms durable.
package acceptor

import (
	"sync/atomic"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/inlinemap"
)

// Totals sums up all partitions of one server. It is safe for concurrent use.
type Totals struct {
	MaxPromiseCount int // see wire.MaxPromiseCount

	promiseCount atomic.Int64
	changeCount  atomic.Uint64
}

// PromiseCount returns the number of promises that take memory.
func (t *Totals) PromiseCount() int { return int(t.promiseCount.Load()) }

// ChangeCount rises whenever the result of any partition's Report changes.
func (t *Totals) ChangeCount() uint64 { return t.changeCount.Load() }

// Partition is the term, the floor and the promises of one partition. Its states change as follows:
//
//	Method     From                To
//	KeepTerm   TermLost            TermKept
//	SetFloor   any                 TermFloored
//	DropFloor  TermFloored         TermKept
//	LoseTerm   any                 TermLost
//
// Only these methods and RaiseTerm change what Report reads.
type Partition struct {
	totals *Totals
	report wire.TermReport
	// promises omits each record whose promise equals the floor or the ballot of its committed version.
	promises inlinemap.Map[wire.RecordID, wire.RecordBallot]
}

// NewPartition returns a partition in the state TermLost.
func NewPartition(totals *Totals) Partition {
	return Partition{totals: totals, report: wire.TermReport{State: wire.TermLost, Term: wire.FirstTerm}}
}

// Report returns the state, the term and the floor.
func (p *Partition) Report() wire.TermReport { return p.report }

// HasFloor reports whether the server may promise ballots and admit versions.
func (p *Partition) HasFloor() bool { return p.report.State == wire.TermFloored }

// RaiseTerm makes every later promise at least (term, 0, 0). It refuses no Store, and term must already be durable.
func (p *Partition) RaiseTerm(term uint64) {
	p.setReport(wire.TermReport{State: p.report.State, Term: max(p.report.Term, term), Floor: p.report.Floor})
}

// KeepTerm declares that the term is from a disk which has recorded all of the server's earlier terms.
func (p *Partition) KeepTerm() {
	if p.report.State == wire.TermLost {
		p.setReport(wire.TermReport{State: wire.TermKept, Term: p.report.Term})
	}
}

// SetFloor raises every record's promise to at least (term, 0, 0), and frees the promises that this reaches.
// It never lowers the floor, because several agents may call it. term must already be durable.
func (p *Partition) SetFloor(term uint64) {
	floor := max(p.report.Floor, term, wire.FirstTerm)
	p.setReport(wire.TermReport{State: wire.TermFloored, Term: max(p.report.Term, floor), Floor: floor})
	previousCount := p.promises.Len()
	for record, promise := range p.promises.All {
		if !p.getFloorBallot().Less(promise) {
			p.promises.Delete(record)
		}
	}
	p.accountForPromises(previousCount)
}

// DropFloor follows the loss of a stored version. Its ballot may have been the only trace of a promise.
func (p *Partition) DropFloor() { p.forgetPromises(min(p.report.State, wire.TermKept)) }

// LoseTerm declares that the server, or the member that it replaces, may have had a higher term.
func (p *Partition) LoseTerm() { p.forgetPromises(wire.TermLost) }

func (p *Partition) forgetPromises(state wire.TermState) {
	p.setReport(wire.TermReport{State: state, Term: p.report.Term})
	previousCount := p.promises.Len()
	p.promises = inlinemap.Map[wire.RecordID, wire.RecordBallot]{}
	p.accountForPromises(previousCount)
}

func (p *Partition) setReport(report wire.TermReport) {
	if report != p.report {
		p.report = report
		p.totals.changeCount.Add(1)
	}
}

func (p *Partition) getFloorBallot() wire.RecordBallot {
	return wire.RecordBallot{Term: p.report.Floor}
}

// accountForPromises follows a change to p.promises, which had previousCount elements.
func (p *Partition) accountForPromises(previousCount int) {
	if p.promises.Len() != previousCount {
		p.totals.promiseCount.Add(int64(p.promises.Len() - previousCount))
	}
}
