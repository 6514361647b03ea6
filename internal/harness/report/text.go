package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"pickett.example/maskstore/internal/harness/usage"
)

// maxFaultsShown keeps the text short; the JSON report has every fault.
const maxFaultsShown = 20

// WriteText writes the report for a terminal. The last line is FormatHeadline.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %d clients, %gs measured after %gs of warm-up\n", r.Name, r.ClientCount, r.Seconds, r.WarmupSeconds)
	r.writeLatencyTable(&text)
	r.writeLimitTable(&text)
	r.writeRecoveryTable(&text)
	r.writeAvailabilityTable(&text)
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
	return fmt.Sprintf("RESULT scenario=%s ops_per_s=%.0f cpu_us_per_op=%.1f server_cpu_us_per_op=%.1f"+
		" read_p50_ms=%.3f read_p99_ms=%.3f"+
		" read_p999_ms=%.3f write_p99_ms=%.3f worst_second_read_p99_ms=%.1f"+
		" normal_after_s=%g dials=%d failed=%d linearizable=%t status=%s",
		r.Name, r.OperationsPerSecond, r.CPUMicrosecondsPerOperation, r.getGroupCPU(usage.ServerGroup),
		r.Overall.Reads.P50, r.Overall.Reads.P99, r.Overall.Reads.P999,
		r.Overall.Writes.P99, r.WorstSecondReadP99, r.GetSecondsUntilNormal(), r.Requests.Dials,
		r.TotalFailureCount, r.Check.IsLinearizable(), status)
}

// getGroupCPU returns the CPU time of the named group of processes, in microseconds per operation.
func (r *Report) getGroupCPU(name string) float64 {
	for _, group := range r.Usage {
		if group.Name == name {
			return group.CPUSeconds * 1e6 / max(r.OperationsPerSecond*r.Seconds, 1)
		}
	}
	return 0
}

func (r *Report) writeLatencyTable(text *strings.Builder) {
	var rows []string
	writeRow := func(name string, p Percentiles) {
		if p.Count > 0 {
			rows = append(rows, fmt.Sprintf("%s\t%d\t%.3f\t%.3f\t%.3f\t%.3f", name, p.Count, p.P50, p.P99, p.P999, p.Max))
		}
	}
	for _, latencies := range append([]Subset{r.Overall}, r.Subsets...) {
		writeRow("reads, "+latencies.Name, latencies.Reads)
		writeRow("writes, "+latencies.Name, latencies.Writes)
	}
	if r.totalOutage != nil {
		for _, latencies := range append([]Subset{r.Steady}, r.SteadySubsets...) {
			writeRow("reads, "+latencies.Name, latencies.Reads)
			writeRow("writes, "+latencies.Name, latencies.Writes)
		}
		writeRow("edits, "+r.Steady.Name, r.SteadyEdits)
	} else {
		writeRow("edits", r.SteadyEdits)
	}
	writeRow("reads, before the first fault", r.HealthyReads)
	for _, fault := range r.Faults[:min(len(r.Faults), maxFaultsShown)] {
		writeRow(fmt.Sprintf("reads, 1s from %.1fs: %s", fault.StartSeconds, fault.Name), fault.Reads)
	}
	writeRow("network limit for reads", r.NetworkLimit)
	writeRow("dispatch lag (included above)", r.DispatchLag)
	writeTable(text, "latency (ms)\tcount\tp50\tp99\tp99.9\tmax", rows)
}

// writeTable writes nothing if there is no row. Tabs separate the cells.
func writeTable(text *strings.Builder, header string, rows []string) {
	if len(rows) > 0 {
		table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
		fmt.Fprintf(table, "\n%s\n%s\n", header, strings.Join(rows, "\n"))
		_ = table.Flush() // a strings.Builder does not fail
	}
}

