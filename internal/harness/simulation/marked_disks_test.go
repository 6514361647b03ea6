package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/repair/agent"
)

func TestOldDisksThatMissedARecoveryKeepTheirCopies(t *testing.T) {
	s, options := newDefaultSizeScript(t), agent.Options{Positions: positionTable{}}
	agent, returned := s.startAgent(options), s.servers[:3]
	detached := s.writeToAll()
	s.runFor(2 * maintenancePeriod)
	takeSnapshots(returned...)
	wipeDisks(s.servers[:10]...)
	s.forgetLostWrites()
	s.recoverWithoutResuming()
	s.resumePartitions()
	s.runFor(2 * maintenancePeriod)
	restoreSnapshots(returned...)
	for range 2 { // The refusal must outlast a restart.
		s.runFor(observationTime)
		for _, server := range returned {
			state, _ := server.readState(s.record.id, pki.RoleRepair)
			s.require(server.hasMissedRecovery(), "%s has accepted the map", server.ID)
			s.require(state.committed == detached, "%s has %v, expected %v", server.ID, state.committed, detached)
		}
		agent.stop()
		restartWithReadErrors(returned, nil)
		agent = s.startAgent(options)
	}
}
