package register

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// candidate is the evidence about one version, and the requests that were made for more.
type candidate struct {
	version wire.Version
	value   []byte // hashes to version.Digest, or is nil

	vouchers      quorum.Set // members that reported the version
	holders       quorum.Set // the vouchers that count toward a write quorum
	recentHolders quorum.Set // the holders confirmed within the acknowledgement window
	outstanding   quorum.Set // members with an unanswered Store or confirming Fetch

	isFresh         bool // every higher version is excluded
	isClaimed       bool // some Read reply has it as committed
	isFetched       bool // named in a Fetch to the group since the last retry
	smallValueAsked quorum.Set
	anyValueAsked   quorum.Set
}

func (o *operation) searchCandidates(version wire.Version) (index int, isFound bool) {
	return slices.BinarySearchFunc(o.candidates, version, func(c *candidate, version wire.Version) int {
		return c.version.Compare(version)
	})
}

// insertCandidate returns the candidate for version, and whether it is new.
func (o *operation) insertCandidate(version wire.Version) (c *candidate, isNew bool) {
	index, isFound := o.searchCandidates(version)
	if isFound {
		return o.candidates[index], false
	}
	if last := len(o.spare) - 1; last >= 0 {
		c, o.spare = o.spare[last], o.spare[:last]
	} else {
		c = new(candidate)
	}
	c.version = version
	o.candidates = slices.Insert(o.candidates, index, c)
	return c, true
}

func (o *operation) releaseCandidates() {
	for _, c := range o.candidates {
		*c = candidate{}
	}
	o.spare, o.candidates = append(o.spare, o.candidates...), o.candidates[:0]
}

// addVote records that the member to which request went holds c in the given state.
func (o *operation) addVote(c *candidate, request sentRequest, state wire.State) {
	c.vouchers.Add(request.member)
	if !o.countsTowardQuorum(request.member, state) {
		return
	}
	c.holders.Add(request.member)
	if request.sentAt >= o.windowStart {
		c.recentHolders.Add(request.member)
	}
}

// countsTowardQuorum is false for an incomplete member outside its own catch-up: it may be
// a new member whose acknowledgement clients of the previous epoch would not see.
func (o *operation) countsTowardQuorum(member int, state wire.State) bool {
	return state != wire.StateIncomplete || member == o.catchUp.Target
}

func (o *operation) addClaim(member int, committed wire.Version) {
	if o.claims[member].Less(committed) {
		o.claims[member] = committed
	}
}

// addHoldings records the evidence in the reply to a Store or Fetch. It adds no candidate.
func (o *operation) addHoldings(request sentRequest, reply *wire.Reply) {
	if request.target != nil {
		request.target.holders.Remove(request.member)
		if !o.countsTowardQuorum(request.member, reply.State) {
			o.recordFailure(request.member, refusalError(wire.StatusRecovering))
		}
	}
	if request.kind == wire.KindStore {
		o.addVote(request.target, request, reply.State)
		return
	}
	o.addClaim(request.member, reply.Committed)
	for _, version := range reply.Versions {
		if index, isFound := o.searchCandidates(version); isFound {
			o.addVote(o.candidates[index], request, reply.State)
		}
	}
}

func (o *operation) isAtQuorum(c *candidate) bool {
	return c.recentHolders.Len() >= o.group.Thresholds.WriteQuorum
}

// countClaims returns the number of members that reported a committed version at or above version.
func (o *operation) countClaims(version wire.Version) int {
	claimCount := 0
	for _, committed := range o.claims {
		if !committed.Less(version) {
			claimCount++
		}
	}
	return claimCount
}

// isStable reports whether every later read returns c or a higher version.
func (o *operation) isStable(c *candidate) bool {
	return c.version.IsZero() || o.isAtQuorum(c) || o.countClaims(c.version) >= o.group.Thresholds.Vouch
}

// stabilize stores c on the members that lack it. Once a write quorum holds it, but some
// acknowledgements have expired, it renews them with a Fetch: resending a large value over a
// slow link would outlast the acknowledgement window again.
func (o *operation) stabilize(c *candidate) {
	needsRenewal := c.holders.Len() >= o.group.Thresholds.WriteQuorum
	for member := range o.iterateReadyMembers {
		switch {
		case c.outstanding.Contains(member) || c.recentHolders.Contains(member):
			continue
		case !c.holders.Contains(member):
			request := o.prepareRequest(wire.KindStore)
			request.Version, request.Value = c.version, c.value
		case needsRenewal:
			request := o.prepareRequest(wire.KindFetch)
			request.Versions = append(request.Versions, c.version)
		default:
			continue
		}
		if o.send(member, noValue, c) {
			c.outstanding.Add(member)
		}
	}
}

// sendCommit sends Commit only if a write quorum holds c itself, and only
// to members that may hold c and have not committed it.
func (o *operation) sendCommit(c *candidate) {
	if !o.isAtQuorum(c) {
		return
	}
	o.prepareRequest(wire.KindCommit).Version = c.version
	for member := range (c.vouchers | c.outstanding).All {
		if o.claims[member].Less(c.version) {
			// A lost Commit only leaves the version pending until a read or anti-entropy commits it.
			_ = o.group.Sender.Send(member, 0, &o.request)
		}
	}
}
