package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

func newWorkstationScript(t *testing.T, layout topology) *loadScript {
	s := newLoadScript(t, 0, layout, layout.partitionCount/8)
	s.replaceWorkstation()
	return s
}

func TestWriteFinishesAtALongRoundTrip(t *testing.T) {
	s := newWorkstationScript(t, groupTopology)
	s.addRoundTrip(2100 * time.Millisecond)
	write := s.workstation.newWrite(s.records[0], 0).start(90 * time.Second)
	if !s.runUntil(91*time.Second, write.hasSucceeded) {
		t.Errorf("the write did not succeed: %v", write.err)
	}
}

func TestOutageCostsAClientWithoutCookiesFewDials(t *testing.T) {
	knownbug.ExpectFailure(t, "KB35", "the dial count .* expected at most", func(t *testing.T) {
		s := newWorkstationScript(t, wideTopology)
		s.disconnectServers(dropMessage, s.servers...)
		s.runWorkload(1)
		s.expectAtMost("the dial count of the second minute", s.runWorkload(1).dialCount, maxDialCount)
	})
}

func TestRunningClientFindsAPartialFirewallWithinTheDeadline(t *testing.T) {
	knownbug.ExpectFailure(t, "partial-firewall", "the write's duration .* expected at most", func(t *testing.T) {
		runScripts(t, groupTopology, func(s *loadScript) {
			s.blockDatagrams(s.servers[:3]...)
			s.expectAtMost("the write's duration", s.measureWrite(0), 8)
		})
	})
}

func TestLargeReadMeetsItsDeadlineBesideSmallerReads(t *testing.T) {
	knownbug.ExpectFailure(t, "transport-lead-4", "the large read did not succeed", func(t *testing.T) {
		s := newWorkstationScript(t, groupTopology)
		s.measureSeconds(s.workstation.newWrite(s.records[0], 1_000_000))
		s.measureSeconds(s.workstation.newWrite(s.records[1], 40_000))
		s.limitLink(3, 40_000)
		var readRepeatedly func()
		readRepeatedly = func() {
			read := s.workstation.newRead(s.records[1], register.ReadOptions{})
			read.onDone = func() { s.schedule(0, readRepeatedly) }
			read.start(operationTimeout)
		}
		readRepeatedly()
		s.runFor(time.Second)
		for range 3 {
			if read := s.workstation.newRead(s.records[0], register.ReadOptions{}).start(operationTimeout); !s.runUntil(operationTimeout, read.hasSucceeded) {
				t.Fatalf("the large read did not succeed: %v", read.err)
			}
		}
	})
}

// Each liar closes the connection that carries its Store, so it gets a first copy again and again.
func TestLargeWriteOnASlowLinkEndsBesideLiarsThatCloseConnections(t *testing.T) {
	runScripts(t, topology{faults: 2, groupSize: 11, serverCount: 11, partitionCount: 8}, func(s *loadScript) {
		s.limitLink(2, 25_000)
		s.disconnectServers(dropMessage, s.servers[2])
		startLie(s.servers[:2], evictClients)
		write := s.workstation.newWrite(s.records[0], 131_073).start(0)
		if !s.runUntil(30*time.Second, write.hasSucceeded) {
			t.Errorf("seed %d: the write did not succeed within 30 s", s.seed)
		}
	})
}

// A write quorum needs all eight running members, so most rounds wait for the repetition of a lost datagram.
func TestNoCallOfALargeBurstWaitsLongBesideStoppedServersAndPacketLoss(t *testing.T) {
	knownbug.ExpectFailure(t, "s1core-3", "the longest call in seconds", func(t *testing.T) {
		s := newWideAreaScript(t, 0, groupTopology)
		hosts := s.startEditorHosts(20)
		s.disconnectServers(dropMessage, s.servers[:2]...)
		s.addRule(dropMessage, func(m message) bool { return m.request == opaqueRequest && s.drawBool(0.1) })
		var durationsByHost []*[]float64
		for _, w := range hosts {
			durationsByHost = append(durationsByHost, s.startMixedWriters(w, s.records[0], 10))
		}
		s.runFor(operationTimeout + time.Second)
		var durations []float64
		for _, ofHost := range durationsByHost {
			durations = append(durations, *ofHost...)
		}
		checkAtMost(t, "the longest call in seconds", slices.Max(durations), 5)
	})
}
