package records

import (
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/jsonpatch"
)

// An edit keeps the record's provenance, from which a later import learns what the edit changed. A write whose
// author has not seen the entries that it replaces must not look like a decision to remove them, so it erases it.

// overwritesEntries reports whether patch replaces all entries of a Bundle, including any that its author has not seen.
func overwritesEntries(patch jsonpatch.Patch) bool { return patch.OverwritesUntested("/entry") }

func eraseProvenance(provenance []byte) []byte {
	if len(provenance) == 0 || string(provenance) == envelope.FirstFormatProvenance {
		return provenance
	}
	return []byte(envelope.ErasedProvenance)
}
