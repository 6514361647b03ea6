package register

import (
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file keeps a Prepare from relying on members that seem to lie. It affects only speed.
//
// A liar can complete the write quorum of a Prepare, and then refuse the Store, which therefore needs another member.
// If the client has not heard that member's latest inspection, the Store takes a second round, and so do the reads that
// overlap it. If that member has given another writer its turn, the version blocks reads until the next one is stored.

// From a call's attempt number cautiousAttemptCount on, any q members suffice. A correct member may lag, while a liar declines.
const cautiousAttemptCount = 4

// checkSupport reports whether the Prepare may succeed with ballot now. Otherwise it waits for further members, or has failed.
// agreeing are the members that have reported the base, if there is one.
func (p *Prepare) checkSupport(ballot wire.RecordBallot, agreeing quorum.Set) bool {
	r := &p.pages
	credible := p.findCredibleMembers() & (agreeing | p.declined)
	admittingCount := p.countAdmittingMembers(credible&^p.declined, ballot)
	switch expected := r.awaited &^ p.answered &^ r.group.Plan.Silent; {
	case admittingCount >= r.thresholds.WriteQuorum || !p.requiredBase.IsZero():
		return true
	case expected != 0 && r.isPostponed(r.startedAt+r.group.Plan.HedgeDelay):
		return false
	case admittingCount < credible.Len() && p.options.FailureCount < cautiousAttemptCount:
		p.finish(PrepareResult{})
		return false
	}
	return true
}

// findCredibleMembers omits the proven liars, and the members whose counter differs from the others' by more than one write.
func (p *Prepare) findCredibleMembers() (credible quorum.Set) {
	counter := p.selectCounter()
	for member := range (p.findAvailableMembers() &^ p.provenLiars).All {
		if reported := p.summaries[member].counter; max(reported, counter)-min(reported, counter) <= 1 {
			credible.Add(member)
		}
	}
	return credible
}
