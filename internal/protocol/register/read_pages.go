package register

import (
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides which further pages a Read requests (docs/protocol.md, "Pages").

// The most pages that a read holds of one member below the bound, in a paging round and in
// collectPages. A Byzantine member always has another page.
const (
	maxPrefetchedPageCount = 4
	maxCollectedPageCount  = 128
)

// maxUnvouchedRoundCount bounds a Prepare's paging rounds with at most b members, between two retries.
const maxUnvouchedRoundCount = 128

// maxCollectionRequestCount bounds the requests of collectPages to one member, however far the bound falls meanwhile.
const maxCollectionRequestCount = 1024

// pagingRound is a read's latest request for further pages.
type pagingRound struct {
	hasStarted bool
	members    quorum.Set
	endsAt     time.Duration
	// boundAtRetry is the read's bound at the last call of takeProgress.
	boundAtRetry wire.Version
	// advanced are the members that have sent a further page since that call.
	advanced quorum.Set
	// unvouchedCount counts the rounds since that call that have asked at most b members.
	unvouchedCount int
	// collectionCounts has, by member, the number of requests of collectPages. It is nil before the first.
	collectionCounts map[int]int
}

// takeProgress reports whether paging has moved the bound since the last call. A retry would then only add load.
// Byzantine members can lower the bound without end by excluding each other's inventions, so b+1 must have sent pages.
func (p *pagingRound) takeProgress(bound wire.Version, thresholds quorum.Thresholds) bool {
	hasProgress := p.hasStarted && bound != p.boundAtRetry && p.advanced.Len() >= thresholds.Vouch
	p.boundAtRetry = bound
	p.advanced = 0
	p.unvouchedCount = 0
	return hasProgress
}

// requestPages starts a paging round if some member's pages end above the bound, and the last round has ended.
//
// A round asks every truncated member, each with its own cursor. With one cursor for all, a Byzantine
// member would set the pace. If only the members above the bound were asked, they would take turns.
func (r *Read) requestPages() {
	if r.paging.members&r.awaited != 0 && r.isPostponed(r.paging.endsAt) {
		return
	}
	isBlocked := false
	for _, pageCount := range r.iterateTruncatedMembers {
		isBlocked = isBlocked || pageCount == 0
	}
	if !isBlocked || (r.prepare != nil && r.paging.unvouchedCount >= maxUnvouchedRoundCount) {
		return
	}
	r.paging.hasStarted, r.paging.members, r.paging.endsAt = true, 0, r.now+r.group.Plan.HedgeDelay
	for member, pageCount := range r.iterateTruncatedMembers {
		if pageCount < maxPrefetchedPageCount {
			r.paging.members.Add(member)
			r.requestNextPage(member)
		}
	}
	if r.paging.members.Len() < r.thresholds.Vouch {
		r.paging.unvouchedCount++
	}
}

// collectPages requests whole pending lists, so that findRecoveringBound sees the versions that are vouched.
func (r *Read) collectPages() {
	for member, pageCount := range r.iterateTruncatedMembers {
		if r.paging.collectionCounts == nil {
			r.paging.collectionCounts = map[int]int{}
		}
		if pageCount < maxCollectedPageCount && r.paging.collectionCounts[member] < maxCollectionRequestCount {
			r.paging.collectionCounts[member]++
			r.requestNextPage(member)
		}
	}
}

// iterateTruncatedMembers iterates over the members that can be asked for a further page, and the
// number of pages with which each covers the bound and the versions below it.
func (r *Read) iterateTruncatedMembers(yield func(member, pageCount int) bool) {
	for member := range (r.reported &^ r.awaited &^ r.backingOff).All {
		if cursor, pageCount := r.reports[member].findNextCursor(r.bound); !cursor.IsZero() && !yield(member, pageCount) {
			return
		}
	}
}

// preparePageRequest prepares the request for the page at cursor, which is zero for the first page.
func (r *Read) preparePageRequest(cursor wire.Version) *wire.Request {
	if r.prepare != nil {
		return r.prepare.preparePageRequest(cursor)
	}
	request := r.prepareRequest(wire.KindRead)
	request.Cursor = cursor
	request.IsRoutine = r.options.IsRoutine
	return request
}

func (r *Read) requestNextPage(member int) {
	cursor, _ := r.reports[member].findNextCursor(r.bound)
	r.preparePageRequest(cursor)
	if r.send(sentRequest{member: member, cursor: &cursor}) {
		r.awaited.Add(member)
	}
}
