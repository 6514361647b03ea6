package register

import (
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file is the second stage of a Prepare, which selects the base of an exclusive ballot. The base is vouched,
// and fresh by the pages of the members that have promised the ballot.

const (
	// minStalledRetryCount retries without progress end a call's first Prepare. Each later one gets one more.
	minStalledRetryCount = 2
	// confirmationPollCount is how often a member is asked, within the hedge delay, whether it holds the base.
	confirmationPollCount = 8
)

// baseConfirmation is the progress of PrepareOptions.ConfirmsBase.
type baseConfirmation struct{ endsAt, nextPollAt time.Duration }

func (p *Prepare) selectBase() {
	r := &p.pages
	r.nonSources = ^p.sources
	if r.usesRecoveringSources() && !r.isHedged {
		r.collectPages()
	}
	r.updateBound()
	r.discardExpiredEvidence()
	if !p.requiredBase.IsZero() {
		r.getCandidate(&p.requiredBase).wasVouched = true
	}
	verified, unverified := p.findBases()
	switch {
	case verified != nil:
		if p.checkSupport(p.ballot, verified.vouchers) && (r.isStable(verified) || !p.confirmBase(verified)) {
			p.finishWithBase(verified)
		}
	case p.stalledRetryCount >= minStalledRetryCount+p.options.FailureCount:
		p.finish(PrepareResult{})
	case unverified != nil:
		r.fetchContent(unverified)
		if r.isDone {
			p.finish(PrepareResult{Base: r.result}) // The value exceeds MaxValueBytes.
		}
	default:
		r.requestPages()
		if p.isBaseOutOfReach() {
			p.finish(PrepareResult{})
		}
	}
}

// findBases returns the best valid base whose content is verified, and the best other one. Any valid base is safe.
// The lowest is the most widely held, but a stable one may answer the request without a Store.
func (p *Prepare) findBases() (verified, unverified *candidate) {
	r := &p.pages
	for _, c := range r.candidates {
		switch {
		case !p.isValidBase(c):
		case r.isVerified(c) && r.isStable(c):
			return c, nil
		case r.isVerified(c):
			if verified == nil {
				verified = c
			}
		case unverified == nil || r.isRetried: // The vouchers of a lower one may no longer have its content.
			unverified = c
		}
	}
	return verified, unverified
}

func (p *Prepare) isValidBase(c *candidate) bool {
	r := &p.pages
	if !p.requiredBase.IsZero() && c.version != p.requiredBase {
		return false
	}
	return (r.isVouched(c) || c.wasVouched) && r.isFresh(c) && c.version.RecordBallot.Less(p.ballot)
}

// isBaseOutOfReach reports whether no further page is likely to yield a base. That happens if a higher ballot
// has preempted this one, or if too few correct members have promised exactly this one.
func (p *Prepare) isBaseOutOfReach() bool {
	r := &p.pages
	// Recovering sources count only after the hedge delay, and need a retry to refute Byzantine members.
	if r.paging.hasStarted || r.usesRecoveringSources() {
		return false
	}
	return r.hasWaitExpired(r.asked&^r.awaited, 1, p.options.FailureCount, &p.quorumAnsweredAt)
}

// confirmBase polls the members for proof that base is stable, and reports whether to wait for it.
// A writer that follows another one in the queue gets its promises before the base is on disk.
func (p *Prepare) confirmBase(base *candidate) (isWaiting bool) {
	r := &p.pages
	if !p.options.ConfirmsBase {
		return false
	}
	if p.confirmation.endsAt == 0 {
		p.confirmation.endsAt = r.now + r.group.Plan.HedgeDelay
		r.prepareWriteBackWindow()
	}
	if !r.isPostponed(p.confirmation.endsAt) {
		return false
	}
	if r.now >= p.confirmation.nextPollAt {
		p.confirmation.nextPollAt = r.now + r.group.Plan.HedgeDelay/confirmationPollCount
		request := r.prepareRequest(wire.KindFetch)
		request.Versions = append(request.Versions, base.version)
		for member := range (p.answered &^ r.findUnanswered() &^ r.backingOff &^ r.findClaimants(base)).All {
			r.send(sentRequest{member: member})
		}
	}
	return r.isPostponed(p.confirmation.nextPollAt)
}

func (p *Prepare) finishWithBase(base *candidate) {
	r := &p.pages
	p.finish(PrepareResult{
		IsPromised:   true,
		Ballot:       p.ballot,
		HighestRound: findHighestPromise(r.promises, p.ballot).Round,
		Base:         ReadResult{Version: base.version, Value: base.value, Table: base.table},
		IsBaseStable: r.isStable(base),
	})
}
