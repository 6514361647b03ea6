package main

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/version"

	"pickett.example/maskstore/internal/harness/report"
)

const (
	peakCase        = "peak"
	openLoopCase    = "open-loop"
	hotRecordCase   = "hot-record"
	conditionalCase = "conditional"
)

// metric is one row of the summary.
type metric struct {
	name           string
	isHigherBetter bool
	getValue       func(*report.Report) float64
}

var (
	operationRate = metric{"operations/s", true, func(r *report.Report) float64 { return r.OperationsPerSecond }}
	writeRate     = metric{"writes/s", true, func(r *report.Report) float64 { return r.WritesPerSecond }}
	cpuTime       = metric{"CPU us/operation", false, func(r *report.Report) float64 { return r.CPUMicrosecondsPerOperation }}
	readP99       = metric{"read p99 ms", false, func(r *report.Report) float64 { return r.Overall.Reads.P99 }}
	writeP99      = metric{"write p99 ms", false, func(r *report.Report) float64 { return r.Overall.Writes.P99 }}
)

func listMetrics(caseName string) []metric {
	switch caseName {
	case peakCase, conditionalCase:
		return []metric{operationRate, cpuTime}
	case openLoopCase:
		return []metric{readP99, writeP99}
	case hotRecordCase:
		return []metric{writeRate}
	}
	return []metric{operationRate, cpuTime, readP99, writeP99}
}

func printRun(output io.Writer, label string, result *report.Report) {
	fmt.Fprintf(output, "%-23s %s\n", label, result.FormatHeadline())
	for _, text := range slices.Concat(result.Problems, result.ErrorSamples) {
		fmt.Fprintf(output, "  %s\n", text)
	}
}

// printSummary prints each metric's values in the order of the runs, and returns an error if any run had a problem.
func printSummary(output io.Writer, caseNames []string, results []runResult) error {
	fmt.Fprintf(output, "\nmaskstore and etcd %s on %d cores: median [every run]. A ratio above 1 favors maskstore.\n", version.Version, runtime.NumCPU())
	for _, caseName := range caseNames {
		for _, m := range listMetrics(caseName) {
			fmt.Fprintf(output, "%s, %s:%s\n", caseName, m.name, m.formatComparison(caseName, results))
		}
	}
	problemCount := printTotals(output, maskstoreSystem, results) + printTotals(output, etcdSystem, results)
	if problemCount > 0 {
		return fmt.Errorf("%d of %d runs had problems, listed with each run", problemCount, len(results))
	}
	return nil
}

// printTotals prints the checks of one system's runs, and returns how many runs had a problem.
func printTotals(output io.Writer, system string, results []runResult) (problemCount int) {
	var runCount, linearizableCount, checkedCount, failureCount int
	for _, result := range results {
		if result.system != system {
			continue
		}
		runCount++
		if result.report.Check.IsLinearizable() {
			linearizableCount++
		}
		checkedCount += result.report.Check.OperationCount
		failureCount += result.report.TotalFailureCount
		problemCount += min(len(result.report.Problems), 1)
	}
	if runCount > 0 {
		fmt.Fprintf(output, "%s: %d of %d histories linearizable, %d operations checked, %d failed\n", system, linearizableCount, runCount, checkedCount, failureCount)
	}
	return problemCount
}

func (m metric) formatComparison(caseName string, results []runResult) string {
	var text strings.Builder
	var medians []float64
	for _, system := range []string{maskstoreSystem, etcdSystem} {
		var values []float64
		var formatted []string
		for _, result := range results {
			if result.caseName == caseName && result.system == system {
				values = append(values, m.getValue(result.report))
				formatted = append(formatted, formatValue(m.getValue(result.report)))
			}
		}
		if len(values) > 0 {
			medians = append(medians, computeMedian(values))
			fmt.Fprintf(&text, " %s %s %v;", system, formatValue(computeMedian(values)), formatted)
		}
	}
	if len(medians) < 2 {
		return strings.TrimSuffix(text.String(), ";")
	}
	if !m.isHigherBetter {
		slices.Reverse(medians)
	}
	return fmt.Sprintf("%s ratio %.2f", &text, medians[0]/medians[1])
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// formatValue keeps at least three significant digits.
func formatValue(value float64) string {
	if value >= 100 {
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.3g", value)
}
