package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// The replies arrive after the grace period of a map exchange, and within the timeout of a request.
func TestRecoverWaitsForASlowServerThatIsNotIgnored(t *testing.T) {
	for name, delayedCount := range map[string]int{"the first reply": 1, "every reply": 1000} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			v1 := s.writeToAll()
			wipeDisks(s.holders...)
			s.delayReplies(2500*time.Millisecond, func(m message) bool {
				if m.server == s.lagging[0] {
					delayedCount--
				}
				return m.server == s.lagging[0] && delayedCount >= 0
			})
			s.requireVerdict(recovery.RecoverOptions{}, recovery.VerdictMayBeStale, v1)
			s.startDefaultAgent()
			s.requireRecovery(v1)
		})
	}
}

// Three liars answer after 0.95 s. Each withholds its listing in the second pass of two runs, after which the administrator ignores it.
func TestRecoveryFinishesInTwoMinutesDespiteLiarsThatTakeTurns(t *testing.T) {
	knownbug.ExpectFailure(t, "simulator-31", "the recovery took .* expected at most", func(t *testing.T) {
		s := newScriptWithTopology(t, topology{faults: 3, groupSize: 14, serverCount: 14, partitionCount: 1})
		s.liars = s.servers[:3]
		s.writeToAll()
		wipeDisks(s.servers[6:14]...)
		s.addRule(dropMessage, func(m message) bool {
			index := slices.IndexFunc(s.liars, func(liar *server) bool { return !liar.wasIgnored })
			recoveredEpoch := s.adminStore.Map().Recovery.RecoveredEpoch
			return m.request.Kind == wire.KindList && index >= 0 && m.server == s.liars[index] && m.request.Map.Epoch == recoveredEpoch
		})
		s.delayReplies(950*time.Millisecond, func(m message) bool { return slices.Contains(s.liars, m.server) })
		startedAt, c := s.now, s.startRecover(0)
		s.require(s.runUntil(10*time.Minute, func() bool { return c.isDone }) && c.err == nil, "the recovery did not succeed: %v", c.err)
		s.require(s.now-startedAt <= 2*progressTimeout, "the recovery took %v, expected at most %v", s.now-startedAt, 2*progressTimeout)
	})
}
