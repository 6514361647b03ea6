package conditional

import (
	"encoding/binary"
	"errors"
	"slices"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// An unanchored request names no version, so its copies may propose in any slots. Its tag is its ID alone.

var (
	errCopyFound     = errors.New("another copy of the request has taken effect")
	errCopyUndecided = errors.New("another copy of the request has an undecided proposal")
)

// unanchoredCall is one copy of an unanchored request.
type unanchoredCall struct {
	env    Environment
	record wire.RecordID
	tag    proposalID
	change Change

	copyVersion wire.Version // of the copy that took effect, or zero if that version is replaced
}

// UpdateOnce is Update, unless a call with the same requestID, by any client, has taken effect and is still in a log of
// record. It then returns that call's version if the record still has it, and otherwise the zero version.
func UpdateOnce(env Environment, record wire.RecordID, requestID uint64, change Change) (wire.Version, error) {
	c := newUnanchoredCall(env, record, requestID, change)
	return c.convertResult(updateWithBackoff(env, record, c.changeUnlessFound, c.configureProposal))
}

// UpdateOnceInTurn is to UpdateInTurn what UpdateOnce is to Update.
func UpdateOnceInTurn(env QueueEnvironment, record wire.RecordID, requestID uint64, change Change) (wire.Version, error) {
	c := newUnanchoredCall(env, record, requestID, change)
	return c.convertResult(updateWithTicket(env, record, c.changeUnlessFound, c.configureProposal))
}

func newUnanchoredCall(env Environment, record wire.RecordID, requestID uint64, change Change) *unanchoredCall {
	return &unanchoredCall{env: env, record: record, tag: proposalID(binary.BigEndian.AppendUint64(nil, requestID)), change: change}
}

func (c *unanchoredCall) configureProposal(p *proposal) {
	p.tag, p.isUnanchored = c.tag, true
}

func (c *unanchoredCall) convertResult(version wire.Version, err error) (wire.Version, error) {
	if errors.Is(err, errCopyFound) {
		return c.copyVersion, nil
	}
	return version, err
}

func (c *unanchoredCall) changeUnlessFound(current register.ReadResult, successor wire.Version) ([]byte, error) {
	hasOpenCopy, err := c.findCopy(&generationEnvironment{c.env, current.Epoch}, current.Version)
	if err != nil {
		return nil, err
	}
	stored, err := c.change(current, successor)
	if err != nil && hasOpenCopy {
		return nil, outcomeError{register.ErrOutcomeUnknown, errCopyUndecided}
	}
	return stored, err
}

// findCopy returns errCopyFound if a copy has won a slot up to current, at which the record is stable.
// hasOpenCopy means that the log of the next slot has the tag, but does not prove it decided. A ballot in that slot resolves it.
func (c *unanchoredCall) findCopy(env Environment, current wire.Version) (hasOpenCopy bool, err error) {
	successor := GetSuccessor(current)
	for distance := range min(pairCount, successor.Counter) {
		log, isDecided, err := readPairLog(env, c.record, wire.Version{Counter: successor.Counter - distance}, successor)
		if err == nil && !isDecided && slices.Contains(log.winners, c.tag) && getChainEnd(log.slot).Less(successor) {
			log, err = waitForClosedChain(env, c.record, log.slot)
			isDecided = true
		}
		if err != nil {
			return false, newStepError(err)
		}
		tagIndex, currentIndex := slices.Index(log.winners, c.tag), slices.Index(log.winners, getProposalID(current))
		switch {
		case tagIndex < 0:
		case currentIndex == tagIndex+1:
			c.copyVersion = current
			return false, errCopyFound
		case tagIndex < currentIndex, isDecided && log.slot.Less(successor):
			return false, errCopyFound
		case distance > 0:
			return false, outcomeError{register.ErrOutcomeUnknown, errCopyUndecided}
		default:
			hasOpenCopy = true
		}
	}
	return hasOpenCopy, nil
}

// readPairLog returns the log of the pair that pairSlot uses. If that pair has an unfinished slot in a chain before that
// of successor, it closes the chain first. A copy that promises in such a chain later finds its base replaced.
func readPairLog(env Environment, record wire.RecordID, pairSlot, successor wire.Version) (log winnerLog, isDecided bool, err error) {
	p := newObserver(env, record, pairSlot)
	var promised register.ReadResult
	if pairSlot.Counter != successor.Counter || successor.Sequence == 1 { // Any later slot follows a decided one of its chain.
		if promised, err = p.readPromise(); err != nil || promised.Version.IsZero() {
			return winnerLog{}, true, err
		}
	}
	accepted, log, err := p.readAccepted()
	latest := getSlot(maxVersion(promised.Version, accepted))
	isDecided = getBallot(accepted) == markerBallot && getSlot(accepted) == latest
	if err != nil || isDecided || !getChainEnd(latest).Less(successor) {
		return log, isDecided, err
	}
	if promiseRegister, _ := getPair(latest); promiseRegister != p.promiseRegister || latest.IsZero() {
		return log, false, nil // A fence has closed the pair's chains, or a recovery has emptied it.
	}
	log, err = waitForClosedChain(env, record, latest)
	return log, true, err
}
