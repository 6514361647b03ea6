package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

// A request can have a longer timeout than a dial, so its route must stay in the dialer's queue while it holds one.
func TestTransportDialsForEveryHeldRequest(t *testing.T) {
	runScripts(t, wideTopology, func(s *loadScript) {
		replyCount := 0
		requestStatus := func(servers []*server) { // A Status needs a connection.
			for _, server := range servers {
				request := &wire.Request{Kind: wire.KindStatus}
				s.workstation.getEngine().Call(server.Server, request, nil, func(_ *wire.Reply, err error) {
					if err == nil {
						replyCount++
					}
				})
			}
		}
		// The latest request is dialed first. The silent servers thus take every token for over HandshakeTimeout.
		silent := s.servers[1:18]
		s.disconnectServers(dropMessage, silent...)
		requestStatus(silent[:10])
		requestStatus(s.servers[:1])
		requestStatus(silent[10:])
		s.runFor(tlsconn.HandshakeTimeout + 4*time.Second)
		s.expectAtMost("the count of running servers without a reply", float64(1-replyCount), 0)
	})
}

// Four stopped servers ask for checks faster than an outage allows them, and the correct one asks last.
func TestTransportChecksEverySilentMemberWhileOthersAnswer(t *testing.T) {
	runScripts(t, topology{faults: 3, groupSize: 15, serverCount: 15, partitionCount: 8}, func(s *loadScript) {
		members := s.getMembers(s.initialMap, s.records[0].id)
		s.disconnectServers(refuseMessage, members[:4]...)
		outage := s.disconnectServers(refuseMessage, members[14])
		write := s.workstation.newWrite(s.records[0], 0).start(0)
		s.runFor(time.Minute) // The write stalls, and uses up the tokens.
		s.removeRule(outage)
		s.blockDatagrams(members[14])
		returnedAt := s.now
		s.runUntil(time.Minute, func() bool { return write.isDone })
		s.expectAtMost("the write's remaining duration", (s.now - returnedAt).Seconds(), 20)
	})
}

func TestTransportDialsRarelyOnceHandshakesQueue(t *testing.T) {
	runScripts(t, wideTopology, func(s *loadScript) {
		s.replaceWorkstation()
		s.measureRead()
		s.addRoundTrip(375 * time.Millisecond)
		s.workstation.startMaintenance(pollInterval)
		s.expectAtMost("the dial count", s.runAtRate(2, 10*time.Second).dialCount, 26)
	})
}

func TestTransportKeepsDialingOverALinkThatIsAlwaysSlow(t *testing.T) {
	runScripts(t, wideTopology, func(s *loadScript) {
		s.addRoundTrip(400 * time.Millisecond)
		s.replaceWorkstation()
		reads := s.runAtRate(1, 30*time.Second)
		s.expectAtMost("the count of failed operations", reads.failureCount, 0)
	})
}

func TestTransportDialsAWholeGroupAtOnceOnABlockedNetwork(t *testing.T) {
	runScripts(t, wideTopology, func(s *loadScript) {
		s.blockDatagrams(s.servers...)
		s.measureRead()
		s.runFor(5 * time.Second)
		for range 3 {
			r := drawElement(s.random, s.records...)
			s.measureSeconds(s.workstation.newRead(r, register.ReadOptions{}))
			s.runFor(time.Second)
			write := s.measureTraffic(func() { s.measureSeconds(s.workstation.newWrite(r, recordValueBytes)) })
			s.expectAtMost("the dial count of a write after a read of its record", write.dialCount, 0)
		}
	})
}
