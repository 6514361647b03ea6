package records

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/jsonpatch"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Patch applies a JSON Patch on behalf of writer. The version is that which applied or refused it.
// See conditional.Patch for the errors.
func (s *Store) Patch(ctx context.Context, key, writer string, patch []byte) (wire.Version, jsonpatch.Refusal, error) {
	env, cancel := s.newEnvironment(ctx)
	defer cancel()
	codec := &patchCodec{store: s, ctx: ctx, id: s.keyring.GetRecordID(key), key: key}
	// The writer goes with the patch, because another client may be the one that stores it.
	result, err := conditional.Patch(env, codec.id, slices.Concat([]byte{byte(len(writer))}, []byte(writer), patch), codec)
	return result.Version, jsonpatch.Refusal(result.Refusal), err
}

// patchCodec is the conditional.Codec of one call.
type patchCodec struct {
	store *Store
	ctx   context.Context
	id    wire.RecordID
	key   string
}

func (c *patchCodec) OpenDocument(current register.ReadResult) (conditional.Document, error) {
	current.Value = bytes.Clone(current.Value)
	record, err := c.store.openRecord(c.ctx, c.id, c.key, current)
	if err != nil {
		return nil, err
	}
	return batchDocument{NewDocument(record), c}, nil
}

func (c *patchCodec) CheckWriteGuard() error { return CheckWriteGuard(c.ctx) }

func (c *patchCodec) SealMessage(message []byte) ([]byte, error) {
	keyID := c.store.coordinator.Map().ValueKeyID
	_, sealed, err := c.store.keyring.SealVersion(keyID, c.id, conditional.MessageVersion, envelope.Plaintext{Value: message})
	if err != nil {
		return nil, fmt.Errorf("%w: cannot encrypt under the cluster's active key: %w", register.ErrUnavailable, err)
	}
	return sealed, nil
}

func (c *patchCodec) OpenMessage(sealed []byte) []byte {
	plaintext, _ := c.store.keyring.Open(c.id, conditional.MessageVersion, sealed)
	return plaintext.Value
}

// batchDocument is the conditional.Document of one proposal. Its writer is that of the last patch that applied.
type batchDocument struct {
	document *Document
	codec    *patchCodec
}

// decodePatch accepts any bytes: another client may have encoded them, and its defect must not crash every proposer.
func decodePatch(encoded []byte) (writer string, patch jsonpatch.Patch, isValid bool) {
	if len(encoded) == 0 || len(encoded) <= int(encoded[0]) {
		return "", patch, false
	}
	patchOffset := 1 + int(encoded[0])
	patch, err := jsonpatch.Parse(encoded[patchOffset:])
	return string(encoded[1:patchOffset]), patch, err == nil
}

// IsRepeatable does not try a patch with copies, which could wait for memory.
func (d batchDocument) IsRepeatable(encoded []byte) bool {
	_, patch, isValid := decodePatch(encoded)
	return isValid && patch.CountCopies() == 0 && d.document.Apply(d.codec.ctx, patch) == 0
}

func (d batchDocument) Apply(encoded []byte) uint16 {
	writer, patch, isValid := decodePatch(encoded)
	if !isValid {
		return uint16(jsonpatch.NewRefusal(jsonpatch.Malformed, 0))
	}
	refusal := d.document.Apply(d.codec.ctx, patch)
	if refusal == 0 {
		d.document.record.Writer = writer
		if OverwritesEntries(patch) {
			d.document.record.Provenance = eraseProvenance(d.document.record.Provenance)
		}
	}
	return uint16(refusal)
}

func (d batchDocument) Seal(successor wire.Version) ([]byte, error) {
	next, err := d.document.GetPlaintext()
	if err != nil {
		return nil, err
	}
	next.Key = d.codec.key
	_, stored, err := d.codec.store.sealValue(d.codec.ctx, d.codec.id, successor, next)
	return stored, err
}

// Document is a record to which patches are applied.
type Document struct {
	record Record
	json   *jsonpatch.Document // nil if the record has no JSON value
	err    error               // a patch got no memory, so the value lacks it and must not be stored
}

// NewDocument accepts any record, and refuses every patch of one that is absent or not JSON.
func NewDocument(record Record) *Document {
	d := &Document{record: record}
	if record.Exists() {
		d.json, _ = jsonpatch.NewDocument(record.Value, wire.MaxValueBytes)
	}
	return d
}

// Apply applies all of patch, or changes nothing and returns why. Its copies obey the ReadLimit of ctx.
func (d *Document) Apply(ctx context.Context, patch jsonpatch.Patch) jsonpatch.Refusal {
	switch {
	case d.err != nil:
		return 0
	case !d.record.Exists():
		return jsonpatch.NewRefusal(jsonpatch.Absent, 0)
	case d.json == nil:
		return jsonpatch.NewRefusal(jsonpatch.NotJSON, 0)
	}
	if limit := getReadLimit(ctx); limit != nil && limit.release == nil && patch.CountCopies() > 0 {
		d.json.SetMaxBytes(min(limit.MaxCopyResultBytes, wire.MaxValueBytes))
		refusal := d.json.Apply(patch)
		d.json.SetMaxBytes(wire.MaxValueBytes)
		if refusal.GetReason() != jsonpatch.TooLarge {
			return refusal
		}
		if err := limit.reserveMemory(ctx); err != nil {
			d.err = err
			return 0
		}
	}
	return d.json.Apply(patch)
}

// GetPlaintext returns the record, including its provenance, with the patched value.
func (d *Document) GetPlaintext() (envelope.Plaintext, error) {
	if d.err != nil {
		return envelope.Plaintext{}, d.err
	}
	plaintext := d.record.Plaintext
	plaintext.Deleted = !d.record.Exists()
	if d.json != nil {
		plaintext.Value = d.json.Encode()
	}
	return plaintext, nil
}
