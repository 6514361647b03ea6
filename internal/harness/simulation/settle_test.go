package simulation

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// storeDirectly leaves a write of r with counter pending on exactly the given servers.
func (s *script) storeDirectly(r *record, counter uint64, valueBytes int, to ...*server) wire.Version {
	value := s.createValue(r, valueBytes)
	version := wire.Version{Counter: counter, UnixNano: 1, Digest: sha256.Sum256(value)}
	version = s.placeInSharedBallot(r.id, version)
	r.addBlindWrite(version, value)
	for _, server := range to {
		server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStore, Record: r.id, Version: version, Value: value})
		s.require(server.replica.Sync(s.now) == nil, "%s cannot store %v", server.ID, version)
	}
	return version
}

func wipeDisks(servers ...*server) {
	for _, server := range servers {
		diskLosses["empty"](server)
	}
}

// restartWithoutTwoServers restarts the cluster while the servers in s.liars stay silent, and waits until r is undecided.
func (s *script) restartWithoutTwoServers(r *record) {
	s.t.Helper()
	s.interruptLink(refuseMessage, link{to: s.liars})
	s.restartAllServers()
	s.startDefaultAgent()
	s.waitUntil("the record is undecided", func() bool { return s.lagging[0].isUndecided(r) })
}

// newUndecidedScript leaves an interrupted write on two of the seven servers that answer.
func newUndecidedScript(t *testing.T) *script {
	s := newScript(t)
	s.writeToAll()
	s.writePartially(s.holders[:2]...)
	s.restartWithoutTwoServers(s.record)
	return s
}

func (s *script) waitForCommand(c *command) error {
	s.t.Helper()
	s.require(s.runUntil(3*observationTime, func() bool { return c.isDone }), "timeout until the command ends")
	return c.err
}

func (s *script) requireSuccess(c *command) {
	s.t.Helper()
	err := s.waitForCommand(c)
	s.require(err == nil, "the command failed: %v", err)
}

func (s *script) getLastWrite() wire.Version { return s.record.writes[len(s.record.writes)-1].version }

func TestRejectedVersionNeverReplacesTheChoice(t *testing.T) {
	for name, c := range map[string]struct {
		reportedCounter, unreportedCounter uint64
		wipedCount                         int
	}{
		"reported":                          {reportedCounter: 1 << 30, unreportedCounter: 2},
		"only on silent servers":            {reportedCounter: 2, unreportedCounter: 1000},
		"raised by a liar in an old settle": {reportedCounter: 1 << 33, unreportedCounter: 2},
		"hidden by lost disks":              {reportedCounter: 2, unreportedCounter: 1 << 40, wipedCount: 3},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.writeToAll()
			reported := s.storeDirectly(s.record, c.reportedCounter, 0, slices.Concat(s.holders[:2], s.liars)...)
			unreported := s.storeDirectly(s.record, c.unreportedCounter, 0, s.liars...)
			s.restartWithoutTwoServers(s.record)
			wipeDisks(s.holders[2:][:c.wipedCount]...)
			s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
			choice := s.getLastWrite()
			s.require(reported.Less(choice) && unreported.Less(choice), "the choice has version %v, expected more than %v and %v", choice, reported, unreported)
			s.requireRecovery(choice)
			s.requireRead(s.write())
		})
	}
}

// A breached workstation can raise a counter above that of every generation.
func TestChoiceExceedsSilentWritesAboveTheGenerationsCounter(t *testing.T) {
	const raisedCounter = 1 << 63
	s := newScript(t)
	s.storeDirectly(s.record, raisedCounter, 0, s.servers[:9]...)
	s.storeDirectly(s.record, raisedCounter+1, 0, slices.Concat(s.holders[:2], s.liars)...)
	unreported := s.storeDirectly(s.record, raisedCounter+1000, 0, s.liars...)
	s.restartWithoutTwoServers(s.record)
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	choice := s.getLastWrite()
	s.require(unreported.Less(choice), "the choice has version %v, expected more than %v", choice, unreported)
	s.requireRecovery(choice)
}

