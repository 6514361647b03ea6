package simulation

import (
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
		readRate: 200, patchRate: 1000, patchBytes: 1000, stall: time.Second, measuredFrom: 5 * time.Second, allowsFailures: true,
	}),
	newHottestWorkload("stall-10s", 15*time.Second, hotWorkload{
		readRate: 200, patchRate: 1000, patchBytes: 200, stall: 10 * time.Second, measuredFrom: 14 * time.Second, allowsFailures: true,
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
