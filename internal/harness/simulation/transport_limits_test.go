package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

func (s *loadScript) countOpenConnections() (count int) {
	for _, server := range s.servers {
		count += len(slices.DeleteFunc(slices.Clone(server.endpoint.connections), (*connection).IsClosed))
	}
	return count
}

func TestTransportKeepsAConnectionOnlyForLargeValues(t *testing.T) {
	runScripts(t, wideTopology, func(s *loadScript) {
		large := s.measureTraffic(func() {
			for range 8 {
				s.measureSeconds(s.workstation.newWrite(s.records[0], 100_000))
				s.runFor(time.Second)
			}
		})
		s.expectAtMost("the dial count for large values", large.dialCount, 10)

		s.runFor(time.Minute)
		s.replaceWorkstation().startMaintenance(pollInterval)
		s.runFor(2 * time.Second)
		s.expectAtMost("the connection count while cookies are obtained", float64(s.countOpenConnections()), 4)
	})
}

func TestTransportRarelyDialsLiarsWhileItStalls(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.startLiars(byzantine.Honest)
		correct := slices.DeleteFunc(slices.Clone(s.servers), func(server *server) bool { return server.isByzantine })
		outage := s.disconnectServers(dropMessage, correct...)
		s.adversary.selectStrategy = func(*call) strategy { return staySilent }
		startLie(s.liars, rejectCookies)
		s.expectAtMost("the dial count with rejected cookies", s.runWorkload(1).dialCount, 30)

		s.removeRule(outage)
		s.startLiars(byzantine.Garbage)
		startLie(s.liars, "")
		s.blockDatagrams(s.servers...)
		s.replaceWorkstation()
		s.disconnectServers(dropMessage, correct[:1]...)
		s.expectAtMost("the dial count with malformed frames", s.runAtRate(5, 20*time.Second).dialCount, 45)
	})
}

func TestTransportReconnectsAtOnceAfterAnEviction(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.blockDatagrams(s.servers...)
		s.replaceWorkstation()
		slowestSeconds := 0.0
		for range 10 {
			slowestSeconds = max(slowestSeconds, s.measureRead())
			s.evictConnections(s.servers)
			s.runFor(20 * time.Millisecond)
		}
		s.expectAtMost("the slowest read's duration", slowestSeconds, 0.15)
	})
}

func TestTransportShrinksItsWindowBehindAFullLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScriptsForSeeds(t, 40, groupTopology, func(s *loadScript) {
		s.limitLink(2, 1_000_000)
		writeCount, maxBacklog := s.counts[CountWrites], time.Duration(0)
		for range 300 { // The link carries about 85 of them.
			s.workstation.newWrite(drawElement(s.random, s.records...), recordValueBytes).start(operationTimeout)
			s.runFor(time.Second / 30)
			maxBacklog = max(maxBacklog, s.workstation.uplink.freeAt-s.now)
		}
		s.expectAtMost("the link's longest backlog in seconds", maxBacklog.Seconds(), 0.75)
		s.expectAtMost("the count of unfinished writes", float64(300-(s.counts[CountWrites]-writeCount)), 270)
	})
}

func TestTransportDoesNotCheckAClusterThatIsOnlySlow(t *testing.T) {
	runScripts(t, wideTopology, func(s *loadScript) {
		healthy := s.runWorkload(1)
		s.addRoundTrip(800 * time.Millisecond)
		slow := s.runWorkload(1)
		s.expectAtMost("the dial count", slow.dialCount, 0)
		s.expectAtMost("the packet ratio", slow.packetCount/healthy.packetCount, maxPacketRatio)
	})
}

func TestTransportRetriesAWaitingOperationSoonAfterAnOutage(t *testing.T) {
	for _, hasLaterOperations := range []bool{false, true} {
		runScripts(t, groupTopology, func(s *loadScript) {
			end := startLie(s.servers, claimOverload)
			var waiting []*execution
			for range 20 {
				s.runFor(time.Second)
				waiting = append(waiting, s.workstation.newWrite(drawElement(s.random, s.records...), 0).start(0))
			}
			end()
			endedAt := s.now
			for s.now < endedAt+time.Minute && slices.ContainsFunc(waiting, func(e *execution) bool { return !e.isDone }) {
				if hasLaterOperations {
					s.startOperation()
				}
				s.runFor(time.Second)
			}
			s.expectAtMost("the time until all have finished", (s.now - endedAt).Seconds(), 8)
		})
	}
}

