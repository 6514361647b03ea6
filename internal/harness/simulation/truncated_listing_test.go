package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// A listing marks a record as incomplete if it omits some of its pending versions.
func TestServerWithATruncatedListingCatchesUpAfterARecovery(t *testing.T) {
	s := newDefaultSizeScript(t)
	wipeDisks(s.servers[:10]...)
	s.requireSuccess(s.startRecover(0))
	latest, target := s.writeToAll(), s.servers[0]
	for counter := range uint64(3) {
		s.storeDirectly(s.record, 2+counter, 0, target)
	}
	s.maxPendingCount = 2
	target.crash(false)
	target.start()
	s.startDefaultAgent()
	s.requireRecovery(latest)
	s.require(countPending(s.record, target) > 0, "the catch-up has emptied a complete partition")
}

func TestIncompleteRecordOfAnActivePartitionLosesItsUnconfirmedVersion(t *testing.T) {
	s := newDefaultSizeScript(t)
	wipeDisks(s.servers[:10]...)
	s.requireSuccess(s.startRecover(0))
	latest, target := s.writeToAll(), s.servers[0]
	s.storeDirectly(s.record, 2, 0, target)
	bootID := target.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.BootID
	target.callDirectly(pki.RoleAdmin, wire.Request{Kind: wire.KindActivate, Control: &wire.ControlRequest{BootID: bootID, Undecided: []wire.RecordID{s.record.id}}})
	s.require(target.isUndecided(s.record), "the record is not undecided")
	s.startDefaultAgent()
	s.requireRecovery(latest)
	s.require(countPending(s.record, target) == 0, "an active server holds a version that a recovery may have dropped")
}
