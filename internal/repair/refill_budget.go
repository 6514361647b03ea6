package repair

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/repair/task"
)

// Within refillBudgetInterval, a server gets each partition maxUnpacedRefillCount times at full speed.
const (
	maxUnpacedRefillCount = 3
	refillBudgetInterval  = time.Hour
)

// refillBudget bounds the load from a server that keeps pretending to have lost its disk. Beyond
// the budget its copies run at antiEntropyRate, which it could also cause as an active member.
type refillBudget struct {
	recordCounts, copyCounts map[uint32]int // by partition; never iterated
	resetsAt                 time.Duration
	pace                     task.Pacer
}

func newRefillBudget() refillBudget {
	return refillBudget{recordCounts: map[uint32]int{}, copyCounts: map[uint32]int{}, pace: task.Pacer{Interval: time.Second / antiEntropyRate}}
}

// setRecordCount takes the highest count of row that more than faults members reach.
func (b *refillBudget) setRecordCount(partition uint32, row summaryRow, faults int) {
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
func (b *refillBudget) waitForCopy(runtime task.Runtime, partition uint32) {
	if now := runtime.Now(); now >= b.resetsAt {
		clear(b.copyCounts)
		b.resetsAt = now + refillBudgetInterval
	}
	if b.copyCounts[partition]++; b.copyCounts[partition] > maxUnpacedRefillCount*b.recordCounts[partition] {
		b.pace.Wait(runtime)
	}
}
