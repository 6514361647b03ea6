package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/knownbug"
)

// 0.6 listed-47. Three servers restart with their disks, so enough sources remain to exclude the forgery.
func TestLiarsDisputeNoRecordInANeedlessRecovery(t *testing.T) {
	knownbug.ExpectFailure(t, "KB30", "recover has left the record undecided", func(t *testing.T) {
		s := newScript(t)
		s.writeToAll()
		s.adversary.behaviors = []byzantine.Behavior{byzantine.Forge}
		s.startLying(useBehavior, useBehavior)
		for _, holder := range s.holders[:3] {
			holder.crash(true)
			holder.start()
		}
		reported, err := s.runRecover(recovery.RecoverOptions{})
		s.require(reported.Verdict != recovery.VerdictUndecided, "recover has left the record undecided, error %v", err)
	})
}
