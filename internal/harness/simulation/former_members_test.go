package simulation

import (
	"errors"
	"syscall"
	"testing"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/protocol/wire"
)

// newFormerMemberScript loses every disk during a membership change, and suspends the partition. Only the snapshot
// of s.departing has the write detached. hasLeft says whether that snapshot already has the map of the change.
func newFormerMemberScript(t *testing.T, hasLeft bool) (s *script, detached wire.Version) {
	s = newDefaultSizeScript(t)
	s.write()
	detached = s.writeToAll()
	s.runFor(2 * maintenancePeriod)
	if next := s.publishMap(s.getReplacedMembership()); hasLeft {
		installMap(next, s.servers[:11]...)
	}
	takeSnapshots(s.departing)
	wipeDisks(s.servers[:11]...)
	s.forgetLostWrites()
	s.recoverWithoutResuming()
	return s, detached
}

func (s *script) checkReturnedDisks() error {
	return s.waitForCommand(s.startCommand(func(admin *host) error { return recovery.CheckReturnedDisks(admin) }))
}

func runWithFormerMember(t *testing.T, test func(s *script, detached wire.Version)) {
	for name, hasLeft := range map[string]bool{"a disk from before the change": false, "a disk that has left the group": true} {
		t.Run(name, func(t *testing.T) { test(newFormerMemberScript(t, hasLeft)) })
	}
}

func TestFormerMembersReturnedDiskAwaitsARecovery(t *testing.T) {
	runWithFormerMember(t, func(s *script, detached wire.Version) {
		restoreSnapshots(s.departing)
		s.require(s.checkReturnedDisks() != nil, "a restore may end the suspension")
		summary := s.recoverWithoutResuming()
		s.require(summary.UndecidedCount == 1, "%d records are undecided, expected 1", summary.UndecidedCount)
		err := s.checkReturnedDisks()
		s.require(err == nil, "no restore can end the suspension after the recovery: %v", err)
		s.resumePartitions()
		s.settleWithVersion(detached)
	})
}

func TestFormerMembersReturnedDiskDisputesAHigherRestoredVersion(t *testing.T) {
	s, detached := newFormerMemberScript(t, true)
	s.storeAsRestore(detached.Counter + 1)
	restoreSnapshots(s.departing)
	for range 2 {
		summary := s.recoverWithoutResuming()
		s.require(summary.UndecidedCount == 1, "%d records are undecided, expected 1", summary.UndecidedCount)
	}
	s.resumePartitions()
	s.settleWithVersion(detached)
}

func TestSilentFormerMemberKeepsAPartitionSuspended(t *testing.T) {
	s, _ := newFormerMemberScript(t, true)
	s.interruptLink(refuseMessage, link{to: []*server{s.departing}})
	s.require(s.checkReturnedDisks() != nil, "a restore may end the suspension")
	_, err := s.runRecover(recovery.RecoverOptions{})
	s.require(err != nil && s.adminStore.Map().Recovery.IsPartitionSuspended(0), "recover returned %v, expected an error and a suspended partition", err)
	_, err = s.runRecover(recovery.RecoverOptions{IgnoredIDs: []string{s.departing.ID}})
	s.require(err == nil && !s.adminStore.Map().Recovery.IsPartitionSuspended(0), "recover returned %v, expected the end of the suspension", err)
}

func TestFormerMemberRefusesTheEndOfASuspensionThatItMissed(t *testing.T) {
	for name, returnsFirst := range map[string]bool{"before the end": true, "after the end": false} {
		t.Run(name, func(t *testing.T) {
			runWithFormerMember(t, func(s *script, _ wire.Version) {
				if returnsFirst {
					restoreSnapshots(s.departing)
					installMap(s.adminStore.Map(), s.departing)
					restartWithReadErrors([]*server{s.departing}, nil)
				}
				if s.resumePartitions(); !returnsFirst {
					restoreSnapshots(s.departing)
				}
				installMap(s.adminStore.Map(), s.departing)
				s.require(s.departing.replica.Map().Epoch < s.adminStore.Map().Epoch, "the former member has accepted the map, so the closing epoch deletes its copies")
			})
		})
	}
}

