package proposer

import (
	"errors"
	"math"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file runs the register operations of a call.

// overloadBackoff is the wait before a step that the client itself has refused is repeated.
const overloadBackoff = 20 * time.Millisecond

// runStep repeats a step that the overloaded client refuses, if giving up would leave the outcome unknown.
func runStep[Options, Output any](c *call, step func(wire.RecordID, Options) (Output, error), options Options) (Output, error) {
	for {
		output, err := step(c.request.Record, options)
		if !errors.Is(err, register.ErrOverloaded) || !c.mayTakeEffect() {
			return output, err
		}
		if err := c.env.Sleep(overloadBackoff); err != nil {
			return output, err
		}
	}
}

// checkGeneration fails once settle or recover has begun a generation after the call's first reply.
// The record may then have lost writes, so it proves nothing about the call's earlier steps.
func (c *call) checkGeneration(reply *register.ReadResult) error {
	if c.epoch == 0 {
		c.epoch = reply.Epoch
		c.generation = reply.Generation
	}
	if reply.Generation > c.epoch {
		return register.ErrGenerationChanged
	}
	return nil
}

func (c *call) readRecord(options register.ReadOptions) (register.ReadResult, error) {
	current, err := runStep(c, c.env.Read, options)
	if err != nil {
		return current, err
	}
	if current.Version.IsErasure() {
		return current, register.ErrErased
	}
	return current, c.checkGeneration(&current)
}

func (c *call) prepareBallot() (register.PrepareResult, error) {
	options := c.nextPrepare
	options.AllowsShared = c.allowsSharedBallot()
	options.Minimum = c.contention.selectMinimum(options.AllowsShared)
	options.Minimum.Nonce = drawNonzero(c.env)
	options.ConfirmsBase = c.request.NeedsStableBase || c.open != nil
	options.FailureCount = c.contention.failureCount
	options.EndsAtDecline = c.request.expectsOneETag()
	options.TicketID = c.ticket.id
	options.MinTurn = c.ticket.computeMinTurn(c.contention.roundTime)
	previousState := c.ticket.state
	c.beginTurn()
	c.contention.attemptStartedAt = c.env.Now()
	prepared, err := runStep(c, c.env.Prepare, options)
	if errors.Is(err, register.ErrOverloaded) {
		c.ticket.state = previousState // No member has seen the Prepare, and a release would make refusals expensive.
	}
	if err != nil {
		return prepared, err
	}
	if prepared.Erasure != nil { // The refusal is final only once the erasure is stable.
		prepared.Base, err = c.readRecord(register.ReadOptions{Erasure: prepared.Erasure})
		return prepared, err
	}
	c.ticket.recordPrepare(&prepared)
	c.recordClocks(&prepared)
	if max(prepared.Counter, prepared.Base.Version.Counter) == math.MaxUint64 && c.request.IsUnconditional {
		return prepared, errCounterExhausted
	}
	if options.AllowsShared && c.targetCounter == 0 {
		c.targetCounter = prepared.Counter + 1
	}
	return prepared, c.checkGeneration(&prepared.Base)
}

// storeVersion completes options, and sends that version of a promised ballot.
// sent, unless nil, is the call's own proposal that the version adds.
func (c *call) storeVersion(prepared *register.PrepareResult, options *register.StoreOptions, sent *proposal) (register.StoreResult, error) {
	options.Version.RecordBallot = prepared.Ballot
	options.Version.TableDigest = wire.ComputeTableDigest(options.Table)
	options.IsNew = true // An exclusive ballot repeats no version, and a plain write seals a new value for each attempt.
	options.HasReaders = prepared.HasReaders
	if options.KeepsTurn {
		c.requestNextBatch()
	} else { // A higher round would make the members refuse the ballot's next version.
		options.HighestRound = prepared.HighestRound
	}
	options.Epoch = c.epoch
	options.FailureCount = c.contention.failureCount
	stored, err := runStep(c, c.env.Store, *options)
	if sent != nil && !errors.Is(err, register.ErrUnavailable) {
		sent.lastVersion = options.Version
		c.open = sent
	}
	c.contention.recordBallot(prepared.Ballot)
	if !stored.IsStored && prepared.Ballot.IsExclusive() {
		c.ticket.hasFailedStore = true
	}
	c.ticket.recordStore(len(options.Value), stored.IsStored && !options.KeepsTurn)
	return stored, err
}
