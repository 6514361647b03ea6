package report

import (
	"math"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
)

// newHotRecordInput has 100 reads in each second. Those of key 0, which are half, take two rounds and that
// second's latency in milliseconds. The others take 5 ms.
func newHotRecordInput(t *testing.T, workload load.Workload, latencies ...time.Duration) Input {
	plan := &load.Plan{Duration: load.Duration{Duration: time.Duration(len(latencies)) * time.Second}, Preload: load.PreloadNone, Workloads: []load.Workload{workload}}
	if err := plan.Normalize(); err != nil {
		t.Fatal(err)
	}
	input := Input{Plan: plan}
	for at := time.Duration(0); at < plan.GetEnd(); at += 20 * time.Millisecond {
		input.Recording.Operations.Append(history.Operation{Scheduled: at, Call: at, Return: at + latencies[at/time.Second]*time.Millisecond, Rounds: 2})
		input.Recording.Operations.Append(history.Operation{Scheduled: at, Call: at, Return: at + 5*time.Millisecond, Rounds: 1, Key: 1 + uint32(at/time.Second)})
	}
	return input
}

func TestRecoveryEndsWithTheLastSlowSecond(t *testing.T) {
	input := newHotRecordInput(t, load.Workload{}, 8, 900, 500, 10, 11, 8, 8, 900, 20, 20)
	input.Marks = []Mark{{Start: time.Second, End: 2 * time.Second}, {Start: 7 * time.Second, End: 8 * time.Second}}
	faults := Build(t.Context(), input).Faults
	for _, test := range []struct {
		actual   Recovery
		expected [4]int // windows, first normal, stays normal, slow windows
	}{
		{faults[0].Recoveries[1], [4]int{5, 1, 3, 2}},
		{faults[0].Recoveries[2], [4]int{5, 0, 0, 0}},
		{faults[1].Recoveries[0], [4]int{2, 2, 2, 2}},
	} {
		if r := test.actual; [4]int{len(r.WindowP99s), r.FirstNormalSeconds, r.StaysNormalSeconds, r.SlowWindowCount} != test.expected {
			t.Errorf("recovery is %+v, expected %v", r, test.expected)
		}
	}
}

func TestSubsetsSeparateRecordsAndBursts(t *testing.T) {
	input := newHotRecordInput(t, load.Workload{BurstInterval: load.Duration{Duration: time.Minute}, BurstDuration: load.Duration{Duration: time.Second}}, 50, 8, 8)
	input.GetRoundTripLimit = func(operation *history.Operation) time.Duration {
		return time.Duration(1+operation.Key) * time.Millisecond
	}
	subsets := Build(t.Context(), input).Subsets
	for name, expected := range map[string][3]float64{
		"hottest record": {50, 1, 1}, "hottest record between bursts": {8, 1, 1},
		"other records": {5, 4, 0}, "other records during bursts": {5, 2, 0},
	} {
		subset := subsets[slices.IndexFunc(subsets, func(subset Subset) bool { return subset.Name == name })]
		if actual := [3]float64{subset.Reads.P99, subset.NetworkLimit.P99, subset.SecondRoundShare}; actual != expected {
			t.Errorf("%s: p99, limit and second round share are %v, expected %v", name, actual, expected)
		}
	}
}

func TestNormalLatencyNeedsConsecutiveSeconds(t *testing.T) {
	input := newHotRecordInput(t, load.Workload{}, 900, 500, 8, 8, 20, 8, 8, 8, 8, 8, 20)
	input.Marks = []Mark{{Start: time.Nanosecond, End: time.Second}}
	input.IsRevoked = func(operation *history.Operation) bool { return operation.Scheduled < time.Second }
	for reference, expected := range map[time.Duration]float64{8: 4, 20: 1, 4: math.Inf(1)} {
		input.ReferenceReadP99 = reference * time.Millisecond
		r := Build(t.Context(), input)
		if actual := r.GetSecondsUntilNormal(); actual != expected || r.WorstSecond != 1 || r.WorstSecondReadP99 != 500 {
			t.Errorf("%s, expected normal after %g s and 500 ms", r.FormatHeadline(), expected)
		}
	}
}
