package runner

import (
	"slices"

	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/report"
)

// hasQuorum reports whether group had x correct members for a read, or q for a write.
func (e *experiment) hasQuorum(timeline fault.Timeline, group []uint16, operation *history.Operation) bool {
	correctCount := 0
	for _, server := range group {
		if !isFaultyDuring(timeline, server, operation) {
			correctCount++
		}
	}
	if operation.Kind == history.Read {
		return correctCount >= e.clusterMap.Thresholds().Exclusion
	}
	return correctCount >= e.clusterMap.Thresholds().WriteQuorum
}

// findTotalOutage returns the last of events that stops every server for a time, or nil.
func (e *experiment) findTotalOutage(events []fault.Event) *report.Mark {
	for _, event := range slices.Backward(events) {
		isStop := event.Kind == fault.Mark || fault.NeedsChildProcess(event.Kind)
		if isStop && len(event.ServerIndexes) == len(e.clusterMap.Servers) && event.End < e.GetEnd() {
			return &report.Mark{Label: event.Label, Start: event.Start, End: event.End}
		}
	}
	return nil
}

func (e *experiment) checkAvailability(r *report.Report) {
	for _, row := range r.WithQuorum {
		if e.Expect.AllowsBlockedReads {
			row = row.OmitBlockedReads()
		}
		if share := row.ComputeSuccessShare(); share < e.Expect.MinSuccessWithQuorum {
			r.AddProblem("%.3f%% of the %s with a quorum succeeded, expected at least %g%%", 100*share, row.Name, 100*e.Expect.MinSuccessWithQuorum)
		}
	}
}
