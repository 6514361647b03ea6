package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// changeTimeout covers several steps that each wait for a stalled member.
const changeTimeout = 5 * time.Minute

// runApply runs the command once, and returns its result.
func (s *script) runApply(options membership.Options) error {
	s.t.Helper()
	options.SigningKey = signingKey
	c := s.startCommand(func(admin *host) error { return membership.Apply(admin, options) })
	s.require(s.runUntil(changeTimeout, func() bool { return c.isDone }), "the change still waits in epoch %d", s.adminStore.Map().Epoch)
	return c.err
}

// replaceFirstServers starts the standby servers, and returns them and a membership in which they replace the first servers.
func (s *script) replaceFirstServers() (added []*server, target []cluster.Server) {
	added, target = s.servers[len(s.initialMap.Servers):], slices.Clone(s.initialMap.Servers[standbyCount:])
	for index, server := range added {
		server.Site = s.servers[index].Site
		server.provision(false)
		target = append(target, server.Server)
	}
	return added, target
}

// moveServers returns the first membership with other addresses for moved. The simulated network routes by ID.
func (s *script) moveServers(moved ...*server) []cluster.Server {
	target := slices.Clone(s.initialMap.Servers)
	for _, server := range moved {
		target[server.index].Address = "moved." + server.Address
	}
	return target
}

func TestAddressChangeNeedsAWriteQuorumOfFormerHosts(t *testing.T) {
	for name, c := range map[string]struct {
		emptyCount int
		stoppedIDs []string
		isRefused  bool
	}{
		"three servers move with their data": {},
		"two hosts are replaced":             {emptyCount: 2},
		"three hosts are replaced":           {emptyCount: 3, isRefused: true},
		"one of three is declared stopped":   {emptyCount: 3, stoppedIDs: []string{"s0"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDefaultSizeScript(t)
			s.writeToAll()
			wipeDisks(s.servers[:c.emptyCount]...)
			err := s.runApply(membership.Options{Target: s.moveServers(s.servers[:3]...), StoppedIDs: c.stoppedIDs})
			isSigned := s.adminStore.Map().Epoch > s.initialMap.Epoch
			s.require((err != nil) == c.isRefused && isSigned != c.isRefused, "Apply returned %v; map signed: %t", err, isSigned)
		})
	}
}

func TestChangeKeepsAWriteQuorumWhenNewMembersFail(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	s.startDefaultAgent()
	added, target := s.replaceFirstServers()
	s.interruptLink(refuseMessage, link{to: added, kinds: []wire.Kind{wire.KindStore}})
	err := s.runApply(membership.Options{Target: target})
	version := s.write()
	s.require(errors.Is(err, register.ErrUnavailable), "Apply returned %v, expected a refusal", err)

	err = s.runApply(membership.Options{Target: s.initialMap.Servers})
	s.require(err == nil, "undoing the change returned %v", err)
	s.requireRecovery(version)
}

func TestChangeAddsNoServerWhoseDiskIsFull(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.startDefaultAgent()
	s.joining.provision(false)
	s.joining.disk.SetAvailableBytes(64 << 10)
	s.require(s.joining.replica.Maintain(s.now) == nil && s.joining.replica.IsDiskFull(), "the disk is not full")
	err := s.runApply(membership.Options{Target: s.getReplacedMembership()})
	s.require(err != nil && s.adminStore.Map() == s.initialMap, "Apply returned %v in epoch %d, expected a refusal", err, s.adminStore.Map().Epoch)
}

func TestChangeReplacesMembersThatRefuseAWriteBack(t *testing.T) {
	for name, stoppedCount := range map[string]int{"all members run": 0, "one member is stopped": 1} {
		t.Run(name, func(t *testing.T) {
			s := newDefaultSizeScript(t)
			s.writeToAll()
			s.startDefaultAgent()
			s.interruptLink(refuseMessage, link{to: s.servers[:4], kinds: []wire.Kind{wire.KindStore}})
			version := s.storeDirectly(s.record, 2, 0, s.servers[4:10]...)
			for _, stopped := range s.servers[10-stoppedCount : 10] {
				stopped.crash(false)
			}
			_, target := s.replaceFirstServers()
			err := s.runApply(membership.Options{Target: target})
			s.require(err == nil, "Apply returned %v", err)
			s.requireRead(version)
		})
	}
}

