package conditional

import (
	"errors"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/sentinel"
)

// Codec gives the protocol the meaning of one record's values and patches, and their encryption.
type Codec interface {
	// OpenDocument leaves current unchanged.
	OpenDocument(current register.ReadResult) (Document, error)
	// SealMessage encrypts a message for the record's other writers.
	SealMessage(message []byte) (sealed []byte, err error)
	// OpenMessage returns nil unless the message was sealed for this record.
	OpenMessage(sealed []byte) (message []byte)
	// CheckWriteGuard precedes each announcement, after its range is chosen. An error ends the call.
	CheckWriteGuard() error
}

// Document is the state of a record, even of an absent one, while patches are applied to it.
type Document interface {
	// Apply returns 0, or leaves the document unchanged and returns a number that tells the patch's caller why.
	Apply(patch []byte) (refusal uint16)
	// IsRepeatable reports whether patch, which the document has, would apply again. It affects only when
	// the patch is announced. The document is not used afterwards.
	IsRepeatable(patch []byte) bool
	// Seal is the Change that stores the document.
	Seal(successor wire.Version) (stored []byte, err error)
}

// PatchResult is the outcome of a patch.
type PatchResult struct {
	Refusal uint16       // from Document.Apply; unless it is 0, the patch had no effect and never will
	Version wire.Version // the version that applied or refused the patch; zero if the caller refused it alone
}

// patchCall is one call of Patch.
type patchCall struct {
	*ticket
	registers Environment // repeats refused steps while the patch is announced
	codec     Codec
	ownPatch  []byte

	hasDeferred bool // see deferAnnouncement

	// While isAnnounced, other writers may apply the patch in the range of own, so only a decided log gives its outcome.
	isAnnounced  bool
	own          announcement
	anchor       proposalID // an entry from before the range, or zero
	droppedCount uint64     // of the log before the range

	receipts map[taggedWinner]receipt
}

// Patch applies patch to record at most once. Without contention it is an Update. Otherwise it announces the
// patch, and whichever writer has the next turn applies all announced patches in one conditional write.
//
// An error of OpenDocument, CheckWriteGuard or Seal is returned as it is, unless the patch may take effect.
// Every other error is one of Update's.
func Patch(env QueueEnvironment, record wire.RecordID, patch []byte, codec Codec) (PatchResult, error) {
	c := &patchCall{ticket: newTicket(env, record), codec: codec, ownPatch: patch, receipts: map[taggedWinner]receipt{}}
	c.registers = retryingEnvironment{c.wrapEnvironment(&generationEnvironment{Environment: env}), &c.isAnnounced}
	defer c.release()
	for {
		result, err := c.runRound()
		if result == nil && err == nil {
			result, err = c.waitForResult()
		}
		failure, isStepError := errors.AsType[outcomeError](err)
		switch {
		case err != nil && c.isAnnounced:
			return PatchResult{}, c.explainError(register.ErrOutcomeUnknown, sentinel.Mask(err))
		case isStepError:
			return PatchResult{}, c.explainError(failure.outcome, failure.cause)
		case err != nil:
			return PatchResult{}, err
		case result != nil:
			return *result, nil
		}
	}
}

// newStepError marks a failure of the protocol before a proposal, as opposed to an error of the Codec.
func newStepError(cause error) error {
	if cause == nil {
		return nil
	}
	return outcomeError{register.ErrUnavailable, cause}
}

