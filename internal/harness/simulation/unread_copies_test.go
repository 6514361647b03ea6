package simulation

import (
	"errors"
	"syscall"
	"testing"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// In these scripts, original disks return during a suspension, and something other than a recovery reaches them first.

// newUnreadCopiesScript returns the two members that have the only copies of detached.
func newUnreadCopiesScript(t *testing.T) (s *script, returned []*server, detached wire.Version) {
	s, detached = newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	restoreSnapshots(s.servers[:2]...)
	installMap(s.adminStore.Map(), s.servers[:2]...)
	return s, s.servers[:2], detached
}

// storeAsRestore commits a conditional write's version with counter on each server that takes it from the administrator.
func (s *script) storeAsRestore(counter uint64) {
	restored := s.prepareWrites(1, 1)[0]
	restored.Version.Counter, restored.Version.UnixNano, restored.Version.Sequence = counter, 0, 1
	s.addGivenVersion(s.record, write{restored.Version, restored.Value})
	for _, server := range s.servers[:10] {
		server.callDirectly(pki.RoleAdmin, wire.Request{Kind: wire.KindStore, Record: s.record.id, Version: restored.Version, Value: restored.Value})
		server.callDirectly(pki.RoleAdmin, wire.Request{Kind: wire.KindCommit, Record: s.record.id, Version: restored.Version})
		s.require(server.replica.Sync(s.now) == nil, "%s cannot sync", server.ID)
	}
}

func TestReturnedDisksDisputeAHigherRestoredVersion(t *testing.T) {
	for name, returnsFirst := range map[string]bool{"before the restore": true, "after the restore": false} {
		t.Run(name, func(t *testing.T) {
			s, detached := newDetachedDisksScript(t)
			s.recoverWithoutResuming()
			if !returnsFirst {
				s.storeAsRestore(detached.Counter + 1)
			}
			restoreSnapshots(s.servers[:2]...)
			if installMap(s.adminStore.Map(), s.servers[:2]...); returnsFirst {
				s.storeAsRestore(detached.Counter + 1)
			}
			for range 2 {
				summary := s.recoverWithoutResuming()
				s.require(summary.UndecidedCount == 1, "%d records are undecided, expected 1", summary.UndecidedCount)
			}
			s.resumePartitions()
			s.settleWithVersion(detached)
		})
	}
}

func TestSilentMemberKeepsAPartitionSuspended(t *testing.T) {
	s, returned, _ := newUnreadCopiesScript(t)
	s.interruptLink(refuseMessage, link{to: returned})
	err := s.waitForCommand(s.startCommand(func(admin *host) error { return recovery.CheckReturnedDisks(admin) }))
	s.require(err != nil, "a restore may end the suspension")
	_, err = s.runRecover(recovery.RecoverOptions{})
	s.require(err != nil && s.adminStore.Map().Recovery.IsPartitionSuspended(0), "recover returned %v, expected an error and a suspended partition", err)
}

func TestUnreadCopiesOutlastTheSuspension(t *testing.T) {
	s, returned, detached := newUnreadCopiesScript(t)
	_, err := s.runRecover(recovery.RecoverOptions{IgnoredIDs: []string{returned[0].ID, returned[1].ID}})
	s.require(err == nil, "recover failed: %v", err)
	s.startDefaultAgent()
	s.runFor(observationTime)
	state, _ := returned[0].readState(s.record.id, pki.RoleRepair)
	s.require(state.committed == detached, "the returned disk has %v, expected %v", state.committed, detached)
}

func TestAgentActivatesNoUnreadCopyAsUndecided(t *testing.T) {
	s, returned, _ := newUnreadCopiesScript(t)
	bootID := returned[0].callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.BootID
	activation := &wire.ControlRequest{BootID: bootID, Partitions: []uint32{0}, Undecided: []wire.RecordID{s.record.id}}
	returned[0].callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindActivate, Control: activation})
	s.require(returned[0].getPartitionState(0) == wire.StateIncomplete, "an agent has activated the partition")
}

func TestRecoverActivatesNoReturnedDiskBeforeTheDispute(t *testing.T) {
	s, returned, _ := newUnreadCopiesScript(t)
	s.interruptLink(refuseMessage, link{to: s.servers[2:], kinds: []wire.Kind{wire.KindActivate}})
	_, err := s.runRecover(recovery.RecoverOptions{})
	s.require(err != nil && returned[0].getPartitionState(0) == wire.StateIncomplete, "recover returned %v, expected an error and an incomplete member", err)
}

