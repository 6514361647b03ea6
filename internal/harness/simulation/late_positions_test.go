package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/repair/agent"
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
