package simulation

import (
	"maps"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/positions"
)

// startReportingAgent returns the servers that the agent has found active with old disks.
func (s *script) startReportingAgent(options agent.Options, isSaved bool) map[string]bool {
	reported := map[string]bool{}
	options.SaveOldDisks = func(serverIDs []string) bool {
		for _, id := range serverIDs {
			reported[id] = true
		}
		return isSaved
	}
	s.startAgent(options)
	return reported
}

// late-position
func TestActiveOldDisksKeepTheirIDsUntilTheFindingIsSaved(t *testing.T) {
	s, options := newDefaultSizeScript(t), newAgentOptions()
	s.writeToAll()
	restored := s.servers[:10]
	takeSnapshots(restored...)
	s.restartAllServers() // The later positions hide no write, so the checker has no complaint.
	watcher := s.startAgent(options)
	s.runFor(2 * publicationTime)
	watcher.stop()
	restoreSnapshots(restored...)
	unaware := s.startAgent(newAgentOptions())
	s.waitUntil("all servers are active", s.areAllServersActive)
	unaware.stop()

	for _, isSaved := range []bool{false, true} {
		reported := s.startReportingAgent(options, isSaved)
		s.runFor(publicationTime)
		s.require(len(reported) >= len(restored)-1, "the agent has reported %v, expected at least all but one", reported)
		s.agents[len(s.agents)-1].stop()
	}
	reported := s.startReportingAgent(options, true)
	s.requireNever("an agent repeats the finding", func() bool { return len(reported) > 0 })
}

func TestOldDisksThatAreMaskedInTurnAreNotReported(t *testing.T) {
	s := newDefaultSizeScript(t)
	takeSnapshots(s.holders...)
	first, second := s.startReportingAgent(newAgentOptions(), true), s.startReportingAgent(newAgentOptions(), true)
	latest := s.writeToAll()
	for _, holder := range s.holders {
		holder.restoreLastSnapshot()
		s.requireRecovery(latest)
	}
	s.runFor(publicationTime)
	s.require(len(first)+len(second) == 0, "the agents have reported %v and %v", first, second)
}

func TestOldDisksThatARecoveryHasActivatedAreNotReported(t *testing.T) {
	s, options := newDefaultSizeScript(t), newAgentOptions()
	s.restoreAfterAWrite(options, s.servers[:10]...)
	s.forgetLostWrites()
	s.recoverWithoutResuming()
	s.resumePartitions()
	reported := s.startReportingAgent(options, true)
	s.requireNever("the agent reports old disks", func() bool { return len(reported) > 0 })
}

// Each agent polls another old disk first, and gives it a new ID.
func TestOldDisksThatTwoAgentsFindInAnotherOrderAreReported(t *testing.T) {
	s, options := newDefaultSizeScript(t), []agent.Options{newAgentOptions(), newAgentOptions()}
	s.writeToAll()
	restored := s.servers[:10]
	takeSnapshots(restored...)
	s.restartAllServers()
	for index := range options { // Each file has a later position of only two disks, which hides no write.
		watcher := s.startAgent(options[index])
		s.runFor(2 * publicationTime)
		watcher.stop()
		maps.DeleteFunc(options[index].Positions.(positionTable), func(id string, _ positions.Entry) bool {
			return id != restored[0].ID && id != restored[1].ID
		})
	}
	restoreSnapshots(restored...)
	unaware := s.startAgent(newAgentOptions())
	s.waitUntil("all servers are active", s.areAllServersActive)
	unaware.stop()

	var reports []map[string]bool
	for index := range options {
		reports = append(reports, s.startReportingAgent(options[index], true))
		agentHost := s.agents[len(s.agents)-1]
		s.addRule(holdMessage, func(m message) bool {
			return m.host == agentHost && m.server == restored[index] && m.request.Kind == wire.KindStatus
		})
	}
	s.runFor(1500 * time.Millisecond)
	s.removeAllRules()
	s.runFor(2 * publicationTime)
	s.require(len(reports[0]) == 2 || len(reports[1]) == 2, "the agents have reported %v, expected two servers", reports)
}