// Up to b refusals may be lies, but if the other members do not suffice, the client must ask for the map.
func TestTransportFetchesAMapThatFewMembersHave(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.publishMap(s.servers[:2])
		s.disconnectServers(dropMessage, s.servers[2])
		write := s.workstation.newWrite(s.records[0], 0).start(operationTimeout)
		s.runFor(time.Second)
		s.expectAtMost("the count of missed epochs", float64(s.adminStore.Map().Epoch-s.workstation.store.Map().Epoch), 0)
		s.runUntil(operationTimeout, func() bool { return write.isDone })
	})
}

func TestTransportRarelyAsksForMapsThatDoNotExist(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		exchangeCount := 0
		s.interceptMessage = func(m message) {
			if m.reply == nil && m.request.Kind == wire.KindExchange {
				exchangeCount++
			}
		}
		startLie(s.servers[:1], claimWrongMap)
		s.disconnectServers(dropMessage, s.servers[1:5]...)
		for _, record := range s.records {
			s.workstation.newRead(record, register.ReadOptions{}).start(operationTimeout)
		}
		s.runAtRate(200, time.Second)
		s.expectAtMost("the exchange count", float64(exchangeCount), 10)
	})
}

func TestTransportRenewsCookiesDailyAndNoMoreOften(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		startLie(s.servers[:1], expireGrants)
		w := s.replaceWorkstation()
		w.startMaintenance(pollInterval)
		s.runFor(time.Minute)
		s.servers[0].endpoint.selectLie = nil
		s.expectAtMost("the dial count in half an hour", s.measureTraffic(func() { s.runFor(30 * time.Minute) }).dialCount, 1)
		s.runFor(25 * time.Hour)
		for _, route := range w.client.ExportRoutes() {
			s.expectAtMost("the hours until a renewal", (route.Grant.RenewAt - w.GetWallTime()).Hours(), 24)
		}
	})
}

func TestTransportLetsAnAgentDialAllServersAtOnce(t *testing.T) {
	runScripts(t, wideTopology, func(s *loadScript) {
		agent := s.attachTransport(s.addHost(pki.RoleRepair, s.adminStore.CloneInMemory()))
		s.disconnectServers(dropMessage, s.servers[20:]...)
		missingCount := 20
		for _, server := range drawSample(s.random, s.servers, len(s.servers)) {
			agent.getEngine().Call(server.Server, &wire.Request{Kind: wire.KindStatus}, nil, func(_ *wire.Reply, err error) {
				if err == nil {
					missingCount--
				}
			})
		}
		s.runFor(time.Second)
		s.expectAtMost("the count of running servers without a reply", float64(missingCount), 0)
	})
}

func TestTransportMovesABurstOfLargeDatagramsToTLS(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		before := s.workstation.client.Stats()
		for range 12 {
			s.workstation.newWrite(s.records[0], 60_000).start(operationTimeout)
		}
		s.runFor(time.Second)
		const queryCount = 12
		datagramCount := float64(s.workstation.client.Stats().DatagramRequestCount - before.DatagramRequestCount)
		s.expectAtMost("the count of Stores and Commits in datagrams for each member", datagramCount/10-queryCount, 6)
	})
}

func TestTransportEndsAFloodOfLargeRepliesOnASlowLink(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.measureSeconds(s.workstation.newWrite(s.records[0], wire.MaxSmallValueBytes+1))
		s.startLiars(byzantine.FloodUnsolicited)
		s.limitLink(2, 16_000)
		slowestSeconds := 0.0
		for range 10 { // All 33 copies of one reply would occupy the link for 17 s.
			read := s.workstation.newRead(s.records[0], register.ReadOptions{})
			slowestSeconds = max(slowestSeconds, s.measureSeconds(read))
		}
		s.expectAtMost("the slowest read's duration", slowestSeconds, 8)
	})
}
