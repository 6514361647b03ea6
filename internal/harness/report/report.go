package report

import (
	"context"
	"fmt"
	"sync"
	"time"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/usage"
)

// FormatVersion is the version of the JSON report.
const FormatVersion = 1

// CheckTimeout is the time after which the history check, and so the run, fails.
const CheckTimeout = 10 * time.Minute

// Mark is a fault on the time axis. Times are relative to the start of the run, warm-up included.
type Mark struct {
	Label      string
	Start, End time.Duration
}

// Input is what Build needs. Name, Plan and Recording are required.
type Input struct {
	Name      string
	Plan      *load.Plan
	Recording load.Recording
	Marks     []Mark
	// HasFaultyMember reports whether a server of the operation's group was faulty during it.
	HasFaultyMember func(*history.Operation) bool
	// HasQuorum reports whether the operation's group had enough correct members for it.
	HasQuorum func(*history.Operation) bool
	// TotalOutage is the element of Marks that stops every server, or nil. RecoveryAllowance is the time for the return from it.
	TotalOutage       *Mark
	RecoveryAllowance time.Duration
	// GetRoundTripLimit returns the lowest latency that the network allows for a read.
	GetRoundTripLimit func(*history.Operation) time.Duration
	// IsRevoked reports whether the operation's client was revoked. Such an operation is checked, but not measured.
	IsRevoked func(*history.Operation) bool

	// ReferenceReadP99 is the normal read p99 if no read precedes the first fault.
	ReferenceReadP99 time.Duration

	hotKeys []uint32 // the most used first
}

// Report summarizes one run. Except for Check, Series, Outage and TotalFailureCount, it covers
// the operations that arrived in the measured window.
type Report struct {
	FormatVersion           int     `json:"format_version"`
	Name                    string  `json:"name"`
	WarmupSeconds           float64 `json:"warmup_seconds"`
	Seconds                 float64 `json:"seconds"`
	ClientCount             int     `json:"client_count"`
	OperationsPerSecond     float64 `json:"operations_per_second"` // successful ones that ended in the window
	WritesPerSecond         float64 `json:"writes_per_second"`
	PeakOperationsPerSecond float64 `json:"peak_operations_per_second,omitempty"` // measured before the run

	Overall      Subset      `json:"overall"`
	Subsets      []Subset    `json:"subsets"` // hot and other records, groups with a faulty member, each workload
	DispatchLag  Percentiles `json:"dispatch_lag"`
	NetworkLimit Percentiles `json:"network_limit,omitzero"` // of GetRoundTripLimit over the reads
	// Steady, SteadySubsets and SteadyEdits omit a total outage and its recovery allowance.
	Steady        Subset      `json:"steady,omitzero"`
	SteadySubsets []Subset    `json:"steady_subsets,omitempty"`
	SteadyEdits   Percentiles `json:"steady_edits,omitzero"` // conditional writes, without the read before each
	Probe         Probe       `json:"probe,omitzero"`

	WithQuorum             []Availability `json:"with_quorum,omitempty"`
	InterruptedRecordCount int            `json:"interrupted_record_count,omitempty"`

	ReadRounds        Rounds             `json:"read_rounds"`
	HandshakeShare    float64            `json:"handshake_share"`
	Requests          load.RequestCounts `json:"requests"` // warm-up included
	Writers           Fairness           `json:"writers"`
	ConditionalCount  int                `json:"conditional_count"` // conditional writes that got an answer
	ConflictCount     int                `json:"conflict_count"`
	Failures          map[string]int     `json:"failures"`
	TotalFailureCount int                `json:"total_failure_count"` // warm-up included
	Outage            Outage             `json:"outage,omitzero"`
	ErrorSamples      []string           `json:"error_samples,omitempty"`

	Usage                       []usage.Group `json:"usage"`
	CPUMicrosecondsPerOperation float64       `json:"cpu_us_per_operation"`

	WorstSecond        int     `json:"worst_second"` // the measured second with the highest read p99
	WorstSecondReadP99 float64 `json:"worst_second_read_p99_ms"`

	// HealthyReads are those from the end of the warm-up to the first fault after it.
	HealthyReads Percentiles `json:"healthy_reads,omitzero"`

	Periods []Period            `json:"periods,omitempty"`
	Series  []Second            `json:"series"`
	Faults  []FaultImpact       `json:"faults,omitempty"`
	Check   history.CheckResult `json:"check"`

	Notes    []string `json:"notes,omitempty"`    // further observations, printed as they are
	Problems []string `json:"problems,omitempty"` // why the run failed; empty if it passed

	workloadCount int
	totalOutage   *Mark
}

// Build checks the history and computes the report.
func Build(ctx context.Context, input Input) *Report {
	plan := input.Plan
	report := &Report{
		FormatVersion: FormatVersion, Name: input.Name, ClientCount: plan.CountClients(), workloadCount: len(plan.Workloads),
		WarmupSeconds: plan.Warmup.Seconds(), Seconds: plan.Duration.Seconds(), PeakOperationsPerSecond: plan.GetPeakRate(),
		Usage: usage.Merge(input.Recording.Usage), ErrorSamples: input.Recording.ErrorSamples, Requests: input.Recording.Requests,
	}
	report.totalOutage = input.TotalOutage
	ctx, cancel := context.WithTimeout(ctx, CheckTimeout)
	defer cancel()
	input.hotKeys = findHotKeys(input.Recording.Operations)
	var tasks sync.WaitGroup
	tasks.Go(func() { report.Check = history.Check(ctx, input.Recording.Operations, plan.MayBeInitial) })
	tasks.Go(func() { report.addCounts(&input) })
	tasks.Go(func() { report.addLatencies(&input) })
	tasks.Go(func() { report.addSteadyLatencies(&input) })
	tasks.Go(func() { report.addAvailability(&input) })
	tasks.Go(func() { report.addSeries(&input) })
	tasks.Go(func() { report.Outage = findOutage(&input) })
	tasks.Wait()

	if report.Check.TimedOut {
		report.AddProblem("the history check did not finish within %v", CheckTimeout)
	}
	for _, violation := range report.Check.Violations {
		report.AddProblem("not linearizable: %s", violation)
	}
	if report.OperationsPerSecond == 0 {
		report.AddProblem("no operation succeeded in the measured window")
	}
	return report
}

// AddProblem marks the run as failed.
func (r *Report) AddProblem(format string, arguments ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...))
}

// AddNote adds an observation.
func (r *Report) AddNote(format string, arguments ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, arguments...))
}

// isLoad reports whether operation belongs to a workload, unlike the read-back and injected writes.
func (i *Input) isLoad(operation *history.Operation) bool {
	return int(operation.Workload) < len(i.Plan.Workloads) && (i.IsRevoked == nil || !i.IsRevoked(operation))
}

func (i *Input) isInWindow(at time.Duration) bool {
	return at >= i.Plan.Warmup.Duration && at < i.Plan.GetEnd()
}

// measuredOperations iterates over the operations that arrived in the measured window.
func (i *Input) measuredOperations(yield func(*history.Operation) bool) {
	for operation := range i.Recording.Operations.All {
		if i.isLoad(operation) && i.isInWindow(operation.Scheduled) && !yield(operation) {
			return
		}
	}
}

// getLatency counts a failed operation as its timeout.
func (i *Input) getLatency(operation *history.Operation) time.Duration {
	if operation.Outcome != history.Succeeded {
		return max(operation.Return-operation.Scheduled, i.Plan.Timeout.Duration)
	}
	return operation.Return - operation.Scheduled
}
