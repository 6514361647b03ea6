package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/admin/upgrade"
	"pickett.example/maskstore/internal/protocol/auxiliary"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func (s *script) deleteRegisters() {
	s.t.Helper()
	s.activateBallots()
	s.requireSuccess(s.startCommand(func(admin *host) error {
		_, err := upgrade.Finish(admin, signingKey, time.Time{})
		return err
	}))
}

func TestSettleOfAForgedRegisterAfterTheDeletionWritesNothing(t *testing.T) {
	s := newWriteScript(t, BallotsDuringFaults)
	s.deleteRegisters()
	edit, id := s.runUpdate(), s.getRelatedID(3)
	s.agents[0].stop()
	s.forgeUndecidedIDs(wire.Ballot{}, id)
	s.requireSuccess(s.startSettle(chooseDeletion, id))
	s.requireRecovery(edit)
}

func TestSettleOfAnUndecidedFrozenRegisterKeepsTheValue(t *testing.T) {
	s := newWriteScript(t, BallotsDuringFaults)
	s.activateBallots()
	edit, id := s.runUpdate(), s.getRelatedID(3)
	s.agents[0].stop()
	s.forgeUndecidedIDs(wire.Ballot{}, id)
	s.requireSuccess(s.startSettle(func(dispute recovery.Dispute) []byte {
		s.require(dispute.KeepsValue && dispute.Current.ETag() == edit, "settle offers %+v, expected to keep %v", dispute, edit)
		return chooseLowest(dispute)
	}, id))
	s.require(s.counts[CountFences] == 1, "settle wrote %d fences, expected 1", s.counts[CountFences])
	s.requireRecovery(s.runUpdate())
}

func TestDeletionOfARegisterProvesNoFalseCommit(t *testing.T) {
	layout := topology{faults: 2, groupSize: 9, serverCount: 9, partitionCount: 1}
	s := newScriptWithOptions(t, layout, Options{Ballots: BallotsDuringFaults})
	s.departing = s.servers[8]
	id := s.getRelatedID(3)
	version, value := auxiliary.NewFence(s.record.id, id, 1)
	s.record = s.record.getRegister(id)
	s.pauseBeforeAuditOfWrite(true, func() wire.Version {
		return s.storeVersion(s.record, register.StoreOptions{Version: version, Value: value})
	})
	s.deleteRegisters()
	s.removeAllRules()
	s.runFor(2 * observationTime) // The checker reports any accusation when the reader stops.
}
