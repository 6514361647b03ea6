package runner

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/harness/distributed"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/harness/usage"
)

// This file reports how the machines of a distributed run differ, because one slow machine can decide every p99.

// startStealMeasurement covers the measured window. The returned function waits for its end, and sets part.StolenCores.
func (e *experiment) startStealMeasurement(ctx context.Context, start time.Time, part *distributed.Part) (finish func()) {
	result := make(chan float64, 1)
	go func() { result <- usage.MeasureStolenCores(ctx, start.Add(e.Warmup.Duration), start.Add(e.GetEnd())) }()
	return func() { part.StolenCores = <-result }
}

// addMachineNotes describes each load process's reads outside a total outage, and the time that the hosts withheld.
func (e *experiment) addMachineNotes(r *report.Report, parts []*distributed.Part) {
	input := report.Input{Plan: &e.Plan, TotalOutage: e.findTotalOutage(e.schedule), RecoveryAllowance: e.Expect.NormalWithin.Duration}
	var readP99s, loadStolenCores, daemonStolenCores []float64
	for _, part := range parts {
		if part.Shard.Count > 0 {
			input.Recording = part.Recording
			readP99s = append(readP99s, report.SummarizeSteadyReads(&input).P99)
			loadStolenCores = append(loadStolenCores, part.StolenCores)
		} else if part.Probe == nil && len(part.Usage) > 0 {
			daemonStolenCores = append(daemonStolenCores, part.StolenCores)
		}
	}
	r.AddNote("read p99 of each load process, in ms: %s", describeSpread(readP99s))
	r.AddNote("stolen cores of each load process's machine: %s", describeSpread(loadStolenCores))
	r.AddNote("stolen cores of each injector's machine: %s", describeSpread(daemonStolenCores))
	addStarvedProcesses(r, parts)
}

// describeSpread sorts values.
func describeSpread(values []float64) string {
	const highestCount = 3
	if len(values) == 0 {
		return "none"
	}
	slices.Sort(values)
	var highest []string
	for _, value := range values[max(len(values)-highestCount, 0):] {
		highest = append(highest, fmt.Sprintf("%.2f", value))
	}
	return fmt.Sprintf("lowest %.2f, median %.2f, highest %s", values[0], values[(len(values)-1)/2], strings.Join(highest, ", "))
}

// addStarvedProcesses names the load processes that called over 1% of their operations late. Those distort every p99.
func addStarvedProcesses(r *report.Report, parts []*distributed.Part) {
	const maxDispatchLag = 100 * time.Millisecond
	var indexes []int
	for _, part := range parts {
		var count, lateCount int
		for operation := range part.Operations.All {
			count++
			if operation.Call-operation.Scheduled > maxDispatchLag {
				lateCount++
			}
		}
		if 100*lateCount > count {
			indexes = append(indexes, part.Shard.Index)
		}
	}
	if len(indexes) > 0 {
		slices.Sort(indexes)
		r.AddNote("load processes %v have a dispatch lag p99 above %v; each runs on its index modulo the machine count", indexes, maxDispatchLag)
	}
}
