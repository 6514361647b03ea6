package register

import (
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides which requests a Read sends. It affects termination and cost, never the result.

// initialAnyValueTimeout is how long one member may take to send a value of any size before a
// second is asked. It covers 4 MiB at 100 Mbit/s, and doubles each time.
const initialAnyValueTimeout = 500 * time.Millisecond

// sendInitialReads asks the plan's members, replaces those that failed, and hedges.
func (r *Read) sendInitialReads() {
	if r.isHedged {
		r.askRemainingMembers()
		return
	}
	plan := r.group.Plan
	r.sendReads(max(plan.AskCount, r.group.Thresholds.Exclusion), plan.ValueCount)
}

func (r *Read) askRemainingMembers() {
	r.sendReads(r.group.Thresholds.GroupSize, max(r.group.Plan.ValueCount, r.group.Thresholds.Vouch))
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
		r.prepareRequest(wire.KindRead)
		value := noValue
		switch isProvider := r.valueProviders.Len() < valueCount; {
		case isProvider && len(r.requests) == 0:
			value = anyValue
		case isProvider:
			value = smallValue
		case r.group.Plan.AsksPendingValues:
			value = pendingValue
		}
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

// sendWithValue sends the prepared Read or Fetch.
func (r *Read) sendWithValue(member int, value valueRequest) bool {
	r.request.SmallValueOnly = value == pendingValue || value == smallValue
	switch value {
	case noValue:
		r.request.ValueChoice = wire.ValueNone
	case pendingValue:
		r.request.ValueChoice = wire.ValuePending
	default:
		r.request.ValueChoice = max(r.group.Plan.ValueChoice, wire.ValueHighest)
	}
	if !r.send(member, value, nil) {
		return false
	}
	if value == anyValue {
		r.anyValueDeadline = r.now + r.anyValueTimeout
	}
	return true
}

// requestEvidence asks for what the fresh candidates lack. bound is the lowest fresh version.
func (r *Read) requestEvidence(bound wire.Version) {
	if r.writeBack != nil {
		r.stabilize(r.writeBack)
		return
	}
	var verified, unverified *candidate // the lowest of each: the most widely held
	for _, c := range r.candidates {
		switch {
		case !r.isReturnable(c):
		case r.isVerified(c):
			if verified == nil {
				verified = c
			}
		case r.isStable(c) && !r.isHedged:
			r.fetchValue(c)
			return
		case unverified == nil || r.isRetried: // the vouchers of a lower one may no longer have its value
			unverified = c
		}
	}

	previouslyAsked := r.asked
	if verified != nil || unverified != nil {
		r.sendReads(r.group.Thresholds.GroupSize, 0)
	} else {
		r.askRemainingMembers()
	}
	// While Reads are outstanding, they may decide without another round. But when the
	// remaining members are only now being asked, a Fetch in the same round adds no delay.
	isNewRound := r.asked != previouslyAsked
	hasQuorum := r.reported.Len() >= r.group.Thresholds.WriteQuorum || r.hasHeardEveryone()
	switch {
	case verified != nil:
		if hasQuorum {
			r.writeBack = verified
			r.stabilize(verified)
		}
	case unverified != nil:
		if hasQuorum || isNewRound {
			r.fetchValue(r.chooseValueTarget(unverified))
		}
		if r.isRetried {
			r.fetchVotes(nil)
		}
	case hasQuorum && (r.awaited&^r.group.Plan.Silent == 0 || r.isHedged):
		// Each further report lowers the bound to a more widely held version, so
		// a Fetch before the last one would often need a second.
		r.fetchVotes(nil)
	case isNewRound:
		r.fetchVotes(r.trackVersion(bound))
	}
}

// chooseValueTarget keeps to a candidate whose value is already requested, although late reports may make a lower one fresh.
func (r *Read) chooseValueTarget(lowest *candidate) *candidate {
	for _, c := range r.candidates {
		if r.isReturnable(c) && c.smallValueAsked != 0 {
			return c
		}
	}
	return lowest
}

// fetchVotes asks the group which of the fresh candidates that are not yet
// fetched it holds. b+1 members are also asked for a small value of the lowest one that they hold.
// guess, if not nil, is a further candidate that is neither vouched nor reported as committed.
func (r *Read) fetchVotes(guess *candidate) {
	request := r.prepareRequest(wire.KindFetch)
	var first *candidate
	for _, c := range r.candidates {
		isEligible := c == guess || (c.isFresh && c.isClaimed) || r.isReturnable(c)
		if isEligible && !c.isFetched && !c.version.IsZero() && len(request.Versions) < wire.MaxFetchCount {
			c.isFetched = true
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
	if first.value == nil {
		providers = r.selectMembers(first.vouchers, r.group.Thresholds.Vouch)
		providers |= r.selectMembers(^providers, r.group.Thresholds.Vouch-providers.Len())
		first.smallValueAsked |= providers & first.vouchers
	}
	for member := range r.iterateReadyMembers {
		value := noValue
		if providers.Contains(member) {
			value = smallValue
		}
		r.sendWithValue(member, value)
	}
}

// fetchValue asks one voucher of c for the value whatever its size, and up to b more for a small value.
func (r *Read) fetchValue(c *candidate) {
	request := r.prepareRequest(wire.KindFetch)
	request.Versions = append(request.Versions, c.version)
	if r.now >= r.anyValueDeadline {
		for member := range r.selectMembers(c.vouchers&^c.anyValueAsked, 1).All {
			if r.anyValueDeadline != 0 {
				r.anyValueTimeout *= 2
			}
			c.anyValueAsked.Add(member)
			c.smallValueAsked.Add(member)
			r.sendWithValue(member, anyValue)
		}
	}
	// The further replies also bring the committed claims that may make c stable.
	providerCount := r.group.Thresholds.Vouch
	if r.isStable(c) {
		providerCount = max(r.group.Plan.ValueCount, 1)
	}
	if r.isHedged {
		providerCount = r.group.Thresholds.GroupSize
	}
	for member := range r.selectMembers(c.vouchers&^c.smallValueAsked, providerCount-c.smallValueAsked.Len()).All {
		c.smallValueAsked.Add(member)
		r.sendWithValue(member, smallValue)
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
func (r *Read) prepareRetry() {
	r.asked, r.valueProviders, r.isRetried = r.awaited, 0, true
	for _, c := range r.candidates {
		c.isFetched, c.smallValueAsked = false, 0
		if r.selectMembers(c.vouchers&^c.anyValueAsked, 1) == 0 {
			c.anyValueAsked = 0
		}
	}
}
