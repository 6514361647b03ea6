package simulation

import (
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// The liar delays each reply by almost the timeout of a request, and withholds its listing in the second pass of each run.
// The first runs also ask for a repair agent, because every survivor has restarted.
func TestRecoveryFinishesInTwoMinutesDespiteOneSlowLiar(t *testing.T) {
	s := newScriptWithTopology(t, topology{faults: 1, groupSize: 6, serverCount: 6, partitionCount: 1})
	s.liars = s.servers[:1]
	s.writeToAll()
	s.restartAllServers()
	wipeDisks(s.servers[4:6]...)
	s.addRule(dropMessage, func(m message) bool {
		isSecondPass := m.request.Map.Epoch == s.adminStore.Map().Recovery.RecoveredEpoch
		return m.server == s.liars[0] && m.request.Kind == wire.KindList && isSecondPass
	})
	s.delayReplies(2900*time.Millisecond, func(m message) bool { return m.server == s.liars[0] })
	startedAt, c := s.now, s.startRecover(0)
	s.require(s.runUntil(10*time.Minute, func() bool { return c.isDone }) && c.err == nil, "the recovery did not succeed: %v", c.err)
	s.require(s.now-startedAt <= 2*progressTimeout, "the recovery took %v, expected at most %v", s.now-startedAt, 2*progressTimeout)
}

// newWithheldForgeryScript has a record that no client has written. A liar lists a forgery of it but withholds the value, and another member is silent.
func newWithheldForgeryScript(t *testing.T) *script {
	s := newScriptWithTopology(t, topology{faults: 1, groupSize: 7, serverCount: 7, partitionCount: 1})
	s.liars = s.servers[:1]
	s.holders = s.servers[1:6]
	s.lagging = nil
	s.interruptLink(refuseMessage, link{to: s.servers[6:7]})
	liar, forged := s.liars[0], forgeWrite(s.record.id, 1, nil)
	liar.isByzantine = true
	liar.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStore, Record: s.record.id, Version: s.placeInSharedBallot(s.record.id, forged.version), Value: forged.value})
	s.require(liar.replica.Sync(s.now) == nil, "the liar cannot store its forgery")
	wipeDisks(s.holders[:1]...)
	s.restartAllServers()
	s.startDefaultAgent()
	s.waitUntil("the record is undecided", func() bool { return s.holders[4].isUndecided(s.record) })
	s.interruptLink(dropMessage, link{to: s.liars, kinds: []wire.Kind{wire.KindFetch}})
	return s
}

// The silent member may hold a client's write, so the ID alone must not end the record. The user of the failing read knows the key.
func TestSettleAsksForTheKeyAtOnceBesideASilentMember(t *testing.T) {
	s := newWithheldForgeryScript(t)
	startedAt, read := s.now, s.startRead(s.addClient())
	var lastListedAt time.Duration
	s.addRule(dropMessage, func(m message) bool {
		if m.host.role == pki.RoleAdmin && m.request.Kind == wire.KindList {
			lastListedAt = s.now
		}
		return false
	})
	err := s.waitForCommand(s.startSettle(chooseDeletion, s.record.id))
	s.require(errors.Is(err, recovery.ErrUnidentified), "settle returned %v, expected %v", err, recovery.ErrUnidentified)
	s.require(lastListedAt-startedAt < quorum.EvidenceWindow+5*time.Second, "settle listed until %v after its start, so it has waited before its refusal", lastListedAt-startedAt)
	s.require(s.holders[4].isUndecided(s.record), "the record is active without a proof of its key")

	s.requireSuccess(s.startSettleWithKeys(chooseDeletion, nil, []wire.RecordID{s.record.id}))
	s.waitForResult(read)
	s.require(s.now-startedAt <= progressTimeout, "the read took %v, expected at most %v", s.now-startedAt, progressTimeout)
}

func TestSettleOutlastsTheEpochOfAnotherCommand(t *testing.T) {
	s := newWithheldForgeryScript(t)
	settle := s.startSettleWithKeys(chooseDeletion, nil, []wire.RecordID{s.record.id})
	s.runFor(time.Second)
	s.requireSuccess(s.startCommand(func(admin *host) error {
		return membership.NewPublisher(admin, signingKey)(func(*cluster.Map) error { return nil })
	}))
	s.requireSuccess(settle)
	s.require(!s.holders[4].isUndecided(s.record), "the record is still undecided")
}