// runRound reads the record, and proposes if the call has the turn. It returns nil if the outcome is still open.
func (c *patchCall) runRound() (*PatchResult, error) {
	current, err := c.readRecord(c.registers)
	if err != nil {
		return nil, newStepError(err)
	}
	if c.isAnnounced {
		if result, err := c.resolveEndedRange(GetSuccessor(current.Version)); result != nil || err != nil {
			return result, err
		}
	}
	if c.isAnnounced && !c.hasTurn {
		return nil, nil
	}
	b, err := c.newBatch(current)
	if err != nil {
		return nil, err
	}
	if refusal := b.outcomes[0].Refusal; refusal != 0 && !c.isAnnounced {
		return &PatchResult{Refusal: refusal}, nil
	}
	if c.hasTurn {
		if result, err := c.proposeBatch(b); result != nil || err != nil {
			return result, err
		}
	}
	if c.isAnnounced || c.hasTurn {
		return nil, nil
	}
	if !c.hasDeferred && len(c.ownPatch) <= maxAnnouncedPatchBytes && !b.document.IsRepeatable(c.ownPatch) {
		if err := c.deferAnnouncement(current.Version); err != nil {
			return nil, newStepError(err)
		}
		return c.runRound()
	}
	return nil, c.announcePatch(current.Version, current.Generation)
}

func (c *patchCall) readLog(slot wire.Version) (wire.Version, winnerLog, error) {
	return newObserver(c.registers, c.record, slot).readAccepted()
}

// announcePatch opens a range above base, which the call has read. It does nothing if the patch is
// too large, or too few members keep a queue. The call then waits for a turn of its own.
func (c *patchCall) announcePatch(base wire.Version, generation uint64) error {
	if len(c.ownPatch) > maxAnnouncedPatchBytes {
		return nil
	}
	replies, err := c.probe.Wait(c.env.GetThresholds().Exclusion)
	if err != nil || !c.isAvailable(replies) && !c.hasSeenQueue {
		return newStepError(err)
	}
	first := GetSuccessor(base)
	_, log, err := c.readLog(first)
	if err != nil || getChainEnd(first).Less(log.slot) {
		return newStepError(err)
	}
	if base.Counter == 0 {
		// The imports of release 0.1.0 share a successor, whose proposer may have read an older one than base.
		first = addSlots(first, 1)
	}
	// A value that is already proposed cannot include the patch, and its receipt may be gone.
	first = maxVersion(first, addSlots(log.slot, 1))
	if err := c.codec.CheckWriteGuard(); err != nil {
		return err
	}
	c.own = announcement{announcementHeader{kindAnnouncement, c.id, c.env.Now().UnixNano(), first}, generation, c.ownPatch}
	c.patch, err = c.codec.SealMessage(c.own.encode())
	if err != nil {
		return newStepError(err)
	}
	// The last slots may be undecided, and so be missing from later logs.
	const undecidedEntryCount = 4
	c.anchor, c.droppedCount = proposalID{}, log.droppedCount
	if len(log.winners) > 0 {
		c.anchor = log.winners[max(len(log.winners)-1-undecidedEntryCount, 0)]
	}
	c.isAnnounced, c.isPatchHeld = true, false
	return nil
}

// maxAnnouncedPatchBytes leaves room for an announcement's header and envelope.
const maxAnnouncedPatchBytes = wire.MaxAnnouncementBytes - 512

// waitForResult returns nil when the call has the turn, or needs a new range.
func (c *patchCall) waitForResult() (result *PatchResult, err error) {
	pollCount := 0
	err = c.waitForTurn(func(replies []*wire.Reply) bool {
		result = c.findFinalResult(replies)
		committed := c.getCommittedVersion(replies)
		hasRangeEnded := c.isAnnounced && c.own.hasEndedBefore(GetSuccessor(committed))
		canAnnounce := !c.isAnnounced && len(c.ownPatch) <= maxAnnouncedPatchBytes
		// The second poll follows a sleep, so a round that cannot make progress yet does not spin.
		pollCount++
		return result != nil || pollCount > 1 && (hasRangeEnded || canAnnounce)
	})
	return result, newStepError(err)
}

func minVersion(a, b wire.Version) wire.Version {
	if b.Less(a) {
		return b
	}
	return a
}

func maxVersion(a, b wire.Version) wire.Version {
	if a.Less(b) {
		return b
	}
	return a
}
