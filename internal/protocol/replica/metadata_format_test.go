package replica

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// The encoder of commit 26edd99 wrote the fixture, with a distinct value in every field.
func TestReleasedMetadataKeepsEveryField(t *testing.T) {
	released, err := os.ReadFile("testdata/metadata-0.4.0.json")
	if err != nil {
		t.Fatal(err)
	}
	stored, err := decodeMetadata(released, "s1")
	if err != nil {
		t.Fatal(err)
	}
	discard := decodeDiscard(stored.Discarded[0])
	tail := decodeTail(stored.DiscardedTails[0])
	boundary := decodeBoundary(stored.RecoveryBoundary)
	newLocation := func(first uint32) storage.Location {
		return storage.Location{Segment: first, Offset: first + 1, ValueBytes: first + 2}
	}
	version := wire.Version{Counter: 9, UnixNano: 10, Sequence: 11, Digest: [32]byte{12}, Origin: 13, Ballot: wire.Ballot{14}}
	for _, field := range []struct{ actual, expected any }{
		{stored.Undecided[0].State, wire.StateIncomplete},
		{discard, discardedVersion{wire.RecordID{8}, version, true, newLocation(15)}},
		{tail, discardedTail{newLocation(18), bitSet{21}, []wire.RecordID{{22}}}},
		{wire.LogPosition(stored.BeforeRepair), wire.LogPosition{DirectoryID: 23, Generation: 24, Segment: 25, Length: 26}},
		{boundary, recoveryBoundary{27, newLocation(28), map[uint32]uint64{31: 32}}},
	} {
		if !reflect.DeepEqual(field.actual, field.expected) {
			t.Errorf("decoded %+v, expected %+v", field.actual, field.expected)
		}
	}

	stored.Discarded[0] = encodeDiscard(discard)
	stored.DiscardedTails[0] = encodeTail(tail)
	stored.RecoveryBoundary = encodeBoundary(boundary)
	if encoded, err := json.Marshal(stored); err != nil || !bytes.Equal(encoded, bytes.TrimSpace(released)) {
		t.Errorf("encoded %s with error %v, expected %s", encoded, err, released)
	}
}
