package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/testutil/slowtest"
)

// startMixedWriters has callerCount callers of w write r without a pause. It returns the seconds that their calls have taken so far.
// A failed call counts as operationTimeout.
func (s *loadScript) startMixedWriters(w *workstation, r *record, callerCount int) *[]float64 {
	var durations []float64
	var startNext func()
	startNext = func() {
		var call *execution
		switch s.random.IntN(4) {
		case 0:
			call = w.newQueuedUpdate(r).start(operationTimeout).progress
		case 1:
			call = w.newPatchCall(r).start(operationTimeout).progress
		case 2:
			call = w.newCopy(r, s.newRepetition(r, true), nil).start(operationTimeout).progress
		default:
			call = w.newWrite(r, 0).start(operationTimeout)
		}
		startedAt := s.now
		call.onDone = func() {
			duration := s.now - startedAt
			if !call.hasSucceeded() {
				duration = operationTimeout
			}
			durations = append(durations, duration.Seconds())
			s.scheduleOn(w.host, 0, startNext)
		}
	}
	for range callerCount {
		startNext()
	}
	return &durations
}

// startServerMaintenance runs it at the interval of a real server, which ends the turns that have expired.
func (s *loadScript) startServerMaintenance() {
	s.schedule(100*time.Millisecond, func() {
		for _, server := range s.selectServers((*server).isRunning) {
			server.handleError(server.replica.Maintain(s.now))
		}
		s.startServerMaintenance()
	})
}

func computeQuantile(samples []float64, quantile float64) float64 {
	return slices.Sorted(slices.Values(samples))[int(quantile*float64(len(samples)-1))]
}

// Without the demotion of tickets, the p99 of the other writers is over 2 s (writes-7).
func TestLossyWriterDelaysOthersBriefly(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var healthyDurations, lossyDurations []float64
	for seed := range uint64(4) {
		s := newWideAreaScript(t, seed, groupTopology)
		s.startServerMaintenance()
		lossy := s.workstation.startSuccessor()
		s.addRule(dropMessage, func(m message) bool {
			isOutgoingPacket := m.host == lossy.host && m.request == opaqueRequest && m.reply == nil
			return isOutgoingPacket && s.drawBool(0.4)
		})
		healthyCalls := s.startMixedWriters(s.workstation, s.records[0], 4)
		lossyCalls := s.startMixedWriters(lossy, s.records[0], 6)
		s.runFor(15 * time.Second)
		healthyDurations = append(healthyDurations, *healthyCalls...)
		lossyDurations = append(lossyDurations, *lossyCalls...)
	}
	p95, p99 := computeQuantile(healthyDurations, 0.95), computeQuantile(healthyDurations, 0.99)
	lossyMedian := computeQuantile(lossyDurations, 0.5)
	t.Logf("the other writers have a p95 of %.2f s and a p99 of %.2f s; the lossy one has a median of %.2f s", p95, p99, lossyMedian)
	if p95 > 0.6 || p99 > 1.3 || lossyMedian > 3 {
		t.Error("expected at most 0.6 s, 1.3 s and 3 s")
	}
}

// Without ballots, one record accepts about four such writes a second (gateway5-1).
func TestHotRecordSustainsPutsWithRequestIDs(t *testing.T) {
	const callsPerSecond, callCount = 70, 350
	s := newWideAreaScript(t, 0, groupTopology)
	gateways, r := []*workstation{s.workstation, s.workstation.startSuccessor()}, s.records[0]
	var durations []float64
	for index := range callCount {
		startedAt := s.now
		call := gateways[index%2].newCopy(r, s.newRepetition(r, true), nil).start(operationTimeout).progress
		call.onDone = func() {
			if call.hasSucceeded() {
				durations = append(durations, (s.now - startedAt).Seconds())
			}
		}
		s.runFor(time.Second / callsPerSecond)
	}
	s.runFor(time.Second)
	if len(durations) != callCount {
		t.Fatalf("%d writes have succeeded, expected %d", len(durations), callCount)
	}
	s.expectAtMost("the longest write", slices.Max(durations), 0.4)
}
