package records

import (
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/records/jsonpatch"
)

// 0.6 listed-46. The clock is that of synctest, so the counts are exact.
func TestBatchTakesNoPatchAfter250Milliseconds(t *testing.T) {
	applySlowly := func([]byte) jsonpatch.Refusal {
		time.Sleep(100 * time.Millisecond)
		return 0
	}
	synctest.Test(t, func(t *testing.T) {
		for minCount, expectedCount := range map[int]int{1: 3, 5: 5} {
			if outcomes := applyBatch(applySlowly, make([][]byte, 10), minCount); len(outcomes) != expectedCount {
				t.Errorf("minCount %d: the batch has %d patches of 100 ms, expected %d", minCount, len(outcomes), expectedCount)
			}
		}
	})
}
