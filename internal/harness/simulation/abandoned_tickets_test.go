package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// 0.6 listed-19: each writer gives up without a release, and its ticket outlasts the call of the next one.
func TestSteadyWritesResumeBehindAbandonedTickets(t *testing.T) {
	const writeCount = 50
	s := newWriteScript(t, BallotsFromStart)
	written := s.writeToAll()
	s.addClient().newConditionalCall(s.record, &written).start(0) // The request table excludes shared ballots.
	s.runFor(time.Second)
	client := s.addClient()
	getDelay := func(*server) time.Duration { return 100 * time.Millisecond } // A lease is eight round trips.
	startWrites := func(valueBytes int) (writes []*execution) {
		for range writeCount {
			writes = append(writes, client.newWrite(s.record, valueBytes).startRecorded(steadyWriteTimeout))
			s.runFor(steadyWriteInterval / 2)
		}
		return writes
	}
	s.dropStores()
	s.delayRequests(client, getDelay)
	startWrites(wire.MaxPendingValueBytes + 1) // Such writers send no Store while they wait.
	s.removeAllRules()
	s.delayRequests(client, getDelay)
	startWrites(0)
	writes := startWrites(0)
	s.runFor(steadyWriteTimeout)
	succeeded := slices.DeleteFunc(writes, func(e *execution) bool { return !e.hasSucceeded() })
	s.require(len(succeeded) == writeCount, "%d writes succeeded, expected %d", len(succeeded), writeCount)
}
