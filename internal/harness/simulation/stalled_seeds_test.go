package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// These tests script the schedules of seeds that stalled at 5295b29, because any change of the simulator gives a seed another one.

// Seed 73354086: six writes have reached only two of five members, of which one stays silent after a power loss.
func TestUndecidedRecordsAreReportedSoonDespiteASilentMember(t *testing.T) {
	const undecidedCount = 6
	s := newScriptWithTopology(t, topology{faults: 1, groupSize: 5, serverCount: 5, partitionCount: 1})
	s.holders = s.servers[3:5]
	s.writeToAll()
	s.addInterruptedWrites(undecidedCount)
	s.interruptLink(dropMessage, link{to: s.holders[:1]})
	s.restartAllServers()
	s.startAgent(agent.Options{PageSize: 1, PollInterval: time.Second})
	isReported := func() bool { return len(s.listReportedIDs()) == undecidedCount && s.isServing(s.servers[0])() }
	startedAt := s.now
	s.runUntil(progressTimeout, isReported)
	s.require(s.now-startedAt <= interventionDelay/2, "the catch-up took %v, expected at most %v", s.now-startedAt, interventionDelay/2)
}

// Seed 71866281: three clients at 2 Mbit/s update one record of 128 KiB without the queue.
// The limit leaves 5 s of progressTimeout for the seed's other operations.
func TestThreeLargeUpdatesOnSlowLinksFinishWithinAMinute(t *testing.T) { checkThreeLargeUpdates(t, 55) }

func checkThreeLargeUpdates(t *testing.T, maxSeconds float64) {
	for _, startInterval := range []time.Duration{0, 200 * time.Millisecond, time.Second, 3 * time.Second, 5 * time.Second, 5500 * time.Millisecond} {
		runScripts(t, topology{faults: 2, groupSize: 11, serverCount: 11, partitionCount: 8}, func(s *loadScript) {
			s.measureSeconds(s.addClient().newWrite(s.records[0], wire.MaxSmallValueBytes+1))
			s.hasFrozenWallClock, s.bottleneck = true, bottleneck{timePerByte: 4 * time.Microsecond, queueBytes: 25_000}
			startedAt := s.now
			var calls []*execution
			for range 3 {
				s.workstation = nil // The previous one goes on running.
				s.replaceWorkstation().loadCookies(time.Hour)
				call := s.workstation.newConditionalCall(s.records[0], nil)
				call.valueBytes = wire.MaxSmallValueBytes + 1
				calls = append(calls, call.start(0).progress)
				s.runFor(startInterval)
			}
			s.runUntil(5*time.Minute, func() bool { return !slices.ContainsFunc(calls, func(e *execution) bool { return !e.hasSucceeded() }) })
			s.expectAtMost(fmt.Sprintf("the duration of calls %v apart", startInterval), (s.now - startedAt).Seconds(), maxSeconds)
		})
	}
}
