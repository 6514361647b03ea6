package merge

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// 0.6 core-4. The mark's write decides an interrupted write that would clear the mark.
func TestSkippedListNeedsItsMarkEvenIfItHasIt(t *testing.T) {
	marked := MarkIncomplete("north", true, wire.Version{}, envelope.Plaintext{})
	input := Input{
		Source: Source{Name: "north"}, Key: "Patient/1/Goal", Changes: []Change{newChange(1, 1)},
		Version: wire.Version{}.NextSlot(), Record: marked,
	}
	if !skipList(input, DetailTooLarge).NeedsMark {
		t.Error("NeedsMark is false, expected true")
	}
}
