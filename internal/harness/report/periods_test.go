package report

import (
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
)

func TestPeriodsCountAnEditAsOneCall(t *testing.T) {
	input := Input{Plan: &load.Plan{Peak: 2, Workloads: []load.Workload{{}}}}
	if err := input.Plan.Normalize(); err != nil {
		t.Fatal(err)
	}
	// Each second has a read and an edit. The write of the second edit is refused after 0.5 s.
	for second, outcome := range []history.Outcome{history.Succeeded, history.Unavailable} {
		at := time.Duration(second) * time.Second
		read := history.Operation{Scheduled: at, Return: at + 10*time.Millisecond}
		write := history.Operation{Scheduled: at, Return: at + time.Second/2, Kind: history.Write, IsConditional: true, Outcome: outcome}
		input.Recording.Operations = append(input.Recording.Operations, []history.Operation{read, read, write})
	}
	input.Recording.RequestSeries = []load.RequestCounts{{Packets: 5}, {Packets: 25}, {Packets: 55, Dials: 1}}
	getTime := func(seconds time.Duration) load.Duration { return load.Duration{Duration: seconds * time.Second} }
	limits := PeriodLimits{MinSuccess: 1, MinPeakShare: 1, MinEditRatio: 1, MaxPacketRatio: 1.3, MaxDialsPerCall: 0.1, MaxReadP99Ratio: 1}
	limits.MaxFailureP99.Duration = time.Second / 4
	first, second := limits, limits
	first.Label, first.End = "first", getTime(1)
	second.Label, second.Start, second.End = "second", getTime(1), getTime(2)

	r := new(Report)
	r.AddPeriods(&input, []PeriodLimits{first, second})
	if p := r.Periods[1]; p.CallsPerSecond != 2 || p.SuccessesPerSecond != 1 || p.PacketsPerCall != 15 || p.Reads.P99 != 10 {
		t.Errorf("the second period is %+v, expected 2 calls, 1 success, 15 packets for each call and reads of 10 ms", p)
	}
	if text := strings.Join(r.Problems, "\n"); len(r.Problems) != 6 || strings.Count(text, "second: ") != 6 {
		t.Errorf("the problems are:\n%s\nexpected 6 of the second period", text)
	}
}
