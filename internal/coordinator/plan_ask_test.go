package coordinator

import (
	"testing"

	"pickett.example/maskstore/internal/quorum"
)

func TestIdleClientReconnectsOnlyToTheMembersThatItNeeds(t *testing.T) {
	thresholds, err := quorum.NewThresholds(2, 9)
	if err != nil {
		t.Fatal(err)
	}
	order := []uint8{8, 7, 6, 5, 4, 3, 2, 1, 0}
	for disconnectedCount, expected := range []int{9, 8, 7, 7, 7, 7, 7, 7, 7, 7} {
		var disconnected quorum.Set
		for member := range disconnectedCount {
			disconnected.Add(member)
		}
		if actual := countMembersToAsk(thresholds, order, disconnected); actual != expected {
			t.Errorf("with %d disconnected members, %d are asked, expected %d", disconnectedCount, actual, expected)
		}
	}
}
