package register

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// maxReusedPendingCount bounds each pending list that Reset keeps, because a Byzantine member chooses its length.
const maxReusedPendingCount = 512

// ReadOptions are the arguments of a Read. The zero value is a client's ordinary read.
type ReadOptions struct {
	// CatchUp admits members that are not active. Only a repair agent sets it.
	CatchUp *CatchUp
	// Audit asks every member for a value, and waits for all of them until the
	// plan's HedgeDelay, so that the Observations cover slow members too.
	Audit bool
	// IsRegular omits the stable condition, and so the write-back: the result is at least the last
	// write that completed before the read, but a later read may return a lower version.
	IsRegular bool
	// Map, unless zero, tells the driver to fail the read when the cluster map is another one.
	Map wire.MapID
}

// ReadResult is the outcome of a Read.
type ReadResult struct {
	Version wire.Version // zero if the record does not exist
	Value   []byte       // the stored bytes; owned by the caller
	Rounds  int
}

// Read is the state of one read. It returns a version that is
//
//   - vouched: b+1 members reported it, so a client wrote it;
//   - fresh: x members exclude every higher version, so none was complete when the read began;
//   - stable: no later read can return a lower version; and
//   - verified: the value hashes to its digest.
type Read struct {
	operation
	options ReadOptions
	result  ReadResult

	reports        []report   // by member; valid for those in reported
	reported       quorum.Set // members with a report
	asked          quorum.Set // members with an outstanding or answered Read since the last retry
	awaited        quorum.Set // members with an outstanding Read
	valueProviders quorum.Set // asked members whose Read requested a value
	sortBuffer     []wire.Version

	isRetried  bool
	refutation refutation
	writeBack  *candidate
	// anyValueDeadline is when the outstanding request for a value of any size is given up, or 0.
	anyValueDeadline time.Duration
	anyValueTimeout  time.Duration

	mismatched quorum.Set // members that sent a value with the wrong digest
	withheld   quorum.Set // members that omitted a value that they reported and were asked for

	inlineReports    [inlineMemberCount]report
	inlineSortBuffer [inlineMemberCount]wire.Version
}

// NewRead returns a read of record that is ready to Start.
func NewRead(record wire.RecordID, options ReadOptions) *Read {
	r := new(Read)
	r.Reset(record, options)
	return r
}

// Reset turns r into a new read that reuses its buffers.
func (r *Read) Reset(record wire.RecordID, options ReadOptions) {
	r.reset(record, options.CatchUp)
	if r.reports == nil {
		r.reports, r.sortBuffer = r.inlineReports[:0], r.inlineSortBuffer[:0]
	}
	for member := range r.reported.All {
		if cap(r.reports[member].pending) > maxReusedPendingCount {
			r.reports[member].pending = nil
		}
	}
	r.options, r.result, r.reported = options, ReadResult{}, 0
}

// Result returns the outcome once IsDone.
func (r *Read) Result() ReadResult { return r.result }

// Start implements Operation.
func (r *Read) Start(now time.Duration, group Group) {
	if r.options.Audit || r.catchUp != nil {
		group.Plan.AskCount = group.Thresholds.GroupSize
	}
	if r.options.Audit {
		group.Plan.ValueCount = group.Thresholds.GroupSize
	}
	r.start(now, group)
	r.reports = slices.Grow(r.reports[:0], group.Thresholds.GroupSize)[:group.Thresholds.GroupSize]
	r.reported, r.asked, r.awaited, r.valueProviders, r.mismatched, r.withheld = 0, 0, 0, 0, 0, 0
	r.isRetried, r.refutation = false, refutation{}
	r.writeBack, r.anyValueDeadline, r.anyValueTimeout = nil, 0, initialAnyValueTimeout
	r.advance()
}

// HandleReply implements Operation.
func (r *Read) HandleReply(now time.Duration, tag uint32, reply *wire.Reply) {
	r.handleOutcome(now, tag, reply, nil)
}

// HandleFailure implements Operation.
func (r *Read) HandleFailure(now time.Duration, tag uint32, err error) {
	r.handleOutcome(now, tag, nil, err)
}

// Tick implements Operation.
func (r *Read) Tick(now time.Duration) {
	isDue, isRetry := r.advanceTimer(now)
	if isRetry {
		r.recordClaims()
		r.prepareRetry()
	}
	if isDue {
		r.advance()
	}
}

