package simulation

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/protocol/proposer"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file runs the production proposer.

// The counts of the writes in ballots.
const (
	CountFailedPrepares  = "ballots: failed Prepares"
	CountUnstableBases   = "ballots: Prepares with an unstable base"
	CountPreemptedStores = "ballots: preempted Stores"
	CountReplacedWrites  = "ballots: values delivered after their replacement"
	CountEvictedRequests = "ballots: calls whose entry may have been evicted"
)

// proposerCall is the proposer.Environment of one call.
type proposerCall struct {
	*queuedCall
	// currentStep is the register operation for which the call waits, or nil.
	currentStep *execution
	base        wire.Version   // of the last Prepare, or of the next version of its ballot
	chosen      wire.Version   // by the last Store that has succeeded
	lastTicket  *ticketAnswers // only its lost requests are repeated
	// lowestSeen is the lowest position among the record's floor at the call's start and the versions that the call has seen.
	lowestSeen wire.Position
}

func (c *proposerCall) recordSeenPosition(position wire.Position) {
	if position.Less(c.lowestSeen) {
		c.lowestSeen = position
	}
}

func newProposerCall(c *conditionalCall) *proposerCall {
	return &proposerCall{queuedCall: &queuedCall{conditionalCall: c}}
}

// runBallotStep blocks until e is done. A caller that has crashed in one step starts no other.
func (c *proposerCall) runBallotStep(name step, e *execution, onStart func()) error {
	if c.hasCrashed {
		return errCrashed
	}
	c.currentStep = e
	err := c.runStep(name, e, onStart)
	c.currentStep = nil
	c.hasCrashed = c.hasCrashed || errors.Is(err, errCrashed)
	return err
}

// Read implements proposer.Environment.
func (c *proposerCall) Read(id wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	e := c.host.newRead(c.record.getRecordOrChunk(id), options)
	if err := c.runBallotStep(stepReadRecord, e, func() {}); err != nil {
		return register.ReadResult{}, register.SetOutcome(register.ErrUnavailable, err)
	}
	c.firstEpoch = cmp.Or(c.firstEpoch, e.ReadResult.Epoch)
	return e.ReadResult, nil
}

// Prepare implements proposer.Environment. A stable base enters the history as a read.
func (c *proposerCall) Prepare(_ wire.RecordID, options register.PrepareOptions) (register.PrepareResult, error) {
	if s := c.host.sim; s.now < s.queues.bypassedUntil {
		options.TicketID = 0
	}
	e := &execution{Operation: engine.Operation{Prepare: &options}, host: c.host, record: c.record, kind: kindPrepare, crashAfter: -1}
	var read *access
	if err := c.runBallotStep(stepPrepare, e, func() { read = c.record.beginAccess(kindRead) }); err != nil {
		return register.PrepareResult{}, register.SetOutcome(register.ErrUnavailable, err)
	}
	c.firstEpoch = cmp.Or(c.firstEpoch, e.PrepareResult.Base.Epoch)
	c.base = e.PrepareResult.Base.Version
	if options.IsBlind {
		c.recordSeenPosition(e.PrepareResult.Committed)
	}
	if e.PrepareResult.IsPromised && e.PrepareResult.Ballot.IsExclusive() {
		c.recordSeenPosition(c.base.Position()) // It is below the floor only after a loss.
	}
	if e.PrepareResult.IsBaseStable {
		c.record.endAccess(read, e.PrepareResult.Base.Version)
	}
	return e.PrepareResult, nil
}

// Store implements proposer.Environment.
func (c *proposerCall) Store(id wire.RecordID, options register.StoreOptions) (register.StoreResult, error) {
	target := c.record.getRecordOrChunk(id)
	e, outcome := c.host.newStore(target, options), register.ErrUnavailable
	if err := c.runBallotStep(stepStore, e, func() {
		outcome = register.ErrOutcomeUnknown
		if target == c.record {
			c.host.sim.addProposedVersion(target, options, c.chosen)
			target.addBase(options.Version, c.base)
		} else if options.IsNew { // Any other Store of a chunk repeats a version that a read has returned.
			c.host.sim.addProposedVersion(target, options)
			c.host.sim.counts[CountStoredChunks]++
		}
	}); err != nil {
		return register.StoreResult{}, register.SetOutcome(outcome, err)
	}
	if target == c.record && e.StoreResult.IsStored && !options.IsReplaced {
		c.chosen = options.Version
		c.base = options.Version
	}
	return e.StoreResult, nil
}

// newStore returns the second round of a write.
func (h *host) newStore(r *record, options register.StoreOptions) *execution {
	return &execution{Operation: engine.Operation{Store: &options}, host: h, record: r, kind: kindStore, crashAfter: -1}
}

// newWrite returns a write whose execution stands for all steps of the proposer.
func (h *host) newWrite(r *record, valueBytes int) *execution {
	c := newProposerCall(h.newConditionalCall(r, nil))
	c.valueBytes = valueBytes
	return &execution{host: h, record: r, kind: kindWrite, crashAfter: -1, plainWrite: c}
}

