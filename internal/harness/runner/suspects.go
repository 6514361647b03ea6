package runner

import (
	"context"
	"maps"
	"slices"
	"time"

	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/harness/timer"
	"pickett.example/maskstore/internal/repair/daemon"
)

const (
	suspectPollInterval = time.Second
	agentTimeout        = 2 * time.Second
)

// detection is what the repair agents reported during a run.
type detection struct {
	namedAt        map[string]time.Duration // when each suspect first appeared, by server ID
	undecidedCount int                      // in the last reports
	err            error                    // of the last poll
}

// watchAgents polls the repair agents from start until the returned function is called, which polls once more.
func (e *experiment) watchAgents(ctx context.Context, start time.Time) func() *detection {
	result := &detection{namedAt: map[string]time.Duration{}}
	watchContext, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for next := start; timer.SleepUntil(watchContext, next) == nil; next = time.Now().Add(suspectPollInterval) {
			e.pollAgents(watchContext, start, result)
		}
	}()
	return func() *detection {
		cancel()
		<-stopped
		e.pollAgents(ctx, start, result)
		return result
	}
}

func (e *experiment) pollAgents(ctx context.Context, start time.Time, result *detection) {
	undecided := map[string]bool{}
	result.err = nil
	for _, agent := range e.agents {
		ctx, cancel := context.WithTimeout(ctx, agentTimeout)
		agentReport, err := daemon.FetchReport(ctx, e.credentials, e.store, agent)
		cancel()
		if err != nil {
			result.err = err
			continue
		}
		for _, suspect := range agentReport.Suspects {
			if _, ok := result.namedAt[suspect.ID]; !ok {
				result.namedAt[suspect.ID] = time.Since(start)
			}
		}
		for _, record := range agentReport.Undecided {
			undecided[record.Record] = true
		}
	}
	result.undecidedCount = len(undecided)
}

// addDetection compares the suspects with the servers that lied. Only in a cluster that the
// harness started is every lie known, so only there is an accusation known to be false.
func (e *experiment) addDetection(r *report.Report, found *detection, events []fault.Event, knowsEveryLie bool) {
	liedAt := map[string]time.Duration{}
	for _, event := range slices.Backward(events) {
		if event.Kind == fault.Lie {
			for _, server := range event.ServerIndexes {
				liedAt[e.clusterMap.Servers[server].ID] = event.Start
			}
		}
	}
	limit := e.Expect.LiarsNamedWithin.Duration
	for _, id := range slices.Sorted(maps.Keys(liedAt)) {
		if namedAt, isNamed := found.namedAt[id]; limit > 0 && (!isNamed || namedAt-liedAt[id] > limit) {
			r.AddProblem("%s lied from %.1fs and was not named within %v", id, liedAt[id].Seconds(), limit)
		}
	}
	falseCount := 0
	for _, id := range slices.Sorted(maps.Keys(found.namedAt)) {
		if since, hasLied := liedAt[id]; hasLied && since <= found.namedAt[id] {
			r.AddNote("suspect %s: named %.1fs after its first lie", id, (found.namedAt[id] - since).Seconds())
		} else if falseCount++; knowsEveryLie {
			r.AddProblem("%s was named as a suspect at %.1fs, when it had not lied", id, found.namedAt[id].Seconds())
		}
	}
	r.AddNote("detection: %d servers lied, %d suspects named, %d of them without a lie in this run; %d undecided records",
		len(liedAt), len(found.namedAt), falseCount, found.undecidedCount)
	if found.err != nil {
		r.AddNote("detection is incomplete: %v", found.err)
	}
}
