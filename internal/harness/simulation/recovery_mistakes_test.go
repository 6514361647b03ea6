package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/protocol/wire"
)

// In these scripts settle or recover runs at a bad time, and must do no harm.

func TestSettleCompletesNoFailedWriteThatAnEditHasPassed(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	s.extendChain(2)
	edit := s.record.floor
	s.storeDirectly(s.record, 2, 0, s.holders[:3]...)
	s.interruptLink(refuseMessage, link{to: s.holders[:3], kinds: []wire.Kind{wire.KindRead}})
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.requireRead(edit)
}

func TestOriginalDisksCountAfterAnInterruptedRecover(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	takeSnapshots(s.servers[:9]...)
	wipeDisks(s.servers[:9]...)
	first := s.startCommand(func(admin *host) error {
		options := newRecoverOptions(0)
		options.AllowsMissingRecords = true
		_, err := admin.runRecover(options)
		return err
	})
	s.runFor(8 * time.Second)
	first.host.stop()
	restoreSnapshots(s.servers[:9]...)
	s.requireVerdict(recovery.RecoverOptions{AllowsMissingRecords: true}, recovery.VerdictMayBeStale, v1)
	s.requireRead(v1)
}

func TestServerWithoutManifestsReturnsAfterARecovery(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	wipeDisks(s.holders...)
	s.requireSuccess(s.startRecover(0))
	damaged := s.lagging[0]
	s.removeManifests(damaged)
	s.require(damaged.hasMissedRecovery(), "the server has kept its map")
	s.startDefaultAgent()
	s.requireRecovery(v1)
}

func TestSettleSignsNoMapThatFullDisksCannotStore(t *testing.T) {
	s := newUndecidedScript(t)
	for _, server := range s.holders {
		server.hasDiskFault = true
		server.disk.SetAvailableBytes(0)
		server.scheduleMaintenance(0)
	}
	s.runFor(2 * time.Second)
	err := s.waitForCommand(s.startSettle(chooseLowest, s.record.id))
	s.require(err != nil && s.adminStore.Map().Epoch == s.initialMap.Epoch, "settle returned %v, expected an error and no new epoch", err)
}

func TestRecoverTakesNoOldDisksForProof(t *testing.T) {
	s := newDefaultSizeScript(t)
	v1 := s.writeToAll()
	takeSnapshots(s.servers[:8]...)
	s.writeToAll()
	restoreSnapshots(s.servers[:8]...)
	s.requireVerdict(recovery.RecoverOptions{AllowsMissingRecords: true}, recovery.VerdictUndecided, v1)
}
