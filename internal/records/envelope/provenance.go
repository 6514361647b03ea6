package envelope

import "bytes"

// ErasedProvenance begins the provenance after a write whose author has not seen the replaced value.
const ErasedProvenance = "\xff"

// IncompleteTag begins each mark in the provenance of a list that lacks resources which an import could not store.
const IncompleteTag = "\xfelacking"

const (
	// incompleteMarkBytes is the length of IncompleteTag and the hash of the mark's owner.
	incompleteMarkBytes = len(IncompleteTag) + 8
	// maxErasedProvenanceBytes leaves space for the suffix that settle and restore append.
	maxErasedProvenanceBytes = MaxProvenanceBytes - 128
)

// HasIncompleteMark reports whether provenance is that of an incomplete list.
func HasIncompleteMark(provenance []byte) bool {
	return bytes.Contains(provenance, []byte(IncompleteTag))
}

// EraseProvenance returns ErasedProvenance, followed by the ListTypes and the incomplete marks of provenance.
// No write of a client removes those.
func EraseProvenance(provenance []byte) []byte {
	erased := FindListTypes(provenance).AppendMarks([]byte(ErasedProvenance))
	for len(erased)+incompleteMarkBytes <= maxErasedProvenanceBytes {
		start := bytes.Index(provenance, []byte(IncompleteTag))
		end := start + incompleteMarkBytes
		if start < 0 || end > len(provenance) {
			break
		}
		erased = append(erased, provenance[start:end]...)
		provenance = provenance[end:]
	}
	return erased
}

// IsErased reports whether provenance is a result of EraseProvenance.
func IsErased(provenance []byte) bool { return bytes.HasPrefix(provenance, []byte(ErasedProvenance)) }
