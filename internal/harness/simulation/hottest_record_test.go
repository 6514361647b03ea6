package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/byzantine"
)

// This file models the hottest record of the national load, beside two forgers (journal/hot-record-queue.md).

// newHottestWorkload completes workload with the settings that all of them share.
func newHottestWorkload(name string, duration time.Duration, workload hotWorkload) hotWorkload {
	workload.name = "hottest-" + name
	workload.duration = duration
	workload.clientCount = max(workload.clientCount, 1000)
	workload.lie = byzantine.Forge
	workload.hasSecondLiar = true
	workload.hasRequestIDs = true
	workload.isEdited = workload.isEdited || workload.burstWriterCount == 0
	return workload
}

var hottestWorkloads = []hotWorkload{
	newHottestWorkload("full-rate", 3*time.Second, hotWorkload{clientCount: 3000, readRate: 10_000, patchRate: 1000, patchBytes: 200}),
	newHottestWorkload("patches", 4*time.Second, hotWorkload{readRate: 500, patchRate: 1000, patchBytes: 200}),
	newHottestWorkload("large-patches", 4*time.Second, hotWorkload{readRate: 500, patchRate: 1000, patchBytes: 1000}),
	newHottestWorkload("putif", 4*time.Second, hotWorkload{readRate: 500, editRate: 1000}),
	newHottestWorkload("burst", 2*time.Second, hotWorkload{readRate: 1000, burstWriterCount: 200}),
	newHottestWorkload("burst-edited", 2*time.Second, hotWorkload{readRate: 1000, burstWriterCount: 200, isEdited: true}),
	newHottestWorkload("stall-1s", 6*time.Second, hotWorkload{
		readRate: 200, patchRate: 1000, patchBytes: 200, stall: time.Second, measuredFrom: 5 * time.Second, allowsFailures: true,
	}),
	newHottestWorkload("stall-10s", 15*time.Second, hotWorkload{
		readRate: 200, patchRate: 300, patchBytes: 1200, stall: 10 * time.Second, measuredFrom: 14 * time.Second, allowsFailures: true,
	}),
	newHottestWorkload("patch-overload", 8*time.Second, hotWorkload{
		readRate: 200, patchRate: 1000, patchBytes: 4000, measuredFrom: 2 * time.Second, allowsFailures: true,
	}),
	newHottestWorkload("update-overload", 30*time.Second, hotWorkload{
		readRate: 50, updateRate: 60, measuredFrom: 10 * time.Second, allowsFailures: true,
	}),
	newHottestWorkload("list-20KB", 3*time.Second, hotWorkload{readRate: 1000, patchRate: 100, patchBytes: 200, valueBytes: 20_000}),
	newHottestWorkload("list-200KB", 3*time.Second, hotWorkload{readRate: 300, patchRate: 30, patchBytes: 200, valueBytes: 200_000}),
}

// runHottestWorkload runs a short version of a workload, with the edits at their full rate.
func runHottestWorkload(t *testing.T, name string, adapt func(*hotWorkload)) hotResult {
	t.Parallel()
	workload := hottestWorkloads[slices.IndexFunc(hottestWorkloads, func(w hotWorkload) bool { return w.name == "hottest-"+name })]
	workload.clientCount = 300
	workload.readRate = min(workload.readRate, 100)
	adapt(&workload)
	return runHotWorkload(t, 0, workload)
}

func TestHottestRecordAnswersConditionalWritesInTwiceTheirLimit(t *testing.T) {
	result := runHottestWorkload(t, "putif", func(w *hotWorkload) { w.duration = time.Second })
	checkAtMost(t, "the edits' p90 in ms", computeQuantile(result.edits, 0.9), 140)
	checkAtMost(t, "the ms for each applied edit", 1000/float64(result.appliedCount), 100)
}

func TestHottestRecordIsNormalSoonAfterAStall(t *testing.T) {
	result := runHottestWorkload(t, "stall-1s", func(w *hotWorkload) {
		w.duration = 5500 * time.Millisecond
		w.patchRate = 200 // Fewer and larger patches take the same share of a batch, and less CPU time.
		w.patchBytes = 2000
	})
	checkAtMost(t, "the number of failures", float64(len(result.failures)), 0)
	checkAtMost(t, "the edits' p90 in ms", computeQuantile(result.edits, 0.9), 250)
}

func TestOverloadedRecordRefusesTheExcessAtOnce(t *testing.T) {
	result := runHottestWorkload(t, "patch-overload", func(w *hotWorkload) {
		w.duration = 4 * time.Second
		w.patchRate = 200
		w.patchBytes = 15_000 // A turn without a series applies four of them in 55 ms.
	})
	checkAtMost(t, "the refusals' p99 in ms", computeQuantile(result.failures, 0.99), 100)
	checkAtMost(t, "the edits' p99 in ms", computeQuantile(result.edits, 0.99), 2000)
	checkAtMost(t, "the ms for each applied edit", 2000/float64(result.appliedCount), 12.5)
}
