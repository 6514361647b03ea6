package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

// 0.6 regressions-2: the survivors have promised the write's ballot, and lose that promise when they restart.
func TestRecoveryLeavesARecordWithPromisedWritesUndecided(t *testing.T) {
	knownbug.ExpectFailure(t, "regressions-2", "a server answers with the overwritten value", func(t *testing.T) {
		s := newDefaultSizeScript(t)
		overwritten, restored := s.writeToAll(), s.servers[9]
		takeSnapshots(restored)
		s.dropStores(s.lagging...)
		s.addClient().newConditionalCall(s.record, &overwritten).start(0)
		s.runFor(2 * maintenancePeriod)
		s.removeAllRules()
		wipeDisks(s.servers[2:9]...)
		restored.restoreLastSnapshot()
		s.restartAllServers()
		s.forgetLostWrites()
		s.recoverWithoutResuming()
		s.resumePartitions()
		s.requireNever("a server answers with the overwritten value", s.isServing(s.servers[:10]...))
	})
}
