package report

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
)

// hotKeyCount is the number of most used keys that count as hot records.
const hotKeyCount = 10

// Subset describes some of the measured operations.
type Subset struct {
	Latencies
	NetworkLimit     Percentiles `json:"network_limit,omitzero"` // of Input.GetRoundTripLimit over the reads
	SecondRoundShare float64     `json:"second_round_share"`     // of the successful reads
	FailureCount     int         `json:"failure_count"`
}

// filter selects the operations of a Subset.
type filter struct {
	name    string
	matches func(*history.Operation) bool
}

var allOperations = filter{"all", func(*history.Operation) bool { return true }}

func (f filter) negate(name string) filter {
	return filter{name, func(operation *history.Operation) bool { return !f.matches(operation) }}
}

func (f filter) intersect(other filter) filter {
	return filter{f.name + " " + other.name, func(operation *history.Operation) bool { return f.matches(operation) && other.matches(operation) }}
}

func (f filter) summarize(input *Input) Subset {
	var (
		samples                                   latencySamples
		limits                                    []time.Duration
		failureCount, readCount, secondRoundCount int
	)
	for operation := range input.measuredOperations {
		if !f.matches(operation) {
			continue
		}
		samples.add(input, operation)
		if input.GetRoundTripLimit != nil && operation.Kind == history.Read {
			limits = append(limits, input.GetRoundTripLimit(operation))
		}
		if operation.Outcome != history.Succeeded {
			failureCount++
		} else if operation.Kind == history.Read {
			if readCount++; operation.Rounds > 1 {
				secondRoundCount++
			}
		}
	}
	return Subset{samples.summarize(f.name), computePercentiles(limits), float64(secondRoundCount) / float64(max(readCount, 1)), failureCount}
}

// splitByRecord returns the filters for the most used key and for all others.
func (i *Input) splitByRecord() (hottest, others filter) {
	hottest = filter{"hottest record", func(operation *history.Operation) bool { return operation.Key == i.hotKeys[0] }}
	return hottest, hottest.negate("other records")
}

// listWorstCases returns the filters for the operations that the overall p99 hides.
func listWorstCases(input *Input) []filter {
	filters := []filter{{"hot records", func(operation *history.Operation) bool { return slices.Contains(input.hotKeys, operation.Key) }}}
	if input.HasFaultyMember != nil {
		filters = append(filters, filter{"faulty groups", input.HasFaultyMember})
	}
	return filters
}

func listFilters(input *Input) []filter {
	filters := listWorstCases(input)
	hottest, others := input.splitByRecord()
	filters = append(filters, hottest, others)
	isInBurst := func(at time.Duration) bool {
		return slices.ContainsFunc(input.Plan.Workloads, func(workload load.Workload) bool { return workload.IsInBurst(at) })
	}
	if isInBurst(0) {
		during := filter{"during bursts", func(operation *history.Operation) bool { return isInBurst(operation.Scheduled) }}
		between := during.negate("between bursts")
		filters = append(filters, hottest.intersect(during), hottest.intersect(between), others.intersect(during), others.intersect(between))
	}
	if len(input.Plan.Workloads) > 1 {
		for index, workload := range input.Plan.Workloads {
			filters = append(filters, filter{workload.Name, func(operation *history.Operation) bool { return int(operation.Workload) == index }})
		}
	}
	return filters
}

// listWorkloads returns the subset of each workload. listFilters puts them last.
func (r *Report) listWorkloads() []Subset {
	if r.workloadCount <= 1 {
		return []Subset{r.Overall}
	}
	return r.Subsets[len(r.Subsets)-r.workloadCount:]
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
	filters := listFilters(input)
	r.Subsets = make([]Subset, len(filters))
	for index, filter := range filters {
		tasks.Go(func() { r.Subsets[index] = filter.summarize(input) })
	}
	tasks.Go(func() { r.Overall = allOperations.summarize(input) })
	var lags []time.Duration
	for operation := range input.measuredOperations {
		lags = append(lags, operation.Call-operation.Scheduled)
	}
	r.DispatchLag = computePercentiles(lags)
	tasks.Wait()
	r.NetworkLimit = r.Overall.NetworkLimit
}
