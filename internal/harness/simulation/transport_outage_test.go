package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// stopFirstDialedServers disconnects the next count servers that the workstation dials, which is its worst case.
func (s *loadScript) stopFirstDialedServers(action linkAction, count int) {
	var stopped []*server
	dialCount := s.counts[CountDials]
	s.addRule(action, func(m message) bool {
		if s.counts[CountDials] > dialCount && len(stopped) < count && !slices.Contains(stopped, m.server) {
			stopped = append(stopped, m.server) // The first packet after a dial is its SYN.
		}
		dialCount = s.counts[CountDials]
		return slices.Contains(stopped, m.server)
	})
}

func TestTransportFindsAQuorumBehindAFirewallWithinAMinute(t *testing.T) {
	for _, layout := range []topology{groupTopology, {faults: 3, groupSize: 15, serverCount: 15, partitionCount: 8}} {
		for _, action := range []linkAction{dropMessage, refuseMessage} {
			for _, outageTime := range []time.Duration{0, 3 * time.Second, 31 * time.Second, 5 * time.Minute} {
				runScripts(t, layout, func(s *loadScript) {
					s.blockDatagrams(s.servers...)
					outage := s.disconnectServers(refuseMessage, s.servers...)
					write := s.workstation.newWrite(s.records[0], 0).start(0)
					s.runFor(outageTime)
					s.removeRule(outage)
					s.stopFirstDialedServers(action, s.thresholds.GroupSize-s.thresholds.WriteQuorum)
					startedAt := s.now
					s.runUntil(5*time.Minute, write.hasSucceeded)
					s.expectAtMost("the write's remaining duration", (s.now - startedAt).Seconds(), 58)
				})
			}
		}
	}
}

func TestTransportDoesNotCheckAKnownStoppedServerForANewFirewall(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.disconnectServers(dropMessage, s.servers[:2]...)
		s.runWorkload(1)
		s.runFor(2 * time.Second)
		s.blockDatagrams(s.servers...)
		s.expectAtMost("the read's duration", s.measureRead(), 3)
	})
}

func TestTransportReplacesCookiesSoonAfterRefusedDials(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		for _, server := range s.servers {
			discardCookieKey(server)
		}
		s.stopFirstDialedServers(refuseMessage, s.thresholds.GroupSize)
		s.schedule(2*time.Second, s.removeAllRules)
		s.expectAtMost("the read's duration", s.measureRead(), 6)
	})
}

func TestTransportLeavesABlockedNetworkDespiteShortLivedProcesses(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.blockDatagrams(s.servers...)
		failureCount := 0
		for range 5 {
			previous := s.workstation
			s.workstation = previous.startSuccessor()
			previous.stop()
			read := s.workstation.newRead(s.records[0], register.ReadOptions{}).start(time.Second)
			if !s.runUntil(time.Second, read.hasSucceeded) {
				failureCount++
			}
		}
		s.expectAtMost("the count of failed processes", float64(failureCount), 1)
	})
}

func TestTransportKeepsDialsForAQuorumBesideFailingServers(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		failing := s.servers[0]
		// Each of its connections is reset during the handshake.
		s.addRule(refuseMessage, func(m message) bool {
			return m.server == failing && m.reply == nil && slices.ContainsFunc(failing.endpoint.connections, func(c *connection) bool {
				return c.isDialed && c.closure.Err == nil
			})
		})
		s.addRoundTrip(150 * time.Millisecond)
		s.replaceWorkstation()
		for range 600 {
			s.workstation.newWrite(s.records[0], 0).start(operationTimeout)
			s.runFor(100 * time.Millisecond)
		}
		s.expectAtMost("the large write's duration", s.measureWrite(200_000), 1)
	})
}

func TestTransportDialsEveryRunningServerAmongManySilentOnes(t *testing.T) {
	runScripts(t, wideTopology, func(s *loadScript) {
		s.disconnectServers(dropMessage, s.servers[40:]...)
		missingCount := 40
		for _, server := range drawSample(s.random, s.servers, len(s.servers)) {
			s.workstation.getEngine().Call(server.Server, &wire.Request{Kind: wire.KindStatus}, nil, func(_ *wire.Reply, err error) {
				if err == nil {
					missingCount--
				}
			})
		}
		s.runFor(4 * time.Second)
		s.expectAtMost("the count of running servers without a reply", float64(missingCount), 0)
	})
}