func TestChangeReplacesFullDisksFirst(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	s.startDefaultAgent()
	full := s.servers[standbyCount-1]
	full.disk.SetAvailableBytes(64 << 10)
	s.require(full.replica.Maintain(s.now) == nil && full.replica.IsDiskFull(), "the disk is not full")
	_, target := s.replaceFirstServers()
	isKept := false
	err := s.runApply(membership.Options{Target: target, ReportProgress: func(progress membership.Progress) {
		isKept = isKept || progress.Phase == membership.PhasePublish && len(s.adminStore.Map().GetPartitionsOf(full.ID)) > 0
	}})
	s.require(err == nil && !isKept, "Apply returned %v; a healthy member left before the full one: %t", err, isKept)
}

func TestJoinedMemberRestartsWithoutThePreviousGroup(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	s.departing.crash(true)
	s.publishMap(s.getReplacedMembership(), s.startDefaultAgent())
	s.waitUntil("the new member is active", s.isServing(s.joining))
	for _, server := range s.lagging {
		server.crash(true)
	}
	s.restartAllServers()
	s.requireRead(s.write())
	err := s.runApply(membership.Options{Target: s.getReplacedMembership()})
	s.require(err == nil, "Apply returned %v", err)
}

func TestChangeKeepsTheLastCopy(t *testing.T) {
	for name, c := range map[string]struct{ hasJoined, isUndecided bool }{
		"the group is out of service":       {},
		"the record is undecided":           {isUndecided: true},
		"disks are lost after the catch-up": {hasJoined: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDefaultSizeScript(t)
			s.writeToExactQuorum()
			agent := s.startDefaultAgent()
			installMap(s.publishMap(s.getReplacedMembership(), agent), s.servers[:11]...)
			if c.hasJoined {
				s.waitUntil("the new member is active", s.isServing(s.joining))
			} else {
				s.joining.crash(true)
			}
			wipeDisks(s.servers[2:9]...)
			if c.isUndecided {
				for _, server := range s.servers[2:9] {
					installMap(s.adminStore.Map(), server)
					server.activatePartition(0, s.record.id)
				}
			}
			s.startChange(s.getReplacedMembership())
			isClosed := func() bool { return len(s.adminStore.Map().PreviousServers) == 0 }
			s.require(!s.runUntil(changeTimeout, isClosed), "the change let the departing member delete its copy")
		})
	}
}

func (s *server) activatePartition(partition uint32, undecided ...wire.RecordID) {
	status := s.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus})
	control := &wire.ControlRequest{BootID: status.Control.BootID, Partitions: []uint32{partition}, Undecided: undecided}
	s.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindActivate, Control: control})
}

func TestMemberThatApplyCannotReachDiscardsADroppedVersion(t *testing.T) {
	s := newScript(t)
	kept := s.copyAheadAndLoseAWrite()
	s.interruptLink(refuseMessage, link{to: []*server{s.joining}})
	s.publishMap(s.getReplacedMembership())
	s.startDefaultAgent()
	err := s.runApply(membership.Options{Target: s.getReplacedMembership()})
	s.require(errors.Is(err, membership.ErrFaultyMembers), "Apply returned %v, expected %v", err, membership.ErrFaultyMembers)
	s.requireRecovery(kept)
	state, _ := s.joining.readState(s.record.id, pki.RoleRepair)
	s.require(state.committed == kept, "the new member has committed %v, expected %v", state.committed, kept)
}

