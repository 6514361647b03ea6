package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Each of these tests fails without some timer or threshold of the client. journal/client-thresholds.md says which.

func TestTransportChecksACorrectMemberAmongStoppedOnes(t *testing.T) {
	for _, action := range []linkAction{dropMessage, refuseMessage} {
		for _, isBlocked := range []bool{false, true} {
			runScripts(t, groupTopology, func(s *loadScript) {
				outage := s.disconnectServers(action, s.servers...) // It uses up the tokens.
				s.runAtRate(1, 20*time.Second)
				s.removeRule(outage)
				members := drawSample(s.random, s.servers, 3)
				s.disconnectServers(action, members[1:]...)
				s.runFor(2 * operationTimeout)
				if isBlocked {
					// Three silent members look like an outage of a third of the sites, so the client waits 30 s before it dials.
					s.blockDatagrams(members[0])
					for end := s.now + 30*time.Second; s.now < end && s.violation == nil; s.runFor(time.Second) {
						s.measureWrite(0)
					}
				} else {
					discardCookieKey(members[0])
				}
				s.expectAtMost("the write's duration", s.measureWrite(0), 8)
			})
		}
	}
}

func TestTransportReplacesAllCookiesAfterAnOutage(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.disconnectServers(refuseMessage, s.servers...)
		s.runAtRate(1, 10*time.Second)
		s.removeAllRules()
		for _, server := range s.servers {
			discardCookieKey(server)
		}
		s.expectAtMost("the write's duration", s.measureWrite(0), 4)
	})
}

func TestTransportChecksAServerWithAStaleEstimate(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.addRoundTrip(4 * time.Second)
		s.runAtRate(1, 10*time.Second)
		s.addRoundTrip(-4 * time.Second)
		s.runFor(2 * time.Minute)
		s.disconnectServers(dropMessage, s.servers[1:3]...)
		discardCookieKey(s.servers[0])
		s.expectAtMost("the write's duration", s.measureWrite(0), 3)
	})
}

func TestTransportLeavesABlockedNetworkAndReturns(t *testing.T) {
	runScripts(t, wideTopology, func(s *loadScript) {
		s.workstation.startMaintenance(pollInterval)
		s.blockDatagrams(s.servers...)
		s.expectAtMost("the first read's duration", s.measureRead(), 3)
		s.runFor(3 * time.Second)
		for range 3 {
			s.expectAtMost("another group's read duration", s.measureRead(), 0.5)
		}
		s.firewalls = nil
		s.runFor(pollInterval + time.Second)
		before := s.workstation.client.Stats()
		s.runWorkload(1)
		s.expectAtMost("the count of requests over TLS", float64(s.workstation.client.Stats().TLSRequestCount-before.TLSRequestCount), 0)
	})
}

func TestTransportDetectsABlockedNetworkDespiteShortDeadlines(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.blockDatagrams(s.servers...)
		for range 10 {
			s.workstation.newRead(s.records[0], register.ReadOptions{}).start(200 * time.Millisecond)
			s.runFor(time.Second)
		}
		s.expectAtMost("the read's duration", s.measureRead(), 0.2)
	})
}

func TestTransportMovesLargeValuesOffAShortQueue(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.limitLink(10, 25_000)
		s.expectAtMost("the first write's duration", s.measureWrite(20_000), 0.4)
		s.expectAtMost("the second write's duration", s.measureWrite(20_000), 0.4)

		s.runFor(10 * time.Second)
		s.workstation = s.workstation.startSuccessor()
		s.limitLink(10, 25_000)
		s.expectAtMost("the next process's write duration", s.measureWrite(20_000), 0.5)
	})
}

