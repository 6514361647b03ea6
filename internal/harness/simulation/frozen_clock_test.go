package simulation

import (
	"testing"
	"time"
)

func TestFrozenTimeAdvancesOnlyItsMonotonicReading(t *testing.T) {
	earlier, later := newFrozenTime(time.Second), newFrozenTime(3*time.Second)
	if later.Sub(earlier) != 2*time.Second || earlier.UnixNano() != 1 || later.UnixNano() != 1 {
		t.Errorf("the times are %v and %v, expected one wall clock reading and a difference of 2s", earlier, later)
	}
}
