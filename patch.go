package maskstore

import (
	"context"
	"fmt"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/jsonpatch"
	"pickett.example/maskstore/internal/records"
)

// MaxPatchOperations limits the operations of one patch.
const MaxPatchOperations = jsonpatch.MaxOperationCount

// Patch atomically applies an RFC 6902 JSON Patch to the record's value, and returns the first version
// that includes it. Whatever the patch does not touch keeps its text. It does not retain patch.
//
// Concurrent patches of one record are all applied, each at most once, and many of them by one write.
// So the returned version may include other callers' patches too. Because those shift the elements of an
// array, an operation that removes, moves or overwrites anything at or below an element must follow a test
// of that element, of a part of it, or of a value that contains it.
//
// After these errors the patch has had no effect, and never will:
//
//	ErrNotFound       the record is absent or deleted
//	ErrConflict       a test fails, a path is missing, or the value is not JSON
//	ErrInvalidPatch   the patch is malformed, or lacks a test
//	ErrValueTooLarge  the patch, or the value after one of its operations, exceeds MaxValueBytes
//
// After ErrOutcomeUnknown it may take effect, even after a read that does not show it. Repeat only a
// patch that is harmless to apply twice, such as one that adds an object member named by the entry's ID.
func (c *Client) Patch(ctx context.Context, key string, patch []byte) (Version, error) {
	if err := ValidateKey(key); err != nil {
		return Version{}, err
	}
	if err := ValidatePatch(patch); err != nil {
		return Version{}, err
	}
	version, refusal, err := c.records.Patch(ctx, key, c.credentials.Identity().ID, patch)
	if refusal != 0 {
		return Version{}, convertRefusal(refusal)
	}
	return version, err
}

// PatchIf is Patch for the version expected only. It is a write of its own, and returns ErrConflict for another version.
func (c *Client) PatchIf(ctx context.Context, key string, expected Version, patch []byte) (Version, error) {
	parsed, err := parsePatch(patch)
	if err != nil {
		return Version{}, err
	}
	return c.writeIf(ctx, key, expected, func(current records.Record) (envelope.Plaintext, error) {
		document := records.NewDocument(current)
		if refusal := document.Apply(ctx, parsed); refusal != 0 {
			return envelope.Plaintext{}, convertRefusal(refusal)
		}
		return document.GetPlaintext()
	})
}

// ValidatePatch returns an error that wraps ErrInvalidPatch or ErrValueTooLarge if Patch would refuse patch for any record.
func ValidatePatch(patch []byte) error {
	_, err := parsePatch(patch)
	return err
}

func parsePatch(patch []byte) (jsonpatch.Patch, error) {
	if len(patch) > MaxValueBytes {
		return nil, fmt.Errorf("%w: the patch has %d bytes, expected at most %d", ErrValueTooLarge, len(patch), MaxValueBytes)
	}
	return jsonpatch.Parse(patch)
}

func convertRefusal(refusal jsonpatch.Refusal) error {
	switch refusal.GetReason() {
	case jsonpatch.Absent:
		return ErrNotFound
	case jsonpatch.Malformed, jsonpatch.UntestedIndex:
		return fmt.Errorf("%w: %v", ErrInvalidPatch, refusal)
	case jsonpatch.TooLarge, jsonpatch.TooDeep:
		return fmt.Errorf("%w: %v", ErrValueTooLarge, refusal)
	}
	return fmt.Errorf("%w: the patch does not apply: %v", ErrConflict, refusal)
}
