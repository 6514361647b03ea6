package register

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// maxReusedCandidateCount bounds the candidates that an idle operation keeps for reuse.
const maxReusedCandidateCount = 32

// evidence is what the members of one group have told one operation in one epoch. It is the only
// input of decision.go.
type evidence struct {
	thresholds quorum.Thresholds
	catchUp    *CatchUp

	candidates []*candidate   // ascending by version
	spare      []*candidate   // zeroed, for reuse
	claims     []wire.Version // by member: the highest committed version that it reported
	// Only the requests of the current acknowledgement window show that a member holds a version now.
	ackWindowStart time.Duration
	windowNumber   uint32

	// The remaining fields are unused in a write.
	omitsValue, needsTable bool // see isVerified
	// nonSources are the members whose pages exclude nothing, because they have not promised a Prepare's ballot.
	nonSources quorum.Set
	reports    []report   // by member; valid for those in reported
	reported   quorum.Set // members with a first page
	// No version above bound was complete when the read began. It only falls.
	bound    wire.Version
	hasBound bool // enough sources have reported
}

// candidate is the evidence about one version.
type candidate struct {
	version wire.Version
	value   []byte // hashes to version.Digest, or is nil
	table   []byte // hashes to version.TableDigest, or is nil
	// droppedValueBytes is the size of a value that hashed to version.Digest, but exceeded ReadOptions.MaxValueBytes.
	droppedValueBytes int

	vouchers      quorum.Set // members that reported the version
	holders       quorum.Set // the vouchers that count toward a write quorum
	recentHolders quorum.Set // the holders confirmed within the acknowledgement window
	// formerClaimants have committed the version, although their claim is in a higher ballot.
	formerClaimants quorum.Set
	// These recentHolders were not active.
	recoveringHolders, incompleteHolders quorum.Set
	isClaimed                            bool // some page has it as committed
	wasVouched                           bool // by replies that have expired, which allow no write-back

	requested candidateRequests
}

// clear discards all evidence, and keeps the buffers.
func (e *evidence) clear(now time.Duration, thresholds quorum.Thresholds) {
	e.thresholds, e.ackWindowStart = thresholds, now
	e.claims = resizeAndClear(e.claims, thresholds.GroupSize)
	e.bound, e.hasBound = wire.MaxVersion, false
	for member := range e.reported.All {
		e.reports[member].later = nil
	}
	e.reported, e.nonSources = 0, 0
	for _, c := range e.candidates {
		e.releaseCandidate(c)
	}
	clear(e.candidates)
	e.candidates = e.candidates[:0]
}

func (e *evidence) releaseCandidate(c *candidate) {
	if *c = (candidate{}); len(e.spare) < maxReusedCandidateCount {
		e.spare = append(e.spare, c)
	}
}

func (e *evidence) searchCandidates(version *wire.Version) (index int, isFound bool) {
	// slices.BinarySearchFunc would move version to the heap.
	return sort.Find(len(e.candidates), func(index int) int { return wire.CompareVersions(version, &e.candidates[index].version) })
}

// getCandidate returns the candidate for version, which it may have to add.
func (e *evidence) getCandidate(version *wire.Version) (c *candidate) {
	index, isFound := e.searchCandidates(version)
	if isFound {
		return e.candidates[index]
	}
	if last := len(e.spare) - 1; last >= 0 {
		c, e.spare = e.spare[last], e.spare[:last]
	} else {
		c = new(candidate)
	}
	c.version = *version
	e.candidates = slices.Insert(e.candidates, index, c)
	return c
}

// addVote records that the member to which request went holds c in the given state.
func (e *evidence) addVote(c *candidate, request *sentRequest, state wire.State) {
	c.vouchers.Add(request.member)
	if !e.countsTowardQuorum(request.member, state) {
		return
	}
	c.holders.Add(request.member)
	if request.windowNumber == e.windowNumber && (!request.isInspected || impliesCommit(&e.claims[request.member], &c.version)) {
		c.recentHolders.Add(request.member)
		switch state {
		case wire.StateRecovering:
			c.recoveringHolders.Add(request.member)
		case wire.StateIncomplete:
			c.incompleteHolders.Add(request.member)
		}
	}
}

