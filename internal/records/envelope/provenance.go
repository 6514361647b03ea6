package envelope

import "bytes"

// ErasedProvenance begins the provenance after a write whose author has not seen the replaced value.
const ErasedProvenance = "\xff"

// IncompleteTag begins each mark in the provenance of a list that lacks resources which an import could not store.
const IncompleteTag = "\xfelacking"

// CoverageTag begins each mark in the provenance of a list whose source has declared it complete or a subset.
const CoverageTag = "\xfecovered"

const (
	// incompleteMarkBytes is the length of either tag and the hash of the mark's owner.
	incompleteMarkBytes = len(IncompleteTag) + 8
	// maxErasedProvenanceBytes leaves space for the suffix that settle and restore append.
	maxErasedProvenanceBytes = MaxProvenanceBytes - 128
)

// HasIncompleteMark reports whether provenance is that of an incomplete list.
func HasIncompleteMark(provenance []byte) bool {
	return bytes.Contains(provenance, []byte(IncompleteTag))
}

// EraseProvenance returns ErasedProvenance, followed by the ListTypes, the incomplete marks and the coverage of provenance.
// No write of a client removes those.
func EraseProvenance(provenance []byte) []byte {
	erased := FindListTypes(provenance).AppendMarks([]byte(ErasedProvenance))
	return appendMarks(appendMarks(erased, provenance, IncompleteTag), provenance, CoverageTag)
}

// appendMarks appends the marks of provenance that begin with tag to erased, as far as they fit.
func appendMarks(erased, provenance []byte, tag string) []byte {
	for len(erased)+incompleteMarkBytes <= maxErasedProvenanceBytes {
		start := bytes.Index(provenance, []byte(tag))
		end := start + incompleteMarkBytes
		if start < 0 || end > len(provenance) {
			break
		}
		erased = append(erased, provenance[start:end]...)
		provenance = provenance[end:]
	}
	return erased
}

// HasLastingMarks reports whether EraseProvenance keeps any mark of provenance.
func HasLastingMarks(provenance []byte) bool {
	return len(EraseProvenance(provenance)) > len(ErasedProvenance)
}

// IsErased reports whether provenance is a result of EraseProvenance.
func IsErased(provenance []byte) bool { return bytes.HasPrefix(provenance, []byte(ErasedProvenance)) }
