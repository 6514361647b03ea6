package records

import (
	"context"

	"pickett.example/maskstore/internal/history"
)

// OpenArchivedKey returns the key in the envelope of value, which it overwrites, or "" if there is no authentic one.
// An erasure leaves the keys, so no rule of the history applies.
func (s *Store) OpenArchivedKey(ctx context.Context, value history.ScannedValue) string {
	if value.Stored == nil {
		return ""
	}
	plaintext, _ := s.openVersion(ctx, value.Record, value.ETag, value.Stored, nil)
	return plaintext.Key
}
