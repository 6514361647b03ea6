package report

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pickett.example/maskstore/internal/harness/history"
)

// Percentiles describes a set of durations exactly, in milliseconds.
type Percentiles struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// computePercentiles sorts durations and uses the nearest-rank method.
func computePercentiles(durations []time.Duration) Percentiles {
	if len(durations) == 0 {
		return Percentiles{}
	}
	slices.Sort(durations)
	getQuantile := func(quantile float64) float64 {
		return float64(durations[int(math.Ceil(quantile*float64(len(durations))))-1]) / float64(time.Millisecond)
	}
	return Percentiles{Count: len(durations), P50: getQuantile(0.5), P99: getQuantile(0.99), P999: getQuantile(0.999), Max: getQuantile(1)}
}

// Latencies describes one subset of the operations.
type Latencies struct {
	Name   string      `json:"name,omitempty"`
	Reads  Percentiles `json:"reads"`
	Writes Percentiles `json:"writes"`
}

// latencySamples holds latencies by history.Kind.
type latencySamples [2][]time.Duration

func (s *latencySamples) add(input *Input, operation *history.Operation) {
	s[operation.Kind] = append(s[operation.Kind], input.getLatency(operation))
}

func (s *latencySamples) summarize(name string) Latencies {
	return Latencies{Name: name, Reads: computePercentiles(s[history.Read]), Writes: computePercentiles(s[history.Write])}
}

// Second describes the operations that arrived in one second of the run.
type Second struct {
	Latencies
	FailureCount int `json:"failure_count"`
}

// FaultImpact describes the operations that arrived in the second after a fault began,
// or were in progress when it did.
type FaultImpact struct {
	Latencies
	StartSeconds float64    `json:"start_seconds"`
	EndSeconds   float64    `json:"end_seconds"`
	Recoveries   []Recovery `json:"recoveries,omitempty"`
}

func (r *Report) addSeries(input *Input) {
	r.Series = make([]Second, (input.Plan.GetEnd()+time.Second-1)/time.Second)
	marks := slices.SortedStableFunc(slices.Values(input.Marks), func(a, b Mark) int { return cmp.Compare(a.Start, b.Start) })
	bySecond, byMark := make([]latencySamples, len(r.Series)), make([]latencySamples, len(marks))
	for operation := range input.Recording.Operations.All {
		if !input.isLoad(operation) {
			continue
		}
		second := min(max(int(operation.Scheduled/time.Second), 0), len(r.Series)-1)
		bySecond[second].add(input, operation)
		if operation.Outcome != history.Succeeded {
			r.Series[second].FailureCount++
			r.TotalFailureCount++
		}
		index, _ := slices.BinarySearchFunc(marks, operation.Scheduled-time.Second, func(mark Mark, at time.Duration) int { return cmp.Compare(mark.Start, at) })
		for ; index < len(marks) && marks[index].Start <= operation.Return; index++ {
			byMark[index].add(input, operation)
		}
	}
	for second := range r.Series {
		r.Series[second].Latencies = bySecond[second].summarize("")
		p99 := r.Series[second].Reads.P99
		if p99 > r.WorstSecondReadP99 && time.Duration(second+1)*time.Second > input.Plan.Warmup.Duration {
			r.WorstSecond, r.WorstSecondReadP99 = second, p99
		}
	}
	for index, mark := range marks {
		r.Faults = append(r.Faults, FaultImpact{Latencies: byMark[index].summarize(mark.Label), StartSeconds: mark.Start.Seconds(), EndSeconds: mark.End.Seconds()})
	}
	r.addRecoveries(input, marks)
}
