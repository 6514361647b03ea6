package simulation

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// In these scripts, the order of versions does not show whether a returned directory is older or newer than its group.

// settleWithVersion requires that settle offers expected, and chooses it.
func (s *script) settleWithVersion(expected wire.Version) {
	s.t.Helper()
	s.requireSuccess(s.startSettle(func(dispute recovery.Dispute) []byte {
		if index := slices.IndexFunc(dispute.Candidates, func(c recovery.StoredCandidate) bool { return c.Version == expected }); index >= 0 {
			return dispute.Candidates[index].Value
		}
		return nil
	}, s.record.id))
	s.requireValue(expected)
}

func TestDroppedPendingVersionReplacesNoLaterWrite(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	s.write()
	s.writeToAll()
	takeSnapshots(s.servers[:4]...)
	wipeDisks(s.servers[:10]...)
	s.removeAllRules()
	s.forgetLostWrites()
	s.recoverWithoutResuming()
	s.resumePartitions()
	latest := s.writeToAll()
	restoreSnapshots(s.servers[:4]...)
	s.removeManifests(s.servers[:4]...)
	// The first server is refilled while the other three still list the dropped version.
	delay := s.interruptLink(refuseMessage, link{to: s.servers[1:4], kinds: []wire.Kind{wire.KindRemove}})
	s.startDefaultAgent()
	s.waitUntil("the first server is active", s.isServing(s.servers[0]))
	s.require(countPending(s.record, s.servers[0]) == 0, "an active server holds a dropped version")
	s.removeRule(delay)
	s.runFor(2 * observationTime)
	s.requireRecovery(latest)
}

func TestLaterRecoveryPrefersNoDroppedVersionToASurvivingWrite(t *testing.T) {
	for _, survivorCount := range []int{1, 4} {
		s, _ := newDetachedDisksScript(t)
		s.recoverWithoutResuming()
		s.resumePartitions()
		latest := s.writeToAll()
		wipeDisks(s.servers[:10-survivorCount]...)
		restoreSnapshots(s.servers[:3]...)
		s.removeManifests(s.servers[:3]...)
		expectedCount := 1
		if survivorCount >= s.thresholds.Vouch {
			expectedCount = 0 // The surviving write has the higher term.
		}
		for range 2 {
			summary := s.recoverWithoutResuming()
			s.require(summary.UndecidedCount == expectedCount, "%d records are undecided, expected %d", summary.UndecidedCount, expectedCount)
		}
		s.resumePartitions()
		s.settleWithVersion(latest)
	}
}

func TestReturnedDisksDisputeAChoiceThatWasMadeWithoutThem(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	latest := s.writeToExactQuorum()
	s.runFor(2 * maintenancePeriod)
	takeSnapshots(s.holders[:5]...)
	wipeDisks(s.servers[2:10]...)
	s.removeAllRules()
	s.forgetLostWrites()
	s.recoverWithoutResuming()
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	restoreSnapshots(s.holders[:5]...)
	s.startDefaultAgent()
	s.runFor(observationTime)
	summary := s.recoverWithoutResuming()
	s.require(summary.UndecidedCount == 1, "%d records are undecided, expected 1", summary.UndecidedCount)
	s.resumePartitions()
	s.settleWithVersion(latest)
}

func TestRestoreWaitsForReturnedDisksButNotForEmptiedOnes(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	checkMembers := func() error {
		s.runFor(observationTime)
		return s.waitForCommand(s.startCommand(func(admin *host) error { return recovery.CheckReturnedDisks(admin) }))
	}
	s.recoverWithoutResuming()
	s.startDefaultAgent()
	restoreSnapshots(s.servers[:4]...)
	s.require(checkMembers() != nil, "a restore may end the suspension before recover has read the returned disks")
	s.recoverWithoutResuming()
	wipeDisks(s.servers[9])
	err := checkMembers()
	s.require(err == nil && s.areAllServersActive(), "the check returned %v, expected no error and a refilled server", err)
}

func TestMapFromBeforeARecoveryEndsNoSuspension(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	unrelated := s.initialMap
	for range 4 {
		next, err := cluster.SignMap(unrelated.NewSuccessor(unrelated.Servers, nil), signingKey)
		s.require(err == nil, "cannot sign a map: %v", err)
		unrelated = next
	}
	s.recoverWithoutResuming()
	installMap(unrelated, s.servers[:10]...)
	s.startDefaultAgent()
	s.requireNever("a server answers clients", s.isServing(s.servers[:10]...))
	s.requireSuccess(s.startRecover(0))
	s.requireRecovery(wire.Version{})
}

func TestRecoverRevivesNoDroppedVersionOfAnAbsentRecord(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	s.resumePartitions()
	restoreSnapshots(s.servers[:3]...)
	s.removeManifests(s.servers[:3]...)
	s.recoverWithoutResuming()
	s.requireRead(wire.Version{})
}

func TestRestartedGroupCopiesNoDroppedVersionToAnEmptyMember(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	s.resumePartitions()
	s.writeToAll()
	returned := s.servers[1:4]
	restoreSnapshots(returned...)
	s.removeManifests(returned...)
	wipeDisks(s.servers[0])
	s.restartAllServers()
	s.interruptLink(refuseMessage, link{to: s.servers[1:], kinds: []wire.Kind{wire.KindRemove, wire.KindActivate}})
	s.startDefaultAgent()
	s.waitUntil("the empty member is active", s.isServing(s.servers[0]))
	s.require(countPending(s.record, s.servers[0]) == 0, "an active server holds a dropped version")
}

// The incomplete member shows its dropped version as committed.
func TestDroppedVersionAndLiarsProveNoStability(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	s.resumePartitions()
	holders := s.servers[7:10]
	s.writePartially(holders...)
	restoreSnapshots(s.servers[0])
	s.removeManifests(s.servers[0])
	s.startLying(commitNewest, commitNewest)
	s.dropStores(s.servers[1], s.servers[4], s.servers[5], s.servers[6])
	stores := s.collectReplies(s.servers[0], wire.KindStore)
	removals := s.interruptLink(holdMessage, link{kinds: []wire.Kind{wire.KindRemove}})
	s.startDefaultAgent()
	s.requireNever("a catch-up's read has finished without a write quorum", func() bool { return len(removals.held) > 0 })
	s.require(len(*stores) > 0, "no write-back has reached the member")
}