func TestMemberThatJoinsLateDiscardsADroppedVersion(t *testing.T) {
	s := newScript(t)
	kept := s.copyAheadAndLoseAWrite()
	joined := s.publishMap(s.getReplacedMembership())
	closing, err := cluster.SignMap(joined.NewSuccessor(joined.Servers, nil), signingKey)
	s.require(err == nil && s.adminStore.PublishMap(closing) == nil, "cannot publish the closing epoch: %v", err)
	installMap(joined, s.servers[:10]...)
	installMap(closing, s.servers[:10]...)
	// A recovery by release 0.3.0 leaves no entry in the map, so the server keeps its copy.
	dropped := s.record.writes[len(s.record.writes)-1]
	s.joining.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStore, Record: s.record.id, Version: dropped.version, Value: dropped.value})
	s.require(s.joining.replica.Sync(s.now) == nil, "the new member cannot store %v", dropped.version)
	s.joining.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindCommit, Record: s.record.id, Version: dropped.version})
	s.startDefaultAgent()
	s.requireRecovery(kept)
	state, _ := s.joining.readState(s.record.id, pki.RoleRepair)
	s.require(state.committed == kept, "the new member has committed %v, expected %v", state.committed, kept)
}

// applyWithSlowMember adds a member that refuses refusedKind from the command, and activates one of 64 partitions every 20 s.
func applyWithSlowMember(t *testing.T, refusedKind wire.Kind) {
	const partitionCount = 64
	s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: partitionCount})
	s.departing, s.joining = s.servers[9], s.servers[10]
	s.writeToAll()
	s.interruptLink(refuseMessage, link{to: []*server{s.joining}, kinds: []wire.Kind{wire.KindActivate, refusedKind}})
	for partition := range uint32(partitionCount) {
		s.schedule(time.Duration(partitionCount-partition)*20*time.Second, func() { s.joining.activatePartition(partition) })
	}
	s.joining.provision(false)
	err := s.runApply(membership.Options{Target: s.getReplacedMembership()})
	s.require(errors.Is(err, membership.ErrFaultyMembers), "Apply returned %v, expected %v", err, membership.ErrFaultyMembers)
}

func TestMemberThatReportsSlowProgressDoesNotProlongAChange(t *testing.T) {
	applyWithSlowMember(t, wire.KindActivate)
}

func TestMemberThatAlsoRefusesTheCommandsStoresDoesNotProlongAChange(t *testing.T) {
	knownbug.ExpectFailure(t, "KB30", "the change still waits in epoch 2", func(t *testing.T) { applyWithSlowMember(t, wire.KindStore) })
}

func TestChangeDoesNotBlameAMemberWhoseSourcesFail(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	outage := s.interruptLink(refuseMessage, link{to: s.holders, kinds: []wire.Kind{wire.KindList}})
	change := s.startChange(s.getReplacedMembership())
	s.runFor(2 * time.Minute)
	s.removeRule(outage)
	s.require(s.runUntil(changeTimeout, func() bool { return change.isDone }), "the change did not finish")
	s.require(change.faultyMembersErr == nil, "the change returned %v", change.faultyMembersErr)
}

func TestReconcileKeepsTheCopyOfAForkedMember(t *testing.T) {
	for _, usesOtherStore := range []bool{false, true} {
		s := newDefaultSizeScript(t)
		missed, otherStore := s.forkMap()
		if usesOtherStore {
			s.adminStore = otherStore
		}
		s.stopLiars()
		s.requireSuccess(s.startReconcile())
		installMap(s.adminStore.Map(), s.joining)
		reply := s.joining.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindSummarize, Control: &wire.ControlRequest{Partitions: []uint32{0}}})
		s.require(reply.Control.Summaries[0].RecordCount == 1, "the forked member has deleted its copy before the group has caught up")

		s.requireRecovery(missed)
		err := s.runApply(membership.Options{Target: s.initialMap.Servers})
		s.require(err == nil && len(s.adminStore.Map().PreviousServers) == 0, "Apply returned %v, and did not end the change", err)
	}
}
