package provenance

import (
	"bytes"
	"encoding/hex"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

func TestSourceVersionFormatIsFrozen(t *testing.T) {
	stored, _ := hex.DecodeString("736574746c65642f31" + "0000000000000008" + "0000000000000009" +
		"0000000000000001" + "0000000000000002" + "0000000000000003" +
		"0400000000000000000000000000000000000000000000000000000000000000" +
		"0000000000000005" + "00000000000000000000000000000000")
	choice := wire.Version{Counter: 8, Sequence: 9}
	source := wire.Version{Counter: 1, UnixNano: 2, Sequence: 3, Digest: [32]byte{4}, Origin: 5}
	if encoded := EncodeSourceVersion(choice, source); !bytes.Equal(encoded, stored) {
		t.Errorf("the encoding is %x, expected %x", encoded, stored)
	}
	if decoded := GetSourceVersion(envelope.Plaintext{Provenance: stored}, choice); decoded != source {
		t.Errorf("the stored provenance names %v, expected %v", decoded, source)
	}
}
