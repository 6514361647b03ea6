package server

import (
	"slices"
	"testing"
	"time"
)

func TestProcessorLimitIsRaisedOnlyWhileTheServerIsBusy(t *testing.T) {
	var counts []int
	limit := processorLimit{setExtraCount: func(count int) { counts = append(counts, count) }}
	for second, isBusy := range []bool{false, true, false, true, false, false, false, false, false, false} {
		limit.followLoad(time.Duration(second)*time.Second, isBusy)
	}
	if expected := []int{2, 0}; !slices.Equal(counts, expected) {
		t.Errorf("the extra processor counts were %v, expected %v", counts, expected)
	}
}
