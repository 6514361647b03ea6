package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

var slowLinkTopology = topology{faults: 3, groupSize: 14, serverCount: 14, partitionCount: 8}

// measureSlowWrite writes valueBytes over a link of 2 Mbit/s. It returns the duration in units of the time
// that one copy for each member needs, and how many copies the correct members have received.
func (s *loadScript) measureSlowWrite(valueBytes int) (durationRatio float64, copyCount int) {
	s.limitLink(2, 16_000)
	s.interceptMessage = func(m message) {
		if m.reply == nil && len(m.request.Value) == valueBytes && m.host == s.workstation.host && !m.server.isByzantine {
			copyCount++
		}
	}
	startedAt, write := s.now, s.workstation.newWrite(s.records[0], valueBytes).start(0)
	s.runUntil(2*time.Minute, func() bool { return write.isDone })
	return float64(s.now-startedAt) / float64(time.Duration(s.thresholds.GroupSize*valueBytes)*s.workstation.uplink.timePerByte), copyCount
}

func TestLargeWriteOnASlowLinkSendsOneCopyToEachMember(t *testing.T) {
	for _, valueBytes := range []int{wire.MaxSmallValueBytes + 1, 1 << 20} {
		for _, lie := range []transportLie{"", claimOverload} {
			runScripts(t, slowLinkTopology, func(s *loadScript) {
				s.startLiars(byzantine.Honest)
				startLie(s.liars, lie)
				durationRatio, copyCount := s.measureSlowWrite(valueBytes)
				s.expectAtMost("the count of copies for correct members", float64(copyCount), 11)
				s.expectAtMost("the duration relative to that of 14 copies", durationRatio, 1.2)
			})
		}
	}
}

// The copies of one value take 7.3 s. The second call preempts the first, stores the value twice, and then the first does.
func TestProposersOnSlowLinksPreemptEachOtherOnce(t *testing.T) {
	runScripts(t, slowLinkTopology, func(s *loadScript) {
		startUpdate := func() *execution {
			s.workstation = nil // The previous one goes on running.
			s.replaceWorkstation().loadCookies(time.Hour)
			s.limitLink(2, 16_000)
			call := s.workstation.newConditionalCall(s.records[0], nil)
			call.valueBytes = wire.MaxSmallValueBytes + 1
			return call.start(0).progress
		}
		startedAt, first := s.now, startUpdate()
		s.runFor(3 * time.Second)
		second := startUpdate()
		s.runUntil(5*time.Minute, func() bool { return first.isDone && second.isDone })
		s.expectAtMost("the duration of both calls", (s.now - startedAt).Seconds(), 40)
	})
}

func TestLiarsThatRefuseALargeValueDoNotFillASlowLink(t *testing.T) {
	runScripts(t, slowLinkTopology, func(s *loadScript) {
		const valueBytes = wire.MaxSmallValueBytes + 1
		s.startLiars(byzantine.Honest)
		startLie(s.liars, claimOverload)
		s.limitLink(2, 16_000)
		correct := s.selectServers(func(server *server) bool { return !server.isByzantine })
		s.addRule(refuseMessage, func(m message) bool { return m.server == correct[0] })
		version, value := s.createVersion(s.records[0], s.records[0].floor.Counter+1, valueBytes)
		version = s.placeInSharedBallot(s.records[0].id, version)
		s.workstation.newStore(s.records[0], register.StoreOptions{Version: version, Value: value}).start(0)
		s.runFor(10 * time.Second)
		sent := s.measureTraffic(func() { s.runFor(30 * time.Second) }) // The link could carry 57 copies.
		s.expectAtMost("the traffic in copies of the value", sent.packetCount*maxSegmentBytes/valueBytes, 25)
	})
}

func TestLargeReadOnASlowLinkAsksFewMembersForTheValue(t *testing.T) {
	checkSlowRead(t, wire.MaxSmallValueBytes+1, slowLinkTopology.faults+1)
	checkSlowRead(t, 1<<20, 5)
}

func checkSlowRead(t *testing.T, valueBytes, maxCopyCount int) {
	runScripts(t, slowLinkTopology, func(s *loadScript) {
		write := s.workstation.newWrite(s.records[0], valueBytes).start(0)
		s.runUntil(time.Minute, func() bool { return write.isDone })
		s.limitLink(2, 16_000)
		copyCount := 0
		s.interceptMessage = func(m message) {
			if m.reply != nil && len(m.reply.Value) == valueBytes && m.host == s.workstation.host {
				copyCount++
			}
		}
		read := s.workstation.newRead(s.records[0], register.ReadOptions{}).start(0)
		if !s.runUntil(time.Minute, read.hasSucceeded) {
			t.Errorf("the read of %d bytes did not succeed: %v", valueBytes, read.err)
		}
		s.expectAtMost("the count of copies", float64(copyCount), float64(maxCopyCount))
	})
}
