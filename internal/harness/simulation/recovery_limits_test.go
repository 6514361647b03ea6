package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/auxiliary"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// newLostRecordScript returns after a recovery from which only one server's auxiliary register shows that the record existed.
func newLostRecordScript(t *testing.T) *script {
	s := newWriteScript(t, BallotsDuringFaults)
	log := s.record.getRegister(auxiliary.GetLogID(s.record.id, 3))
	version, value := auxiliary.NewFence(s.record.id, log.id, 3)
	s.storeVersion(log, register.StoreOptions{Version: version, Value: value})
	s.runFor(2 * maintenancePeriod)
	wipeDisks(s.servers[1:10]...)
	s.requireSuccess(s.startRecover(0))
	return s
}

func TestSettleOfALostRecordNeedsItsKey(t *testing.T) {
	s := newLostRecordScript(t)
	err := s.waitForCommand(s.startSettle(s.drawCandidate, s.holders[0].replica.Status().Undecided...))
	s.require(errors.Is(err, recovery.ErrUnidentified), "settle returned %v, expected %v", err, recovery.ErrUnidentified)
	s.requireSuccess(s.startSettleWithKeys(s.drawCandidate, nil, []wire.RecordID{s.record.id}))
	s.require(s.areAllServersActive(), "a register is still undecided")
	s.requireEveryPair()
}

func TestRecoverEndsAnUndecidedIDWithoutAKey(t *testing.T) {
	s := newLostRecordScript(t)
	holder := s.lagging[0]
	s.requireSuccess(s.startRecover(0, holder.ID))
	wipeDisks(holder)
	s.startDefaultAgent()
	s.waitUntil("no ID is undecided", s.areAllServersActive)
	s.requireEveryPair()
}

func TestSettleEndsAnUndecidedIDWithoutAKey(t *testing.T) {
	knownbug.ExpectFailure(t, "KB22", "no copy proves to which key it belongs", func(t *testing.T) {
		s := newLostRecordScript(t)
		s.requireSuccess(s.startSettle(chooseDeletion, s.holders[0].replica.Status().Undecided...))
		s.require(s.areAllServersActive(), "an ID is still undecided")
	})
}

func TestConcurrentReconcilesLoseNoWrite(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Millisecond, 3 * time.Millisecond, 6 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			s := newScript(t)
			missed, otherStore := s.forkMap()
			first := s.startReconcile()
			s.runFor(delay)
			s.adminStore = otherStore
			second := s.startReconcile()
			_, _ = s.waitForCommand(first), s.waitForCommand(second) // They may have forked the map again.
			s.requireSuccess(s.startReconcile())
			s.requireCatchUpAfterFork(missed)
		})
	}
}

func TestReconcileKeepsTheRestrictionsOfBothMaps(t *testing.T) {
	s := newScript(t)
	spec := s.initialMap.NewSuccessor(s.initialMap.Servers, nil)
	spec.Recovery.SetRecord(cluster.RecordGeneration{Record: s.record.id, Generation: spec.Epoch, IsSuspended: true})
	spec.Recovery.SuspendPartitions([]uint32{0})
	spec.Recovery.RaiseMinEpochs(map[string]uint64{s.servers[1].ID: 1})
	other, err := cluster.SignMap(spec, signingKey)
	s.require(err == nil, "cannot sign the other map: %v", err)
	installMap(other, s.servers[0])
	silence := s.interruptLink(refuseMessage, link{to: s.servers[:1]})
	s.requireSuccess(s.startCommand(func(admin *host) error {
		return membership.NewPublisher(admin, signingKey)(func(*cluster.Map) error { return nil })
	}))
	s.removeRule(silence)
	s.requireSuccess(s.startReconcile())
	merged := s.adminStore.Map().Recovery
	s.require(s.isSuspended() && merged.IsPartitionSuspended(0) && len(merged.MinEpochs) == 1 && merged.MinGeneration > other.Epoch,
		"the map has %+v, expected the entries of %+v and a later generation", merged, other.Recovery)
}

