package register

import (
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides without a clock whether the holders of a version form a write quorum (docs/protocol.md, "Lost disks").
// A member counts only if no inspection since the start of the acknowledgement window has missed its copy.

// InspectionCache keeps each member's latest inspection from one operation to the next, which saves rounds.
type InspectionCache interface {
	// GetInspection returns any inspection that the same server has reported before the call, or the zero value.
	GetInspection(member int) wire.Inspection
}

// memberInspections are the latest inspections that one member has reported.
type memberInspections struct{ beforeWindow, latest wire.Inspection }

// ackWindow describes the replies to the requests since evidence.ackWindowStart.
type ackWindow struct {
	heard     quorum.Set // members that have sent one
	inspected quorum.Set // those whose last one showed a new inspection
	// substitutesDueAt is 0 until a write quorum holds a version; see awaitsSubstitutes.
	substitutesDueAt time.Duration
}

// inspectionState is the part of an operation that this file maintains.
type inspectionState struct {
	inspections      []memberInspections // by member
	window           ackWindow
	restarters       quorum.Set    // see restartInspectedWindow
	reporting        quorum.Set    // members that have reported an inspection to this operation, and not failed since
	longestRoundTrip time.Duration // of a request that transfers little
}

func (o *operation) loadInspections() {
	o.inspectionState = inspectionState{inspections: resizeAndClear(o.inspections, o.thresholds.GroupSize)}
	if cache := o.group.Inspections; cache != nil {
		for member := range o.inspections {
			known := cache.GetInspection(member)
			o.inspections[member] = memberInspections{known, known}
		}
	}
}

// recordInspections precedes the counting of a usable reply.
func (o *operation) recordInspections(request *sentRequest, reply *wire.Reply) {
	member := request.member
	known := &o.inspections[member]
	if reply.LatestInspection.Succeeds(known.latest) {
		known.latest = reply.LatestInspection
	}
	if reply.LatestInspection.OpeningID != 0 {
		o.reporting.Add(member)
	}
	if len(reply.Value)+len(reply.Table) == 0 && (request.kind != wire.KindStore || request.target.getPayloadBytes() <= maxUnlimitedValueBytes) {
		o.longestRoundTrip = max(o.longestRoundTrip, o.now-request.sentAt)
	}
	request.isInspected = reply.IsInspectedAfter(known.beforeWindow)
	if request.windowNumber != o.windowNumber {
		return
	}
	o.window.heard.Add(member)
	if o.window.inspected.Remove(member); request.isInspected {
		o.window.inspected.Add(member)
	}
}

// startAckWindow discards the acknowledgements so far. The inspections that members have reported precede the new ones.
func (o *operation) startAckWindow() {
	o.discardAcknowledgements(o.now)
	o.window = ackWindow{}
	for member := range o.inspections {
		o.inspections[member].beforeWindow = o.inspections[member].latest
	}
}

// restartInspectedWindow starts a new window if a write quorum holds c, but only with members that an inspection has
// disqualified. Each member can cause that once before the window expires, because no later inspection misses a correct member's copy.
func (o *operation) restartInspectedWindow(c *candidate) {
	inspected := c.requested.inspected
	if inspected&^o.restarters == 0 {
		return
	}
	counted := c.recentHolders | o.findClaimants(c)
	if o.isWriteQuorum(c, counted|inspected) && !o.awaitsSubstitutes(c, counted) {
		o.restarters |= inspected
		o.startAckWindow()
	}
}

// awaitsSubstitutes waits for the members that could take the place of the disqualified holders of c. A new window
// costs a round and discards their replies, so the wait lasts until they are overdue, and at least half a round.
func (o *operation) awaitsSubstitutes(c *candidate, counted quorum.Set) bool {
	expected := counted
	for member := range (c.requested.outstanding &^ o.window.inspected &^ o.group.Plan.Silent).All {
		if o.inspections[member].beforeWindow.OpeningID != 0 {
			expected.Add(member)
		}
	}
	if expected.Len() < o.thresholds.WriteQuorum {
		return false
	}
	if o.window.substitutesDueAt == 0 {
		o.window.substitutesDueAt = max(o.now+o.group.Plan.HedgeDelay/2, o.ackWindowStart+o.group.Plan.HedgeDelay)
	}
	return o.isPostponed(o.window.substitutesDueAt)
}

// prepareWriteBackWindow saves a write-back a round if the pages already show that inspections disqualify its holders.
func (r *Read) prepareWriteBackWindow() {
	if r.needsNewAckWindow() {
		r.startAckWindow()
	}
}

// needsNewAckWindow reports whether inspections keep the members that have answered from forming a write quorum.
func (r *Read) needsNewAckWindow() bool {
	return r.window.inspected != 0 && (r.window.heard&^r.window.inspected).Len() < r.thresholds.WriteQuorum
}

// expireAcknowledgements starts a new window if the current one has ended. A window outlasts quorum.AckWindow
// only at a long round trip. A pause looks like a long round trip, so a write quorum must also be answering.
func (o *operation) expireAcknowledgements() {
	lifetime := quorum.AckWindow
	if o.reporting.Len() >= o.thresholds.WriteQuorum {
		lifetime = max(lifetime, min(2*o.longestRoundTrip, quorum.EvidenceWindow))
	}
	if o.now-o.ackWindowStart >= lifetime {
		o.restarters = 0
		o.startAckWindow()
	}
}
