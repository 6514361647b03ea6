package simulation

import (
	"slices"
	"testing"
	"time"
)

// These tests run short versions of the hotWorkloads. Their times are simulated, so they do not depend on the machine.

func runShortHotWorkload(t *testing.T, name string, duration time.Duration, readRate float64) hotResult {
	t.Parallel()
	workload := hotWorkloads[slices.IndexFunc(hotWorkloads, func(w hotWorkload) bool { return w.name == name })]
	workload.duration, workload.readRate = duration, readRate
	workload.clientCount = max(workload.burstWriterCount, 50)
	return runHotWorkload(t, 0, workload)
}

func checkAtMost(t *testing.T, description string, actual, limit float64) {
	t.Helper()
	if t.Logf("%s is %.2f", description, actual); actual > limit {
		t.Errorf("%s is %.2f, expected at most %v", description, actual, limit)
	}
}

func TestEditsBesideFaultsCostNeitherReadsNorWritesAFurtherRound(t *testing.T) {
	result := runShortHotWorkload(t, "hot-edits", 4*time.Second, 300)
	checkAtMost(t, "the read p99 over its limit", result.getReadRatio(), 1.25)
	checkAtMost(t, "the edits' p90 in ms", computeQuantile(result.edits, 0.9), 65)
}

func TestContendingEditsBesideFaultsBlockNoReads(t *testing.T) {
	result := runShortHotWorkload(t, "mixed-faulty", 4*time.Second, 200)
	checkAtMost(t, "the read p99 over its limit", result.getReadRatio(), 1.25)
}

func TestBurstOfPlainWritesCostsAReadLittle(t *testing.T) {
	result := runShortHotWorkload(t, "burst", time.Second, 500)
	readCount := float64(len(result.reads))
	checkAtMost(t, "the read p90 in ms", computeQuantile(result.reads, 0.9), 30)
	checkAtMost(t, "the kB of a read", float64(result.frameBytes)/1000/readCount, 20)
	checkAtMost(t, "the writes' p99 in ms", computeQuantile(result.puts, 0.99), 140)
}

func TestSlowLinkAndLiarDelayNoContendedOperation(t *testing.T) {
	result := runShortHotWorkload(t, "slow-link-and-burst", time.Second/2, 500)
	checkAtMost(t, "the read p99 in ms", computeQuantile(result.reads, 0.99), 20)
	checkAtMost(t, "the edits' p99 in ms", computeQuantile(result.edits, 0.99), 150)
}

// The limit is twice that of the network. A Put of an edited record needs a turn, or another writer's version.
func TestPutsOfAnEditedHotRecordTakeAtMostTwiceTheirLimit(t *testing.T) {
	result := runShortHotWorkload(t, "hot-mixed-edited", 2*time.Second, 100)
	checkAtMost(t, "the Puts' p99 in ms", computeQuantile(result.puts, 0.99), 140)
}
