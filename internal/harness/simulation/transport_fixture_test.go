package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
)

var (
	groupTopology = topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 16}
	wideTopology  = topology{faults: 2, groupSize: 10, serverCount: 60, partitionCount: 256}
)

// runScripts calls run for several seeds, with a workstation that has cookies and has been healthy for a minute.
func runScripts(t *testing.T, layout topology, run func(*loadScript)) {
	runScriptsForSeeds(t, 4, layout, run)
}

func runScriptsForSeeds(t *testing.T, seedCount uint64, layout topology, run func(*loadScript)) {
	for seed := range seedCount {
		s := newLoadScript(t, seed, layout, layout.partitionCount/8)
		s.replaceWorkstation().loadCookies(1000 * time.Hour)
		s.runWorkload(1)
		run(s)
	}
}

func (s *loadScript) expectAtMost(name string, actual, limit float64) {
	s.t.Helper()
	s.t.Logf("seed %d: %s is %.2f", s.seed, name, actual)
	if actual > limit {
		s.t.Errorf("seed %d: %s is %.2f, expected at most %v", s.seed, name, actual, limit)
	}
}

// measureSeconds runs e to its end. One that fails has taken operationTimeout.
func (s *loadScript) measureSeconds(e *execution) float64 {
	startedAt, duration := s.now, operationTimeout
	e.onDone = func() {
		if e.err == nil {
			duration = s.now - startedAt
		}
	}
	e.start(operationTimeout)
	s.runUntil(operationTimeout, func() bool { return e.isDone })
	return duration.Seconds()
}

func (s *loadScript) measureWrite(valueBytes int) float64 {
	return s.measureSeconds(s.workstation.newWrite(drawElement(s.random, s.records...), valueBytes))
}

func (s *loadScript) measureRead() float64 {
	return s.measureSeconds(s.workstation.newRead(drawElement(s.random, s.records...), register.ReadOptions{}))
}

// measureTraffic returns what the workstation sends during run.
func (s *loadScript) measureTraffic(run func()) traffic {
	packetCount, dialCount, failureCount := s.workstation.sentPacketCount, s.counts[CountDials], s.failureCount
	run()
	return traffic{
		packetCount:  float64(s.workstation.sentPacketCount - packetCount),
		dialCount:    float64(s.counts[CountDials] - dialCount),
		failureCount: float64(s.failureCount - failureCount),
	}
}

// runAtRate starts operations at even intervals.
func (s *loadScript) runAtRate(perSecond int, duration time.Duration) traffic {
	return s.measureTraffic(func() {
		for deadline := s.now + duration; s.now < deadline && s.violation == nil; s.runFor(time.Second / time.Duration(perSecond)) {
			s.startOperation()
		}
	})
}

func (s *loadScript) disconnectServers(action linkAction, servers ...*server) *linkRule {
	return s.addRule(action, func(m message) bool { return slices.Contains(servers, m.server) })
}

func (s *loadScript) blockDatagrams(servers ...*server) {
	s.firewalls = append(s.firewalls, &firewall{func(p *packet) bool { return slices.Contains(servers, p.endpoint.server) }})
}

func (s *loadScript) addRoundTrip(delay time.Duration) {
	for _, server := range s.servers {
		server.endpoint.roundTrip += delay
	}
}

func (s *loadScript) limitLink(megabitsPerSecond, queueBytes int) {
	link := bottleneck{timePerByte: 8 * time.Microsecond / time.Duration(megabitsPerSecond), queueBytes: queueBytes}
	s.workstation.uplink, s.workstation.downlink = link, link
}

func (s *loadScript) countLaggingMembers(r *record) (count int) {
	for _, member := range s.getMembers(s.initialMap, r.id) {
		if state, _ := member.readState(r.id, pki.RoleClient); state.excludes(r.floor) {
			count++
		}
	}
	return count
}

func discardCookieKey(s *server) { s.endpoint.keyring = nil }
