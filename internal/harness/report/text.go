package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// maxFaultsShown keeps the text short; the JSON report has every fault.
const maxFaultsShown = 20

// WriteText writes the report for a terminal. The last line is FormatHeadline.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %d clients, %gs measured after %gs of warm-up\n\n", r.Name, r.ClientCount, r.Seconds, r.WarmupSeconds)
	r.writeLatencyTable(&text)
	text.WriteString("\n")
	r.writeCounts(&text)
	fmt.Fprintf(&text, "history: %d operations on %d keys checked in %.1fs, %d violations\n",
		r.Check.OperationCount, r.Check.KeyCount, r.Check.Seconds, r.Check.ViolationCount)
	for _, note := range r.Notes {
		fmt.Fprintln(&text, note)
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(&text, "PROBLEM:", problem)
	}
	fmt.Fprintln(&text, r.FormatHeadline())
	_, err := io.WriteString(output, text.String())
	return err
}

// FormatHeadline returns the main figures as one line of name=value pairs.
func (r *Report) FormatHeadline() string {
	status := "pass"
	if len(r.Problems) > 0 {
		status = "fail"
	}
	return fmt.Sprintf("RESULT scenario=%s ops_per_s=%.0f cpu_us_per_op=%.1f read_p50_ms=%.3f read_p99_ms=%.3f read_p999_ms=%.3f write_p99_ms=%.3f failed=%d linearizable=%t status=%s",
		r.Name, r.OperationsPerSecond, r.CPUMicrosecondsPerOperation, r.Overall.Reads.P50, r.Overall.Reads.P99, r.Overall.Reads.P999,
		r.Overall.Writes.P99, r.TotalFailureCount, r.Check.IsLinearizable(), status)
}

func (r *Report) writeLatencyTable(text *strings.Builder) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	writeRow := func(name string, p Percentiles) {
		if p.Count > 0 {
			fmt.Fprintf(table, "%s\t%d\t%.3f\t%.3f\t%.3f\t%.3f\n", name, p.Count, p.P50, p.P99, p.P999, p.Max)
		}
	}
	fmt.Fprintln(table, "latency (ms)\tcount\tp50\tp99\tp99.9\tmax")
	for _, latencies := range append([]Latencies{r.Overall}, r.Subsets...) {
		writeRow("reads, "+latencies.Name, latencies.Reads)
		writeRow("writes, "+latencies.Name, latencies.Writes)
	}
	for _, fault := range r.Faults[:min(len(r.Faults), maxFaultsShown)] {
		writeRow(fmt.Sprintf("reads, 1s from %.1fs: %s", fault.StartSeconds, fault.Name), fault.Reads)
	}
	writeRow("network limit for reads", r.NetworkLimit)
	writeRow("dispatch lag (included above)", r.DispatchLag)
	_ = table.Flush() // a strings.Builder does not fail
}

func (r *Report) writeCounts(text *strings.Builder) {
	fmt.Fprintf(text, "throughput: %.0f operations/s, of which %.0f writes/s\n", r.OperationsPerSecond, r.WritesPerSecond)
	if r.NetworkLimit.P99 > 0 {
		fmt.Fprintf(text, "read p99 over the p99 of the network limit: %.3f\n", r.Overall.Reads.P99/r.NetworkLimit.P99)
	}
	if r.ReadRounds.Max > 0 {
		fmt.Fprintf(text, "rounds per read: mean %.3f, p99 %d, max %d; reads by rounds from 1: %v\n", r.ReadRounds.Mean, r.ReadRounds.P99, r.ReadRounds.Max, r.ReadRounds.Counts[1:])
	}
	fmt.Fprintf(text, "writes per writer (%d writers): min %d, median %d, max %d\n", r.Writers.ClientCount, r.Writers.Min, r.Writers.Median, r.Writers.Max)
	fmt.Fprintf(text, "waited for a handshake: %.3f%% of operations\n", 100*r.HandshakeShare)
	for _, group := range r.Usage {
		fmt.Fprintf(text, "%s: %.2f cores, %.1f µs CPU per operation, largest process %d MiB at peak\n", group.Name,
			group.CPUSeconds/r.Seconds, group.CPUSeconds*1e6/max(r.OperationsPerSecond*r.Seconds, 1), group.PeakMemoryBytes>>20)
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Failures)) {
		fmt.Fprintf(text, "failures: %d %s\n", r.Failures[kind], kind)
	}
	if r.TotalFailureCount > 0 {
		fmt.Fprintf(text, "failed operations arrived from %.2fs to %.2fs; longest time without a success: %.2fs\n",
			r.Outage.FirstFailureSeconds, r.Outage.LastFailureSeconds, r.Outage.LongestSeconds)
	}
	for _, sample := range r.ErrorSamples {
		fmt.Fprintln(text, "error sample:", sample)
	}
}
