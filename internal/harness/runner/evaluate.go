package runner

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/protocol/quorum"
)

// buildReport checks the recording and the scenario's expectations.
func (e *experiment) buildReport(ctx context.Context, recording load.Recording, events []fault.Event, measured measuredRoundTrips) *report.Report {
	e.logger.Info("checking the history")
	input := report.Input{Name: e.Name, Plan: &e.Plan, Recording: recording}
	input.IsRevoked, input.ReferenceReadP99 = e.newRevocationFilter(events), e.Expect.ReferenceReadP99.Duration
	for _, event := range events {
		input.Marks = append(input.Marks, report.Mark{Label: event.Label, Start: event.Start, End: min(event.End, e.GetEnd())})
	}
	timeline, getGroup := fault.NewTimeline(events, len(e.clusterMap.Servers), e.GetEnd()), e.newGroupCache()
	if len(events) > 0 {
		input.HasFaultyMember = func(operation *history.Operation) bool {
			return slices.ContainsFunc(getGroup(operation.Key), func(server uint16) bool { return isFaultyDuring(timeline, server, operation) })
		}
		input.HasQuorum = func(operation *history.Operation) bool {
			return e.hasQuorum(timeline, getGroup(operation.Key), operation)
		}
	}
	input.TotalOutage, input.RecoveryAllowance = e.findTotalOutage(events), e.Expect.NormalWithin.Duration
	if e.Network.MaxRoundTrip.Duration > 0 || len(measured) > 0 {
		input.GetRoundTripLimit = func(operation *history.Operation) time.Duration {
			return e.getRoundTripLimit(timeline, measured, getGroup(operation.Key), operation)
		}
	}
	r := report.Build(ctx, input)
	thresholds := e.clusterMap.Thresholds()
	r.AddNote("cluster: %d servers at %d sites, b=%d, n=%d; clients share no state and no connection",
		len(e.clusterMap.Servers), len(e.clusterMap.GetSites()), thresholds.Faults, thresholds.GroupSize)
	addPartialWriteCount(r, recording.Operations)
	addRevokedCounts(r, &input)
	e.checkExpectations(r)
	e.checkPeakShare(r)
	r.AddPeriods(&input, e.Expect.Periods)
	e.checkOnsets(r)
	e.checkAvailability(r)
	e.addRecoveries(r, events)
	return r
}

func addRevokedCounts(r *report.Report, input *report.Input) {
	if input.IsRevoked == nil {
		return
	}
	var operationCount, failureCount int
	for operation := range input.Recording.Operations.All {
		if operation.Workload != load.ReadBackWorkload && input.IsRevoked(operation) {
			operationCount++
			if operation.Outcome != history.Succeeded {
				failureCount++
			}
		}
	}
	r.AddNote("revoked clients, not measured: %d operations, of which %d failed", operationCount, failureCount)
	if failureCount == 0 {
		r.AddProblem("no operation of a revoked client failed, expected failures after the revocation")
	}
}

func addIdentityNote(r *report.Report, sharesCertificate bool) {
	if sharesCertificate {
		r.AddNote("clients share one certificate, and have no state directory")
	} else {
		r.AddNote("each client has its own certificate and state directory")
	}
}

func isFaultyDuring(timeline fault.Timeline, server uint16, operation *history.Operation) bool {
	return timeline.IsFaulty(int(server), operation.Scheduled) || timeline.IsFaulty(int(server), operation.Return)
}