func TestRecoverStoresOnAReturnedDisk(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	takeSnapshots(s.servers[0])
	latest := s.writeToAll()
	wipeDisks(s.servers[:7]...)
	s.recoverWithoutResuming()
	restoreSnapshots(s.servers[0])
	s.recoverWithoutResuming()
	s.resumePartitions()
	s.requireRecovery(latest)
}

func TestMapOfAnotherRecoveryEndsNoSuspension(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	suspended := s.adminStore.Map()
	next := suspended.NewSuccessor(suspended.Servers, nil)
	next.Recovery.RecoveryIDs, next.Recovery.SuspendedPartitions, next.Recovery.ResumedEpoch = []uint64{1}, nil, next.Epoch
	next.ParentHash++
	unrelated, err := cluster.SignMap(next, signingKey)
	s.require(err == nil, "cannot sign a map: %v", err)
	installMap(unrelated, s.servers[:10]...)
	s.startDefaultAgent()
	s.requireNever("a server answers clients", s.isServing(s.servers[:10]...))
}

// An agent of release 0.3.0 sends this Activate although the member's copy is ahead of the group's.
func TestAgentActivatesNoUnreadCopy(t *testing.T) {
	s, returned, _ := newUnreadCopiesScript(t)
	activatePartition(returned, 0)
	s.require(returned[0].getPartitionState(0) == wire.StateIncomplete, "an agent has activated the partition")
}

func TestUnreadableCopiesOnReturnedDisksAwaitARecovery(t *testing.T) {
	s, returned, detached := newUnreadCopiesScript(t)
	restartWithReadErrors(returned, syscall.EIO)
	s.startDefaultAgent()
	s.runFor(observationTime)
	err := s.waitForCommand(s.startCommand(func(admin *host) error { return recovery.CheckReturnedDisks(admin) }))
	s.require(err != nil, "a restore may end the suspension")
	_, err = s.runRecover(recovery.RecoverOptions{AllowsMissingRecords: true})
	s.require(errors.Is(err, recovery.ErrReadErrors), "recover returned %v, expected ErrReadErrors", err)
	restartWithReadErrors(returned, nil)
	summary := s.recoverWithoutResuming()
	s.require(summary.UndecidedCount == 1, "%d records are undecided, expected 1", summary.UndecidedCount)
	s.resumePartitions()
	s.settleWithVersion(detached)
}

func TestAdministratorCanDiscardUnreadableCopiesOnReturnedDisks(t *testing.T) {
	s, returned, _ := newUnreadCopiesScript(t)
	restartWithReadErrors(returned, syscall.EIO)
	_, err := s.runRecover(recovery.RecoverOptions{DiscardsUnreadable: true})
	s.require(err == nil, "recover failed: %v", err)
	s.requireRecovery(wire.Version{})
}

func TestOnlyAddressesChangeDuringTheSuspensionOfARecovery(t *testing.T) {
	s, _, _ := newUnreadCopiesScript(t)
	s.startDefaultAgent()
	for _, target := range [][]cluster.Server{s.moveServers(s.servers[9]), s.initialMap.Servers} {
		err := s.runApply(membership.Options{Target: target})
		s.require(err == nil, "the address change failed: %v", err)
	}
	_, target := s.replaceFirstServers()
	epoch := s.adminStore.Map().Epoch
	err := s.runApply(membership.Options{Target: target})
	s.require(errors.Is(err, cluster.ErrAwaitsRestore) && s.adminStore.Map().Epoch == epoch, "Apply returned %v, expected ErrAwaitsRestore and no epoch", err)
	summary := s.recoverWithoutResuming()
	s.require(summary.UndecidedCount == 1, "%d records are undecided, expected 1", summary.UndecidedCount)
}

func TestDiskThatIsDamagedDuringASuspensionNeedsNoOperator(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	wipeDisks(s.servers[:6]...)
	s.recoverWithoutResuming()
	damaged := s.servers[9]
	damaged.hasDiskFault = true
	s.removeManifests(damaged)
	installMap(s.adminStore.Map(), damaged)
	s.resumePartitions()
	s.startDefaultAgent()
	s.waitUntil("the damaged server is active", s.isServing(damaged))
}

