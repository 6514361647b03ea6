package register

import (
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Prepare is the first round of a write (docs/protocol.md, "Write"). It has two stages:
//
//  1. It collects promises until they determine a ballot (prepare_ballot.go). A shared ballot is the whole result.
//  2. In an exclusive ballot it selects the base from the pages that came with the promises (prepare_base.go).
//
// A Prepare that fails leaves nothing but promises.
type Prepare struct {
	// pages collects the pages, values and tables. Its own methods of Operation are not used.
	pages   Read
	options PrepareOptions
	result  PrepareResult
	// requiredBase, unless zero, is the only base that the caller accepts.
	requiredBase wire.Version
	prepareProgress

	summaries []memberSummary // by member; valid for those in answered
}

// prepareProgress is the part of a Prepare that is zero at the start of each epoch.
type prepareProgress struct {
	// minimum and allowsShared are those of the options until alignPromises changes them, which it does at most once.
	minimum      wire.RecordBallot
	allowsShared bool
	hasAligned   bool

	answered       quorum.Set // members that have promised or declined
	declined       quorum.Set
	withReaders    quorum.Set    // see wire.Reply.HasReaders
	lastAnsweredAt time.Duration // when answered last grew
	// provenLiars are those that the plan excludes from reads.
	provenLiars quorum.Set
	// quorumAnsweredAt is the argument of hasWaitExpired.
	quorumAnsweredAt time.Duration

	ballot wire.RecordBallot // zero in the first stage
	// sources have promised exactly that ballot. They refuse every lower version that their pages do not list.
	sources quorum.Set
	// stalledRetryCount counts the retries of the second stage.
	stalledRetryCount int
	confirmation      baseConfirmation
}

// NewPrepare returns a Prepare of record that is ready to Start.
func NewPrepare(record wire.RecordID, options PrepareOptions) *Prepare {
	p := new(Prepare)
	p.Reset(record, options)
	return p
}

// Reset turns p into a new Prepare that reuses its buffers.
func (p *Prepare) Reset(record wire.RecordID, options PrepareOptions) {
	p.pages.Reset(record, ReadOptions{NeedsTable: true, OmitsValue: !options.NeedsValue, MaxValueBytes: options.MaxValueBytes})
	p.pages.prepare = p
	p.options = options
	p.result = PrepareResult{}
	p.requiredBase = wire.Version{}
}

// requireBase makes p succeed only if base, which a read has found vouched, is a valid base.
func (p *Prepare) requireBase(base wire.Version, catchUp *CatchUp) {
	p.requiredBase = base
	p.pages.catchUp = catchUp
	p.pages.needsTable = false
}

// Result returns the outcome once IsDone.
func (p *Prepare) Result() PrepareResult { return p.result }

// Start implements Operation.
func (p *Prepare) Start(now time.Duration, group Group) {
	plan := &group.Plan
	excluded := plan.Excluded
	plan.Excluded = 0
	plan.Windows = nil
	plan.AsksPendingValues = false
	p.pages.clearProgress(now, group)
	p.prepareProgress = prepareProgress{minimum: p.options.Minimum, allowsShared: p.options.AllowsShared, provenLiars: excluded}
	p.summaries = resizeAndClear(p.summaries, group.Thresholds.GroupSize)
	p.advance()
}

// HandleReply implements Operation.
func (p *Prepare) HandleReply(now time.Duration, tag uint32, reply *wire.Reply) {
	p.handleOutcome(now, tag, reply, nil)
}

// HandleFailure implements Operation.
func (p *Prepare) HandleFailure(now time.Duration, tag uint32, err error) {
	p.handleOutcome(now, tag, nil, err)
}

// Tick implements Operation.
func (p *Prepare) Tick(now time.Duration) {
	r := &p.pages
	if r.isDone || now < r.NextTick() {
		return
	}
	r.advanceClock(now)
	if _, isRetry := r.advanceTimer(now); isRetry && !p.isCollectingPromises() && r.prepareRetry() && p.hasBallot() {
		r.recordClaims()
		p.stalledRetryCount++
	}
	p.advance()
}

// isCollectingPromises reports whether the first promises are still arriving, as on a slow link.
// A retry would ask the members that have answered, and those requests would delay the Store.
func (p *Prepare) isCollectingPromises() bool {
	r := &p.pages
	isRecent := r.now-p.lastAnsweredAt < r.group.Plan.HedgeDelay
	return isRecent && r.awaited != 0 && p.answered != 0 && p.answered.Len() < r.thresholds.WriteQuorum
}

// NextTick implements Operation.
func (p *Prepare) NextTick() time.Duration { return p.pages.NextTick() }

// IsDone implements Operation.
func (p *Prepare) IsDone() bool { return p.pages.IsDone() }

// IsRetryDue implements Operation.
func (p *Prepare) IsRetryDue(now time.Duration) bool { return p.pages.IsRetryDue(now) }

// Failures implements Operation.
func (p *Prepare) Failures() []Failure { return p.pages.Failures() }

// preparePageRequest replaces the method of Read. A Read would hide the versions that await fsync,
// so every page comes from a Prepare. One with a cursor changes no promise.
func (p *Prepare) preparePageRequest(cursor wire.Version) *wire.Request {
	r := &p.pages
	request := r.prepareRequest(wire.KindPrepare)
	request.IsBlind = p.options.IsBlind
	if p.hasBallot() {
		request.Minimum = p.minimum
		request.Cursor = cursor
		if cursor.IsZero() {
			request.Cursor = wire.MaxVersion
		}
		return request
	}
	if p.allowsShared {
		request.Kind = wire.KindQuery
		request.IsBlind = false
	}
	request.Minimum = p.minimum
	request.TicketID = p.options.TicketID
	request.AsksClocks = p.options.AsksClocks
	request.AsksHeldSerial = p.options.AsksClocks
	request.AbsenceQueries = p.options.AbsenceQueries
	request.AsksLoad = r.group.Plan.WriteRoundTrip != 0
	request.IsWriteBack = !p.requiredBase.IsZero() // An empty ballot must fit wherever a write-back would.
	request.MinTurn = p.options.MinTurn
	return request
}

func (p *Prepare) handleOutcome(now time.Duration, tag uint32, reply *wire.Reply, err error) {
	r := &p.pages
	request, isUsable := r.acceptOutcome(now, tag, reply, err)
	if request == nil {
		return
	}
	lacksPage := false
	if isUsable && request.kind != wire.KindFetch {
		lacksPage = !p.recordPromise(request, reply)
	}
	if lacksPage {
		r.awaited.Remove(request.member)
		r.largeValue.outstanding.Remove(request.member)
	} else {
		r.recordOutcome(request, reply, isUsable)
	}
	p.advance()
}

func (p *Prepare) advance() {
	r := &p.pages
	r.wakeAt = 0
	if r.erasure != nil {
		p.finish(PrepareResult{Erasure: r.erasure})
		return
	}
	if !p.hasBallot() {
		p.selectBallot()
	}
	if r.isDone {
		return
	}
	if p.hasBallot() {
		p.selectBase()
	}
	if !r.isDone {
		// A member that misses a Prepare falls a round behind, and any member's promise may turn out to be too high.
		r.sendReads(r.thresholds.GroupSize, r.group.Plan.ValueCount)
	}
}

// finish adds what all results have in common.
func (p *Prepare) finish(result PrepareResult) {
	r := &p.pages
	result.Base.Rounds = r.round
	p.addSummary(&result)
	if !result.IsPromised {
		result.Contention = r.computeContention(p.ballot)
		result.IsDeclined = p.declined != 0
	}
	p.result = result
	r.isDone = true
}
