package report

import (
	"time"

	"pickett.example/maskstore/internal/harness/history"
)

// outageStep is the resolution of Outage.LongestSeconds.
const outageStep = 10 * time.Millisecond

// Outage describes when the store did not serve, warm-up included. It is zero if no operation failed.
type Outage struct {
	FirstFailureSeconds float64 `json:"first_failure_seconds"` // the earliest arrival that failed
	LastFailureSeconds  float64 `json:"last_failure_seconds"`  // the latest arrival that failed
	LongestSeconds      float64 `json:"longest_seconds"`       // the longest time in which no operation succeeded
}

func findOutage(input *Input) Outage {
	end := input.Plan.GetEnd()
	hasSuccess := make([]bool, end/outageStep+1)
	firstFailure, lastFailure := end, time.Duration(-1)
	for operation := range input.Recording.Operations.All {
		switch {
		case !input.isLoad(operation):
		case operation.Outcome != history.Succeeded:
			firstFailure, lastFailure = min(firstFailure, operation.Scheduled), max(lastFailure, operation.Scheduled, 0)
		case operation.Return >= 0 && operation.Return < end:
			hasSuccess[operation.Return/outageStep] = true
		}
	}
	if lastFailure < 0 {
		return Outage{}
	}
	var current, longest time.Duration
	for _, succeeded := range hasSuccess[:end/outageStep] {
		if current += outageStep; succeeded {
			current = 0
		}
		longest = max(longest, current)
	}
	return Outage{FirstFailureSeconds: firstFailure.Seconds(), LastFailureSeconds: lastFailure.Seconds(), LongestSeconds: longest.Seconds()}
}
