package conditional

import (
	"errors"
	"math"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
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
var promiseValue = []byte{logFormat}

// proposal is the attempt to make one value the successor of base.
type proposal struct {
	env    Environment
	record wire.RecordID
	base   wire.Version // the caller read it from the record, so it is stable
	slot   wire.Version
	own    register.WriteOptions // the caller's value, as it would be written to the record

	promiseRegister, acceptedRegister registerNumber

	baseReadAt time.Time  // when the read of base began
	tag        proposalID // unless zero, it precedes the caller's entry in the log; see getTag

	// isUnanchored keeps the proposal out of a log that has its tag, and makes it read the record again after its promise.
	isUnanchored bool

	// prepare, unless nil, sets own and tag when they are first needed. Its log is final below slot.
	prepare func(winnerLog) error

	// yields makes a preempted proposal lose at once if it has not proposed, so that its caller can ask the queue.
	yields, hasYielded bool
	// outbids makes the first ballot exceed the slot's current one, which the queue says is abandoned.
	outbids bool

	// hasProposed means that the caller's value may have reached a server. Any other proposer may
	// then complete it, so a changed record no longer shows that it lost.
	hasProposed bool
	lowestIndex uint64 // of the caller's entry, among the logs that it was added to

	// ballotSlot is slot, unless a later slot's promise has left the outcome open. The proposal then
	// runs ballots in that slot, only to decide the log that it finds.
	ballotSlot  wire.Version
	ballot      ballot
	lastPromise wire.Version // the promise register is known to be complete at or above it

	highestRound    uint32 // the highest round known to have begun in ballotSlot
	promiseDuration time.Duration
	waitCount       int
	slowBallotCount int
	isBaseReplaced  bool // the record no longer has the version base

	// transferDuration is that of the last write of the accepted register, as far as the value's size explains it.
	transferDuration time.Duration
	lastAccepted     wire.Version // of that write, or a higher one that was seen while waiting

	finalLog winnerLog // the log that gave the outcome, if one did
}

func newProposal(env Environment, record wire.RecordID, base wire.Version, stored []byte) *proposal {
	slot := GetSuccessor(base)
	p := &proposal{record: record, base: base, slot: slot, own: newWrite(slot, stored), lowestIndex: math.MaxUint64, ballotSlot: slot}
	p.env = retryingEnvironment{env, &p.hasProposed}
	p.promiseRegister, p.acceptedRegister = getPair(slot)
	return p
}

// run returns outcomeWon, outcomeLost or an error.
func (p *proposal) run() (outcome, error) {
	if p.outbids {
		promised, err := p.readPromise()
		if err != nil {
			return outcomeOpen, err
		}
		if getSlot(promised.Version) == p.slot {
			p.highestRound = max(p.highestRound, min(getBallot(promised.Version).getRound(), maxRound-1))
		}
	}
	for p.highestRound < maxRound {
		startedAt := p.env.Now()
		if result, err := p.runBallot(startedAt); err != nil || result != outcomeOpen {
			return result, err
		}
		// After a slow transfer it waits here, because its caller's next proposal would preempt the competitor's transfer.
		if p.yields && !p.hasProposed && p.transferDuration <= maxBackoff {
			p.hasYielded = true
			return outcomeLost, nil
		}
		if result, err := p.waitForCompetitors(p.env.Now().Sub(startedAt)); err != nil || result != outcomeOpen {
			return result, err
		}
	}
	return outcomeOpen, errSlotClosed
}

// getFailureOutcome returns the outcome of a call whose proposal has ended with an error.
func (p *proposal) getFailureOutcome() error {
	if p.hasProposed {
		return register.ErrOutcomeUnknown
	}
	return register.ErrUnavailable
}

// runBallot tries to decide a log in a new round. The outcome stays open if a higher ballot interferes.
func (p *proposal) runBallot(startedAt time.Time) (outcome, error) {
	p.highestRound++
	p.ballot = newBallot(p.highestRound, startedAt, p.env.Random())
	promise, err := p.writeRegister(p.promiseRegister, promiseValue)
	p.lastPromise, p.promiseDuration = promise.Version, p.env.Now().Sub(startedAt)
	if err != nil || promise.IsSuperseded {
		return outcomeOpen, err
	}

	// A lower ballot that misses the promise had stored its log before this read began.
	accepted, log, err := p.readAccepted()
	if err == nil && getBallot(accepted) == markerBallot && p.isPreemptedBy(accepted) {
		return p.findOutcome(log)
	}
	if err != nil || p.isPreemptedBy(accepted) {
		return outcomeOpen, err
	}
	isExtended := p.ballotSlot == p.slot && log.slot != p.slot
	if p.isUnanchored && slices.Contains(log.winners, p.tag) {
		isExtended = false
	}
	if isExtended {
		if result, err := p.checkExpiredBase(); err != nil || result != outcomeOpen {
			return result, err
		}
		if prepare := p.prepare; prepare != nil {
			p.prepare = nil
			if err := prepare(log); err != nil {
				return outcomeOpen, err
			}
		}
		p.lowestIndex = min(p.lowestIndex, log.getLength())
		log = log.extend(p.tag, p.own)
	} else if log.slot != p.ballotSlot {
		log.stored = nil // The proposer of ballotSlot has read a later version of the record.
	}
	acceptStartedAt := p.env.Now()
	written, err := p.writeRegister(p.acceptedRegister, log.encode())
	p.lastAccepted = written.Version
	p.transferDuration = min(p.env.Now().Sub(acceptStartedAt), time.Duration(len(log.stored))*maxTransferTimePerByte)
	p.hasProposed = p.hasProposed || isExtended && !errors.Is(err, register.ErrUnavailable)
	if err != nil {
		return outcomeOpen, err
	}

	// A higher ballot that this read misses will find the log, and keep its entries.
	promised, err := p.readPromise()
	if err != nil || p.isPreemptedBy(promised.Version) {
		return outcomeOpen, err
	}
	if log.slot == p.ballotSlot {
		if err := p.publishWinner(log); err != nil {
			return outcomeOpen, err
		}
	}
	return p.findOutcome(log)
}

// publishWinner stores the last value of a decided log on the record, whoever proposed it.
func (p *proposal) publishWinner(log winnerLog) error {
	successor := newWrite(log.slot, log.stored)
	log.stored = nil
	marker := p.acceptedRegister.newWrite(log.slot, markerBallot, log.encode())
	if _, err := p.env.Write(p.record, successor); err != nil {
		return err
	}
	// The marker frees the second copy of the value, so it must not precede the record's write.
	p.env.StartWrite(p.acceptedRegister.getID(p.record), marker)
	return nil
}

// waitForCompetitors backs off until the outcome is known, or until another ballot is worth its
// interference: when no new round has begun during a whole backoff, or the pair is in a later slot.
func (p *proposal) waitForCompetitors(ballotDuration time.Duration) (outcome, error) {
	if ballotDuration > maxBackoff {
		p.slowBallotCount++
	}
	isSlowTransfer, firstWaitCount := p.transferDuration > maxBackoff, 0
	if isSlowTransfer {
		firstWaitCount = p.waitCount // The round that has preempted this ballot may be old by now.
	}
	for {
		backoff := getBallotBackoff(p.promiseDuration, ballotDuration, p.waitCount, p.slowBallotCount, p.env.Random())
		isFirstWait := p.waitCount == firstWaitCount
		if isFirstWait && (p.hasProposed || isSlowTransfer) {
			backoff = 0 // A first ballot is rarely preempted unless it was slow, and then the competitor has finished.
		} else if isSlowTransfer {
			backoff = getTransferBackoff(p.transferDuration, p.env.Random())
		}
		p.waitCount++
		if result, err := p.watchRecord(backoff); err != nil || result != outcomeOpen {
			return result, err
		}
		// Even if a blind write has replaced the record, a reader may have seen the proposed value
		// before that. Only a decided log tells.
		promised, err := p.readPromise()
		if err != nil {
			return outcomeOpen, err
		}
		round := getBallot(promised.Version).getRound()
		// A round that is seen for the first time may have been abandoned long ago.
		isNewRound := round > p.highestRound && !isFirstWait
		p.ballotSlot, p.highestRound = getSlot(promised.Version), round
		checkRegisters := p.checkMarker
		if p.ballotSlot != p.slot {
			checkRegisters = p.checkLaterSlot
		}
		if result, err := checkRegisters(); err != nil || result != outcomeOpen || p.ballotSlot != p.slot && !isSlowTransfer {
			return result, err
		}
		if isNewRound || backoff == 0 {
			continue
		}
		if !isSlowTransfer {
			return outcomeOpen, nil
		}
		// A competitor whose value has meanwhile reached the accepted register now sends it to the record.
		accepted, _, err := p.readAccepted()
		if err != nil || !p.lastAccepted.Less(accepted) {
			return outcomeOpen, err
		}
		p.lastAccepted = accepted
	}
}

// watchRecord is checkRecord after a backoff. The competitor of a proposal that yields is a writer
// from the queue, who finishes soon, so that proposal also looks during the backoff, as all do in a long one.
func (p *proposal) watchRecord(backoff time.Duration) (outcome, error) {
	for wasReplaced := p.isBaseReplaced; ; {
		delay := min(backoff, maxUnwatchedBackoff)
		if p.yields {
			delay = min(backoff, watchInterval)
		}
		if err := p.env.Sleep(delay); err != nil {
			return outcomeOpen, blameWriters(err)
		}
		backoff -= delay
		result, err := p.checkRecord()
		if err != nil || result != outcomeOpen || backoff == 0 || p.isBaseReplaced != wasReplaced {
			return result, err
		}
	}
}

// checkRecord returns the outcome as far as the record's current version shows it.
func (p *proposal) checkRecord() (outcome, error) {
	current, err := p.env.Read(p.record, register.ReadOptions{})
	switch {
	case err != nil:
		return outcomeOpen, err
	case p.hasProposed && current.Version == p.own.Version:
		return outcomeWon, nil
	case getSlot(current.Version) == p.slot, current.Version != p.base && !p.hasProposed:
		return outcomeLost, nil
	}
	p.isBaseReplaced = current.Version != p.base
	return outcomeOpen, nil
}

// checkExpiredBase reads the record again if a recovery from lost disks may have run since the read of base.
// That can drop base and let another value take its slot, which the proposal would then replace unseen.
func (p *proposal) checkExpiredBase() (outcome, error) {
	if p.isUnanchored && !p.hasProposed {
		return p.checkRecord() // A copy in a later chain may have missed the promise.
	}
	// Round removes the monotonic reading, which does not advance while the machine is suspended.
	if p.hasProposed || p.env.Now().Round(0).Sub(p.baseReadAt) < quorum.EvidenceWindow {
		return outcomeOpen, nil
	}
	return p.checkRecord()
}

// checkMarker returns the outcome if a competitor has finished the slot. Otherwise the proposers
// whose winner a blind write has replaced would take turns, each with a ballot and a longer backoff.
func (p *proposal) checkMarker() (outcome, error) {
	if !p.isBaseReplaced {
		return outcomeOpen, nil // A marker follows the record's write, and until then the register holds a whole value.
	}
	accepted, log, err := p.readAccepted()
	if err != nil || getBallot(accepted) != markerBallot || getSlot(accepted) != p.slot {
		return outcomeOpen, err
	}
	return p.findOutcome(log)
}

// checkLaterSlot returns the outcome as far as it is known without a ballot in the pair's later slot.
func (p *proposal) checkLaterSlot() (outcome, error) {
	if !p.hasProposed {
		// That slot's proposer has read a later version, which the record can lose only if more than b servers fail.
		if result, err := p.checkRecord(); err != nil || result != outcomeOpen {
			return result, err
		}
		return outcomeOpen, errSlotClosed
	}
	// A marker's log is decided. So is the entry of this slot in any log that continues the
	// chain, because that log's proposer had read this slot's winner from the record.
	accepted, log, err := p.readAccepted()
	isDecided := getBallot(accepted) == markerBallot || isSameChain(log.slot, p.slot) && p.slot.Less(log.slot)
	if err != nil || !isDecided {
		return outcomeOpen, err
	}
	return p.findOutcome(log)
}

// findOutcome requires a log that is final as far as the proposal's slot.
func (p *proposal) findOutcome(log winnerLog) (outcome, error) {
	p.finalLog = log
	switch {
	case slices.Contains(log.winners, getProposalID(p.own.Version)):
		return outcomeWon, nil
	case p.hasProposed && (p.lowestIndex < log.droppedCount || p.slot.Counter < log.fenceCounter):
		return outcomeOpen, errWinnerUnknown
	}
	return outcomeLost, nil
}

// isPreemptedBy reports whether an auxiliary register's version has a higher slot or ballot than the current ballot.
func (p *proposal) isPreemptedBy(version wire.Version) bool {
	if slot := getSlot(version); slot != p.ballotSlot {
		return p.ballotSlot.Less(slot)
	}
	return p.ballot.isBelow(getBallot(version))
}

func (p *proposal) writeRegister(number registerNumber, value []byte) (register.WriteResult, error) {
	return p.env.Write(number.getID(p.record), number.newWrite(p.ballotSlot, p.ballot, value))
}

// readRegister needs no write-back: the proof relies only on seeing the writes that are complete.
func (p *proposal) readRegister(number registerNumber) (register.ReadResult, error) {
	return p.env.Read(number.getID(p.record), register.ReadOptions{IsRegular: true})
}

// readPromise follows a complete promise. A lower version proves that the registers have lost
// writes, so that they can no longer decide the outcome.
func (p *proposal) readPromise() (register.ReadResult, error) {
	result, err := p.readRegister(p.promiseRegister)
	if err == nil && result.Version.Less(p.lastPromise) {
		err = errPromiseLost
	}
	return result, err
}

func (p *proposal) readAccepted() (wire.Version, winnerLog, error) {
	result, err := p.readRegister(p.acceptedRegister)
	if err != nil || result.Version.IsZero() {
		return wire.Version{}, winnerLog{}, err
	}
	if slot := getSlot(result.Version); p.lastPromise.Less(slot) {
		p.lastPromise = slot // A complete promise precedes every write of the accepted register.
	}
	log, err := decodeWinnerLog(result.Value)
	return result.Version, log, err
}