// killReconcile stops the command once it has sent its first map.
func (s *script) killReconcile() {
	reconcile := s.startReconcile()
	s.addRule(dropMessage, func(m message) bool {
		return m.host == reconcile.host && m.reply != nil && m.server.replica.Map().IsSuspended()
	})
	s.waitUntil("a server is suspended", func() bool { return s.holders[0].replica.Map().IsSuspended() })
	reconcile.host.stop()
}

func TestServiceReturnsAfterAKilledReconcile(t *testing.T) {
	s := newScript(t)
	missed, _ := s.forkMap()
	s.killReconcile()
	s.requireRecovery(missed)
	latest := s.write()
	s.requireSuccess(s.startReconcile())
	s.requireRecovery(latest)
}

func TestConcurrentSignaturesStopNoWrite(t *testing.T) {
	s := newDefaultSizeScript(t)
	for index, unreached := range [][]*server{s.servers[:5], s.servers[5:10]} {
		admin := s.addHost(pki.RoleAdmin, s.adminStore.CloneInMemory())
		s.addRule(holdMessage, func(m message) bool {
			return m.host == admin && m.request.Map.Epoch > s.initialMap.Epoch && slices.Contains(unreached, m.server)
		})
		admin.Go(func() {
			_ = membership.PublishValueKey(admin, signingKey, []byte{byte(1 + index)}, func(*cluster.Map) error { return nil })
		})
	}
	delay := s.addRule(holdMessage, func(m message) bool { return m.request.Map.Epoch > s.initialMap.Epoch })
	s.runFor(100 * time.Millisecond)
	s.removeRule(delay)
	s.runFor(observationTime)
	s.removeAllRules()
	s.startDefaultAgent()
	s.write()
}

// An agent of release 0.3.0 sends such a request.
func TestSuspendedMapRefusesAnActivateWithoutAFence(t *testing.T) {
	s := newScript(t)
	s.forkMap()
	s.killReconcile()
	bootID := s.holders[0].callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.BootID
	reply := s.holders[0].callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindActivate, Control: &wire.ControlRequest{BootID: bootID, Partitions: []uint32{0}}})
	s.require(reply.Status == wire.StatusRecovering, "the status is %v, expected %v", reply.Status, wire.StatusRecovering)
}

func (s *script) storeAndCommit(target *server, w write) {
	upload := wire.Request{Kind: wire.KindInstall, Record: s.record.id, Version: w.version, Value: w.value}
	target.callDirectly(pki.RoleRepair, upload)
	target.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindCommit, Record: s.record.id, Version: w.version})
	s.require(target.replica.Sync(s.now) == nil, "%s cannot store %v", target.ID, w.version)
}

// newReturnedVersionScript gives a version that a recovery has dropped to the liars and to an incomplete
// member, as an old file in its directory would. It delays the other members' replies to reads.
func newReturnedVersionScript(t *testing.T, delay time.Duration) *script {
	s := newScript(t)
	s.writeToAll()
	s.recoverWithoutData()
	incomplete, dropped := s.holders[0], s.record.writes[0]
	wipeDisks(incomplete)
	installMap(s.adminStore.Map(), incomplete)
	for _, server := range []*server{incomplete, s.liars[0], s.liars[1]} {
		server.isByzantine = server != incomplete
		s.storeAndCommit(server, dropped)
	}
	held := s.interruptLink(holdMessage, link{to: s.holders[1:], kinds: []wire.Kind{wire.KindRead}})
	s.startDefaultAgent()
	s.waitUntil("the agent reads the record", func() bool { return len(held.held) > 0 })
	s.runFor(delay)
	return s
}

func TestIncompleteMemberAndLiarsReviveNoDroppedVersion(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 5 * time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) { newReturnedVersionScript(t, delay).requireRecovery(wire.Version{}) })
	}
}