func TestDiskThatARecoveryHasReadNeedsNoOperatorAfterDamage(t *testing.T) {
	s := newDefaultSizeScript(t)
	latest := s.writeToAll()
	takeSnapshots(s.servers[0])
	wipeDisks(s.servers[:6]...)
	s.recoverWithoutResuming()
	restoreSnapshots(s.servers[0])
	s.recoverWithoutResuming()
	for _, server := range []*server{s.servers[0], s.servers[9]} {
		server.hasDiskFault = true
		server.crash(false)
		server.disk.ReplaceFile("000000000001.segment", []byte{}, false)
		server.start()
		s.require(server.hasUnreadCopies(), "%s has no incomplete partition with records", server.ID)
	}
	s.resumePartitions()
	s.startDefaultAgent()
	s.requireRecovery(latest)
}

func TestUnreadCopiesOutlastARestartAndTheSuspension(t *testing.T) {
	for name, readErr := range map[string]error{"readable": nil, "unreadable at the return": syscall.EIO} {
		t.Run(name, func(t *testing.T) {
			s, detached := newDetachedDisksScript(t)
			s.recoverWithoutResuming()
			returned := s.servers[:2]
			restoreSnapshots(returned...)
			restartWithReadErrors(returned, readErr)
			installMap(s.adminStore.Map(), returned...)
			restartWithReadErrors(returned, nil)
			s.resumePartitions()
			s.startDefaultAgent()
			s.runFor(observationTime)
			state, _ := returned[0].readState(s.record.id, pki.RoleRepair)
			s.require(state.committed == detached, "the returned disk has %v, expected %v", state.committed, detached)
		})
	}
}

func TestPendingVersionsOnReturnedDisksAwaitARecovery(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	detached, returned := s.writeToAll(), s.servers[:2]
	takeSnapshots(returned...)
	wipeDisks(s.servers[:10]...)
	s.removeAllRules()
	s.forgetLostWrites()
	s.recoverWithoutResuming()
	restoreSnapshots(returned...)
	s.startDefaultAgent()
	s.runFor(observationTime)
	err := s.waitForCommand(s.startCommand(func(admin *host) error { return recovery.CheckReturnedDisks(admin) }))
	s.require(err != nil, "a restore may end the suspension")
	s.recoverWithoutResuming()
	s.resumePartitions()
	s.settleWithVersion(detached)
}

func TestUnreadableDirectoryThatMissedARecoveryKeepsItsCopies(t *testing.T) {
	s, detached := newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	s.resumePartitions()
	returned := s.servers[:1]
	restoreSnapshots(returned...)
	restartWithReadErrors(returned, syscall.EIO)
	s.startDefaultAgent()
	s.runFor(observationTime)
	restartWithReadErrors(returned, nil)
	state, _ := returned[0].readState(s.record.id, pki.RoleRepair)
	s.require(state.committed == detached, "the returned disk has %v, expected %v", state.committed, detached)
}

func TestChangeActivatesNoUnreadCopy(t *testing.T) {
	s, returned, _ := newUnreadCopiesScript(t)
	s.interruptLink(refuseMessage, link{kinds: []wire.Kind{wire.KindRead}}) // The record stays undecided.
	s.requireSuccess(s.startCommand(func(admin *host) error {
		agent.CatchUpServers(admin, s.initialMap.Servers[:1])
		return nil
	}))
	s.require(returned[0].getPartitionState(0) == wire.StateIncomplete, "the catch-up of a membership change has activated the partition")
}

func TestNewBundleKeepsUnreadCopies(t *testing.T) {
	for name, isLate := range map[string]bool{"during the suspension": false, "after the suspension": true} {
		t.Run(name, func(t *testing.T) {
			s, _ := newDetachedDisksScript(t)
			s.recoverWithoutResuming()
			returned := s.servers[0]
			if !isLate {
				returned.bootstrapMap = s.adminStore.Map()
			}
			restoreSnapshots(returned)
			installMap(s.adminStore.Map(), returned)
			returned.crash(false)
			s.resumePartitions()
			options := returned.getOptions()
			options.BootstrapMap = s.adminStore.Map()
			_, err := replica.Open(options)
			s.require(errors.Is(err, cluster.ErrMissedRecovery), "Open returned %v, expected ErrMissedRecovery", err)
		})
	}
}