func TestSettleActivatesNoServerWithoutAWriteQuorum(t *testing.T) {
	s := newUndecidedScript(t)
	settle := s.startSettle(chooseLowest, s.record.id)
	s.interruptLink(refuseMessage, link{from: settle.host, to: s.holders, kinds: []wire.Kind{wire.KindStore}})
	s.require(s.waitForCommand(settle) != nil, "settle succeeded with two acknowledgements")
	s.require(s.lagging[0].isUndecided(s.record), "a server that holds only the unstable choice is active")
}

func TestSettleCountsNoConfirmationFromBeforeALostDisk(t *testing.T) {
	newUndecidedScript(t).loseDiskDuringSettle(0)
}

func TestSettleWithAStoppedClockCountsNoLostCopy(t *testing.T) {
	s := newUndecidedScript(t)
	// An agent would complete the write during the pause.
	s.addRule(refuseMessage, func(m message) bool {
		return m.host.role == pki.RoleRepair && matchesKind(m.request.Kind, wire.KindStore)
	})
	s.loseDiskDuringSettle(2 * quorum.AckWindow)
}

func (s *script) loseDiskDuringSettle(stoppedTime time.Duration) {
	settle := s.startSettle(chooseLowest, s.record.id)
	delay := s.addRule(holdMessage, func(m message) bool {
		return m.host == settle.host && m.server == s.holders[0] && m.request.Kind == wire.KindList && m.request.Control.Limit == 1
	})
	s.waitUntil("settle confirms its write", func() bool { return len(delay.held) > 0 })
	s.runFor(quorum.AckWindow / 10)
	settle.host.pause(stoppedTime, true)
	wipeDisks(s.holders[1])
	s.runFor(quorum.AckWindow)
	s.removeRule(delay)
	s.require(s.waitForCommand(settle) != nil, "settle succeeded with an expired confirmation")
}

func TestSettleCountsNoServerThatRestartedMeanwhile(t *testing.T) {
	s := newUndecidedScript(t)
	s.agents[0].stop() // Its own read would complete the choice, and rightly activate the record.
	err := s.waitForCommand(s.startSettle(func(dispute recovery.Dispute) []byte {
		wipeDisks(s.holders[2]) // It may now have an older map than the rest of the cluster.
		installMap(s.adminStore.Map(), s.holders[2])
		return chooseLowest(dispute)
	}, s.record.id))
	s.require(err != nil && s.lagging[0].isUndecided(s.record), "settle counted the acknowledgement of a server that had restarted")
}

func TestSettleIgnoresAnExhaustedCounter(t *testing.T) {
	s := newUndecidedScript(t)
	s.interceptMessage = func(m message) {
		if m.host.role == pki.RoleAdmin && m.server == s.holders[0] && m.reply != nil && m.reply.Kind == wire.KindList {
			entry := &m.reply.Control.Entries[0]
			entry.Pending = append(entry.Pending, forgeWrite(s.record.id, math.MaxUint64-1, nil).version)
		}
	}
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.requireRead(s.write())
}

func TestSettleShowsAForgeryAndStoresOnlyTheChoice(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	s.writePartially(s.holders[:2]...)
	s.adversary.behaviors, s.liars = []byzantine.Behavior{byzantine.Forge}, s.liars[:1]
	s.startLying(useBehavior, useBehavior)
	wipeDisks(s.holders[2:4]...)
	s.restartAllServers()
	s.startDefaultAgent()
	s.waitUntil("the record is undecided", func() bool { return s.lagging[0].isUndecided(s.record) })
	var candidates []recovery.StoredCandidate
	s.requireSuccess(s.startSettle(func(dispute recovery.Dispute) []byte {
		candidates = dispute.Candidates
		return chooseLowest(dispute)
	}, s.record.id))
	s.require(len(candidates) == 3 && slices.Equal(candidates[0].HolderIDs, []string{s.liars[0].ID}), "candidates are %+v, expected the forgery and two writes", candidates)
	for _, candidate := range candidates {
		s.require(candidate.IsVouched == (candidate.Version == v1), "candidate is %+v, expected only %v to be vouched", candidate, v1)
	}
	s.requireRecovery(s.record.writes[2].version)
}

