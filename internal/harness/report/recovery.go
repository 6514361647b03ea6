package report

import (
	"math"
	"slices"
	"time"

	"pickett.example/maskstore/internal/harness/history"
)

// recoveryFactor is how far the read p99 may be above its earlier value and still count as normal.
const recoveryFactor = 1.25

// settledWindowCount normal seconds in a row end a recovery. A single slow second occurs without any fault too.
const settledWindowCount = 5

// Recovery describes how the read p99 returned to its earlier value after a fault. Its times
// count from the fault's end, and equal len(WindowP99s) if the p99 did not return.
type Recovery struct {
	Name       string  `json:"name"` // of the subset of reads
	EarlierP99 float64 `json:"earlier_p99_ms"`
	// WindowP99s has an entry for each whole second of arrivals until the next fault or the end of the run.
	WindowP99s         []float64 `json:"window_p99s_ms"`
	FirstNormalSeconds int       `json:"first_normal_seconds"`
	StaysNormalSeconds int       `json:"stays_normal_seconds"`
	SlowWindowCount    int       `json:"slow_window_count"`
}

// addRecoveries completes r.Faults, which has an entry for each of marks, in order of Start. A fault
// that begins within the warm-up is part of the earlier conditions, and has no recovery.
func (r *Report) addRecoveries(input *Input, marks []Mark) {
	first := slices.IndexFunc(marks, func(mark Mark) bool { return mark.Start > input.Plan.Warmup.Duration })
	if first < 0 {
		return
	}
	hottest, others := input.splitByRecord()
	for _, subset := range []filter{allOperations, hottest, others} {
		reads := indexReads(input, subset)
		earlier := reads.summarize(input.Plan.Warmup.Duration, marks[first].Start, marks[first].Start)
		if subset.name == allOperations.name {
			r.HealthyReads = earlier
		}
		if earlier.Count == 0 {
			earlier.P99 = float64(input.ReferenceReadP99) / float64(time.Millisecond)
		}
		for index := first; index < len(marks) && earlier.P99 > 0; index++ {
			recovery := Recovery{Name: subset.name, EarlierP99: earlier.P99}
			nextFault := findNextFault(marks[first:], marks[index].End)
			for start := marks[index].End; start+time.Second <= min(nextFault, input.Plan.GetEnd()); start += time.Second {
				recovery.addWindow(reads.summarize(start, start+time.Second, nextFault).P99)
			}
			if len(recovery.WindowP99s) > 0 {
				r.Faults[index].Recoveries = append(r.Faults[index].Recoveries, recovery)
			}
		}
	}
}

// GetSecondsUntilNormal returns the time from the end of the last fault until the read p99 of all records is normal
// for settledWindowCount seconds in a row, with no later failure. It is +Inf if that did not happen, and NaN if
// the run has no such fault. A total outage counts as the last fault, and the next fault then ends the time that counts.
func (r *Report) GetSecondsUntilNormal() float64 {
	for _, fault := range slices.Backward(r.Faults) {
		if len(fault.Recoveries) == 0 || (r.totalOutage != nil && fault.StartSeconds != r.totalOutage.Start.Seconds()) {
			continue
		}
		recovery, normalCount := fault.Recoveries[0], 0
		lastFailureSeconds := r.Outage.LastFailureSeconds
		if r.totalOutage != nil {
			lastFailureSeconds = min(lastFailureSeconds, r.findEndOfFailures(int(fault.EndSeconds)+len(recovery.WindowP99s)))
		}
		for second, p99 := range recovery.WindowP99s {
			normalCount++
			precedesFailure := fault.EndSeconds+float64(second) < lastFailureSeconds
			if precedesFailure || p99 > recoveryFactor*recovery.EarlierP99 {
				normalCount = 0
			}
			if normalCount == settledWindowCount {
				return float64(second + 1 - settledWindowCount)
			}
		}
		return math.Inf(1)
	}
	return math.NaN()
}

// findEndOfFailures returns the end of the last of the first secondCount seconds in which a failed operation arrived, or 0.
func (r *Report) findEndOfFailures(secondCount int) float64 {
	for index, second := range slices.Backward(r.Series[:min(secondCount, len(r.Series))]) {
		if second.FailureCount > 0 {
			return float64(index + 1)
		}
	}
	return 0
}

// findNextFault returns the earliest time, from at onward, at which one of marks is in progress.
func findNextFault(marks []Mark, at time.Duration) time.Duration {
	if index := slices.IndexFunc(marks, func(mark Mark) bool { return mark.End > at }); index >= 0 {
		return max(marks[index].Start, at)
	}
	return 1<<63 - 1
}

func (r *Recovery) addWindow(p99 float64) {
	if r.WindowP99s = append(r.WindowP99s, p99); p99 > recoveryFactor*r.EarlierP99 {
		r.SlowWindowCount++
		if r.StaysNormalSeconds = len(r.WindowP99s); r.SlowWindowCount == r.StaysNormalSeconds {
			r.FirstNormalSeconds = r.StaysNormalSeconds
		}
	}
}

// readIndex holds measured reads by the second of their arrival.
type readIndex struct {
	input    *Input
	bySecond [][]*history.Operation
}

func indexReads(input *Input, subset filter) readIndex {
	bySecond := make([][]*history.Operation, input.Plan.GetEnd()/time.Second+1)
	for operation := range input.measuredOperations {
		if second := operation.Scheduled / time.Second; operation.Kind == history.Read && subset.matches(operation) {
			bySecond[second] = append(bySecond[second], operation)
		}
	}
	return readIndex{input, bySecond}
}

// summarize describes the reads that arrived from start until end. A read that is in progress
// at nextFault counts only until then, because the rest of its latency is due to that fault.
func (r readIndex) summarize(start, end, nextFault time.Duration) Percentiles {
	var latencies []time.Duration
	for second := int(start / time.Second); second <= int(end/time.Second) && second < len(r.bySecond); second++ {
		for _, read := range r.bySecond[second] {
			switch {
			case read.Scheduled < start || read.Scheduled >= end:
			case read.Return > nextFault:
				latencies = append(latencies, nextFault-read.Scheduled)
			default:
				latencies = append(latencies, r.input.getLatency(read))
			}
		}
	}
	return computePercentiles(latencies)
}
