package register

import (
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file is the first stage of a Prepare, which selects a ballot from the members' promises.

const (
	// pruningThreshold is the pending count above which a writer first completes a read.
	pruningThreshold = 1024
	// alignmentStride keeps a new minimum above the rounds of the Prepares that overtake it.
	alignmentStride = 64
)

// memberSummary is what one member's latest promise said about its versions.
type memberSummary struct {
	counter        uint64
	pendingCount   uint32
	committed      wire.Version
	maxStoredBytes int
	writeRate      uint64
	clocks         wire.Clocks
	heldSerial     uint64
	absentSerial   uint64
}

func (p *Prepare) hasBallot() bool { return !p.ballot.IsZero() }

// recordPromise records a usable reply to a Query or a Prepare, and reports whether it has a page that counts.
func (p *Prepare) recordPromise(request *sentRequest, reply *wire.Reply) (hasUsablePage bool) {
	r := &p.pages
	member := request.member
	isDeclined := reply.Status == wire.StatusDeclined
	hasUsablePage = hasPage(reply) && !isDeclined
	if p.hasBallot() {
		if !p.answered.Contains(member) {
			p.recordSummary(member, reply)
		}
		// No page from before a source's promise may remain.
		replacesAllPages := request.cursor == nil && len(r.reports[member].later) == 0
		if hasUsablePage && reply.Promise == p.ballot && replacesAllPages {
			p.sources.Add(member)
		}
		r.recordPromise(member, reply.Promise)
		return hasUsablePage
	}
	switch {
	case !reply.HasSpaceFor(p.options.StoredBytes):
		r.recordFailure(member, refusalError(wire.StatusStorageError))
	case !r.countsTowardQuorum(member, reply.State):
		r.recordFailure(member, refusalError(wire.StatusRecovering))
	}
	r.recordPromise(member, reply.Promise)
	p.recordSummary(member, reply)
	return hasUsablePage
}

func (p *Prepare) recordSummary(member int, reply *wire.Reply) {
	if !p.answered.Contains(member) {
		p.lastAnsweredAt = p.pages.now
	}
	p.answered.Add(member)
	p.declined.Remove(member)
	if reply.Status == wire.StatusDeclined {
		p.declined.Add(member)
	}
	if reply.HasReaders {
		p.withReaders.Add(member)
	}
	p.summaries[member] = memberSummary{
		reply.Counter, reply.PendingCount, reply.Committed, math.MaxInt, reply.WriteRate, reply.Clocks,
		reply.HeldSerial, reply.AbsentSerial,
	}
	if reply.RefusedValueBytes != 0 {
		p.summaries[member].maxStoredBytes = int(reply.RefusedValueBytes) - 1
	}
}

// findAvailableMembers returns the members that have answered, and could store the value as far as their disks
// and links go. A Store on fewer than q would leave a version that stalls the record's reads.
func (p *Prepare) findAvailableMembers() quorum.Set {
	available := p.answered
	for member, err := range p.pages.lastErrors {
		if err != nil {
			available.Remove(member)
		}
	}
	return available
}

// selectBallot sets p.ballot if the promises determine an exclusive ballot. It ends the Prepare if they
// determine a shared ballot, or if further replies are unlikely to determine either.
func (p *Prepare) selectBallot() {
	r := &p.pages
	available := p.findAvailableMembers()
	isDeclined := p.declined.Len() > r.thresholds.GroupSize-r.thresholds.WriteQuorum
	if p.options.EndsAtDecline && isDeclined && available.Len() >= 2*r.thresholds.Vouch {
		p.finish(PrepareResult{})
		return
	}
	if available.Len() < r.thresholds.WriteQuorum {
		// Even a declined writer needs a write quorum, for the target counter and the committed position.
		return
	}
	ballot, sources, isFound := p.findBallot(available &^ p.declined)
	missingCount := r.thresholds.WriteQuorum - (available &^ p.declined).Len()
	switch {
	case isFound && ballot.IsExclusive():
		p.ballot = ballot
		p.sources = sources
	case isFound && p.needsPruning():
		p.finish(PrepareResult{NeedsPruning: true})
	case isFound:
		if p.checkSupport(ballot, p.answered) {
			p.finish(PrepareResult{IsPromised: true, Ballot: ballot, StoreDelay: p.drawStoreDelay()})
		}
	case missingCount <= 0 && !p.hasAligned:
		// The longer waits of later attempts would outlast the writer's turn, and the alignment needs no further member.
		if r.hasWaitExpired(available, 1, 0, &p.quorumAnsweredAt) {
			p.alignPromises()
		}
	case r.hasWaitExpired(available, max(missingCount, 1), p.options.FailureCount, &p.quorumAnsweredAt):
		p.finish(PrepareResult{})
	}
}

// alignPromises asks again at once, with a minimum that makes the promises agree. Each member counts its own rounds,
// so one that has missed a Prepare stays behind, and a minimum is outdated after any backoff.
func (p *Prepare) alignPromises() {
	r := &p.pages
	contention := r.computeContention(p.minimum)
	p.allowsShared = p.allowsShared && r.reported.Len() < r.thresholds.Vouch // A page shows that a member holds a table.
	p.minimum.Term = contention.Vouched.Term
	p.minimum.Round = contention.Vouched.Round
	// Callers that share a ballot would preempt each other if each went beyond the vouched round.
	if !p.allowsShared && p.requiredBase.IsZero() {
		p.minimum.Round = contention.Highest.Round + alignmentStride
	}
	p.hasAligned = true
	p.answered, p.declined = 0, 0
	p.quorumAnsweredAt = 0
	r.asked = r.awaited
}

// findBallot looks for a ballot that x members have promised, and whose Store q of the available members would admit.
func (p *Prepare) findBallot(available quorum.Set) (ballot wire.RecordBallot, sources quorum.Set, isFound bool) {
	r := &p.pages
	for member := range available.All {
		ballot = r.promises[member]
		isOwn := ballot.Nonce == p.options.Minimum.Nonce || (p.options.AllowsShared && !ballot.IsExclusive())
		if !isOwn || p.countAdmittingMembers(available, ballot) < r.thresholds.WriteQuorum {
			continue
		}
		if sources = p.findSources(ballot); sources.Len() >= r.thresholds.Exclusion {
			return ballot, sources, true
		}
	}
	return wire.RecordBallot{}, 0, false
}

// countAdmittingMembers counts the members whose promise is not above ballot. Without q of them, a Store would leave
// a version that readers can neither exclude nor write back.
func (p *Prepare) countAdmittingMembers(members quorum.Set, ballot wire.RecordBallot) (count int) {
	for member := range members.All {
		if !ballot.Less(p.pages.promises[member]) {
			count++
		}
	}
	return count
}

// findSources returns the members that have promised exactly ballot.
//
// A member promises a shared ballot only if it holds no request table. If it also holds no counter above the
// selected one, it excludes every lower version that the plain write could not replace.
func (p *Prepare) findSources(ballot wire.RecordBallot) (sources quorum.Set) {
	counter := p.selectCounter()
	for member := range (p.answered &^ p.declined).All {
		if p.pages.promises[member] == ballot && (ballot.IsExclusive() || p.summaries[member].counter <= counter) {
			sources.Add(member)
		}
	}
	return sources
}

// selectCounter returns the (b+1)th highest counter. Among q replies, that is at least the counter of every chosen version.
func (p *Prepare) selectCounter() uint64 {
	counters := make([]uint64, 0, inlineMemberCount)
	for member := range p.answered.All {
		counters = append(counters, p.summaries[member].counter)
	}
	return selectVouchedNumber(counters, p.pages.thresholds)
}

func (p *Prepare) needsPruning() bool {
	overloadedCount := 0
	for member := range p.answered.All {
		if p.summaries[member].pendingCount > pruningThreshold {
			overloadedCount++
		}
	}
	return overloadedCount >= p.pages.thresholds.Vouch && !p.options.IsPruned
}

func (p *Prepare) voteOnSerials(result *PrepareResult) {
	reports := make([]requesttable.HeldReport, 0, inlineMemberCount)
	absentSerials := make([]uint64, 0, inlineMemberCount)
	for member := range p.answered.All {
		summary := &p.summaries[member]
		reports = append(reports, requesttable.HeldReport{Serial: summary.heldSerial, Committed: summary.committed.TableDigest})
		absentSerials = append(absentSerials, summary.absentSerial)
	}
	result.HeldSerial = requesttable.VoteOnHeldSerial(reports, result.Base.Version.TableDigest, result.VouchCount)
	result.AbsentSerial = requesttable.SelectVouchedSerial(absentSerials, result.VouchCount)
}

// addSummary sets the fields of result that derive from the members' summaries.
func (p *Prepare) addSummary(result *PrepareResult) {
	result.Counter = p.selectCounter()
	result.HasReaders = p.withReaders.Len() >= p.pages.thresholds.Vouch
	positions := make([]wire.Position, 0, inlineMemberCount)
	sizes := make([]int, 0, inlineMemberCount)
	for member := range p.answered.All {
		positions = append(positions, p.summaries[member].committed.Position())
		sizes = append(sizes, p.summaries[member].maxStoredBytes)
	}
	result.VouchCount = p.pages.thresholds.Vouch
	if p.options.AsksClocks {
		result.Clocks = make([]wire.Clocks, len(p.summaries))
		for member := range p.answered.All {
			result.Clocks[member] = p.summaries[member].clocks
		}
		p.voteOnSerials(result)
	}
	if index := len(sizes) - p.pages.thresholds.WriteQuorum; index >= 0 {
		slices.Sort(sizes)
		result.MaxStoredBytes = sizes[index]
	}
	if index := len(positions) - p.pages.thresholds.Vouch; index >= 0 {
		slices.SortFunc(positions, wire.Position.Compare)
		result.Committed = positions[index]
	}
}
