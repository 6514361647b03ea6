package records

import (
	"context"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/jsonpatch"
)

type unversionedKey struct{}

// MarkUnversioned returns the context for a conditional write whose author has not seen the value that it replaces.
func MarkUnversioned(ctx context.Context) context.Context {
	return context.WithValue(ctx, unversionedKey{}, true)
}

// InheritProvenance returns the provenance of a client's conditional write that replaces current.
func InheritProvenance(ctx context.Context, current Record) []byte {
	if ctx.Value(unversionedKey{}) == nil {
		return current.Provenance
	}
	return eraseProvenance(current.Provenance)
}

// OverwritesEntries reports whether patch replaces all entries of a Bundle, including any that its author has not seen.
func OverwritesEntries(patch jsonpatch.Patch) bool { return patch.OverwritesUntested("/entry") }

func eraseProvenance(provenance []byte) []byte {
	if len(provenance) == 0 || string(provenance) == envelope.FirstFormatProvenance {
		return provenance
	}
	return []byte(envelope.ErasedProvenance)
}
