package records

import (
	"fmt"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/jsonpatch"
	"pickett.example/maskstore/internal/util/sentinel"
)

var (
	// ErrNotFound means that the record is absent or deleted.
	ErrNotFound = sentinel.New("record not found")
	// ErrInvalidKey means that a key is malformed or reserved.
	ErrInvalidKey = sentinel.New("invalid key")
	// ErrUndecryptable means that the keyring does not open a record's voted value.
	ErrUndecryptable = sentinel.New("record cannot be decrypted")
	// ErrValueTooLarge means that a value, a patch or a provenance exceeds its limit.
	ErrValueTooLarge = sentinel.New("value too large")
	// ErrConflict means that a write's Condition is false, or that its patch does not apply.
	ErrConflict = sentinel.New("version conflict")
	// ErrConditionFalse is the ErrConflict of a Condition.
	ErrConditionFalse = fmt.Errorf("%w: the condition is false", ErrConflict)
)

// convertRefusal returns the error for a patch that had no effect, or nil if refusal is 0.
func convertRefusal(refusal jsonpatch.Refusal) error {
	switch refusal.GetReason() {
	case 0:
		return nil
	case jsonpatch.Absent:
		return ErrNotFound
	case jsonpatch.Malformed, jsonpatch.UntestedIndex:
		return fmt.Errorf("%w: %v", jsonpatch.ErrInvalid, refusal)
	case jsonpatch.TooLarge, jsonpatch.TooDeep:
		return fmt.Errorf("%w: %v", ErrValueTooLarge, refusal)
	}
	return fmt.Errorf("%w: the patch does not apply: %v", ErrConflict, refusal)
}

func newConditionError(current wire.Version) error {
	if current.IsZero() {
		return fmt.Errorf("%w: the record was never written", ErrConditionFalse)
	}
	return fmt.Errorf("%w: the record, or its deletion, has version %v", ErrConditionFalse, current)
}
