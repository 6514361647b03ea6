package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/admin/recovery"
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
	target.callDirectly(pki.RoleAdmin, *wire.NewCommandRequest(wire.MapID{}, &wire.MarkIncomplete{BootID: bootID, Records: []wire.RecordID{s.record.id}}))
	s.require(target.isUndecided(s.record), "the record is not undecided")
	s.startDefaultAgent()
	s.requireRecovery(latest)
	s.require(countPending(s.record, target) == 0, "an active server holds a version that a recovery may have dropped")
}

// newTruncatedListingScript leaves more pending versions on every server than a listing holds, and restarts servers[0].
func newTruncatedListingScript(t *testing.T) (s *script, highest wire.Version) {
	s = newScriptWithTopology(t, topology{faults: 1, groupSize: 6, serverCount: 6, partitionCount: 1})
	s.maxPendingCount = wire.PageSize + 1
	s.restartAllServers()
	agent := s.startDefaultAgent()
	s.waitUntil("all servers are active", s.areAllServersActive)
	agent.stop()
	s.writeToAll()
	for index := range s.maxPendingCount + 1 {
		highest = s.storeDirectly(s.record, uint64(2+index), 0, s.servers[:6]...)
	}
	s.servers[0].crash(false)
	s.servers[0].start()
	return s, highest
}

func TestRecoverCountsAnActiveMemberWithATruncatedListingAsASource(t *testing.T) {
	for _, hasForgery := range []bool{false, true} {
		s, highest := newTruncatedListingScript(t)
		if liar := s.servers[1]; hasForgery {
			forged := forgeWrite(s.record.id, 100, nil)
			s.makeByzantine(liar)
			liar.isLying = false
			liar.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStore, Record: s.record.id, Version: s.placeInSharedBallot(s.record.id, forged.version), Value: forged.value})
			s.require(liar.replica.Sync(s.now) == nil, "%s cannot store the forgery", liar.ID)
		}
		summary, err := s.runRecoverForSummary()
		if recoveredEpoch := s.adminStore.Map().Recovery.RecoveredEpoch; err != nil || summary.CurrentCount != 1 || recoveredEpoch != 0 {
			t.Fatalf("hasForgery=%t: recover returned %+v, %v with RecoveredEpoch %d; expected a current record and no suspension", hasForgery, summary, err, recoveredEpoch)
		}
		s.requireRead(highest)
	}
}

func TestRecoverCountsNoIncompleteRecordOfAnActivePartitionAsASource(t *testing.T) {
	s, highest := newTruncatedListingScript(t)
	for _, server := range s.servers[1:4] {
		bootID := server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.BootID
		server.callDirectly(pki.RoleAdmin, *wire.NewCommandRequest(wire.MapID{}, &wire.MarkIncomplete{BootID: bootID, Records: []wire.RecordID{s.record.id}}))
	}
	s.requireVerdict(recovery.RecoverOptions{IsDryRun: true}, recovery.VerdictMayBeStale, highest)
}