func (r *Report) writeLimitTable(text *strings.Builder) {
	var rows []string
	for _, subset := range append([]Subset{r.Overall}, r.Subsets...) {
		limit := "-\t-"
		if subset.NetworkLimit.P99 > 0 {
			limit = fmt.Sprintf("%.3f\t%.3f", subset.NetworkLimit.P99, subset.Reads.P99/subset.NetworkLimit.P99)
		}
		if subset.Reads.Count > 0 {
			rows = append(rows, fmt.Sprintf("%s\t%.3f\t%s\t%.2f%%\t%d", subset.Name, subset.Reads.P99, limit, 100*subset.SecondRoundShare, subset.FailureCount))
		}
	}
	writeTable(text, "reads\tp99 (ms)\tnetwork limit's p99\tratio\tsecond round\tfailed operations", rows)
}

func (r *Report) writeRecoveryTable(text *strings.Builder) {
	var rows []string
	for _, fault := range r.Faults[:min(len(r.Faults), maxFaultsShown)] {
		for _, recovery := range fault.Recoveries {
			formatSeconds := func(seconds int) string {
				if seconds == len(recovery.WindowP99s) {
					return "never"
				}
				return fmt.Sprintf("%ds", seconds)
			}
			rows = append(rows, fmt.Sprintf("%.1fs: %s\t%s\t%.3f\t%s\t%s\t%d of %d", fault.EndSeconds, fault.Name, recovery.Name, recovery.EarlierP99,
				formatSeconds(recovery.FirstNormalSeconds), formatSeconds(recovery.StaysNormalSeconds), recovery.SlowWindowCount, len(recovery.WindowP99s)))
		}
	}
	writeTable(text, fmt.Sprintf("after the end of\treads\tearlier p99 (ms)\tfirst within %gx\tstays from\tseconds above", recoveryFactor), rows)
}

func (r *Report) writeCounts(text *strings.Builder) {
	fmt.Fprintf(text, "throughput: %.0f operations/s, of which %.0f writes/s\n", r.OperationsPerSecond, r.WritesPerSecond)
	if peak := r.PeakOperationsPerSecond; peak > 0 {
		fmt.Fprintf(text, "share of the peak that succeeds: %.1f%% of %.0f operations/s\n", 100*r.OperationsPerSecond/peak, peak)
	}
	if r.ReadRounds.Max > 0 {
		fmt.Fprintf(text, "rounds per read: mean %.3f, p99 %d, max %d; reads by rounds from 1: %v\n", r.ReadRounds.Mean, r.ReadRounds.P99, r.ReadRounds.Max, r.ReadRounds.Counts[1:])
	}
	fmt.Fprintf(text, "writes per writer (%d writers): min %d, median %d, max %d\n", r.Writers.ClientCount, r.Writers.Min, r.Writers.Median, r.Writers.Max)
	if r.ConditionalCount > 0 {
		fmt.Fprintf(text, "conditional writes: %d, of which %d conflicts\n", r.ConditionalCount, r.ConflictCount)
	}
	if probe := r.Probe; probe.MachineCount > 0 {
		fmt.Fprintf(text, "bare probe, median p99 of %d machines: %.1f ms for a read quorum, %.1f ms for a write quorum; read p99 is %.2f times the first\n",
			probe.MachineCount, probe.ReadQuorumP99, probe.WriteQuorumP99, r.Steady.Reads.P99/probe.ReadQuorumP99)
	}
	fmt.Fprintf(text, "highest read p99 of one second: %.1f ms, at %ds\n", r.WorstSecondReadP99, r.WorstSecond)
	fmt.Fprintf(text, "waited for a handshake: %.3f%% of operations\n", 100*r.HandshakeShare)
	if total := float64(r.Requests.Datagram + r.Requests.TLS); total > 0 {
		fmt.Fprintf(text, "requests: %.0f, of which %.3f%% as datagrams and %.3f%% over TLS; %d retransmissions\n",
			total, 100*float64(r.Requests.Datagram)/total, 100*float64(r.Requests.TLS)/total, r.Requests.Retransmitted)
	}
	for _, group := range r.Usage {
		fmt.Fprintf(text, "%s: %.2f cores, %.1f µs CPU per operation, largest process %d MiB and %d descriptors at peak\n", group.Name,
			group.CPUSeconds/r.Seconds, r.getGroupCPU(group.Name), group.PeakMemoryBytes>>20, group.PeakDescriptorCount)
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
