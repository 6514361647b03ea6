package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/probe"
)

// faultDelay bounds the time from a fault's start until it has reached every target, and from a write's call until its Store.
const faultDelay = 100 * time.Millisecond

// Availability counts one workload's reads, or its writes, whose group had enough correct members.
type Availability struct {
	Name         string `json:"name"`
	Count        int    `json:"count"`
	FailureCount int    `json:"failure_count"`
	// BlockedCount counts the failed reads that follow an interrupted write, and have no write quorum to complete it.
	BlockedCount int `json:"blocked_count"`
	// ExcludedCount counts the others, and those in a total outage or its recovery allowance.
	ExcludedCount int `json:"excluded_count"`
}

// OmitBlockedReads returns the counts of the other operations.
func (a Availability) OmitBlockedReads() Availability {
	return Availability{Name: a.Name, Count: a.Count - a.BlockedCount, FailureCount: a.FailureCount - a.BlockedCount}
}

// ComputeSuccessShare returns 1 if there was no such operation.
func (a Availability) ComputeSuccessShare() float64 {
	return 1 - float64(a.FailureCount)/float64(max(a.Count, 1))
}

// Probe has the medians, over the load machines, of the bare probe's p99 in milliseconds.
type Probe struct {
	MachineCount   int     `json:"machine_count"`
	ReadQuorumP99  float64 `json:"read_quorum_p99_ms"`
	WriteQuorumP99 float64 `json:"write_quorum_p99_ms"`
}

// SummarizeProbes takes one result for each load machine.
func SummarizeProbes(results []probe.Result) Probe {
	var readP99s, writeP99s []time.Duration
	for _, result := range results {
		readP99s = append(readP99s, result.ReadQuorumP99)
		writeP99s = append(writeP99s, result.WriteQuorumP99)
	}
	return Probe{len(results), computePercentiles(readP99s).P50, computePercentiles(writeP99s).P50}
}

// isSteady reports whether operation overlaps neither a total outage nor its recovery allowance.
func (i *Input) isSteady(operation *history.Operation) bool {
	outage := i.TotalOutage
	return outage == nil || operation.Return < outage.Start || operation.Scheduled >= outage.End+i.RecoveryAllowance
}

func (r *Report) addSteadyLatencies(input *Input) {
	steady := filter{"outside the outage", input.isSteady}
	r.Steady = steady.summarize(input)
	if input.TotalOutage != nil {
		for _, subset := range listWorstCases(input) {
			r.SteadySubsets = append(r.SteadySubsets, subset.intersect(steady).summarize(input))
		}
	}
	var latencies []time.Duration
	for operation := range input.measuredOperations {
		if operation.IsConditional && input.isSteady(operation) {
			latencies = append(latencies, input.getLatency(operation))
		}
	}
	r.SteadyEdits = computePercentiles(latencies)
}

func (i *Input) hasWriteQuorum(key uint32, at time.Duration) bool {
	return i.HasQuorum == nil || i.HasQuorum(&history.Operation{Kind: history.Write, Key: key, Scheduled: at, Return: at})
}

// findInterruptedWrites returns, by key, the first call of a write whose outcome is unknown because its group lost the quorum meanwhile.
func (i *Input) findInterruptedWrites() map[uint32]time.Duration {
	interruptedAt := map[uint32]time.Duration{}
	for operation := range i.Recording.Operations.All {
		if operation.Kind != history.Write || operation.Outcome != history.Unknown {
			continue
		}
		isInterrupted := i.hasWriteQuorum(operation.Key, operation.Call-faultDelay) && !i.hasWriteQuorum(operation.Key, operation.Return)
		if earliest, isKnown := interruptedAt[operation.Key]; isInterrupted && (!isKnown || operation.Call < earliest) {
			interruptedAt[operation.Key] = operation.Call
		}
	}
	return interruptedAt
}

// editKey identifies a conditional write by the end of the read before it.
type editKey struct {
	client, key uint32
	readEnd     time.Duration
}

// findFailedEditArrivals returns the arrival of the read before each failed conditional write. Both share one timeout.
func (i *Input) findFailedEditArrivals() map[editKey]time.Duration {
	arrivals := map[editKey]time.Duration{}
	for operation := range i.measuredOperations {
		if operation.IsConditional && operation.Outcome != history.Succeeded {
			arrivals[editKey{operation.Client, operation.Key, operation.Scheduled}] = operation.Scheduled
		}
	}
	for operation := range i.measuredOperations {
		edit := editKey{operation.Client, operation.Key, operation.Return}
		if _, hasFailed := arrivals[edit]; hasFailed && operation.Kind == history.Read {
			arrivals[edit] = operation.Scheduled
		}
	}
	return arrivals
}

func (r *Report) addAvailability(input *Input) {
	const kindCount = 2
	interruptedAt := input.findInterruptedWrites()
	isBlocked := func(operation *history.Operation) bool {
		at, isInterrupted := interruptedAt[operation.Key]
		return isInterrupted && operation.Kind == history.Read && operation.Return > at &&
			!input.hasWriteQuorum(operation.Key, max(operation.Scheduled, at+faultDelay))
	}
	r.InterruptedRecordCount = len(interruptedAt)
	rows := make([]Availability, kindCount*len(input.Plan.Workloads))
	for index := range rows {
		rows[index].Name = fmt.Sprintf("%ss of %s", history.Kind(index%kindCount), input.Plan.Workloads[index/kindCount].Name)
	}
	editArrivals := input.findFailedEditArrivals()
	for operation := range input.measuredOperations {
		if operation.IsConditional && operation.Outcome != history.Succeeded {
			edit := *operation
			edit.Scheduled = editArrivals[editKey{edit.Client, edit.Key, edit.Scheduled}]
			operation = &edit
		}
		row := &rows[kindCount*int(operation.Workload)+int(operation.Kind)]
		if !input.isSteady(operation) || (input.HasQuorum != nil && !input.HasQuorum(operation)) {
			row.ExcludedCount++
			continue
		}
		row.Count++
		if operation.Outcome != history.Succeeded {
			row.FailureCount++
			if isBlocked(operation) {
				row.BlockedCount++
			}
		}
	}
	r.WithQuorum = slices.DeleteFunc(rows, func(row Availability) bool { return row.Count+row.ExcludedCount == 0 })
}

// writeAvailabilityTable writes nothing unless an operation has failed.
func (r *Report) writeAvailabilityTable(text *strings.Builder) {
	if r.TotalFailureCount == 0 {
		return
	}
	var rows []string
	for _, row := range r.WithQuorum {
		rows = append(rows, fmt.Sprintf("%s\t%d\t%.3f%%\t%d\t%d\t%d",
			row.Name, row.Count, 100*row.ComputeSuccessShare(), row.FailureCount, row.BlockedCount, row.ExcludedCount))
	}
	const header = "with a quorum\tcount\tsucceeded\tfailed\tof which on the %d records with an interrupted write\twithout a quorum"
	writeTable(text, fmt.Sprintf(header, r.InterruptedRecordCount), rows)
}