func (r *Read) handleOutcome(now time.Duration, tag uint32, reply *wire.Reply, err error) {
	request, isMatched, isUsable := r.acceptOutcome(now, tag, reply, err)
	if !isMatched {
		return
	}
	if request.value == anyValue {
		r.anyValueDeadline = 0
	}
	if request.kind == wire.KindRead {
		r.awaited.Remove(request.member)
	}
	switch {
	case request.kind == wire.KindRead && isUsable:
		r.addReport(request, reply)
	case request.kind == wire.KindRead:
		r.asked.Remove(request.member)
		r.valueProviders.Remove(request.member)
	case isUsable:
		r.addHoldings(request, reply)
	}
	if isUsable && request.value != noValue {
		r.addValue(request, reply)
	}
	r.advance()
}

func (r *Read) addReport(request sentRequest, reply *wire.Reply) {
	report := &r.reports[request.member]
	report.request, report.state, report.committed = request, reply.State, reply.Committed
	report.pending = append(report.pending[:0], reply.Versions...)
	r.reported.Add(request.member)
	r.addClaim(request.member, reply.Committed)
	for _, c := range r.candidates {
		if report.lists(c.version) {
			r.addVote(c, request, reply.State)
		}
	}
}

// trackVersion returns the candidate for version, with the votes of the reports so far.
func (r *Read) trackVersion(version wire.Version) *candidate {
	c, isNew := r.insertCandidate(version)
	if isNew {
		for member := range r.reported.All {
			if report := &r.reports[member]; report.lists(version) {
				r.addVote(c, report.request, report.state)
			}
		}
	}
	return c
}

func (r *Read) addValue(request sentRequest, reply *wire.Reply) {
	if reply.ValueVersion.IsZero() {
		if request.value == anyValue && request.kind == wire.KindRead && !reply.Committed.IsZero() {
			r.withheld.Add(request.member)
		}
		return
	}
	if request.value != anyValue && len(reply.Value) > wire.MaxSmallValueBytes {
		return // only a Byzantine member sends it, and could send another in every retry
	}
	c := r.trackVersion(reply.ValueVersion)
	switch {
	case c.value != nil && bytes.Equal(c.value, reply.Value):
	case sha256.Sum256(reply.Value) == c.version.Digest:
		c.value = append([]byte{}, reply.Value...)
	default:
		r.mismatched.Add(request.member)
	}
}

func (r *Read) advance() {
	bound, hasBound := r.markFreshCandidates()
	isCollecting := r.options.Audit && !r.hasHeardEveryone()
	for _, c := range r.candidates {
		if !isCollecting && r.isReturnable(c) && r.isVerified(c) && r.isStable(c) {
			r.result = ReadResult{Version: c.version, Value: c.value, Rounds: r.round}
			r.isDone = true
			r.sendCommit(c)
			return
		}
	}
	if hasBound && !isCollecting {
		r.requestEvidence(bound)
	} else {
		r.sendInitialReads()
	}
}

func (r *Read) hasHeardEveryone() bool { return r.isHedged || (r.awaited == 0 && r.reported != 0) }

func (r *Read) isReturnable(c *candidate) bool {
	return c.isFresh && c.vouchers.Len() >= r.group.Thresholds.Vouch
}

func (r *Read) isStable(c *candidate) bool { return r.options.IsRegular || r.operation.isStable(c) }

func (r *Read) isVerified(c *candidate) bool { return c.value != nil || c.version.IsZero() }

// markFreshCandidates tracks the fresh versions that are vouched or reported as committed.
// bound is the lowest fresh version; hasBound is false until enough sources have reported.
func (r *Read) markFreshCandidates() (bound wire.Version, hasBound bool) {
	if bound, hasBound = r.findLowestFresh(); !hasBound {
		return bound, false
	}
	hasPending := false
	for member := range r.reported.All {
		report := &r.reports[member]
		hasPending = hasPending || len(report.pending) > 0
		if !report.committed.Less(bound) {
			r.trackVersion(report.committed).isClaimed = true
		}
	}
	if hasPending {
		for version := r.findVouched(wire.MaxVersion); !version.IsZero() && !version.Less(bound); version = r.findVouched(version.GetPredecessor()) {
			r.trackVersion(version)
		}
	}
	for _, c := range r.candidates {
		c.isFresh = c.isFresh || !c.version.Less(bound)
	}
	return bound, true
}
