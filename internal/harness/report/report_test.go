package report

import (
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/usage"
)

// newInput has 1 s of warm-up with one slow read, then reads of 1 to 1,000 µs at 1 ms intervals, then an empty second.
func newInput(t *testing.T) Input {
	plan := &load.Plan{
		Warmup: load.Duration{Duration: time.Second}, Duration: load.Duration{Duration: 2 * time.Second},
		Preload: load.PreloadNone, Workloads: []load.Workload{{}},
	}
	if err := plan.Normalize(); err != nil {
		t.Fatal(err)
	}
	input := Input{Name: "test", Plan: plan}
	input.Recording.Usage = []usage.Group{{Name: "load", CPUSeconds: 0.01}, {Name: "load", CPUSeconds: 0.02}}
	input.Recording.Operations.Append(history.Operation{Return: 900 * time.Millisecond})
	for index := range time.Duration(1000) {
		scheduled := time.Second + index*time.Millisecond
		end := scheduled + (index+1)*time.Microsecond
		input.Recording.Operations.Append(history.Operation{Scheduled: scheduled, Call: end, Return: end, Key: uint32(index % 20), Rounds: uint8(1 + index/995)})
	}
	return input
}

func TestBuildMeasuresFromArrivalAndExcludesWarmup(t *testing.T) {
	input := newInput(t)
	input.Marks = []Mark{{Label: "kill", Start: 1900 * time.Millisecond, End: 2 * time.Second}}
	input.HasFaultyMember = func(operation *history.Operation) bool { return operation.Key == 1 }
	report := Build(t.Context(), input)
	if expected := (Percentiles{Count: 1000, P50: 0.5, P99: 0.99, P999: 0.999, Max: 1}); report.Overall.Reads != expected {
		t.Errorf("reads are %+v, expected %+v", report.Overall.Reads, expected)
	}
	if hot, faulty, afterFault := report.Subsets[0].Reads.Count, report.Subsets[1].Reads.Count, report.Faults[0].Reads.Count; hot != 500 || faulty != 50 || afterFault != 100 {
		t.Errorf("read counts are hot %d, faulty %d, after the fault %d; expected 500, 50, 100", hot, faulty, afterFault)
	}
	if report.ReadRounds.P99 != 1 || report.ReadRounds.Max != 2 || report.Series[1].Reads.Count != 1000 {
		t.Errorf("rounds are %+v and series is %+v", report.ReadRounds, report.Series)
	}
	if headline := report.FormatHeadline(); !strings.Contains(headline, "ops_per_s=500 cpu_us_per_op=30.0 ") || !strings.HasSuffix(headline, "status=pass") {
		t.Errorf("headline is %s", headline)
	}
}

func TestFailedOperationCountsAsTimeout(t *testing.T) {
	input := newInput(t)
	input.Recording.Operations.Append(history.Operation{Scheduled: time.Second, Return: time.Second, Kind: history.Write, Outcome: history.Unavailable})
	report := Build(t.Context(), input)
	if report.Overall.Writes.P50 != 10_000 || report.Failures["write unavailable"] != 1 || report.Writers != (Fairness{ClientCount: 1}) {
		t.Fatalf("writes are %+v, failures %v, writers %+v", report.Overall.Writes, report.Failures, report.Writers)
	}
	if expected := (Outage{FirstFailureSeconds: 1, LastFailureSeconds: 1, LongestSeconds: 0.99}); report.Outage != expected {
		t.Fatalf("outage is %+v, expected %+v", report.Outage, expected)
	}
}

func TestViolationFailsRun(t *testing.T) {
	input := newInput(t)
	input.Recording.Operations.Append(history.Operation{Kind: history.Write, Value: 1})
	var text strings.Builder
	if err := Build(t.Context(), input).WriteText(&text); err != nil || !strings.HasSuffix(text.String(), "linearizable=false status=fail\n") {
		t.Fatalf("error is %v and text is:\n%s", err, &text)
	}
}

func TestPlotEscapesLabels(t *testing.T) {
	input := newInput(t)
	input.Marks = []Mark{{Label: "<a & b>", Start: time.Second, End: 2 * time.Second}}
	var text strings.Builder
	if err := Build(t.Context(), input).WritePlot(&text); err != nil {
		t.Fatal(err)
	}
	var image struct {
		Texts []string `xml:"text"`
	}
	if err := xml.Unmarshal([]byte(text.String()), &image); err != nil || !strings.Contains(strings.Join(image.Texts, "\n"), "<a & b>") {
		t.Fatalf("error is %v and texts are %q", err, image.Texts)
	}
}
