package simulation

import (
	"errors"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// getRelatedID returns the record's ID for mask 0, its auxiliary registers' for 1 to 8, and unused IDs for 9 to 15.
func (s *script) getRelatedID(mask byte) wire.RecordID {
	id := s.record.id
	id[len(id)-1] ^= mask
	return id
}

// forgeUndecidedIDs has the liars hold a forgery under each of ids, and answer truthfully.
// With three lost disks and a restart, that leaves ids undecided.
func (s *script) forgeUndecidedIDs(ballot wire.Ballot, ids ...wire.RecordID) {
	s.t.Helper()
	s.runFor(2 * maintenancePeriod)
	for _, liar := range s.liars {
		liar.isByzantine = true
		for _, id := range ids {
			forged := forgeWrite(id, 1, nil)
			if ballot != (wire.Ballot{}) {
				forged.version.Sequence, forged.version.Ballot = 1, ballot
			}
			liar.callDirectly(
				pki.RoleRepair,
				wire.Request{Kind: wire.KindStore, Record: id, Version: s.placeInSharedBallot(id, forged.version), Value: forged.value},
			)
		}
		s.require(liar.replica.Sync(s.now) == nil, "%s cannot store its forgeries", liar.ID)
	}
	wipeDisks(s.holders[:3]...)
	s.restartAllServers()
	s.startDefaultAgent()
	s.waitUntil("the forged IDs are undecided", func() bool {
		return !slices.ContainsFunc(slices.Concat(s.lagging, s.holders), func(server *server) bool {
			return len(server.replica.Status().Undecided) != len(ids)
		})
	})
}

func chooseDeletion(recovery.Dispute) []byte { return nil }

// requireEveryPair completes a conditional write on each pair of auxiliary registers.
func (s *script) requireEveryPair() {
	s.t.Helper()
	for range 4 {
		s.extendChain(1)
		s.write()
	}
}

func TestSettleOfAForgeryLeavesTheRecordAlone(t *testing.T) {
	for name, c := range map[string]struct {
		updateCount int
		masks       []byte // the first is settled
	}{
		"a promise register of an absent record":   {masks: []byte{3}},
		"an accepted register of an absent record": {masks: []byte{4}},
		"unused IDs beside a record":               {updateCount: 1, masks: []byte{11, 12}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDefaultSizeScript(t)
			s.extendChain(c.updateCount)
			var ids []wire.RecordID
			for _, mask := range c.masks {
				ids = append(ids, s.getRelatedID(mask))
			}
			s.forgeUndecidedIDs(wire.Ballot{}, ids...)
			expected := s.record.floor
			s.requireSuccess(s.startSettle(chooseDeletion, ids[0]))
			s.require(s.counts[CountSettled]+s.counts[CountFences] == 0, "settle stored a version, expected none")
			s.requireRecovery(expected)
			s.requireEveryPair()
		})
	}
}

func TestSettleNeedsTheKeyUnlessEveryVersionIsForged(t *testing.T) {
	for name, c := range map[string]struct {
		ballot      wire.Ballot
		silentCount int
	}{
		"a ballot that names another record": {ballot: wire.Ballot{0: 1, 15: 1}},
		"a silent member":                    {silentCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDefaultSizeScript(t)
			promise := s.getRelatedID(3)
			s.forgeUndecidedIDs(c.ballot, promise)
			s.addRule(
				refuseMessage,
				func(m message) bool { return slices.Contains(s.lagging[:c.silentCount], m.server) },
			)
			err := s.waitForCommand(s.startSettle(chooseDeletion, promise))
			s.require(
				errors.Is(err, recovery.ErrUnidentified),
				"settle returned %v, expected %v",
				err,
				recovery.ErrUnidentified,
			)
			s.requireSuccess(s.startSettleWithKeys(chooseDeletion, nil, []wire.RecordID{s.record.id}))
			s.requireEveryPair()
		})
	}
}

// damagePromiseRegister stores a deletion on the register, as release 0.2.0 did when it took that for a record.
func (s *script) damagePromiseRegister() {
	const counter = 1 << 20
	promise := s.record.getRegister(s.getRelatedID(3))
	deletion := forgeWrite(promise.id, counter, nil)
	s.storeVersion(promise, register.StoreOptions{Version: deletion.version, Value: deletion.value})
}

func TestSettleFindsTheRecordBesideADamagedRegister(t *testing.T) {
	s := newScript(t)
	s.damagePromiseRegister()
	interrupted := s.writePartially(s.holders[:2]...)
	s.restartWithoutTwoServers(s.record)
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.requireValue(interrupted)
	s.requireEveryPair()
}

func TestSettleReopensTheSlotsOfADamagedRegister(t *testing.T) {
	s := newScript(t)
	s.damagePromiseRegister()
	expected := s.writeToAll()
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.requireValue(expected)
	s.requireEveryPair()
}
