package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/repair/agent"
)

func TestUndecidableRecordsDoNotDelayTheirPartition(t *testing.T) {
	s := newScript(t)
	version := s.writeToAll()
	s.addInterruptedWrites(200)
	outage := s.interruptLink(dropMessage, link{to: s.liars})
	s.restartAllServers()
	s.startDefaultAgent()
	s.requireRead(version)
	s.runFor(time.Minute)
	s.require(s.lagging[0].isUndecided(s.records[len(s.records)-1]), "a record was activated without a decision")

	// This catch-up has active sources, which abstain on the same records.
	s.lagging[0].crash(true)
	s.lagging[0].start()
	s.waitUntil("the restarted member is active", s.isServing(s.lagging[0]))
	s.removeRule(outage)
	s.requireRecovery(version)
}

func TestOldDisksWithUndecidedRecordsCatchUp(t *testing.T) {
	s, options := newDefaultSizeScript(t), agent.Options{Positions: positionTable{}}
	restored := s.holders[:2]
	for _, server := range restored {
		server.crash(false)
		server.start()
		server.activatePartition(0, s.records[1].id)
	}
	latest := s.restoreAfterAWrite(options, restored...)
	s.startAgent(options)
	s.requireRecovery(latest)
}