func TestTransportDiscoversAShortQueueWithinTwiceTheTimeOfTLS(t *testing.T) {
	for _, test := range []struct{ megabitsPerSecond, queueBytes, valueBytes int }{
		{100, 62_500, 64_000}, {10, 25_000, 30_000}, {10, 25_000, 64_000},
	} {
		runScripts(t, groupTopology, func(s *loadScript) {
			for _, server := range s.servers {
				server.endpoint.roundTrip = 8 * time.Millisecond
			}
			s.runWorkload(1)
			s.limitLink(test.megabitsPerSecond, test.queueBytes)
			firstSeconds := s.measureWrite(test.valueBytes)
			s.runFor(time.Second)
			s.measureWrite(test.valueBytes) // It connects to the remaining members.
			s.runFor(time.Second)
			s.expectAtMost("the first write's duration over that on open connections", firstSeconds/s.measureWrite(test.valueBytes), 2)
		})
	}
}

func TestTransportKeepsLargeValuesInDatagramsBehindADeepQueueOrLiars(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.limitLink(10, 1_000_000)
		s.addRule(dropMessage, func(m message) bool { return m.request.Kind == wire.KindStore && slices.Contains(s.liars, m.server) })
		writes := s.measureTraffic(func() {
			for range 5 {
				s.measureWrite(10_000)
				s.runFor(2 * time.Second)
			}
		})
		s.expectAtMost("the dial count", writes.dialCount, 0)
	})
}

func TestTransportDoesNotRepeatWhatWaitsInItsOwnQueue(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.limitLink(100, 1_000_000)
		before := s.workstation.client.Stats()
		for range 5 {
			s.measureWrite(60_000)
			s.runFor(time.Second)
		}
		repeatedCount := s.workstation.client.Stats().RetransmissionCount - before.RetransmissionCount
		s.expectAtMost("the count of repeated messages", float64(repeatedCount), 5)
	})
}

func TestTransportCompletesWritesOnAllMembersDespiteLoss(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.network.lossRate = 0.05
		laggingCount, slowestSeconds := 0, 0.0
		for range 100 {
			write := s.workstation.newWrite(s.records[0], recordValueBytes)
			slowestSeconds = max(slowestSeconds, s.measureSeconds(write))
			s.runFor(500 * time.Millisecond)
			laggingCount += s.countLaggingMembers(s.records[0])
		}
		s.expectAtMost("the count of copies missing from 1,000", float64(laggingCount), 15)
		s.expectAtMost("the slowest write's duration", slowestSeconds, 0.5)
	})
}

func TestTransportBoundsTheDialsOfAClientWithoutCookies(t *testing.T) {
	runScripts(t, wideTopology, func(s *loadScript) {
		s.replaceWorkstation().startMaintenance(pollInterval)
		background := s.measureTraffic(func() { s.runFor(backgroundDelay + 10*time.Millisecond) })
		s.expectAtMost("the count of concurrent background dials", background.dialCount, 2)

		s.replaceWorkstation()
		outage := s.disconnectServers(dropMessage, s.servers...)
		s.expectAtMost("the dial count in a silent outage", s.runWorkload(1).dialCount, 75)
		s.runFor(2 * operationTimeout)
		s.expectAtMost("the dial count without demand", s.measureTraffic(func() { s.runFor(time.Minute) }).dialCount, 0)
		s.removeRule(outage)
		s.expectAtMost("the read's duration afterwards", s.measureRead(), 0.5)

		s.replaceWorkstation()
		s.addRoundTrip(1500 * time.Millisecond)
		s.expectAtMost("the dial count with slow handshakes", s.runAtRate(1, 15*time.Second).dialCount, 32)
	})
}

func TestTransportFetchesANewMapOnce(t *testing.T) {
	runScripts(t, wideTopology, func(s *loadScript) {
		exchangeCount := 0
		s.interceptMessage = func(m message) {
			if m.reply == nil && m.request.Control != nil {
				exchangeCount++
			}
		}
		s.publishMap(s.servers)
		for range 5 {
			s.startOperation()
		}
		s.runFor(operationTimeout)
		s.expectAtMost("the exchange count", float64(exchangeCount), 1)

		exchangeCount = 0
		s.startLiars(byzantine.Honest)
		startLie(s.liars, claimWrongMap)
		s.runWorkload(1)
		s.expectAtMost("the exchange count with liars", float64(exchangeCount), 0)
	})
}
