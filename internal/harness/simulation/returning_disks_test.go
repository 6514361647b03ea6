package simulation

import (
	"errors"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// In these scripts, data directories from before a recovery return after it.

// recoverWithoutResuming leaves the partition suspended, and returns the command's counts.
func (s *script) recoverWithoutResuming() (summary recovery.Summary) {
	s.requireSuccess(s.startCommand(func(admin *host) (err error) {
		options := newRecoverOptions(0)
		options.AllowsMissingRecords, options.Publish = true, membership.NewPublisher(admin, signingKey)
		summary, err = recovery.Recover(admin, options)
		return err
	}))
	return summary
}

// newDetachedDisksScript writes the record twice, and then has its latest version only in snapshots.
func newDetachedDisksScript(t *testing.T) (s *script, detached wire.Version) {
	s = newDefaultSizeScript(t)
	s.write()
	detached = s.writeToAll()
	s.runFor(2 * maintenancePeriod)
	takeSnapshots(s.servers[:10]...)
	wipeDisks(s.servers[:10]...)
	s.forgetLostWrites()
	return s, detached
}

func restoreSnapshots(servers ...*server) {
	for _, server := range servers {
		server.restoreLastSnapshot()
	}
}

func (s *script) removeManifests(servers ...*server) {
	for _, server := range servers {
		server.crash(false)
		names, err := server.disk.List()
		s.require(err == nil, "cannot list the files: %v", err)
		for _, name := range names {
			if strings.HasPrefix(name, "MANIFEST") {
				s.require(server.disk.Remove(name) == nil, "cannot remove %s", name)
			}
		}
		server.start()
	}
}

func TestLaterRecoveryReadmitsNoDirectoryThatMissedAnEarlierOne(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	s.resumePartitions()
	s.writeToAll()
	wipeDisks(s.servers[:6]...)
	s.recoverWithoutResuming()
	restoreSnapshots(s.servers[0])
	installMap(s.adminStore.Map(), s.servers[0])
	s.require(s.servers[0].hasMissedRecovery(), "the directory with the dropped version took the latest map")
}

func TestDirectoriesWithoutManifestsReviveNoDroppedVersion(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	s.resumePartitions()
	latest := s.writeToAll()
	restoreSnapshots(s.servers[:4]...)
	s.removeManifests(s.servers[:4]...)
	s.startDefaultAgent()
	s.runFor(2 * observationTime)
	s.requireRecovery(latest)
}

func TestReturnedDisksOutrankARestoredValue(t *testing.T) {
	s, detached := newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	restored := s.prepareWrites(1, 1)[0]
	restored.Version.UnixNano, restored.Version.Sequence = 0, 1
	s.addGivenVersion(s.record, write{restored.Version, restored.Value})
	for _, server := range s.servers[:10] {
		server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStore, Record: s.record.id, Version: restored.Version, Value: restored.Value})
		server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindCommit, Record: s.record.id, Version: restored.Version})
		s.require(server.replica.Sync(s.now) == nil, "%s cannot store the restored value", server.ID)
	}
	restoreSnapshots(s.servers[:3]...)
	s.recoverWithoutResuming()
	state, _ := s.servers[9].readState(s.record.id, pki.RoleRepair)
	s.require(state.committed.ETag() == detached.ETag(), "the recovery has kept %v, expected %v", state.committed, detached)
}

// requireDispute requires that no read succeeds, and that settle then offers expected first.
func (s *script) requireDispute(expected wire.Version) {
	s.t.Helper()
	s.requireNever("a client read the disputed record", s.startRead(s.addClient()).hasSucceeded)
	s.requireSuccess(s.startSettle(chooseHighest, s.record.id))
	s.requireValue(expected)
}

func TestTwoReturnedDisksDisputeARecoveredAbsence(t *testing.T) {
	for _, variant := range []string{"without an agent", "with an agent", "after a restart of all"} {
		t.Run(variant, func(t *testing.T) {
			s, detached := newDetachedDisksScript(t)
			s.recoverWithoutResuming()
			restoreSnapshots(s.servers[:2]...)
			switch variant {
			case "with an agent":
				s.startDefaultAgent()
				s.runFor(observationTime)
			case "after a restart of all":
				s.restartAllServers()
			}
			summary := s.recoverWithoutResuming()
			s.require(summary.UndecidedCount == 1, "%d records are undecided, expected 1", summary.UndecidedCount)
			s.resumePartitions()
			s.restartAllServers()
			s.startDefaultAgent()
			s.requireDispute(detached)
		})
	}
}

