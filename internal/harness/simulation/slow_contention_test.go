package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
)

// contendedValueBytes needs 7.3 s for its 14 copies at 2 Mbit/s.
const contendedValueBytes = wire.MaxSmallValueBytes + 1

// Each of these seeds once stalled for lack of one rule of contention on slow links.
// A change of the simulator gives a seed another schedule, so each also has a script of the one that stalled.
func TestContendingLargeValuesFinishOnSlowLinks(t *testing.T) {
	for name, test := range map[string]struct {
		seed        uint64
		startCalls  func(*loadScript) []*execution
		maxDuration time.Duration
	}{
		"crashed competitor":      {70582374, (*loadScript).startCallWithCrashedCompetitor, 35 * time.Second}, // three transfers and one wait
		"ballots in a later slot": {70645614, (*loadScript).startCallsInLaterSlot, progressTimeout},
		"adopted value":           {71980679, (*loadScript).startCallsThatAdoptAValue, progressTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			if violation := Run(test.seed, Options{Transport: TransportProduction}).Violation; violation != nil {
				t.Error(violation)
			}
			runScripts(t, slowLinkTopology, func(s *loadScript) {
				ballots := map[wire.Ballot]bool{}
				s.interceptMessage = func(m message) {
					if len(m.request.Value) > contendedValueBytes { // It is a log with the value.
						ballots[m.request.Version.Ballot] = true
					}
				}
				calls := test.startCalls(s)
				startedAt := s.now
				s.runUntil(2*progressTimeout, func() bool { return !slices.ContainsFunc(calls, func(e *execution) bool { return !e.hasSucceeded() }) })
				s.expectAtMost("the duration of the calls", (s.now - startedAt).Seconds(), test.maxDuration.Seconds())
				s.expectAtMost("the count of ballots that sent the value", float64(len(ballots)), float64(len(calls)+1))
			})
		})
	}
}

// addSlowWorkstation leaves the previous workstation running.
func (s *loadScript) addSlowWorkstation() *workstation {
	s.workstation = nil
	s.replaceWorkstation().loadCookies(time.Hour)
	s.limitLink(2, 16_000)
	return s.workstation
}

// startCompetitorDuringTransfer starts an Update once the latest workstation has sent a part of a large value's copies.
func (s *loadScript) startCompetitorDuringTransfer() *execution {
	if !s.runUntil(time.Minute, func() bool { return s.workstation.uplink.freeAt-s.now > 5*time.Second }) {
		s.t.Fatal("the workstation has not begun a transfer")
	}
	s.runFor(2 * time.Second)
	return s.addSlowWorkstation().newConditionalCall(s.records[0], nil).start(0).progress
}

// startPausedProposal runs an Update until it has finished lastStep.
func (s *loadScript) startPausedProposal(h *host, valueBytes int, lastStep step) (progress *execution, resume func()) {
	call, resumed, isPaused := h.newConditionalCall(s.records[0], nil), h.NewSignal(), false
	call.valueBytes = valueBytes
	var previous step
	call.beforeStep = func(next step, _ *execution) {
		if previous == lastStep && !isPaused {
			isPaused = true
			resumed.Wait(h.Now() + time.Hour)
		}
		previous = next
	}
	call.start(0)
	if !s.runUntil(time.Minute, func() bool { return isPaused }) {
		s.t.Fatalf("the call has not finished the step %q", lastStep)
	}
	return call.progress, resumed.Notify
}

func (s *loadScript) startCallWithCrashedCompetitor() []*execution {
	call := s.addSlowWorkstation().newConditionalCall(s.records[0], nil)
	call.valueBytes = contendedValueBytes
	call.start(0)
	s.runFor(time.Second)
	s.startPausedProposal(s.addClient(), 0, stepReadAccepted)
	return []*execution{call.progress}
}

// A call has proposed, must decide the large value of a later chain to learn its outcome, and is preempted there.
func (s *loadScript) startCallsInLaterSlot() []*execution {
	r := s.records[0]
	getPromiseID := func() wire.RecordID {
		id, _ := conditional.GetPairIDs(r.id, conditional.GetSuccessor(r.floor))
		return id
	}
	promiseID := getPromiseID()
	first, resumeFirst := s.startPausedProposal(s.addSlowWorkstation().host, 0, stepAccept)
	writer := s.addClient()
	for s.measureSeconds(writer.newWrite(r, 0)); getPromiseID() != promiseID; {
		s.measureSeconds(writer.newWrite(r, 0))
	}
	s.startPausedProposal(writer, contendedValueBytes, stepAccept)
	resumeFirst()
	return []*execution{first, s.startCompetitorDuringTransfer()}
}

// A call that uses the queue adopts the value of a crashed proposer, and is preempted by another that does the same.
// If it came back from the queue without knowing the time of a transfer, it would preempt that one in turn.
func (s *loadScript) startCallsThatAdoptAValue() []*execution {
	s.startPausedProposal(s.addClient(), contendedValueBytes, stepAccept)
	first := s.addSlowWorkstation().newQueuedUpdate(s.records[0]).start(0)
	return []*execution{first.progress, s.startCompetitorDuringTransfer()}
}
