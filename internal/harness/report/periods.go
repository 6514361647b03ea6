package report

import (
	"time"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
)

// PeriodLimits selects a part of the run, and says what must hold in it. A zero limit is not checked.
// The ratios compare with the first period of the scenario. Package scenario documents the fields.
type PeriodLimits struct {
	Label string        `toml:"label"`
	Start load.Duration `toml:"start"`
	End   load.Duration `toml:"end"`

	MinSuccess      float64       `toml:"min_success"`
	MinPeakShare    float64       `toml:"min_peak_share"`
	MinEditRatio    float64       `toml:"min_edit_ratio"`
	MaxReadP99      load.Duration `toml:"max_read_p99"`
	MaxReadP99Ratio float64       `toml:"max_read_p99_ratio"`
	MaxFailureP99   load.Duration `toml:"max_failure_p99"`
	MaxPacketRatio  float64       `toml:"max_packet_ratio"`
	MaxDialsPerCall float64       `toml:"max_dials_per_call"`
}

// Period describes the calls that arrived in a part of the run. An edit is one call, with its read.
type Period struct {
	Label              string      `json:"label"`
	CallsPerSecond     float64     `json:"calls_per_second"`
	SuccessesPerSecond float64     `json:"successes_per_second"`
	EditShare          float64     `json:"edit_share"` // of the successful calls
	Reads              Percentiles `json:"reads"`      // the successful ones
	Failures           Percentiles `json:"failures"`   // the time until the caller learned of each
	PacketsPerCall     float64     `json:"packets_per_call"`
	DialsPerCall       float64     `json:"dials_per_call"`
}

func measurePeriod(input *Input, limits PeriodLimits) Period {
	var reads, failures []time.Duration
	callCount, editCount := 0, 0
	for operation := range input.Recording.Operations.All {
		if !input.isLoad(operation) || operation.Scheduled < limits.Start.Duration || operation.Scheduled >= limits.End.Duration {
			continue
		}
		if !operation.IsConditional || operation.Outcome == history.Dropped {
			callCount++
		}
		switch duration := operation.Return - operation.Scheduled; {
		case operation.Outcome == history.Dropped:
			failures = append(failures, input.Plan.Timeout.Duration)
		case operation.Outcome != history.Succeeded:
			failures = append(failures, duration)
		case operation.Kind == history.Read:
			reads = append(reads, duration)
		case operation.IsConditional:
			editCount++
		}
	}
	seconds, successCount := (limits.End.Duration - limits.Start.Duration).Seconds(), callCount-len(failures)
	requests := input.Recording.CountRequestsBetween(limits.Start.Duration, limits.End.Duration)
	return Period{
		Label:              limits.Label,
		CallsPerSecond:     float64(callCount) / seconds,
		SuccessesPerSecond: float64(successCount) / seconds,
		EditShare:          float64(editCount) / float64(max(successCount, 1)),
		Reads:              computePercentiles(reads),
		Failures:           computePercentiles(failures),
		PacketsPerCall:     float64(requests.Packets+requests.TLS) / float64(max(callCount, 1)),
		DialsPerCall:       float64(requests.Dials) / float64(max(callCount, 1)),
	}
}

// AddPeriods measures and checks each of periods.
func (r *Report) AddPeriods(input *Input, periods []PeriodLimits) {
	for _, limits := range periods {
		p := measurePeriod(input, limits)
		r.Periods = append(r.Periods, p)
		r.AddNote("%s: %.0f calls/s, %.0f succeeded, %.1f%% of them edits; p99 of reads %.0f ms, of failures %.0f ms; "+
			"%.1f packets and %.4f dials for each call", p.Label, p.CallsPerSecond, p.SuccessesPerSecond, 100*p.EditShare,
			p.Reads.P99, p.Failures.P99, p.PacketsPerCall, p.DialsPerCall)
		r.checkPeriod(p, limits, input.Plan.GetPeakRate())
	}
}

// checkPeriod writes its conditions so that a figure which is not a number fails them.
func (r *Report) checkPeriod(p Period, limits PeriodLimits, peakRate float64) {
	checkMinimum := func(name string, value, limit float64) {
		if isMet := value >= limit; limit != 0 && !isMet {
			r.AddProblem("%s: %s is %.4g, expected at least %g", p.Label, name, value, limit)
		}
	}
	checkMaximum := func(name string, value, limit float64) {
		if isMet := value <= limit; limit != 0 && !isMet {
			r.AddProblem("%s: %s is %.4g, expected at most %g", p.Label, name, value, limit)
		}
	}
	first := r.Periods[0]
	checkMinimum("the share of successful calls", p.SuccessesPerSecond/p.CallsPerSecond, limits.MinSuccess)
	checkMinimum("the rate of successes over the peak", p.SuccessesPerSecond/peakRate, limits.MinPeakShare)
	checkMinimum("the edits' share over that of the first period", p.EditShare/first.EditShare, limits.MinEditRatio)
	checkMaximum("the read p99 in seconds", p.Reads.P99/1000, limits.MaxReadP99.Seconds())
	checkMaximum("the read p99 over that of the first period", p.Reads.P99/first.Reads.P99, limits.MaxReadP99Ratio)
	checkMaximum("the failures' p99 in seconds", p.Failures.P99/1000, limits.MaxFailureP99.Seconds())
	checkMaximum("the packets of a call over those of the first period", p.PacketsPerCall/first.PacketsPerCall, limits.MaxPacketRatio)
	checkMaximum("the count of dials for each call", p.DialsPerCall, limits.MaxDialsPerCall)
}
