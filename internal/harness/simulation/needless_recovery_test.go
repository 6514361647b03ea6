package simulation

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/harness/byzantine"
)

// KB30, 0.6 listed-47. Three servers restart with their disks, so enough sources remain to exclude the forgery.
func TestLiarsDisputeNoRecordInANeedlessRecovery(t *testing.T) {
	s := newScript(t)
	latest := s.writeToAll()
	s.adversary.behaviors = []byzantine.Behavior{byzantine.Forge}
	s.startLying(useBehavior, useBehavior)
	for _, holder := range s.holders[:3] {
		holder.crash(true)
		holder.start()
	}
	reported, err := s.runRecover(recovery.RecoverOptions{})
	s.require(reported.Verdict != recovery.VerdictUndecided, "recover has left the record undecided, error %v", err)
	s.require(errors.Is(err, recovery.ErrUncheckedSurvivors), "recover returned %v, expected %v", err, recovery.ErrUncheckedSurvivors)
	s.startDefaultAgent()
	s.waitUntil("the restarted servers answer clients", s.isServing(s.holders[:3]...))
	s.requireRead(latest)
}
