package report

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/harness/history"
)

// hotKeyCount is the number of most used keys that count as hot records.
const hotKeyCount = 10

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

type subset struct {
	name     string
	contains func(*history.Operation) bool
}

func (s subset) summarize(input *Input) Latencies {
	var samples latencySamples
	for operation := range input.measuredOperations {
		if s.contains(operation) {
			samples.add(input, operation)
		}
	}
	return samples.summarize(s.name)
}

func listSubsets(input *Input) []subset {
	hotKeys := findHotKeys(input.Recording.Operations)
	subsets := []subset{{"hot records", func(operation *history.Operation) bool { return slices.Contains(hotKeys, operation.Key) }}}
	if input.HasFaultyMember != nil {
		subsets = append(subsets, subset{"faulty groups", input.HasFaultyMember})
	}
	if len(input.Plan.Workloads) > 1 {
		for index, workload := range input.Plan.Workloads {
			subsets = append(subsets, subset{workload.Name, func(operation *history.Operation) bool { return int(operation.Workload) == index }})
		}
	}
	return subsets
}

func findHotKeys(operations history.History) []uint32 {
	counts := operations.CountOperationsByKey()
	var hotKeys []uint32
	for key, count := range counts {
		index, _ := slices.BinarySearchFunc(hotKeys, count, func(other uint32, count int) int { return cmp.Compare(count, counts[other]) })
		hotKeys = slices.Insert(hotKeys, index, uint32(key))
		hotKeys = hotKeys[:min(len(hotKeys), hotKeyCount)]
	}
	return hotKeys
}

func (r *Report) addLatencies(input *Input) {
	var tasks sync.WaitGroup
	subsets := listSubsets(input)
	r.Subsets = make([]Latencies, len(subsets))
	for index, subset := range subsets {
		tasks.Go(func() { r.Subsets[index] = subset.summarize(input) })
	}
	tasks.Go(func() { r.Overall = subset{"all", func(*history.Operation) bool { return true }}.summarize(input) })
	var lags, limits []time.Duration
	for operation := range input.measuredOperations {
		lags = append(lags, operation.Call-operation.Scheduled)
		if input.GetRoundTripLimit != nil && operation.Kind == history.Read {
			limits = append(limits, input.GetRoundTripLimit(operation))
		}
	}
	r.DispatchLag, r.NetworkLimit = computePercentiles(lags), computePercentiles(limits)
	tasks.Wait()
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
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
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
	}
	for index, mark := range marks {
		r.Faults = append(r.Faults, FaultImpact{byMark[index].summarize(mark.Label), mark.Start.Seconds(), mark.End.Seconds()})
	}
}