func (e *execution) runPlainWrite() {
	c, r := e.plainWrite, e.record
	entry := e.access
	if entry == nil { // An edit may still take this value as its base.
		entry = r.beginAccess(kindWrite)
	}
	request := proposer.Request{Record: r.id, IsUnconditional: true, StoredBytes: max(c.valueBytes, 8)}
	request.Batcher = batcher{record: r}
	request.Change = func(_ register.ReadResult, slot wire.Version) (proposer.Effect, error) {
		value := c.host.sim.createValue(r, c.valueBytes)
		c.host.sim.checkCounter(r, slot.Counter)
		// The history has only the last value, so an earlier one that takes effect is a violation.
		entry.version = slot
		entry.version.Digest = sha256.Sum256(value)
		entry.attempts = append(entry.attempts, entry.version)
		return proposer.Effect{Stored: value}, nil
	}
	request.TableCapacity = c.host.sim.tableCapacity
	result, err := proposer.Write(c, request)
	if c.host.err == nil {
		e.version, e.Err = result.ETag, err
		e.finish()
	}
}

// cancel ends the call at once.
func (c *proposerCall) cancel(cause error) {
	c.hasCrashed = true
	if c.currentStep != nil {
		c.currentStep.cancel(cause)
	}
}

// update runs a PutIf, a DeleteIf or an Update, or one copy of a repeated request.
func (c *proposerCall) update(computeValue change) (wire.Version, error) {
	request := proposer.Request{Record: c.record.id, NeedsStableBase: c.expected == nil && c.repetition == nil}
	if c.expected != nil {
		request.Expected = *c.expected
	}
	if c.repetition != nil {
		request.ID, request.IsUnconditional = c.repetition.id, c.repetition.isUnconditional
		request.Batcher = batcher{record: c.record}
	}
	var sealed wire.Version
	request.Change = func(current register.ReadResult, slot wire.Version) (proposer.Effect, error) {
		stored, err := computeValue(current, slot)
		if errors.Is(err, errConflict) {
			return proposer.Effect{Outcome: requesttable.Conflict}, nil
		}
		sealed = slot
		sealed.Digest = sha256.Sum256(stored)
		return proposer.Effect{Stored: stored}, err
	}
	result, err := c.runRequest(request)
	if err == nil && result.Outcome.IsSuccess() && result.ETag.IsZero() && c.repetition != nil {
		c.host.sim.counts[CountEvictedSuccesses]++
		c.repetition.evictedOutcomes = append(c.repetition.evictedOutcomes, result.Outcome)
		return wire.Version{}, errSuccessWithoutETag
	}
	if err == nil && result.Outcome == requesttable.Replaced && request.IsUnconditional {
		// In the history, the request writes a version that no read returns, directly below its replacement.
		sealed.Counter, sealed.UnixNano = result.ETag.Counter, result.ETag.UnixNano-1
		c.host.sim.counts[CountReplacedRequests]++
		c.repetition.replaced = cmp.Or(c.repetition.replaced, sealed)
		return c.repetition.replaced, nil
	}
	if err == nil && result.Outcome == requesttable.Conflict {
		return wire.Version{}, errConflict
	}
	return result.ETag, err
}

// runRequest adds the ETag that has made a request fail to the history, as a read.
func (c *proposerCall) runRequest(request proposer.Request) (proposer.Result, error) {
	read := c.record.beginAccess(kindRead)
	if c.repetition != nil {
		read.startedAt = c.repetition.startedAt
	}
	request.TableCapacity = c.host.sim.tableCapacity
	request.FinishedRequests = c.host.getFinishedRequests()
	c.lowestSeen = c.record.floor.Position()
	result, err := proposer.Write(c, request)
	if errors.Is(err, proposer.ErrTableFull) && c.host.sim.hasSmallTables() {
		c.host.sim.counts[CountFullTables]++
		return result, fmt.Errorf("%w: %w", err, errExplained)
	}
	if errors.Is(err, proposer.ErrQueueFull) && len(c.record.ticketIDs) > minFullQueueCount {
		return result, fmt.Errorf("%w: %w", err, errExplained)
	}
	result.ETag = c.record.completeETag(result.ETag)
	if err == nil && !result.Outcome.IsSuccess() {
		c.record.endAccess(read, result.ETag)
	}
	if errors.Is(err, proposer.ErrEntryEvicted) && c.host.sim.mayLackEntry(c.record, request, c.lowestSeen) {
		c.host.sim.counts[CountEvictedRequests]++
		return result, fmt.Errorf("%w: %w", err, errExplained)
	}
	return result, err
}

// errExplained marks an error that the state of the record justifies.
var errExplained = errors.New("explained")

// runPatch applies the patch of c in a ballot.
func (c *patchCall) runPatch(patch []byte) (patchResult, error) {
	request := proposer.Request{Record: c.record.id, Patch: patch, Batcher: batcher{c.record, c}}
	if c.repetition != nil {
		request.ID = c.repetition.id
	}
	request.Change = func(current register.ReadResult, slot wire.Version) (proposer.Effect, error) {
		stored, outcomes, err := request.Batcher.ApplyPatches(current, slot, [][]byte{patch}, 1)
		return proposer.Effect{Stored: stored, Outcome: outcomes[0]}, err
	}
	result, err := (&proposerCall{queuedCall: c.queuedCall}).runRequest(request)
	refusal, isRefusal := result.Outcome.RefusalCode()
	if isRefusal && c.isRefusedWithoutChange(result.ETag, refusal) {
		c.lastRefusal = refusal // runRequest has added the read of that ETag to the history.
		return patchResult{Refusal: refusal}, err
	}
	return patchResult{Version: result.ETag, Refusal: refusal}, err
}
