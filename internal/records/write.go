package records

import (
	"context"
	"errors"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/jsonpatch"
	"pickett.example/maskstore/internal/records/provenance"
)

// Write executes request. The result has the new version, and for an Update also the stored plaintext. Its version
// is zero if the write has a RequestID, has taken effect, and was replaced before its version could be reported.
//
// An error wraps register.ErrOutcomeUnknown if the write may take effect. After any other, this call had no effect.
func (s *Store) Write(ctx context.Context, request WriteRequest) (Record, error) {
	env, cancel := s.newEnvironment(ctx)
	defer cancel()
	w, err := newWrite(env, request)
	if err != nil {
		return Record{}, err
	}
	version, err := w.runProtocol()
	if err != nil {
		return Record{}, err
	}
	return Record{Version: version, Plaintext: w.updated}, nil
}

// write is one call of Write. It gives the protocol the meaning of the request, and the encryption.
type write struct {
	WriteRequest
	env     *environment
	id      wire.RecordID
	writer  string             // the ID in the client's certificate
	patch   jsonpatch.Patch    // of a Patch
	updated envelope.Plaintext // the last result of an Update
	hasTag  bool               // Record.HasTag of the value that the request is evaluated on
}

// newWrite refuses a request that is invalid whatever the record holds.
func newWrite(env *environment, request WriteRequest) (w *write, err error) {
	validateKey := ValidateWritableKey
	if request.IsBulk {
		validateKey = ValidateKey
	}
	if err := validateKey(request.Key); err != nil {
		return nil, err
	}
	if err := ValidateActor(request.Actor); err != nil {
		return nil, err
	}
	env.memoryLimit = request.MemoryLimit
	w = &write{WriteRequest: request, env: env, id: env.store.keyring.GetRecordID(request.Key)}
	w.requireOwnEvaluation()
	w.writer = env.store.coordinator.Identity().ID
	switch change := request.Change.(type) {
	case nil:
		err = errors.New("WriteRequest.Change is nil")
	case Put:
		err = CheckSize(envelope.Plaintext{Value: change.Value})
	case Patch:
		w.patch, err = ParsePatch(change.Text)
	}
	return w, err
}

func (w *write) runProtocol() (wire.Version, error) {
	if err := w.env.requireBallots(w.id); err != nil {
		return wire.Version{}, err
	}
	return w.writeInBallots()
}

// getReplacement returns what a Put or a Delete stores, without a provenance.
func (w *write) getReplacement() envelope.Plaintext {
	put, isPut := w.Change.(Put)
	return envelope.Plaintext{Key: w.Key, Writer: w.writer, Value: put.Value, Deleted: !isPut}
}

// applyChange returns the plaintext that replaces current, for which the condition holds.
func (w *write) applyChange(current Record) (next envelope.Plaintext, refusal jsonpatch.Refusal, err error) {
	switch change := w.Change.(type) {
	case Patch:
		document := NewDocument(current, w.MemoryLimit)
		if refusal := document.Apply(w.patch); refusal != 0 {
			return next, refusal, nil
		}
		next, err = document.GetPlaintext()
		next.Writer = w.writer
		if !w.Condition.IsValueKnown && overwritesEntries(w.patch) {
			next.Provenance = eraseProvenance(current.Provenance)
		}
	case Update:
		next, err = change.Func(current)
		next.Key = w.Key
		if !w.IsBulk {
			hasNotationEdit := provenance.Decode(envelope.Plaintext{Provenance: next.Provenance}).HasNotationEdit
			next.Writer = w.writer
			next.Provenance = current.Provenance
			if hasNotationEdit { // A client can change nothing else of it.
				next.Provenance = provenance.AddNotationEdit(current.Provenance)
			}
		}
		w.updated = next
	default:
		next = w.getReplacement()
		next.Provenance = current.Provenance
		if !w.Condition.IsValueKnown {
			next.Provenance = eraseProvenance(current.Provenance)
		}
	}
	return next, 0, err
}

// openRecord overwrites result.Value.
func (w *write) openRecord(result register.ReadResult) (Record, error) {
	record, err := w.env.store.openRecord(w.env.ctx, w.id, w.Key, result, w.MemoryLimit)
	if record.IsClosed() && !w.IsBulk {
		return Record{}, ErrClosed
	}
	return record, err
}

// sealValue encrypts next for version, which has no digest yet, and replaces base. Without authors, the caller is the author.
func (w *write) sealValue(version, base wire.Version, next envelope.Plaintext, authors ...Author) (stored []byte, err error) {
	if err := w.env.store.checkSuspension(w.env.ctx, w.id); err != nil {
		return nil, err
	}
	next.Key = w.Key
	if len(authors) == 0 {
		authors = []Author{{next.Writer, w.Actor}}
	}
	if !base.ETag().Less(version) { // The write has been replaced by base.
		base = wire.Version{}
	}
	var editedAt time.Time
	if version.Sequence > 0 {
		editedAt = time.Now()
	}
	next.Extension = encodeAttribution(next, getDigestPrefix(base), authors, editedAt)
	stored, err = w.env.store.sealValue(w.env.ctx, w.id, version, next)
	return stored, err
}