func TestFormerMembersUnreadableCopiesAwaitARecovery(t *testing.T) {
	runWithFormerMember(t, func(s *script, _ wire.Version) {
		restoreSnapshots(s.departing)
		restartWithReadErrors([]*server{s.departing}, syscall.EIO)
		s.require(s.checkReturnedDisks() != nil, "a restore may end the suspension")
		_, err := s.runRecover(recovery.RecoverOptions{})
		s.require(errors.Is(err, recovery.ErrReadErrors), "recover returned %v, expected ErrReadErrors", err)
	})
}

func TestSurvivingFormerMemberNeedsNoSecondRecovery(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	installMap(s.publishMap(s.getReplacedMembership()), s.servers[:11]...)
	restartWithReadErrors([]*server{s.departing}, nil)
	wipeDisks(s.servers[:6]...)
	s.recoverWithoutResuming()
	err := s.checkReturnedDisks()
	s.require(err == nil && s.adminStore.Map().Recovery.IsPartitionSuspended(0), "the check returned %v, expected nil and a suspended partition", err)
}

func TestReturnedDiskOfAnEarlierEpochsMemberAwaitsARecovery(t *testing.T) {
	s, detached, removed := newUnfinishedChangeScript(t)
	installMap(s.adminStore.Map(), removed...)
	takeSnapshots(removed[0])
	wipeDisks(append(s.getMembers(s.adminStore.Map(), s.record.id), removed...)...)
	s.forgetLostWrites()
	s.recoverWithoutResuming()
	restoreSnapshots(removed[0])
	s.require(s.checkReturnedDisks() != nil, "a restore may end the suspension")
	s.requireVerdict(recovery.RecoverOptions{}, recovery.VerdictUndecided, wire.Version{})
	s.settleWithVersion(detached)
}

// newReadFormerMemberScript suspends the partition with a restored version, after a recovery has read the lower one
// of s.departing, which then restarts.
func newReadFormerMemberScript(t *testing.T) *script {
	s := newDefaultSizeScript(t)
	lagging := s.writeToAll()
	installMap(s.publishMap(s.getReplacedMembership()), s.servers[:11]...)
	wipeDisks(s.servers[:6]...)
	s.recoverWithoutResuming()
	takeSnapshots(s.departing)
	s.storeAsRestore(lagging.Counter + 1)
	restoreSnapshots(s.departing) // A restore writes only to members.
	return s
}

func TestFormerMembersRestartDisputesNoRecord(t *testing.T) {
	s := newReadFormerMemberScript(t)
	err, summary := s.checkReturnedDisks(), s.recoverWithoutResuming()
	s.require(err == nil && summary.UndecidedCount == 0, "the check returned %v and %d records are undecided, expected nil and 0", err, summary.UndecidedCount)
}

func TestFormerMembersCopiesAreUnreadAfterItMissesARecovery(t *testing.T) {
	s := newReadFormerMemberScript(t)
	takeSnapshots(s.departing)
	wipeDisks(s.servers[:11]...)
	s.forgetLostWrites()
	s.recoverWithoutResuming()
	restoreSnapshots(s.departing)
	s.require(s.checkReturnedDisks() != nil, "a restore may end the suspension")
}

func TestFormerMembersDiscardedUnreadableCopiesAreUnreadAfterARestart(t *testing.T) {
	s, _ := newFormerMemberScript(t, true)
	restoreSnapshots(s.departing)
	restartWithReadErrors([]*server{s.departing}, syscall.EIO)
	s.requireSuccess(s.startCommand(func(admin *host) error {
		options := newRecoverOptions(0)
		options.AllowsMissingRecords, options.DiscardsUnreadable, options.Publish = true, true, membership.NewPublisher(admin, signingKey)
		_, err := recovery.Recover(admin, options)
		return err
	}))
	restartWithReadErrors([]*server{s.departing}, nil)
	s.require(s.checkReturnedDisks() != nil, "a restore may end the suspension")
}