func TestPendingWriteOnReturnedDisksDisputesARecoveredAbsence(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	detached := s.writeToAll()
	takeSnapshots(s.servers[:2]...)
	wipeDisks(s.servers[:10]...)
	s.removeAllRules()
	s.forgetLostWrites()
	s.recoverWithoutResuming()
	restoreSnapshots(s.servers[:2]...)
	s.startDefaultAgent()
	s.runFor(observationTime)
	s.recoverWithoutResuming()
	s.resumePartitions()
	s.requireDispute(detached)
}

func TestCommandsReviveNoDroppedVersionOfIncompleteMembers(t *testing.T) {
	for name, returnedCount := range map[string]int{"unvouched": 2, "vouched": 3} {
		t.Run(name, func(t *testing.T) {
			s, _ := newDetachedDisksScript(t)
			s.recoverWithoutResuming()
			s.resumePartitions()
			latest, returned := s.writeToAll(), s.servers[:returnedCount]
			restoreSnapshots(returned...)
			s.removeManifests(returned...)
			s.recoverWithoutResuming()
			s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
			for _, member := range returned {
				// The recovery's new term puts the latest version above the dropped one, so a command can replace that.
				isRepaired := s.getCommitted(member) == latest
				s.require(isRepaired || !s.isServing(member)(), "%s answers clients with the dropped version", member.ID)
			}
			s.startDefaultAgent()
			s.requireRecovery(latest)
		})
	}
}

// newUncheckedDisksScript has a write only on two of ten servers, because the others run on snapshots.
func newUncheckedDisksScript(t *testing.T, isCommitted bool) (s *script, latest wire.Version) {
	s = newDefaultSizeScript(t)
	s.writeToAll()
	takeSnapshots(s.servers[:8]...)
	if !isCommitted {
		s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	}
	latest = s.writeToAll()
	restoreSnapshots(s.servers[:8]...)
	s.restartAllServers()
	s.removeAllRules()
	return s, latest
}

func TestRecoverLeavesARestartedGroupToTheAgents(t *testing.T) {
	s := newDefaultSizeScript(t)
	latest := s.writeToAll()
	s.restartAllServers()
	_, err := s.runRecover(recovery.RecoverOptions{})
	s.require(errors.Is(err, recovery.ErrUncheckedSurvivors), "recover returned %v, expected %v", err, recovery.ErrUncheckedSurvivors)
	s.require(!s.isServing(s.servers[:10]...)() && s.adminStore.Map().Recovery.RecoveredEpoch == 0, "the refused recovery had an effect")
	s.startDefaultAgent()
	s.requireRecovery(latest)
}

func TestRecoverWithoutAnAgentTakesNoOldDiskForCurrent(t *testing.T) {
	s, _ := newUncheckedDisksScript(t, true)
	wipeDisks(s.servers[8:10]...)
	s.forgetLostWrites()
	summary := s.recoverWithoutResuming()
	s.require(summary.MayBeStaleCount == 1 && summary.SuspendedPartitionCount == 1, "the summary is %+v, expected a suspended record that may be stale", summary)
}

func TestOldDisksOutvoteNoWriteWithoutAnAgent(t *testing.T) {
	for name, isCommitted := range map[string]bool{"committed": true, "pending": false} {
		t.Run(name, func(t *testing.T) {
			s, latest := newUncheckedDisksScript(t, isCommitted)
			s.recoverWithoutResuming()
			s.resumePartitions()
			s.requireDispute(latest)
		})
	}
}

func TestSettleWithoutAnAgentTakesNoOldDiskForCurrent(t *testing.T) {
	s, latest := newUncheckedDisksScript(t, true)
	s.requireSuccess(s.startSettle(chooseHighest, s.record.id))
	s.startDefaultAgent()
	s.requireValue(latest)
}

func TestFailedRecoverEndsNoSuspension(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	restoreSnapshots(s.servers[:2]...)
	s.interruptLink(refuseMessage, link{to: s.servers[2:], kinds: []wire.Kind{wire.KindActivate}})
	_, err := s.runRecover(recovery.RecoverOptions{})
	s.require(err != nil && s.adminStore.Map().Recovery.IsPartitionSuspended(0), "recover returned %v, expected an error and a suspended partition", err)
}

func chooseHighest(dispute recovery.Dispute) []byte { return dispute.Candidates[0].Value }
