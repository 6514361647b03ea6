package recovery

import (
	"bytes"
	"encoding/binary"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/wire"
)

// The version of a choice is above that of every backup, although its value may be older. In a partition that
// awaits a restore, its provenance therefore names the chosen candidate. Import takes that for a blind write's.

// getProvenancePrefix binds the provenance to the choice's version, because a patch keeps a record's provenance.
func getProvenancePrefix(choice wire.Version) []byte {
	prefix := binary.BigEndian.AppendUint64([]byte("settled/1"), choice.Counter)
	return binary.BigEndian.AppendUint64(prefix, choice.Sequence)
}

// EncodeProvenance returns the provenance of a write with the version choice that copies the value of the version candidate.
func EncodeProvenance(choice, candidate wire.Version) []byte {
	encoded, _ := binary.Append(getProvenancePrefix(choice), binary.BigEndian, candidate) // A version has a fixed size.
	return encoded
}

// GetSourceVersion returns the version that shows the age of a record's value. That is its own,
// unless settle or restore copied it after a recovery: then it is the copied version, or zero after settle --delete.
func GetSourceVersion(plaintext envelope.Plaintext, version wire.Version) wire.Version {
	var source wire.Version
	encoded, isChoice := bytes.CutPrefix(plaintext.Provenance, getProvenancePrefix(version))
	if _, err := binary.Decode(encoded, binary.BigEndian, &source); !isChoice || err != nil {
		return version
	}
	return source
}
