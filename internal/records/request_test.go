package records

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestOnlyCopiesShareAnIdentity(t *testing.T) {
	anyTag := []string{"*"}
	requests := []WriteRequest{
		{RequestID: "1", Change: Put{}},
		{RequestID: "2", Change: Put{}},
		{RequestID: "1", Change: Delete{}},
		{RequestID: "1", Change: Put{[]byte("[]")}},
		{RequestID: "1", Change: Patch{[]byte("[]")}},
		{RequestID: "1", Change: Put{}, Condition: Condition{IfMatch: anyTag}},
		{RequestID: "1", Change: Put{}, Condition: Condition{IfNoneMatch: anyTag}},
		{RequestID: "1", Change: Put{}, Condition: RequireVersion(wire.Version{})},
		{RequestID: "1", Change: Put{}, Condition: RequireVersion(wire.Version{Counter: 1})},
	}
	indexes := map[string]int{}
	for index, request := range requests {
		if earlierIndex, isShared := indexes[request.formatIdentity()]; isShared {
			t.Errorf("the requests at indexes %d and %d have the same identity", earlierIndex, index)
		}
		indexes[request.formatIdentity()] = index
	}
}

// Stored request IDs are hashes of this text.
func TestIdentityFormatIsFrozen(t *testing.T) {
	request := WriteRequest{RequestID: "a", Change: Delete{}, Condition: Condition{IfMatch: []string{`"1"`}}}
	const expected = "\xff" + `"a" delete ["\"1\""] [] e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855`
	if identity := request.formatIdentity(); identity != expected {
		t.Errorf("the identity is %q, expected %q", identity, expected)
	}
}

// A proposer.Request with a Guard delivers no value while it waits, which costs it a round trip.
func TestWriteWithoutAGuardPassesNoneToTheProposer(t *testing.T) {
	w := &write{WriteRequest: WriteRequest{Key: "key", Change: Put{}}}
	if w.newProposerRequest().Guard != nil {
		t.Error("proposer.Request.Guard is set, expected nil because WriteRequest.Guard is nil")
	}
}
