package main

import (
	"os"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/harness/report"
)

// TestMain lets the test binary serve as the executable of the subcommands.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == memberCommandName || os.Args[1] == runCommandName) {
		main()
		return
	}
	os.Exit(m.Run())
}

func TestSummaryHasMediansAndRatios(t *testing.T) {
	var results []runResult
	for _, factor := range []float64{3, 1, 2} {
		results = append(results,
			runResult{peakCase, maskstoreSystem, &report.Report{OperationsPerSecond: 400 * factor, CPUMicrosecondsPerOperation: 10 * factor}},
			runResult{peakCase, etcdSystem, &report.Report{OperationsPerSecond: 100 * factor, CPUMicrosecondsPerOperation: 5 * factor}})
	}
	var output strings.Builder
	if err := printSummary(&output, []string{peakCase}, results); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"peak, operations/s: maskstore 800 [1200 400 800]; etcd 200 [300 100 200]; ratio 4.00\n",
		"peak, CPU us/operation: maskstore 20 [30 10 20]; etcd 10 [15 5 10]; ratio 0.50\n",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("summary = %s, expected the line %s", &output, expected)
		}
	}
	results[0].report.AddProblem("not linearizable")
	if err := printSummary(&output, []string{peakCase}, results); err == nil {
		t.Error("a run with a problem gave no error")
	}
}

func TestBothSystemsRun(t *testing.T) {
	var output strings.Builder
	command := newRootCommand()
	command.SetOut(&output)
	command.SetArgs([]string{
		"--rounds=1", "--cases=conditional", "--dir", t.TempDir(), "--set=keys=100", "--set=warmup=0s", "--set=duration=2s",
		"--set=workloads.0.clients=5", "--set=workloads.0.outstanding=5", "--set=preload_outstanding=16",
	})
	if err := command.ExecuteContext(t.Context()); err != nil {
		t.Fatalf("%v\n%s", err, &output)
	}
	if text := output.String(); strings.Count(text, "; ratio ") != 2 || strings.Count(text, "1 of 1 histories linearizable") != 2 {
		t.Errorf("output = %s, expected two ratios and a linearizable history for both systems", text)
	}
}
