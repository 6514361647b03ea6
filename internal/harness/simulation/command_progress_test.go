package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// In these scripts, an administrator's command meets a condition that is no fault of the servers that it needs.

// delayAdminReplies adds delay to each round trip of the administrator.
func (s *script) delayAdminReplies(delay time.Duration) {
	s.addRule(dropMessage, func(m message) bool {
		isDelayed := m.reply != nil && m.host.role == pki.RoleAdmin
		if isDelayed {
			s.schedule(delay, func() { s.scheduleDelivery(m) })
		}
		return isDelayed
	})
}

func TestSettleFinishesAtALongRoundTrip(t *testing.T) {
	s := newUndecidedScript(t)
	s.delayAdminReplies(2100 * time.Millisecond)
	settle := s.startSettle(chooseLowest, s.record.id)
	s.runUntil(3*time.Minute, func() bool { return settle.isDone })
	s.requireSuccess(settle)
	s.requireRead(s.getLastWrite())
}

func TestRecoverFinishesAtALongRoundTrip(t *testing.T) {
	s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: 8})
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	latest := s.writeToAll()
	s.removeAllRules()
	wipeDisks(s.servers[:6]...)
	s.delayAdminReplies(2100 * time.Millisecond)
	recovery := s.startCommand(func(admin *host) error {
		_, err := admin.runRecover(newRecoverOptions(0))
		return err
	})
	s.runUntil(3*time.Minute, func() bool { return recovery.isDone })
	s.requireSuccess(recovery)
	s.requireRead(latest)
}

func TestDisksThatRefuseOnlyNewDataBlockNoEpoch(t *testing.T) {
	s, stored := newFullDiskScript(t)
	wipeDisks(s.servers[4:10]...)
	s.recoverWithoutResuming()
	s.resumePartitions()
	s.requireRecovery(stored)
}

func TestChangeBlamesNoMemberThatRestartsOnce(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	s.joining.provision(false)
	change := s.startChange(s.getReplacedMembership())
	s.require(s.runUntil(changeTimeout, s.isServing(s.joining)), "the command has not caught up the new member")
	s.runFor(6 * time.Second) // Its second attempt has found nothing to do.
	s.joining.crash(false)
	s.joining.start()
	s.require(s.runUntil(changeTimeout, func() bool { return change.isDone }), "the change has not finished")
	s.require(change.faultyMembersErr == nil, "Apply returned %v", change.faultyMembersErr)
}