// getRoundTripLimit returns the round trip to the x-th nearest correct member of group.
func (e *experiment) getRoundTripLimit(timeline fault.Timeline, measured measuredRoundTrips, group []uint16, operation *history.Operation) time.Duration {
	roundTrips := make([]time.Duration, 0, quorum.MaxGroupSize)
	for _, server := range group {
		if roundTrip, isReachable := measured.getRoundTrip(operation.Client, server); isReachable && !isFaultyDuring(timeline, server, operation) {
			if e.network != nil {
				roundTrip += e.network.GetRoundTrip(int(operation.Client), int(server))
			}
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	slices.Sort(roundTrips)
	if replyCount := e.clusterMap.Thresholds().Exclusion; len(roundTrips) >= replyCount {
		return roundTrips[replyCount-1]
	}
	return e.Timeout.Duration
}

func (e *experiment) checkExpectations(r *report.Report) {
	if limit := e.Expect.ServedWithin.Duration; limit > 0 {
		lastFaultEnd := 0.0
		for _, impact := range r.Faults {
			lastFaultEnd = max(lastFaultEnd, impact.EndSeconds)
		}
		if seconds := r.Outage.LastFailureSeconds - lastFaultEnd; seconds > limit.Seconds() {
			r.AddProblem("an operation failed that arrived %.1fs after the last fault, expected none after %v", seconds, limit)
		}
	} else if r.TotalFailureCount > 0 && !e.Expect.AllowFailures && e.Expect.MinSuccessWithQuorum == 0 {
		r.AddProblem("%d operations failed, expected none", r.TotalFailureCount)
	}
	if limit := e.Expect.MaxSecondReadP99.Duration; limit > 0 && r.WorstSecondReadP99 > 1000*limit.Seconds() {
		r.AddProblem("the read p99 at %ds is %.1f ms, expected at most %v", r.WorstSecond, r.WorstSecondReadP99, limit)
	}
	if limit, seconds := e.Expect.NormalWithin, r.GetSecondsUntilNormal(); limit.Duration > 0 &&
		(math.IsNaN(seconds) || seconds > limit.Seconds()) {
		r.AddProblem("latency was normal %g s after the last fault, expected at most %v", seconds, limit)
	}
	if limit := e.Expect.MaxEditP99.Duration; limit > 0 && (r.SteadyEdits.Count == 0 || r.SteadyEdits.P99 > 1000*limit.Seconds()) {
		r.AddProblem("the p99 of %d edits is %.1f ms, expected at most %v", r.SteadyEdits.Count, r.SteadyEdits.P99, limit)
	}
	if r.Check.OperationCount < e.Expect.MinOperationCount {
		r.AddProblem("%d operations were checked, expected at least %d", r.Check.OperationCount, e.Expect.MinOperationCount)
	}
	if limit := e.Expect.MaxReadRoundsP99; limit > 0 && r.ReadRounds.P99 > limit {
		r.AddProblem("p99 of rounds per read is %d, expected at most %d", r.ReadRounds.P99, limit)
	}
}

func (e *experiment) checkPeakShare(r *report.Report) {
	limit, peak := e.Expect.MinPeakShare, r.PeakOperationsPerSecond
	if limit > 0 && (peak == 0 || r.OperationsPerSecond < limit*peak) {
		r.AddProblem("%.0f operations/s succeeded, expected at least %g times the measured peak of %.0f",
			r.OperationsPerSecond, limit, peak)
	}
}

func (e *experiment) checkOnsets(r *report.Report) {
	limit := e.Expect.MaxOnsetRatio
	for _, impact := range r.Faults {
		if limit > 0 && impact.Reads.P999 > limit*r.HealthyReads.P999 {
			r.AddProblem("the read p99.9 in the first second of %q is %.1f ms, expected at most %g times %.1f ms",
				impact.Name, impact.Reads.P999, limit, r.HealthyReads.P999)
		}
	}
}

func (e *experiment) addRecoveries(r *report.Report, events []fault.Event) {
	limit := e.Expect.ActiveWithin.Duration
	recoveriesByKind := map[string][]time.Duration{}
	for _, event := range events {
		switch {
		case event.Recovery == 0:
			continue
		case event.Recovery == fault.Forever:
			r.AddProblem("after %q at %.1fs, the servers did not become active", event.Label, event.Start.Seconds())
			continue
		case limit > 0 && event.Recovery > limit:
			r.AddProblem("after %q at %.1fs, the servers were active in %.1fs, expected at most %v", event.Label, event.Start.Seconds(), event.Recovery.Seconds(), limit)
		}
		recoveriesByKind[event.Kind] = append(recoveriesByKind[event.Kind], event.Recovery)
	}
	for _, kind := range slices.Sorted(maps.Keys(recoveriesByKind)) {
		recoveries := slices.Sorted(slices.Values(recoveriesByKind[kind]))
		r.AddNote("from restart until active, after %s (%d times): median %.2fs, max %.2fs",
			kind, len(recoveries), recoveries[len(recoveries)/2].Seconds(), slices.Max(recoveries).Seconds())
	}
}