func TestTransportReachesAServerWhoseSiteChangesBack(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		original, moved := s.servers[0].Server, s.servers[0].Server
		moved.Site = "another-site"
		for index, description := range []cluster.Server{original, moved, original} {
			hasReply := false
			s.workstation.getEngine().Call(description, &wire.Request{Kind: wire.KindQuery}, nil, func(_ *wire.Reply, err error) { hasReply = err == nil })
			if !s.runUntil(time.Second, func() bool { return hasReply }) {
				t.Errorf("request %d, for site %s, got no reply", index, description.Site)
			}
		}
	})
}

func TestClientWithoutCookiesBehindAFirewallNoticesTheEndOfAnOutage(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.blockDatagrams(s.servers...)
		s.disconnectServers(dropMessage, s.servers[:2]...)
		outage := s.disconnectServers(dropMessage, s.servers...)
		s.schedule(6*time.Second, func() { s.removeRule(outage) })
		s.replaceWorkstation()
		s.measureWrite(0)
		s.expectAtMost("the duration of the write after the outage", s.measureWrite(0), 4)
	})
}

func TestReadMeetsItsDeadlineBehindANewFirewallWithAStoppedMember(t *testing.T) {
	for _, layout := range []topology{{faults: 1, groupSize: 5, serverCount: 5, partitionCount: 8}, groupTopology} {
		runScripts(t, layout, func(s *loadScript) {
			s.runFor(2 * time.Second)
			s.blockDatagrams(s.servers...)
			s.stopFirstDialedServers(refuseMessage, 1)
			startedAt := s.now
			s.runUntil(time.Minute, s.workstation.newRead(s.records[0], register.ReadOptions{}).start(0).hasSucceeded)
			s.expectAtMost("the read's duration", (s.now - startedAt).Seconds(), operationTimeout.Seconds())
		})
	}
}

// After a power loss, a thousand clients wait for each server. Their handshakes would delay its catch-up.
func TestEndOfAnOutageCostsNoHandshake(t *testing.T) {
	for _, outageTime := range []time.Duration{7 * time.Second, 11 * time.Second, 14 * time.Second} {
		runScripts(t, groupTopology, func(s *loadScript) {
			s.blockDatagrams(s.servers...)
			outage := s.disconnectServers(refuseMessage, s.servers...)
			s.runAtRate(1, outageTime)
			s.removeRule(outage)
			s.firewalls = nil
			s.expectAtMost("the dial count after the outage", s.runAtRate(1, 10*time.Second).dialCount, 0)
		})
	}
}

func TestServersThatStartInTurnGetNoHandshake(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		stopped := slices.Clone(s.servers)
		s.firewalls = []*firewall{{func(p *packet) bool { return slices.Contains(stopped, p.endpoint.server) }}}
		s.addRule(refuseMessage, func(m message) bool { return slices.Contains(stopped, m.server) })
		s.runAtRate(1, 11*time.Second)
		startup := s.measureTraffic(func() {
			for len(stopped) > 0 {
				stopped = stopped[1:]
				s.runAtRate(2, 500*time.Millisecond)
			}
			s.runAtRate(1, 10*time.Second)
		})
		s.expectAtMost("the dial count after the first start", startup.dialCount, 0)
	})
}

func TestFirewallThatFollowsAnOutageIsStillFound(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.blockDatagrams(s.servers...)
		outage := s.disconnectServers(refuseMessage, s.servers...)
		s.runAtRate(1, 11*time.Second)
		s.removeRule(outage)
		s.firewalls = nil
		s.blockDatagrams(s.servers[2:]...)
		s.runAtRate(1, 15*time.Second)
		s.expectAtMost("the read's duration", s.measureRead(), 1)
	})
}

// Every member still answers, because only the datagrams with values are dropped.
func TestRunningClientLeavesAPathThatDropsLargeDatagrams(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.firewalls = []*firewall{{func(p *packet) bool { return p.byteCount > 1000 }}}
		s.expectAtMost("the read's duration", s.measureRead(), 6)
	})
}
