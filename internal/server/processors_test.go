package server

import (
	"slices"
	"testing"
	"time"
)

func TestProcessorLimitIsRaisedOnlyWhileTheServerIsBusy(t *testing.T) {
	var counts []int
	limit := processorLimit{coreCount: 4, setCount: func(count int) int {
		counts = append(counts, count)
		return 0
	}}
	for second, isBusy := range []bool{false, true, false, true, false, false, false, false, false, false} {
		limit.followLoad(time.Duration(second)*time.Second, isBusy)
	}
	if expected := []int{6, 4}; !slices.Equal(counts, expected) {
		t.Errorf("GOMAXPROCS was set to %v, expected %v", counts, expected)
	}
}
