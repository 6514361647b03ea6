package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
)

func TestLostStoresAreRepeatedWithinAFewRoundTrips(t *testing.T) {
	s := newWorkstationScript(t, groupTopology)
	s.workstation.loadCookies(time.Hour)
	s.runWorkload(1)
	s.runFor(time.Second)
	storeCount := 0
	s.addRule(dropMessage, func(m message) bool {
		if m.reply != nil || m.request.Kind != wire.KindStore {
			return false
		}
		storeCount++
		return storeCount >= s.thresholds.WriteQuorum && storeCount <= s.thresholds.GroupSize // the last three
	})
	s.expectAtMost("the write's duration", s.measureWrite(4500), 0.2)
}

// The write needs every running member. One of them loses a Query, its Store, both repetitions and the probe of its check.
func TestLostProbeCostsNeitherATimeoutNorADial(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.runFor(time.Second)
		s.disconnectServers(dropMessage, s.servers[:2]...)
		packetCount := 0
		s.firewalls = append(s.firewalls, &firewall{func(p *packet) bool {
			if p.endpoint.server != s.servers[2] {
				return false
			}
			packetCount++
			return packetCount == 1 || (packetCount > 3 && packetCount <= 7) // The repeated Query and its reply pass.
		}})
		write := s.measureTraffic(func() { s.expectAtMost("the write's duration", s.measureWrite(100), 0.9) })
		s.expectAtMost("the dial count", write.dialCount, 0)
	})
}

// Every client's probes would wait at a paused server, and their answers would fill its link when it resumes.
func TestPausedServerGetsOneProbeWithoutPacketLoss(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.measureWrite(100)
		s.runFor(time.Second)
		paused, probeCount := s.servers[:3], 0
		s.firewalls = append(s.firewalls, &firewall{func(p *packet) bool {
			isDropped := slices.Contains(paused, p.endpoint.server)
			if isDropped && p.byteCount == datagram.MaxBytes {
				probeCount++
			}
			return isDropped
		}})
		s.workstation.newWrite(s.records[0], 100).start(operationTimeout)
		s.runFor(time.Second)
		s.expectAtMost("the probe count", float64(probeCount), float64(len(paused)))
	})
}

// A congested server drops datagrams of every size. Handshakes would congest it further, so none may outlast the loss.
func TestRandomLossLeavesTheClientOnDatagrams(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		s.runFor(time.Second)
		s.firewalls = []*firewall{{func(*packet) bool { return s.drawBool(0.25) }}}
		s.runAtRate(2, 10*time.Second)
		s.measureWrite(20_000)
		s.firewalls = nil
		s.runFor(10 * time.Second)
		later := s.measureTraffic(func() { s.measureWrite(20_000) })
		s.expectAtMost("the dial count after the loss", later.dialCount, 0)
		tlsRequestCount := s.workstation.client.Stats().TLSRequestCount
		s.runAtRate(2, 10*time.Second)
		s.expectAtMost("the count of later requests over TLS", float64(s.workstation.client.Stats().TLSRequestCount-tlsRequestCount), 0)
	})
}

// An idle client repeats few of its requests, because most operations end without the lost replies.
func TestRandomLossLeavesAnIdleClientOnDatagrams(t *testing.T) {
	runScriptsForSeeds(t, 40, groupTopology, func(s *loadScript) {
		s.runFor(time.Second)
		s.firewalls = []*firewall{{func(*packet) bool { return s.drawBool(0.3) }}}
		s.measureRead()
		s.runFor(2 * time.Second)
		s.measureWrite(20_000)
		s.runFor(2 * time.Second)
		s.measureRead()
		s.firewalls = nil
		s.runFor(2 * time.Second)
		s.measureRead()
		s.runFor(8 * time.Second)
		later := s.measureTraffic(func() { s.measureWrite(20_000) })
		s.expectAtMost("the dial count after the loss", later.dialCount, 0)
	})
}
