package provenance

import (
	"bytes"
	"encoding/binary"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// The version of a choice is above that of every backup, although its value may be older. In a partition that
// awaits a restore, a suffix of its provenance therefore names the chosen candidate. The rest is the candidate's provenance.

const provenanceTag = "settled/1"

// encodedProvenanceBytes is the length of every result of EncodeSourceVersion.
var encodedProvenanceBytes = len(EncodeSourceVersion(wire.Version{}, wire.Version{}))

// getProvenancePrefix binds the provenance to the choice's version, because a patch keeps a record's provenance.
func getProvenancePrefix(choice wire.Version) []byte {
	prefix := binary.BigEndian.AppendUint64([]byte(provenanceTag), choice.Counter)
	return binary.BigEndian.AppendUint64(prefix, choice.Sequence)
}

// EncodeSourceVersion returns the provenance of a write with the version choice that copies the value of the version candidate.
func EncodeSourceVersion(choice, candidate wire.Version) []byte {
	encoded, _ := binary.Append(getProvenancePrefix(choice), binary.BigEndian, candidate.PackETag()) // Its size is fixed.
	return encoded
}

// AppendSourceVersion returns provenance with EncodeSourceVersion(choice, candidate) in place of any earlier one.
// If that exceeds envelope.MaxProvenanceBytes, provenance is erased.
func AppendSourceVersion(provenance []byte, choice, candidate wire.Version) []byte {
	if provenance = TrimSourceVersion(provenance); len(provenance)+encodedProvenanceBytes > envelope.MaxProvenanceBytes {
		provenance = envelope.EraseProvenance(provenance)
	}
	return slices.Concat(provenance, EncodeSourceVersion(choice, candidate))
}

// TrimSourceVersion returns provenance without a trailing result of EncodeSourceVersion.
func TrimSourceVersion(provenance []byte) []byte {
	if offset := len(provenance) - encodedProvenanceBytes; offset >= 0 && bytes.HasPrefix(provenance[offset:], []byte(provenanceTag)) {
		return provenance[:offset]
	}
	return provenance
}

// GetSourceVersion returns the version that shows the age of a record's value. That is its own,
// unless settle or restore copied it after a recovery: then it is the copied version, or zero after settle --delete.
func GetSourceVersion(plaintext envelope.Plaintext, version wire.Version) wire.Version {
	var source wire.PackedETag
	suffix := plaintext.Provenance[len(TrimSourceVersion(plaintext.Provenance)):]
	encoded, isChoice := bytes.CutPrefix(suffix, getProvenancePrefix(version))
	if _, err := binary.Decode(encoded, binary.BigEndian, &source); !isChoice || err != nil {
		return version
	}
	return source.Unpack()
}
