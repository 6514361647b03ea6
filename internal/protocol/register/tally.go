package register

import (
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Tally is the evidence and the decision of an ordinary read, without its requests and timers. Its driver sends Reads
// of first pages and Fetches for many records at once, and starts a Read for each record that they do not decide.
// The package's rules for a driver apply. The zero value is ready to Start.
type Tally struct{ read Read }

// TallyRequest describes a request that the driver has sent.
type TallyRequest struct {
	Member    int
	Kind      wire.Kind // wire.KindRead or wire.KindFetch
	Round     int
	AsksValue bool // with wire.Request.SmallValueOnly
}

// Shortfall says what the evidence lacks.
type Shortfall struct {
	// NeedsRead means that no further page or Fetch will decide.
	NeedsRead bool
	// Target is the most promising version, or nil if too few members have reported.
	Target *wire.Version
	// Voters may add a vote or a claim for Target, and Providers may send its missing value.
	Voters, Providers quorum.Set
}

// Start begins a tally whose first request was sent at startedAt or later. group.Inspections must date from before
// that request. group.Sender transmits only Commits.
func (t *Tally) Start(startedAt time.Duration, record wire.RecordID, group *Group) {
	t.read.Reset(record, ReadOptions{})
	t.read.clearProgress(startedAt, *group)
}

// Clear drops the values and the group.
func (t *Tally) Clear() { t.read.Reset(wire.RecordID{}, ReadOptions{}) }

// AddOutcome records the reply to request, or else err. It does not retain reply.
func (t *Tally) AddOutcome(now time.Duration, request TallyRequest, reply *wire.Reply, err error) {
	r := &t.read
	sent := sentRequest{
		member: request.Member, kind: request.Kind, round: request.Round, sentAt: r.startedAt, windowNumber: r.windowNumber,
	}
	if request.AsksValue {
		sent.value = smallValue
	}
	r.requests = append(r.requests, sent)
	accepted, isUsable := r.acceptOutcome(now, r.firstTag+uint32(len(r.requests)-1), reply, err)
	r.recordOutcome(accepted, reply, isUsable)
}

// RecordHedge notes the members whose replies are overdue, for the Observations.
func (t *Tally) RecordHedge(late quorum.Set) {
	t.read.isHedged = true
	t.read.late |= late
}

// Decide returns the finished Read if the evidence has a result, and otherwise nil.
func (t *Tally) Decide() *Read {
	r := &t.read
	if t.needsRead() {
		return nil
	}
	r.updateBound()
	c := r.decide(false)
	if c == nil {
		return nil
	}
	r.finish(c)
	return r
}

// needsRead reports whether the record is erased, or the only acknowledgement window of a Tally has ended.
func (t *Tally) needsRead() bool {
	r := &t.read
	return r.erasure != nil || r.now-r.startedAt >= quorum.AckWindow
}

// GetReported returns the members that have sent a usable page.
func (t *Tally) GetReported() quorum.Set { return t.read.reported }

// ListFailures returns the members whose last request has failed, or that are among unanswered.
func (t *Tally) ListFailures(unanswered quorum.Set) []Failure { return t.read.listFailures(unanswered) }

// FindShortfall follows a call of Decide that has returned nil. The result is valid until the next call of a method.
func (t *Tally) FindShortfall() Shortfall {
	r := &t.read
	if t.needsRead() || (r.hasBound && r.getStatedValueBytes() > wire.MaxSmallValueBytes) {
		return Shortfall{NeedsRead: true}
	}
	if !r.hasBound {
		return Shortfall{}
	}
	c := r.getCandidate(&r.bound)
	for _, other := range r.candidates {
		if r.isReturnable(other) && (!r.isVouched(c) || (r.isVerified(other) && !r.isVerified(c))) {
			c = other
		}
	}
	shortfall := Shortfall{Target: &c.version}
	if !r.isVouched(c) || !r.isStable(c) {
		shortfall.Voters = r.reported &^ (c.vouchers & (c.recentHolders | r.findClaimants(c)))
	}
	if !r.isVerified(c) {
		shortfall.Providers = c.vouchers &^ (r.mismatched | r.omittedSmallValue)
	}
	return shortfall
}
