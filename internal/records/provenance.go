package records

import (
	"errors"
	"strings"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/jsonpatch"
)

// An edit keeps the record's provenance, from which a later import learns what the edit changed. A write whose
// author has not seen the entries that it replaces must not look like a decision to remove them, so it erases it.
// No write of a client removes the incomplete marks or the coverage of a list, or the list types of a Patient.

// overwritesEntries reports whether patch replaces all entries of a Bundle, including any that its author has not seen.
func overwritesEntries(patch jsonpatch.Patch) bool { return patch.OverwritesUntested("/entry") }

func eraseProvenance(provenance []byte) []byte {
	if len(provenance) == 0 || string(provenance) == envelope.FirstFormatProvenance {
		return provenance
	}
	return envelope.EraseProvenance(provenance)
}

// mayBeList reports whether import may mark the record with key as incomplete.
func mayBeList(key string) bool { return strings.HasPrefix(key, "Patient/") }

// readIncompleteMarks returns the provenance of an unconditional write that replaces base: nil, unless base has
// such marks. It overwrites base.Value. A value that does not decrypt has none, so that a write can still replace it.
func (w *write) readIncompleteMarks(base register.ReadResult) ([]byte, error) {
	if len(base.Value) == 0 {
		return nil, nil
	}
	replaced, err := w.env.store.openVersion(w.env.ctx, w.id, base.Version, base.Value, w.MemoryLimit)
	if err != nil && !errors.Is(err, ErrUndecryptable) {
		return nil, err
	}
	if (Record{Plaintext: replaced}).IsClosed() {
		return nil, ErrClosed
	}
	if !envelope.HasLastingMarks(replaced.Provenance) {
		return nil, nil
	}
	return envelope.EraseProvenance(replaced.Provenance), nil
}
