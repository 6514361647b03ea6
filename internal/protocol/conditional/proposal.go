package conditional

import (
	"bytes"
	"errors"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

type outcome uint8

const (
	outcomeOpen outcome = iota
	outcomeWon          // the record is stable at the caller's value or above it
	outcomeLost         // the caller's value never takes effect
)

// promiseValue is the value of every promise. Only its version has a meaning.
var promiseValue = acceptedValue{}.encode()

// proposal is the attempt to make one value the successor of base.
type proposal struct {
	env    Environment
	record wire.RecordID
	base   wire.Version // the caller read it from the record, so it is stable
	slot   wire.Version
	own    register.WriteOptions // the caller's value, as it would be written to the record

	promiseRegister, acceptedRegister registerNumber

	ballot ballot
	// hasProposed means that the caller's value may have reached a server. Any other proposer may
	// then complete it, so a changed record no longer shows that it lost.
	hasProposed bool

	highestRound    uint32 // the highest round known to have begun in this slot
	promiseDuration time.Duration
	waitCount       int
}

func newProposal(env Environment, record wire.RecordID, base wire.Version, stored []byte) *proposal {
	p := &proposal{env: env, record: record, base: base, slot: GetSuccessor(base)}
	p.own = newWrite(p.slot, stored)
	p.promiseRegister, p.acceptedRegister = getPair(p.slot)
	return p
}

// run returns outcomeWon, outcomeLost or an error.
func (p *proposal) run() (outcome, error) {
	for p.highestRound < maxRound {
		if result, err := p.runBallot(); err != nil || result != outcomeOpen {
			return result, err
		}
		if result, err := p.waitForCompetitors(); err != nil || result != outcomeOpen {
			return result, err
		}
	}
	return outcomeOpen, errSlotClosed
}

// runBallot tries to decide the slot in a new round. The outcome stays open if a higher ballot interferes.
func (p *proposal) runBallot() (outcome, error) {
	startedAt := p.env.Now()
	p.highestRound++
	p.ballot = newBallot(p.highestRound, startedAt, p.env.Random())
	promise, err := p.writeRegister(p.promiseRegister, promiseValue)
	p.promiseDuration = p.env.Now().Sub(startedAt)
	if err != nil || promise.IsSuperseded {
		return outcomeOpen, err
	}

	// A lower ballot that has not seen the promise had stored its value before this read began.
	accepted, err := p.readAccepted()
	if err != nil || p.isPreemptedBy(accepted.version) {
		return p.findOutcome(accepted), err
	}
	value := accepted.acceptedValue
	if getSlot(accepted.version) != p.slot {
		value = acceptedValue{winners: accepted.extendWinners(p.base, p.own.Version), stored: p.own.Value}
	}
	isOwn := bytes.Equal(value.stored, p.own.Value)
	_, err = p.writeRegister(p.acceptedRegister, value.encode())
	p.hasProposed = p.hasProposed || isOwn && !errors.Is(err, register.ErrUnavailable)
	if err != nil {
		return outcomeOpen, err
	}

	// A higher ballot that this read misses will find the value, and adopt it.
	promised, err := p.readRegister(p.promiseRegister)
	if err != nil || p.isPreemptedBy(promised.Version) {
		return outcomeOpen, err
	}
	return p.publishDecision(value, isOwn)
}

// publishDecision stores the slot's decided value on the record, whoever proposed it.
func (p *proposal) publishDecision(value acceptedValue, isOwn bool) (outcome, error) {
	successor := p.own
	if !isOwn {
		successor = newWrite(p.slot, value.stored)
	}
	marker := p.acceptedRegister.newWrite(p.slot, markerBallot, acceptedValue{winners: value.winners}.encode())
	if _, err := p.env.Write(p.record, successor); err != nil {
		return outcomeOpen, err
	}
	// The marker frees the second copy of the value, so it must not precede the record's write.
	p.env.StartWrite(p.acceptedRegister.getID(p.record), marker)
	return p.getOutcome(getProposalID(successor.Version)), nil
}

// waitForCompetitors backs off until the outcome is known, or no new round has begun during a whole
// backoff. The proposer of the last round has then probably failed, and the outcome stays open.
func (p *proposal) waitForCompetitors() (outcome, error) {
	for {
		if err := p.env.Sleep(getBallotBackoff(p.promiseDuration, p.waitCount, p.env.Random())); err != nil {
			return outcomeOpen, err
		}
		p.waitCount++
		if result, err := p.checkRecord(); err != nil || result != outcomeOpen {
			return result, err
		}
		// Even if a blind write has replaced the record, a reader may have seen the proposed value
		// before that. Only deciding the slot tells.
		promised, err := p.readRegister(p.promiseRegister)
		if err != nil {
			return outcomeOpen, err
		}
		if p.slot.Less(getSlot(promised.Version)) {
			return p.resolveClosedSlot()
		}
		round := getBallot(promised.Version).getRound()
		if round <= p.highestRound {
			return outcomeOpen, nil
		}
		p.highestRound = round
	}
}

// checkRecord returns the outcome as far as the record's current version shows it.
func (p *proposal) checkRecord() (outcome, error) {
	current, err := p.env.Read(p.record, register.ReadOptions{})
	switch {
	case err != nil:
		return outcomeOpen, err
	case getSlot(current.Version) == p.slot:
		return p.getOutcome(getProposalID(current.Version)), nil
	case current.Version != p.base && !p.hasProposed:
		return outcomeLost, nil
	}
	return outcomeOpen, nil
}

// resolveClosedSlot finds the outcome once a higher slot uses the pair, so that no ballot can decide this one.
func (p *proposal) resolveClosedSlot() (outcome, error) {
	if result, err := p.checkRecord(); err != nil || result != outcomeOpen {
		return result, err
	}
	if !p.hasProposed {
		return outcomeOpen, errSlotClosed // the record has lost writes, so more than b servers failed
	}
	accepted, err := p.readAccepted()
	if result := p.findOutcome(accepted); err != nil || result != outcomeOpen {
		return result, err
	}
	return outcomeOpen, errWinnerUnknown
}

func (p *proposal) findOutcome(accepted acceptedState) outcome {
	if winner, isFound := accepted.findWinner(p.slot); isFound {
		return p.getOutcome(winner)
	}
	return outcomeOpen
}

func (p *proposal) getOutcome(winner proposalID) outcome {
	if winner == getProposalID(p.own.Version) {
		return outcomeWon
	}
	return outcomeLost
}

// isPreemptedBy reports whether an auxiliary register's version has a higher slot, or a higher ballot in this slot.
func (p *proposal) isPreemptedBy(version wire.Version) bool {
	if slot := getSlot(version); slot != p.slot {
		return p.slot.Less(slot)
	}
	return p.ballot.isBelow(getBallot(version))
}

func (p *proposal) writeRegister(number registerNumber, value []byte) (register.WriteResult, error) {
	return p.env.Write(number.getID(p.record), number.newWrite(p.slot, p.ballot, value))
}

// readRegister needs no write-back: the proof relies only on seeing the writes that are complete.
func (p *proposal) readRegister(number registerNumber) (register.ReadResult, error) {
	return p.env.Read(number.getID(p.record), register.ReadOptions{IsRegular: true})
}

func (p *proposal) readAccepted() (acceptedState, error) {
	result, err := p.readRegister(p.acceptedRegister)
	if err != nil || result.Version.IsZero() {
		return acceptedState{}, err
	}
	value, err := decodeAcceptedValue(result.Value)
	return acceptedState{result.Version, value}, err
}