// addListedVote is addVote for one of a reply's Versions. A marked version may be removed at any time, so its member only vouches for it.
func (e *evidence) addListedVote(c *candidate, request *sentRequest, state wire.State, isMarked bool) {
	if isMarked {
		c.vouchers.Add(request.member)
	} else {
		e.addVote(c, request, state)
	}
}

func (e *evidence) addClaim(member int, committed *wire.Version) {
	claim := &e.claims[member]
	if claim.RecordBallot != committed.RecordBallot {
		// Only the higher of the two is kept, and it says nothing about the other's ballot.
		for _, c := range e.candidates {
			if impliesCommit(claim, &c.version) || impliesCommit(committed, &c.version) {
				c.formerClaimants.Add(member)
			}
		}
	}
	if isBelow(claim, committed) {
		*claim = *committed
	}
}

// addHoldings records the reply to a Fetch, or a follow-up. Neither excludes any version.
func (e *evidence) addHoldings(request *sentRequest, reply *wire.Reply) {
	e.addClaim(request.member, &reply.Committed)
	for position := range reply.Versions {
		version := &reply.Versions[position]
		if _, isFound := e.searchCandidates(version); !isFound && reply.Kind != wire.KindFollowUp {
			continue
		}
		c := e.getCandidate(version)
		e.addListedVote(c, request, reply.State, reply.Marked.Contains(position))
		if reply.OnceCommitted.Contains(position) {
			c.formerClaimants.Add(request.member)
		}
	}
}

// addPage records the reply to a Read.
func (e *evidence) addPage(request *sentRequest, reply *wire.Reply) {
	p := e.reports[request.member].addPage(request, reply)
	e.reported.Add(request.member)
	c := e.getCandidate(&p.committed)
	e.addClaim(request.member, &p.committed)
	c.isClaimed = true
	e.addVote(c, request, p.state)
	if e.catchUp != nil {
		e.countVotes(p, &wire.Version{}) // findRecoveringBound needs them before the bound falls
	}
}

// countVotes adds the votes of p for the versions at or above lowest. Lower versions are not fresh,
// and in a burst of writes most never become so.
func (e *evidence) countVotes(p *page, lowest *wire.Version) {
	for ; p.uncountedCount > 0 && !isBelow(&p.pending[p.uncountedCount-1], lowest); p.uncountedCount-- {
		e.addListedVote(e.getCandidate(&p.pending[p.uncountedCount-1]), &p.request, p.state, p.marked.Contains(p.uncountedCount-1))
	}
}

// lowerBound records that no version above bound was complete when the read began.
func (e *evidence) lowerBound(bound wire.Version) {
	if e.bound.Less(bound) {
		panic(fmt.Sprintf("register: the bound rose from %v to %v", e.bound, bound))
	}
	e.bound, e.hasBound = bound, true
	hasPassedPage := false
	for member := range e.reported.All {
		report := &e.reports[member]
		for p := range report.allPages {
			e.countVotes(p, &e.bound)
		}
		hasPassedPage = report.removePagesAbove(bound) || hasPassedPage
	}
	if hasPassedPage {
		e.removeExcludedCandidates()
	}
}

// removeExcludedCandidates bounds the memory of a read that pages through thousands of partial
// writes. The termination argument needs only the bound and the committed versions.
func (e *evidence) removeExcludedCandidates() {
	e.candidates = slices.DeleteFunc(e.candidates, func(c *candidate) bool {
		isExcluded := !e.isVouched(c) && !c.isClaimed && !c.requested.isProposed && e.bound.Less(c.version)
		if isExcluded {
			e.releaseCandidate(c)
		}
		return isExcluded
	})
}

func (e *evidence) discardAcknowledgements(now time.Duration) {
	e.ackWindowStart, e.windowNumber = now, e.windowNumber+1
	for _, c := range e.candidates {
		c.recentHolders, c.recoveringHolders, c.incompleteHolders, c.requested.inspected = 0, 0, 0, 0
		c.requested.isNew = false
	}
}
