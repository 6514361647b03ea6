package agent

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// Within refillBudgetInterval, a server gets each partition maxPriorityRefillCount times with priority.
const (
	maxPriorityRefillCount = 3
	refillBudgetInterval   = time.Hour
	lowPriorityCopyRate    = 1000 // per second
)

// refillBudget lowers the priority of a server that keeps losing its disk, or pretends to. Its copies beyond
// the budget run at lowPriorityCopyRate while the agent makes copies with priority, and otherwise at full speed.
type refillBudget struct {
	recordCounts, copyCounts map[uint32]int // by partition; never iterated
	resetsAt                 time.Duration
	pace                     task.Pacer

	priorityCopyCount *int // of all servers; the budgets of one agent share it
	yieldedCopyCount  int  // the part of priorityCopyCount to which this server has yielded
}

func newRefillBudget(priorityCopyCount *int) refillBudget {
	return refillBudget{
		recordCounts:      map[uint32]int{},
		copyCounts:        map[uint32]int{},
		pace:              task.Pacer{Interval: time.Second / lowPriorityCopyRate},
		priorityCopyCount: priorityCopyCount,
	}
}

// setRecordCount takes the highest count of row that more than faults members reach.
func (b *refillBudget) setRecordCount(partition uint32, row verdict.SummaryRow, faults int) {
	counts := make([]int, len(row))
	for member, summary := range row {
		if summary != nil {
			counts[member] = int(summary.RecordCount)
		}
	}
	slices.Sort(counts)
	b.recordCounts[partition] = counts[len(counts)-1-faults]
}

// waitForCopy precedes the copy of one record of partition.
//
// Each copy with priority paces at most one copy without it, and only the latest MaxCopyCountPerTarget do.
// A server therefore cannot slow another by stalling its own catch-up, or after that catch-up has ended.
func (b *refillBudget) waitForCopy(runtime task.Runtime, partition uint32) {
	if now := runtime.Now(); now >= b.resetsAt {
		clear(b.copyCounts)
		b.resetsAt = now + refillBudgetInterval
	}
	b.copyCounts[partition]++
	switch {
	case b.copyCounts[partition] <= maxPriorityRefillCount*b.recordCounts[partition]:
		*b.priorityCopyCount++
		b.yieldedCopyCount++ // A server does not yield to itself.
	case b.yieldedCopyCount < *b.priorityCopyCount:
		b.yieldedCopyCount = max(b.yieldedCopyCount, *b.priorityCopyCount-scan.MaxCopyCountPerTarget) + 1
		b.pace.Wait(runtime)
	}
}
