package proposer

import (
	"cmp"
	"errors"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Write executes request. A false condition is a Result, and not an error.
//
// An error of request.Change is returned as it is. Every other error wraps register.ErrOutcomeUnknown
// if the request may take effect, and register.ErrErased or register.ErrUnavailable otherwise.
func Write(env Environment, request Request) (Result, error) {
	for {
		c := newCall(env, request)
		result, err := c.runAttempts()
		c.releaseEntry()
		var failedChange changeError
		switch {
		case err == nil:
			return result, nil
		case c.mayTakeEffect():
			return Result{}, register.SetOutcome(register.ErrOutcomeUnknown, err)
		case errors.As(err, &failedChange): // It may wrap any error of another call.
			return Result{}, failedChange.error
		case errors.Is(err, register.ErrErased):
			return Result{}, err
		case errors.Is(err, ErrEntryEvicted):
			return Result{}, register.SetOutcome(register.ErrOutcomeUnknown, err)
		case !errors.Is(err, register.ErrGenerationChanged), c.finalError != nil:
			return Result{}, register.SetOutcome(register.ErrUnavailable, err)
		}
	}
}

// FenceRecord runs an empty ballot, and returns its version, value and table. A write that was
// sent before the call is then part of that version, or never takes effect. Every error wraps register.ErrUnavailable.
//
// That table also has the requests of restored, so that none of those is evaluated again.
func FenceRecord(env Environment, record wire.RecordID, restored ...requesttable.Request) (register.ReadResult, error) {
	var fenced register.ReadResult
	conclude := func(stable register.ReadResult) (*Result, error) {
		fenced = stable
		return nil, nil
	}
	for c := newCall(env, Request{Record: record}); fenced.Version.IsZero(); {
		prepared, err := c.prepareBallot()
		if errors.Is(err, register.ErrErased) {
			return prepared.Base, nil
		}
		if err == nil && prepared.IsPromised {
			prepared.Base.Table = c.addRestoredRequests(prepared.Base, restored)
			_, err = c.storeBase(&prepared, conclude)
		} else if err == nil {
			_, err = c.handleContention(prepared.Contention)
		}
		if err != nil {
			return register.ReadResult{}, register.SetOutcome(register.ErrUnavailable, err)
		}
	}
	return fenced, nil
}

// addRestoredRequests returns the encoded table of base, with those of restored that it lacks.
func (c *call) addRestoredRequests(base register.ReadResult, restored []requesttable.Request) []byte {
	if len(restored) == 0 {
		return base.Table
	}
	table, _ := c.loadTable(base)
	c.advanceSerial(&table, base)
	if !table.AddUnknownRequests(restored, base.Version, 0) {
		return base.Table
	}
	table.EvictEntries(c.request.TableCapacity.EntryCount)
	return table.Encode()
}

// call is the state of one Write within one generation of its record.
type call struct {
	env      Environment
	request  Request
	calledAt time.Time
	// id names the request in the request table. A plain write has no entry.
	id uint64
	// epoch is that of the call's first reply, or 0 before it.
	epoch      uint64
	generation uint64 // of the record in that epoch

	// votedTime is the members' time at the last Prepare. It dates announcements.
	votedTime time.Time
	held      heldVote // of that Prepare
	start     callStart

	// anchor, unless nil, is at or below the position of every entry that the request may have.
	anchor *wire.Position
	// absentSerial is below the serial of every entry that any copy of the request may have, if it is not 0.
	absentSerial uint64
	// targetCounter, in a plain write, is above the counter of every version that was chosen before the call. It is 0
	// until the first Query.
	targetCounter uint64
	// startUnixNano is the time at which the call began, or 0 once it has raised targetCounter.
	startUnixNano int64
	// open, unless nil, has been sent and may still take effect. A call has at most one such proposal.
	open *proposal
	// delivered, unless nil, is the last result of Request.Change. A write quorum has received it, and has kept nothing.
	delivered *proposal
	// finalError, unless nil, is the error of a request with IsErrorFinal, which is then never evaluated again.
	finalError *finalError
	// failedChunkBallot is the last ballot in which members have refused a chunk.
	failedChunkBallot wire.RecordBallot
	// isDelegated says that another call may make the request take effect, as far as this one knows.
	isDelegated bool
	// needsExclusiveBallot says that a shared ballot has shown a base, whose value the request must read.
	needsExclusiveBallot bool

	// nextPrepare holds the options that earlier attempts have shown to be necessary.
	nextPrepare register.PrepareOptions
	contention  contention

	ticket           ticket
	announcement     []byte        // encrypted; nil unless other writers may decide the request
	announcedBaseIDs []uint64      // of a patch's announcements so far
	collection       TicketAnswers // brings the other writers' announcements with the current turn; may be nil
	series           series
	vouchCount       int // b+1, as of the last collection
}

// finalError is an error of Request.Change, with the ETag that Change has seen.
type finalError struct {
	err      error
	baseETag wire.Version
}

func newCall(env Environment, request Request) *call {
	request.TableCapacity = cmp.Or(request.TableCapacity, requesttable.DefaultCapacity)
	c := &call{env: env, request: request, id: request.ID, ticket: ticket{id: drawNonzero(env)}}
	c.calledAt = env.Now()
	c.startUnixNano = c.calledAt.UnixNano()
	if request.ID == 0 && !request.IsUnconditional {
		c.id = drawNonzero(env)
		if request.Tag != 0 {
			c.id = requesttable.AddTag(c.id, request.Tag)
		}
	}
	if request.ID != 0 && request.expectsOneETag() {
		c.lowerAnchor(request.Expected.Position())
	}
	c.nextPrepare = register.PrepareOptions{NeedsValue: request.needsBaseValue(), StoredBytes: request.StoredBytes, AsksClocks: true}
	c.nextPrepare.IsBlind = request.IsUnconditional
	if queries := c.listOwnQueries(); len(queries) <= wire.MaxAbsenceQueryCount && env.RequiresRelease8() {
		c.nextPrepare.AbsenceQueries = queries
	}
	return c
}

// releaseEntry follows the end of the call. Its entry is still needed if a copy, or the holder of its announcement, knows its ID.
func (c *call) releaseEntry() {
	isPrivate := c.request.ID == 0 && c.request.Tag == 0 && c.announcement == nil
	if isPrivate && !c.request.isPlain() {
		c.request.FinishedRequests.AddID(c.id)
	}
}

func drawNonzero(env Environment) uint64 { return max(env.Random(), 1) }

func (c *call) mayTakeEffect() bool {
	return c.isDelegated || (c.open != nil && c.open.effect.Stored != nil)
}

func (c *call) lowerAnchor(position wire.Position) {
	if c.anchor == nil || position.Less(*c.anchor) {
		c.anchor = &position
	}
}

func (c *call) runAttempts() (Result, error) {
	defer c.releaseTicket()
	for {
		result, err := c.runAttempt()
		if err != nil {
			return Result{}, err
		}
		if result != nil {
			return *result, nil
		}
	}
}

// runAttempt tries one ballot. Like the functions that it calls, it returns a nil result if the call must go on.
func (c *call) runAttempt() (*Result, error) {
	prepared, err := c.prepareBallot()
	switch {
	case err != nil:
		return nil, err
	case prepared.NeedsPruning:
		c.nextPrepare.IsPruned = true
		_, err := c.readRecord(register.ReadOptions{AlwaysCommits: true})
		return nil, err
	case prepared.IsDeclined:
		return c.handleDecline(prepared.Contention)
	case !prepared.IsPromised:
		// The rest of this Prepare was a wait for silent members, which must not lengthen the backoff.
		c.contention.attemptStartedAt = c.env.Now().Add(-prepared.Contention.RoundTime)
		return c.handleContention(prepared.Contention)
	case prepared.Ballot.IsExclusive():
		return c.writeExclusive(prepared)
	}
	return c.writeShared(prepared)
}

func (c *call) checkGuard() error {
	if c.request.Guard == nil {
		return nil
	}
	if err := c.request.Guard(); err != nil {
		return changeError{err}
	}
	return nil
}
