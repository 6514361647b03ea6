package load

import (
	"math"
	"testing"
	"time"
)

func TestWorkloadRunsOnlyInBurstsBetweenStartAndEnd(t *testing.T) {
	workload := Workload{Start: Duration{15}, End: Duration{35}, BurstInterval: Duration{10}, BurstDuration: Duration{2}}
	for at, expected := range map[time.Duration]time.Duration{0: 20, 21: 21, 22: 30, 32: math.MaxInt64} {
		if next := workload.getNextActiveTime(at); next != expected {
			t.Errorf("the next active time from %v is %v, expected %v", at, next, expected)
		}
	}
}
