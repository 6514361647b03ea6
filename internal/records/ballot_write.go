package records

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/proposer"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/jsonpatch"
)

// maxBatchDuration bounds how long a writer applies the patches of others. The rest wait for a later write.
const maxBatchDuration = 250 * time.Millisecond

// writeInBallots writes by the protocol of package proposer.
func (w *write) writeInBallots() (wire.Version, error) {
	request := w.newProposerRequest()
	request.FinishedRequests = &w.env.store.finishedRequests
	result, err := proposer.Write(w.env, request)
	if err != nil {
		return wire.Version{}, err
	}
	if code, isRefusal := result.Outcome.RefusalCode(); isRefusal {
		return wire.Version{}, w.explainRefusal(jsonpatch.Refusal(code))
	}
	switch {
	case result.Outcome == requesttable.Conflict:
		return wire.Version{}, w.explainConflict(result.ETag)
	case result.Outcome == requesttable.Replaced && w.RequestID != "":
		return wire.Version{}, nil // result.ETag names a value that the caller has not seen.
	case !result.Outcome.IsSuccess():
		return wire.Version{}, fmt.Errorf("%w: a later release has recorded the outcome %d", register.ErrOutcomeUnknown, result.Outcome)
	}
	return result.ETag, nil
}

func (w *write) newProposerRequest() proposer.Request {
	request := proposer.Request{
		Record:           w.id,
		Expected:         w.Condition.OnlyVersion,
		Change:           w.evaluateRequest,
		Guard:            w.Guard,
		RaisesHorizon:    w.FollowsLostWrites,
		RestoredRequests: w.RestoredRequests,
	}
	if w.RequestID != "" {
		ids := w.computeStoredRequestIDs()
		request.ID = ids[0]
		request.AliasIDs = ids[1:]
		request.TablesBeginAt = w.getStartOfTables()
	}
	if request.Expected == NeverWritten {
		request.Expected = wire.Version{}
		request.ExpectsNoRecord = true
	}
	if w.Condition.Holds != nil {
		return request
	}
	switch change := w.Change.(type) {
	case Update:
		request.NeedsStableBase = true
		request.IsErrorFinal = w.IsErrorFinal
		request.Tag = w.computeStoredTag()
		request.ReportTag = func(isFound bool) { w.hasTag = isFound }
	case Patch:
		request.Patch = encodePatch(formatAuthor(Author{w.writer, w.Actor}), change.Text)
		request.Batcher = w
	default:
		replacement := w.getReplacement()
		request.IsUnconditional = true
		request.StoredBytes = replacement.GetSealedBytes()
		request.Batcher = w
		request.ReadsBase = mayBeList(w.Key)
		request.Change = func(base register.ReadResult, slot wire.Version) (effect proposer.Effect, err error) {
			if replacement.Provenance, err = w.readIncompleteMarks(base); err == nil {
				effect.Stored, err = w.sealValue(slot, base.Version, replacement)
			}
			return effect, err
		}
	}
	return request
}

// computeStoredRequestIDs returns an ID for each result of listIdentities. Servers see them, so each is an HMAC.
func (w *write) computeStoredRequestIDs() (ids []uint64) {
	for _, identity := range w.listIdentities() {
		digest := w.env.store.keyring.GetRecordID(identity + " " + w.id.String())
		ids = append(ids, max(binary.BigEndian.Uint64(digest[:]), 1))
	}
	return ids
}

// evaluateRequest is the proposer.Change of a request that depends on the record.
func (w *write) evaluateRequest(base register.ReadResult, slot wire.Version) (proposer.Effect, error) {
	current, err := w.openRecord(base)
	replacesUndecryptable := w.replacesUndecryptable && errors.Is(err, ErrUndecryptable)
	if err != nil && !replacesUndecryptable {
		return proposer.Effect{}, err
	}
	if !w.Condition.holdsFor(current) {
		return proposer.Effect{Outcome: requesttable.Conflict}, nil
	}
	current.HasTag = w.hasTag
	next, refusal, err := w.applyGuardedChange(current)
	if err != nil || refusal != 0 {
		return proposer.Effect{Outcome: convertToOutcome(refusal)}, err
	}
	if current.IsClosed() { // No import, undo, revert or restore opens it again.
		next = AddClosureMark(next)
	}
	stored, err := w.sealValue(slot, base.Version, next)
	return proposer.Effect{Stored: stored}, err
}

func convertToOutcome(refusal jsonpatch.Refusal) requesttable.Outcome {
	if refusal == 0 {
		return requesttable.Applied
	}
	return requesttable.NewRefusal(uint16(refusal))
}

// explainConflict returns the error of a request whose condition was false for etag.
func (w *write) explainConflict(etag wire.Version) error {
	if err := w.env.store.checkSuspension(w.env.ctx, w.id); err != nil {
		return err
	}
	if found := w.env.lastWitnessed; found != nil && found.Version.ETag() == etag {
		if _, err := w.openRecord(*found); err != nil { // It fills in the Witness.
			return err
		}
	}
	return newConditionError(etag)
}

// SealAnnouncement implements proposer.Batcher.
func (w *write) SealAnnouncement(message []byte) ([]byte, error) {
	return w.env.store.sealMessage(w.env.ctx, w.id, proposer.AnnouncementVersion, message)
}

// OpenAnnouncement implements proposer.Batcher.
func (w *write) OpenAnnouncement(sealed []byte) []byte {
	return w.env.store.openMessage(w.id, proposer.AnnouncementVersion, sealed)
}

// ApplyPatches implements proposer.Batcher.
func (w *write) ApplyPatches(
	base register.ReadResult, slot wire.Version, patches [][]byte, minCount int,
) (stored []byte, outcomes []requesttable.Outcome, err error) {
	current, err := w.openRecord(base)
	if err != nil {
		return nil, nil, err
	}
	document := NewDocument(current, w.MemoryLimit)
	outcomes = applyBatch(document.applyEncodedPatch, patches, minCount)
	if !slices.Contains(outcomes, requesttable.Applied) {
		return nil, outcomes, nil
	}
	next, err := document.GetPlaintext()
	if err != nil {
		return nil, nil, err
	}
	stored, err = w.sealValue(slot, base.Version, next, document.authors...)
	return stored, outcomes, err
}

// applyBatch calls apply for the first minCount patches, and for further ones until maxBatchDuration has passed.
func applyBatch(apply func([]byte) jsonpatch.Refusal, patches [][]byte, minCount int) (outcomes []requesttable.Outcome) {
	startedAt := time.Now()
	for _, patch := range patches {
		outcomes = append(outcomes, convertToOutcome(apply(patch)))
		if len(outcomes) >= minCount && time.Since(startedAt) > maxBatchDuration {
			break
		}
	}
	return outcomes
}
