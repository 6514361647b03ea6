package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// The survivors have the loser's proposal and no trace of the winner, and no backup has the slot.
func TestLosingProposalIsLeftForSettle(t *testing.T) {
	s := newScript(t)
	base := s.write()
	s.runFor(time.Second)
	loser := s.newProposer(base).runUntilStep(stepAccept)
	oldDisk := s.holders[0]
	s.addRule(dropMessage, func(m message) bool {
		return conditional.IsProposal(m.request.Version) && m.server != oldDisk && !slices.Contains(s.lagging, m.server)
	})
	loser.resume(stepPublish)
	s.runFor(100 * time.Millisecond)
	var snapshot []wire.Request
	for _, r := range s.listRegisters() {
		for _, w := range r.writes {
			snapshot = append(snapshot, wire.Request{Kind: wire.KindStore, Record: r.id, Version: w.version, Value: w.value})
		}
	}
	s.removeAllRules()
	s.addRule(dropMessage, func(m message) bool { return slices.Contains(s.lagging, m.server) })
	loserRule := s.addRule(dropMessage, func(m message) bool { return m.host == loser.host })
	winner := s.newProposer(base).requireResult(nil)
	s.removeRule(loserRule)
	loser.requireResult(conditional.ErrConflict)
	s.runFor(unknownOutcomeLimit)

	wipeDisks(slices.Concat(s.holders, s.liars)...)
	installMap(s.initialMap, oldDisk)
	for _, request := range snapshot {
		oldDisk.callDirectly(pki.RoleRepair, request)
	}
	s.require(oldDisk.replica.Sync(s.now) == nil, "cannot sync the snapshot")
	s.removeAllRules()
	s.forgetLostWrites()
	previewedIDs, undecidedIDs := s.listUndecidedByRecover(true), s.listUndecidedByRecover(false)
	s.startDefaultAgent()
	s.runFor(unknownOutcomeLimit)
	actual := s.waitForResult(s.addClient().newRead(s.record, register.ReadOptions{}).start(0))
	s.require(actual == base || actual == winner, "the record has the loser's version %v, expected %v or %v", actual, base, winner)
	_, accepted := conditional.GetPairIDs(s.record.id, base)
	for _, ids := range [][]wire.RecordID{previewedIDs, undecidedIDs, s.listUndecidedByRecover(false)} {
		s.require(slices.Equal(ids, []wire.RecordID{accepted}), "recover reported %v as undecided, expected %v", ids, accepted)
	}
	s.runFor(unknownOutcomeLimit)
	s.requireRead(base)

	s.requireSuccess(s.startSettle(func(dispute recovery.Dispute) []byte {
		candidates := dispute.Candidates
		s.require(len(candidates) == 2 && candidates[0].IsVouched && candidates[1].Version == base,
			"settle offered %d candidates, expected the proposal and %v", len(candidates), base)
		return chooseLowest(dispute)
	}, accepted))
	s.extendChain(1)
}
