package records

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/jsonpatch"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// runAuxiliaryProtocol writes by the protocol of package conditional, which uses auxiliary registers.
func (w *write) runAuxiliaryProtocol() (wire.Version, error) {
	patch, isPatch := w.Change.(Patch)
	hasCondition, hasRequestID := w.Condition.Holds != nil, w.RequestID != ""
	switch {
	case w.readBase != nil:
		return w.replaceReadBase()
	case !w.Condition.OnlyVersion.IsZero():
		return w.replaceOnlyVersion()
	case hasRequestID && hasCondition:
		return conditional.UpdateOnce(w.env, w.id, w.computeLogTag(), w.sealSuccessor)
	case hasRequestID:
		return conditional.UpdateOnceInTurn(w.env, w.id, w.computeLogTag(), w.sealSuccessor)
	case hasCondition, w.IsBulk:
		return conditional.Update(w.env, w.id, w.sealSuccessor)
	case isPatch:
		result, err := conditional.Patch(w.env, w.id, encodePatch(w.writer, patch.Text), auxiliaryCodec{w})
		return result.Version, cmp.Or(err, convertRefusal(jsonpatch.Refusal(result.Refusal)))
	}
	return conditional.UpdateInTurn(w.env, w.id, w.sealSuccessor)
}

// computeLogTag returns the ID of the request in the logs of the auxiliary registers, or 0 if it has none.
func (w *write) computeLogTag() uint64 {
	switch {
	case w.FollowsLostWrites:
		return conditional.GapRequestID
	case w.RequestID == "":
		return 0
	}
	digest := w.env.store.keyring.GetRecordID(w.formatIdentity())
	return binary.BigEndian.Uint64(digest[:])
}

// sealSuccessor is the conditional.Change of the request.
func (w *write) sealSuccessor(result register.ReadResult, successor wire.Version) ([]byte, error) {
	current, err := w.openRecord(result)
	if err != nil {
		return nil, err
	}
	if !w.Condition.holdsFor(current) {
		return nil, newConditionError(current.Version)
	}
	return w.sealChange(current, successor)
}

func (w *write) sealChange(current Record, successor wire.Version) ([]byte, error) {
	next, refusal, err := w.applyChange(current)
	if err != nil || refusal != 0 {
		return nil, cmp.Or(err, convertRefusal(refusal))
	}
	return w.sealGuarded(successor, next)
}

func (w *write) sealGuarded(successor wire.Version, next envelope.Plaintext) ([]byte, error) {
	if err := w.checkGuard(); err != nil {
		return nil, err
	}
	return w.sealValue(successor, next)
}

// replaceOnlyVersion looks, after a conflict, for another copy of the request that has replaced the version.
func (w *write) replaceOnlyVersion() (wire.Version, error) {
	tag := w.computeLogTag()
	version, conflict := conditional.UpdateForRequest(w.env, w.id, tag, w.sealSuccessor)
	if tag == 0 || !errors.Is(conflict, ErrConflict) {
		return version, conflict
	}
	version, err := conditional.FindRequest(w.env, w.id, w.Condition.OnlyVersion, tag)
	if err == nil && version.IsZero() {
		return version, conflict
	}
	return version, err
}

func (w *write) replaceReadBase() (wire.Version, error) {
	base := *w.readBase
	stored, err := w.sealChange(Record{Version: base}, conditional.GetSuccessor(base))
	if err != nil {
		return wire.Version{}, err
	}
	if w.env.store.coordinator.Map().Recovery.GetGeneration(w.id) == 0 {
		if version, err := conditional.Replace(w.env, w.id, base, stored); !conditional.CanRestart(err) {
			return version, err
		}
	}
	// The caller may have read base in an earlier generation, so the record is read again.
	change := func(current register.ReadResult, _ wire.Version) ([]byte, error) {
		if current.Version != base {
			return nil, ErrConflict
		}
		return stored, nil
	}
	return conditional.UpdateForRequest(w.env, w.id, w.computeLogTag(), change)
}

// auxiliaryCodec is the conditional.Codec of one call.
type auxiliaryCodec struct{ *write }

func (c auxiliaryCodec) OpenDocument(current register.ReadResult) (conditional.Document, error) {
	current.Value = bytes.Clone(current.Value)
	record, err := c.openRecord(current)
	if err != nil {
		return nil, err
	}
	return auxiliaryDocument{NewDocument(record, c.MemoryLimit), c.write}, nil
}

func (c auxiliaryCodec) CheckWriteGuard() error { return c.checkGuard() }

func (c auxiliaryCodec) SealMessage(message []byte) ([]byte, error) {
	return c.env.store.sealMessage(c.id, conditional.MessageVersion, message)
}

func (c auxiliaryCodec) OpenMessage(sealed []byte) []byte {
	return c.env.store.openMessage(c.id, conditional.MessageVersion, sealed)
}

// auxiliaryDocument is the conditional.Document of one proposal.
type auxiliaryDocument struct {
	document *Document
	write    *write
}

// IsRepeatable does not try a patch with copies, which could need more memory.
func (d auxiliaryDocument) IsRepeatable(encoded []byte) bool {
	_, patch, isValid := decodePatch(encoded)
	return isValid && patch.CountCopies() == 0 && d.document.Apply(patch) == 0
}

func (d auxiliaryDocument) Apply(encoded []byte) uint16 {
	return uint16(d.document.applyEncodedPatch(encoded))
}

func (d auxiliaryDocument) Seal(successor wire.Version) ([]byte, error) {
	next, err := d.document.GetPlaintext()
	if err != nil {
		return nil, err
	}
	return d.write.sealGuarded(successor, next)
}
