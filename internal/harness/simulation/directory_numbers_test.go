package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// invalidateTables leaves every server with a table that agents ignore, as after the revocation of its signer.
func (s *script) invalidateTables() {
	for _, server := range s.servers[:10] {
		request := wire.Request{Kind: wire.KindExchangePositions, Positions: &wire.PositionsRequest{}}
		held := *server.callDirectly(pki.RoleRepair, request).Positions
		invalid := wire.PositionTable{Stamp: wire.TableStamp{WriterID: 1, Sequence: 1}, Signed: []byte{0}}
		request.Positions = &wire.PositionsRequest{Known: []wire.TableStamp{held.Stamp}, Table: invalid}
		server.callDirectly(pki.RoleRepair, request)
	}
}

// newReplacedAgentScript returns the options of an agent that has seen refillCount replacements of eight disks, and missed the next.
// The running agent has never had a table with an earlier directory.
func newReplacedAgentScript(t *testing.T, refillCount int, restartsServers bool) (s *script, stale agent.Options, latest wire.Version) {
	s, stale = newDefaultSizeScript(t), newAgentOptions()
	absent, replaced := s.startAgent(stale), s.servers[2:10]
	latest = s.writeToAll()
	for range refillCount {
		latest = s.refillWithoutPositions(latest, replaced)
	}
	s.runFor(publicationTime)
	absent.stop()
	takeSnapshots(replaced...)
	latest = s.refillWithoutPositions(latest, replaced)
	if restartsServers {
		s.restartAllServers()
	}
	s.invalidateTables()
	s.startAgent(newAgentOptions())
	s.requireRecovery(latest)
	s.runFor(publicationTime)
	return s, stale, latest
}

// s2core-2
func TestEntriesOfAgentsWithoutACommonHistoryAreOrdered(t *testing.T) {
	for refillCount := range 2 {
		for _, restartsServers := range []bool{false, true} {
			name := fmt.Sprintf("%d earlier refills, restart before the new agent: %v", refillCount, restartsServers)
			t.Run("current disks, "+name, func(t *testing.T) {
				s, stale, latest := newReplacedAgentScript(t, refillCount, restartsServers)
				for _, server := range s.servers[2:10] {
					server.crash(true)
				}
				s.startAgent(stale)
				s.runFor(publicationTime)
				for _, server := range s.servers[2:10] {
					server.start()
				}
				s.requireRecovery(latest)
			})
			t.Run("former volumes, "+name, func(t *testing.T) {
				s, stale, _ := newReplacedAgentScript(t, refillCount, restartsServers)
				for _, server := range s.servers[2:10] {
					server.crash(true)
				}
				s.startAgent(stale)
				s.runFor(publicationTime)
				mountVolumes(s.servers[2:10]...)
				s.requireNever("a returned volume answers clients", s.isServing(s.servers[2:10]...))
			})
		}
	}
}

// A former volume keeps its number, although it has run last, and has higher terms than its replacements (s2disk-5).
func TestFormerVolumesThatAnUnawareAgentHasActivatedAreReported(t *testing.T) {
	for _, test := range []struct{ replacementCount, restartCount int }{{1, 12}, {2, 1}, {2, 24}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s, options := newDefaultSizeScript(t), newAgentOptions()
			watcher, latest, returned := s.startAgent(options), s.writeToAll(), s.servers[:10]
			s.runFor(publicationTime)
			takeSnapshots(returned...)
			for _, server := range slices.Repeat(returned, test.replacementCount) {
				wipeDisks(server)
				s.requireRecovery(latest)
			}
			s.runFor(publicationTime)
			watcher.stop()
			mountVolumes(returned...)
			for range test.restartCount { // Each restart raises the terms.
				s.restartAllServers()
				s.invalidateTables()
				unaware := s.startAgent(newAgentOptions())
				s.requireRecovery(latest)
				s.runFor(time.Second)
				unaware.stop()
			}
			reported := s.startReportingAgent(options, true)
			s.runFor(publicationTime)
			s.require(len(reported) >= len(returned)-1, "the agent has reported %v, expected at least all but one", reported)
			s.agents[len(s.agents)-1].stop()
			reported = s.startReportingAgent(options, true)
			s.requireNever("an agent repeats the finding", func() bool { return len(reported) > 0 })
		})
	}
}
