package register

import "pickett.example/maskstore/internal/protocol/wire"

// This file has the requests that a Read adds under ballots, where members can refuse a write-back
// (docs/protocol.md, "Refused write-backs"). It affects termination and cost, never the result.

// writeBackWindowFactor times the plan's FollowUpDelay covers the next two turns of the record's writers.
const writeBackWindowFactor = 3

// HasRefusedWriteBack reports whether the read may have to run an empty ballot. That takes several
// rounds, so the driver must not replace the read by a later one that starts from the beginning.
func (r *Read) HasRefusedWriteBack() bool {
	return r.emptyBallot != nil || (r.writeBack != nil && r.writeBack.requested.preempted != 0)
}

// isRefused reports whether a write-back of c is futile. Promises never fall.
func (r *Read) isRefused(c *candidate) bool {
	return r.refused != nil && !isBelow(&r.refused.version, &c.version)
}

// handleRefusals gives up a write-back that cannot reach a write quorum. The read then looks for proof that
// some fresh version was committed, and for a higher version to write back. Failing both, it runs an empty ballot.
func (r *Read) handleRefusals() {
	if c := r.writeBack; c != nil && r.isPreempted(c, r.emptyBallot.getFailureCount()) {
		if r.emptyBallot == nil {
			r.emptyBallot = &emptyBallot{read: r}
		}
		r.emptyBallot.recordFailure(r.computeContention(c.version.RecordBallot))
		r.refused = c
		r.writeBack = nil
		r.refreshPages()
		for _, other := range r.candidates {
			other.requested.hasFetchedVotes = false
		}
		r.fetchVotes(nil)
	}
	if r.refused != nil && r.writeBack == nil {
		r.emptyBallot.advance()
	} else {
		r.emptyBallot.cancelPrepare()
	}
}

// refreshPages asks the members that have answered for a new page and for further follow-ups.
// Those show the Commit of the version that is being written back, or else the next writer's version.
func (r *Read) refreshPages() {
	request := r.preparePageRequest(wire.Version{})
	request.Window = min(writeBackWindowFactor*r.group.Plan.FollowUpDelay, wire.MaxWriteBackWindow)
	for member := range (r.reported &^ r.awaited &^ r.backingOff).All {
		if r.send(sentRequest{member: member}) {
			r.asked.Add(member)
			r.awaited.Add(member)
		}
	}
}

// fetchBesideWriteBack requests what the write-back lacks, and the content of any candidate that has become stable.
func (r *Read) fetchBesideWriteBack() {
	switch c := r.writeBack; {
	case c.holders.Len() >= r.thresholds.WriteQuorum && !r.isRetried: // Renewing the acknowledgements should suffice.
	case !c.hasValue():
		r.fetchValue(c)
	case !c.hasTable():
		r.fetchTable(c)
	}
	for _, c := range r.candidates {
		if r.isReturnable(c) && !r.isVerified(c) && r.isStable(c) {
			r.fetchContent(c)
			return
		}
	}
}

// retryWriteBack runs at each retry. A version whose content is still missing may be gone, so the read selects again.
func (r *Read) retryWriteBack() {
	if r.writeBack.isStorable() {
		r.refreshPages()
	} else {
		r.writeBack = nil
	}
}
