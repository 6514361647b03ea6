package maskstore

import (
	"context"

	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/jsonpatch"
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
// The returned version may include other writers' edits. Get the record before you pass a version to PutIf or Watch.
//
// After these errors the patch has had no effect, and never will:
//
//	ErrNotFound       the record is absent or deleted
//	ErrConflict       a test fails, a path is missing, or the value is not JSON
//	ErrInvalidPatch   the patch is malformed, or lacks a test
//	ErrValueTooLarge  the patch, or the value after one of its operations, exceeds MaxValueBytes
//
// After ErrOutcomeUnknown it may take effect, even after a read that does not show it. To be able to
// repeat a patch safely, send it with Write and a request ID.
func (c *Client) Patch(ctx context.Context, key string, patch []byte) (Version, error) {
	return c.Write(ctx, WriteRequest{Key: key, Change: ApplyPatch(patch)})
}

// PatchIf is Patch for the version expected only. It is a write of its own, and returns ErrConflict for another version.
func (c *Client) PatchIf(ctx context.Context, key string, expected Version, patch []byte) (Version, error) {
	return c.Write(ctx, WriteRequest{Key: key, Change: ApplyPatch(patch), IfVersion: &expected})
}

// ValidatePatch returns an error that wraps ErrInvalidPatch or ErrValueTooLarge if Patch would refuse patch for any record.
func ValidatePatch(patch []byte) error {
	_, err := records.ParsePatch(patch)
	return err
}
