package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
)

// runLossyEditors has a dozen callers on three hosts edit one record without a pause, while 3% of all packets are lost.
// It returns the seconds of each call. A failed call counts as operationTimeout.
func runLossyEditors(t *testing.T, newCall func(*loadScript, *workstation) *conditionalCall, lies strategy) (durations []float64) {
	s := newWideAreaScript(t, 0, groupTopology)
	s.startServerMaintenance()
	hosts := []*workstation{s.workstation, s.workstation.startSuccessor(), s.workstation.startSuccessor()}
	for _, liar := range s.liars {
		s.makeByzantine(liar)
	}
	s.adversary.selectStrategy = func(*call) strategy { return lies }
	s.addRule(dropMessage, func(m message) bool { return m.request == opaqueRequest && s.drawBool(0.03) })
	var startNext func(w *workstation)
	startNext = func(w *workstation) {
		call, startedAt := newCall(s, w).start(operationTimeout).progress, s.now
		call.onDone = func() {
			if call.hasSucceeded() {
				durations = append(durations, (s.now - startedAt).Seconds())
			} else {
				durations = append(durations, operationTimeout.Seconds())
			}
			s.scheduleOn(w.host, 0, func() { startNext(w) })
		}
	}
	for index := range 12 {
		startNext(hosts[index%len(hosts)])
	}
	s.runFor(50 * time.Second)
	return durations
}

// 0.6 listed-18
func TestNoUpdateStarvesBesidePacketLossAndLiars(t *testing.T) {
	newUpdate := func(s *loadScript, w *workstation) *conditionalCall {
		return w.newQueuedUpdate(s.records[0]).conditionalCall
	}
	for _, lies := range []strategy{staySilent, imitateOldest} {
		t.Run(string(lies), func(t *testing.T) {
			t.Parallel()
			checkAtMost(t, "the longest Update in seconds", slices.Max(runLossyEditors(t, newUpdate, lies)), 5)
		})
	}
}

// A request with a caller's ID keeps its entry, so the record's table grows to 20 KB.
func TestNoEditWithARequestIDStarvesBesidePacketLossAndLiars(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "lossy-editors", "the longest edit in seconds is .* expected at most", func(t *testing.T) {
		newCopy := func(s *loadScript, w *workstation) *conditionalCall {
			return w.newCopy(s.records[0], s.newRepetition(s.records[0], false), nil)
		}
		checkAtMost(t, "the longest edit in seconds", slices.Max(runLossyEditors(t, newCopy, staySilent)), 5)
	})
}
