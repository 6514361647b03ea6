package simulation

import (
	"slices"
	"testing"
	"time"
)

type newEdit func(*loadScript, *workstation) *conditionalCall

func newUpdateEdit(s *loadScript, w *workstation) *conditionalCall {
	return w.newQueuedUpdate(s.records[0]).conditionalCall
}

// startEditorHosts returns hostCount hosts, of which the first is s.workstation.
func (s *loadScript) startEditorHosts(hostCount int) []*workstation {
	s.startServerMaintenance()
	hosts := []*workstation{s.workstation}
	for len(hosts) < hostCount {
		hosts = append(hosts, s.workstation.startSuccessor())
	}
	return hosts
}

// runLossyEditors is runEditors for a dozen callers, beside b liars, while packets are lost at lossRate.
func runLossyEditors(t *testing.T, newCall newEdit, lies strategy, hostCount int, lossRate float64) []float64 {
	s := newWideAreaScript(t, 0, groupTopology)
	hosts := s.startEditorHosts(hostCount)
	for _, liar := range s.liars {
		s.makeByzantine(liar)
	}
	s.adversary.selectStrategy = func(*call) strategy { return lies }
	s.addRule(dropMessage, func(m message) bool { return m.request == opaqueRequest && s.drawBool(lossRate) })
	return s.runEditors(hosts, 12, newCall)
}

// runEditors has callerCount callers on hosts edit one record without a pause.
// It returns the seconds of each call. A failed call counts as operationTimeout.
func (s *loadScript) runEditors(hosts []*workstation, callerCount int, newCall newEdit) (durations []float64) {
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
	for index := range callerCount {
		startNext(hosts[index%len(hosts)])
	}
	s.runFor(50 * time.Second)
	return durations
}

// 0.6 listed-18
func TestNoUpdateStarvesBesidePacketLossAndLiars(t *testing.T) {
	for _, lies := range []strategy{staySilent, imitateOldest} {
		t.Run(string(lies), func(t *testing.T) {
			t.Parallel()
			checkAtMost(t, "the longest Update in seconds", slices.Max(runLossyEditors(t, newUpdateEdit, lies, 3, 0.03)), 5)
		})
	}
}

// lossy-editors: a request with a caller's ID keeps its entry, so the record's table grows to 20 KB.
func TestNoEditWithARequestIDStarvesBesidePacketLossAndLiars(t *testing.T) {
	t.Parallel()
	newCopy := func(s *loadScript, w *workstation) *conditionalCall {
		return w.newCopy(s.records[0], s.newRepetition(s.records[0], false), nil)
	}
	checkAtMost(t, "the longest edit in seconds", slices.Max(runLossyEditors(t, newCopy, staySilent, 3, 0.03)), 5)
}

// s2core-1: separate hosts used up their retry budgets, and the callers of one host filled its windows.
func TestNoUpdateTimesOutAtHighLossBesideSilentLiars(t *testing.T) {
	for name, hostCount := range map[string]int{"separate hosts": 12, "shared hosts": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			durations := runLossyEditors(t, newUpdateEdit, staySilent, hostCount, 0.1)
			checkAtMost(t, "the longest Update in seconds", slices.Max(durations), 8)
		})
	}
}

// s2core-5, 0.6 listed-18: b+1 members are near, but a write quorum is not. The clients have met them all near.
func TestNoUpdateTimesOutBesideFarMembers(t *testing.T) {
	for name, farCount := range map[string]int{"three": 3, "seven": 7} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newWideAreaScript(t, 0, groupTopology)
			hosts := s.startEditorHosts(6)
			for _, server := range s.servers[:farCount] {
				server.endpoint.roundTrip = 300 * time.Millisecond
			}
			checkAtMost(t, "the longest Update in seconds", slices.Max(s.runEditors(hosts, len(hosts), newUpdateEdit)), 8)
		})
	}
}

// far-editors: two of four hosts have met the members at a far shorter round trip.
func TestNoUpdateTimesOutAfterItsHostHasBecomeFar(t *testing.T) {
	t.Parallel()
	s := newWideAreaScript(t, 0, groupTopology)
	hosts := s.startEditorHosts(4)
	for _, w := range hosts[2:] {
		for _, server := range s.servers {
			w.roundTrips = append(w.roundTrips, server.endpoint.roundTrip+600*time.Millisecond)
		}
	}
	checkAtMost(t, "the longest Update in seconds", slices.Max(s.runEditors(hosts, len(hosts), newUpdateEdit)), 8)
}
