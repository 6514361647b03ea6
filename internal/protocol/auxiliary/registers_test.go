package auxiliary

import (
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestFenceHasTheBytesOfTheRelease(t *testing.T) {
	version, value := NewFence(wire.RecordID{}, wire.RecordID{15: 3}, 7)
	expected := fmt.Sprintf("7-0-%016x-1-%032x 01%082x%016x", 0, 3, 7, 0)
	if actual := fmt.Sprintf("%v %x", version, value); actual != expected {
		t.Errorf("the fence is %s, expected %s", actual, expected)
	}
}
