package register

import (
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides which requests a Read sends. It affects termination and cost, never the result.

// sendInitialReads asks the plan's members, replaces those that failed, and hedges.
func (r *Read) sendInitialReads() {
	if r.isHedged {
		r.askRemainingMembers()
		return
	}
	plan := &r.group.Plan
	r.sendReads(max(plan.AskCount, r.thresholds.Exclusion), plan.ValueCount-plan.SpareCount)
	r.askSpareProviders()
	r.prefetchHotValue()
}

func (r *Read) askRemainingMembers() {
	r.sendReads(r.thresholds.GroupSize, max(r.group.Plan.ValueCount, r.thresholds.Vouch))
}

// sendReads sends Reads until askCount members are asked, valueCount of them for a value.
func (r *Read) sendReads(askCount, valueCount int) {
	for member := range r.iterateReadyMembers {
		if r.asked.Len() >= askCount {
			return
		}
		if r.asked.Contains(member) {
			continue
		}
		request := r.preparePageRequest(wire.Version{})
		if plan := &r.group.Plan; plan.Windows != nil && r.now == r.startedAt {
			request.Window = plan.Windows[member]
		}
		value := r.chooseValueRequest(r.valueProviders.Len() < valueCount && !r.isNextMemberSpare())
		if !r.sendWithValue(member, value) {
			continue
		}
		r.asked.Add(member)
		r.awaited.Add(member)
		if value >= smallValue {
			r.valueProviders.Add(member)
		}
	}
}

// requestEvidence asks for what the fresh candidates lack.
func (r *Read) requestEvidence() {
	r.handleRefusals()
	if r.writeBack != nil {
		r.sendWriteBack()
		return
	}
	var verified, unverified *candidate // the lowest of each: the most widely held
	for _, c := range r.candidates {
		switch {
		case !r.isReturnable(c):
		case r.isVerified(c):
			// The vouchers of a lower candidate may no longer have the rest of what a write-back needs.
			if !r.isRefused(c) && (verified == nil || (r.isRetried && !verified.isStorable())) {
				verified = c
			}
		case (r.options.IsRegular || r.isStable(c)) && !r.isHedged && !r.prefersOtherHotValue(c):
			if !r.awaitsFirstProviders() {
				r.fetchContent(c)
			}
			return
		case r.isRefused(c) && !r.isStable(c):
		case unverified == nil || r.isRetried: // the vouchers of a lower one may no longer have its value
			unverified = c
		}
	}

	previouslyAsked := r.asked
	if verified != nil || unverified != nil {
		r.sendReads(r.thresholds.GroupSize, 0)
	} else {
		r.askRemainingMembers()
	}
	// While Reads are outstanding, they may decide without another round. But when the
	// remaining members are only now being asked, a Fetch in the same round adds no delay.
	isNewRound := r.asked != previouslyAsked
	hasQuorum := r.reported.Len() >= r.thresholds.WriteQuorum || r.isCollectionFinished()
	switch {
	case verified != nil:
		if hasQuorum && !r.awaitsFollowUps(verified) {
			r.writeBack = verified
			r.prepareWriteBackWindow()
			if verified.version.RecordBallot.IsExclusive() {
				r.refreshPages()
			}
			r.sendWriteBack()
		}
	case unverified != nil:
		if hasQuorum || isNewRound || r.isHot() {
			r.fetchContent(r.chooseValueTarget(unverified))
		}
		if r.isRetried { // the one correct voucher may have lost its disk
			r.fetchVotes(nil)
			r.requestPages()
		}
	case hasQuorum && (r.awaited&^r.group.Plan.Silent == 0 || r.isHedged || r.paging.hasStarted):
		// Each further report lowers the bound to a more widely held version, so
		// a Fetch before the last one would often need a second.
		if !r.paging.hasStarted && r.isInWriteBurst() {
			// The pages cover different ranges, but most members hold the bound or soon will.
			r.fetchVotes(r.getCandidate(&r.bound))
		}
		r.fetchVotes(nil)
		r.requestPages()
	case isNewRound:
		r.fetchVotes(r.getCandidate(&r.bound))
	}
}

// sendWriteBack asks a member that is silent, or has failed, for a page before it sends the value.
// Otherwise the stalled reads of a hot record would fill that member's link with copies.
func (r *Read) sendWriteBack() {
	skipped := ^r.reported
	if !r.isRetried {
		skipped &= r.group.Plan.Silent
	}
	r.asked |= r.reported
	r.sendReads(r.thresholds.GroupSize, 0)
	r.fetchBesideWriteBack()
	r.restartInspectedWindow(r.writeBack)
	r.stabilize(r.writeBack, skipped)
}

// awaitsFollowUps reports whether follow-ups may still save the write-back of c. A member with a truncated page sends none.
func (r *Read) awaitsFollowUps(c *candidate) bool {
	disqualified := c.holders &^ c.recentHolders
	expected := r.reported | (r.awaited &^ r.group.Plan.Silent)
	if disqualified != 0 && (expected&^disqualified).Len() < r.thresholds.WriteQuorum {
		return false // Only a Commit could still save it, and the replies of the next round report that too.
	}
	return !r.isInWriteBurst() && r.isPostponed(r.startedAt+r.group.Plan.FollowUpDelay)
}

func (r *Read) isInWriteBurst() bool {
	return r.hasCorrectPage(func(p *page) bool { return p.isTruncated })
}

func (r *Read) isReturnable(c *candidate) bool { return r.isVouched(c) && r.isFresh(c) }

// fetchVotes asks the group which of the fresh candidates that are not yet
// fetched it holds. b+1 members are also asked for a small value of the lowest one that they hold.
// guess, if not nil, is a further candidate that is neither vouched nor reported as committed.
func (r *Read) fetchVotes(guess *candidate) {
	request := r.prepareRequest(wire.KindFetch)
	var first *candidate
	for _, c := range r.candidates {
		isEligible := c == guess || (c.isClaimed && r.isFresh(c)) || r.isReturnable(c)
		if isEligible && !c.requested.hasFetchedVotes && !c.version.IsZero() && len(request.Versions) < wire.MaxFetchCount {
			c.requested.hasFetchedVotes = true
			request.Versions = append(request.Versions, c.version)
			if first == nil {
				first = c
			}
		}
	}
	if first == nil {
		return
	}
	var providers quorum.Set
	if !r.isVerified(first) {
		providers = r.selectMembers(first.vouchers, r.thresholds.Vouch)
		providers |= r.selectMembers(^providers, r.thresholds.Vouch-providers.Len())
		first.requested.smallValue |= providers & first.vouchers
	}
	for member := range r.iterateReadyMembers {
		value := noValue
		if providers.Contains(member) {
			value = smallValue
		}
		r.sendWithValue(member, value)
	}
}

// selectMembers returns the first count ready members of eligible, in the plan's order.
func (r *Read) selectMembers(eligible quorum.Set, count int) (selected quorum.Set) {
	for member := range r.iterateReadyMembers {
		if eligible.Contains(member) && selected.Len() < count {
			selected.Add(member)
		}
	}
	return selected
}

// prepareRetry lets every answered request be sent again. A restart or the end of the retention
// period can remove the versions that the reports named, so a read may need newer reports.
// It returns false, and does nothing, while the read is making progress.
func (r *Read) prepareRetry() bool {
	if r.paging.takeProgress(r.bound, r.thresholds) || (r.hasBound && (r.countAllowedProviders() <= 0 || r.awaitsLargeValue())) {
		return false
	}
	r.asked, r.valueProviders, r.isRetried = r.awaited, 0, true
	for _, c := range r.candidates {
		c.requested.hasFetchedVotes, c.requested.smallValue = false, 0
		c.requested.table = 0
		if r.selectMembers(c.vouchers&^c.requested.anyValue, 1) == 0 {
			c.requested.anyValue = 0
		}
	}
	if r.writeBack != nil {
		r.retryWriteBack()
	}
	return true
}
