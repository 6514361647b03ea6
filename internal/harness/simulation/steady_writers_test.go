package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/testutil/knownbug"
)

// A list of one version is full until the previous writer's Commit arrives, so each edit takes a further round trip.
func TestSteadyEditsFinishDespiteFullPendingLists(t *testing.T) {
	knownbug.ExpectFailure(t, "simulator-41", "edits succeeded, expected at least", func(t *testing.T) { checkSteadyEdits(t, 1) })
}

func TestSteadyEditsFinishAtALongRoundTrip(t *testing.T) { checkSteadyEdits(t, 0) }

func checkSteadyEdits(t *testing.T, maxPendingCount int) {
	const editCount, maxDelay = 100, 150 * time.Millisecond
	s := newWriteScript(t, BallotsFromStart)
	s.maxPendingCount = maxPendingCount
	s.applySettings()
	s.writeToAll()
	s.writePartially(s.holders...)
	s.interruptLink(dropMessage, link{to: s.lagging})
	var edits []*execution
	for range editCount {
		client := s.addClient()
		s.delayRequests(client, func(member *server) time.Duration { return maxDelay * time.Duration(member.index+1) / 10 })
		edits = append(edits, client.newConditionalCall(s.record, nil).start(steadyWriteTimeout).progress)
		s.runFor(steadyWriteInterval)
	}
	succeeded := slices.DeleteFunc(edits, func(e *execution) bool { return !e.hasSucceeded() })
	s.require(len(succeeded) >= editCount/3, "%d edits succeeded, expected at least %d", len(succeeded), editCount/3)
}