func TestSettleOffersNoVersionBelowAVouchedOne(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	acknowledged := s.writeToExactQuorum()
	s.writePartially(s.holders[:2]...)
	s.restartWithoutTwoServers(s.record)
	s.agents[0].stop()
	s.removeAllRules()
	s.interruptLink(refuseMessage, link{to: s.liars})
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.requireValue(acknowledged)
}

func TestSettleLeavesADecidedRecordAlone(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	s.writePartially(s.holders[0])
	s.adversary.feignsRecovery = true
	s.startLying(inventState, inventState)
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.require(s.counts[CountSettled] == 0, "settle replaced %v, which a vote decides", v1)
}

func TestSettleReportsNoVersionBeforeItIsStable(t *testing.T) {
	s := newScript(t)
	stable := s.writeToAll()
	s.writePartially(s.holders[:3]...)
	// The read excludes the partial write, the listings vouch for it, and no further server stores it.
	settle := s.startSettle(chooseLowest, s.record.id)
	s.interruptLink(refuseMessage, link{from: settle.host, to: s.holders[:3], kinds: []wire.Kind{wire.KindRead}})
	s.interruptLink(refuseMessage, link{from: settle.host, kinds: []wire.Kind{wire.KindStore}})
	err := s.waitForCommand(settle)
	s.require(s.record.floor.ETag() == stable.ETag() && s.counts[CountSettled] == 0, "settle reported %v or asked for a choice", s.record.floor)
	// Settle leaves the partial write to its writer, and reports the stable version.
	s.require(err == nil, "settle returned %v", err)
}

// holdStores delays the Stores that c sends for id.
func (s *script) holdStores(c *command, id wire.RecordID) *linkRule {
	s.t.Helper()
	delay := s.addRule(holdMessage, func(m message) bool {
		return m.host == c.host && m.reply == nil && m.request.Kind == wire.KindStore && m.request.Record == id
	})
	s.require(
		s.runUntil(3*observationTime, func() bool { return len(delay.held) > 0 }),
		"timeout until settle stores %s",
		id,
	)
	return delay
}

// requireValue requires that the record has the value of expected, which settle may have stored again behind a prefix.
func (s *script) requireValue(expected wire.Version) {
	s.t.Helper()
	actual := s.waitForResult(s.addClient().newRead(s.record, register.ReadOptions{}).startRecorded(0))
	actualValue, _ := s.record.findValue(actual)
	expectedValue, _ := s.record.findValue(expected)
	s.require(
		bytes.HasSuffix(actualValue, expectedValue),
		"the record has version %v, expected the value of %v",
		actual,
		expected,
	)
}

// A server on which the choice is only pending would exclude the lower versions that it has lost.
// 0.6 listed-48: settle installs its choice, so that must hold even if no Commit ever arrives.
func TestSettleWaitsForACommitThatItsFetchOvertakes(t *testing.T) {
	for _, isCommitLost := range []bool{false, true} {
		s := newUndecidedScript(t)
		s.agents[0].stop()
		delay := s.interruptLink(holdMessage, link{kinds: []wire.Kind{wire.KindCommit}})
		undecided := slices.DeleteFunc(slices.Clone(s.servers), func(member *server) bool {
			return !member.isRunning() || !member.isUndecided(s.record)
		})
		s.require(len(undecided) > 0, "no server is undecided before settle, expected at least one")
		s.requireSuccess(s.startSettle(func(dispute recovery.Dispute) []byte {
			if !isCommitLost {
				s.schedule(100*time.Millisecond, func() { s.removeRule(delay) })
			}
			return chooseLowest(dispute)
		}, s.record.id))
		choice := s.getLastWrite().ETag()
		for _, member := range undecided {
			state, _ := member.readState(s.record.id, pki.RoleAdmin)
			s.require(!member.isUndecided(s.record) && state.committed.ETag() == choice,
				"%s has committed %v, expected the choice %v", member.ID, state.committed, choice)
		}
	}
}
