package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/scan"
)

// In a group of five, two members without data and one restart would leave too few sources for good.
func TestAbandonedNewMemberIsNotJoinedByASecond(t *testing.T) {
	s := newScriptWithTopology(t, topology{faults: 1, groupSize: 5, serverCount: 5, partitionCount: 1})
	version := s.writeToAll()
	s.startDefaultAgent()
	describe := func(indexes ...int) (servers []cluster.Server) {
		for _, index := range indexes {
			servers = append(servers, s.servers[index].Server)
		}
		return servers
	}
	abandoned := s.servers[7]
	s.interruptLink(refuseMessage, link{to: []*server{abandoned}, kinds: []wire.Kind{wire.KindActivate}})
	first := s.startChange(describe(0, 1, 3, 4, 7))
	s.waitUntil("the new member has the map", func() bool { return abandoned.replica.Map().Epoch == 2 })
	first.host.stop()

	// The next target drops the new member, which no longer answers. Five sites must remain, so another has to join first.
	s.interruptLink(refuseMessage, link{to: []*server{abandoned}})
	second := s.startChange(describe(0, 1, 4, 6, 2))
	s.requireNever("two members of the group lack its data", func() bool {
		return slices.ContainsFunc(s.records, func(r *record) bool {
			return len(slices.DeleteFunc(s.getMembers(s.adminStore.Map(), r.id), func(member *server) bool {
				state, _ := member.readState(r.id, pki.RoleRepair)
				return state.state != wire.StateIncomplete
			})) > 1
		})
	})
	s.removeAllRules()
	s.require(s.runUntil(3*observationTime, func() bool { return second.isDone }), "the change did not finish")
	s.requireRecovery(version)
}

// copyAheadAndLoseAWrite returns once a recovery has dropped a write that only the joining server's copy ahead still has.
func (s *script) copyAheadAndLoseAWrite() (kept wire.Version) {
	s.t.Helper()
	kept = s.writeToAll()
	for _, liar := range s.liars {
		liar.takeSnapshot()
	}
	s.interruptLink(dropMessage, link{to: s.lagging, kinds: []wire.Kind{wire.KindQuery, wire.KindCommit}}) // They would make recover dispute the record.
	s.writeToExactQuorum()
	s.joining.provision(false)
	s.requireSuccess(s.startCommand(func(admin *host) error {
		scan.NewReplicator(admin).CopyAhead(s.initialMap, []scan.Join{{Server: s.joining.Server, Partitions: []uint32{0}}}, scan.CopyAheadOptions{})
		return nil
	}))
	s.runFor(2 * maintenancePeriod)
	wipeDisks(s.holders...)
	for _, liar := range s.liars {
		liar.restoreLastSnapshot()
	}
	s.removeAllRules()
	s.forgetLostWrites()
	s.requireVerdict(recovery.RecoverOptions{}, recovery.VerdictMayBeStale, kept)
	return kept
}

func TestNewMemberDiscardsAVersionThatARecoveryDropped(t *testing.T) {
	for name, hasAgent := range map[string]bool{"with an agent": true, "without an agent": false} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			kept := s.copyAheadAndLoseAWrite()
			// A server of release 0.3.0 keeps its copy when it installs the recovery's map.
			dropped := s.record.writes[len(s.record.writes)-1]
			installMap(s.adminStore.Map(), s.joining)
			s.joining.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStore, Record: s.record.id, Version: dropped.version, Value: dropped.value})
			s.joining.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindCommit, Record: s.record.id, Version: dropped.version})
			s.require(s.joining.replica.Sync(s.now) == nil, "the new member cannot store %v", dropped.version)
			change := s.startChange(s.getReplacedMembership())
			hosts := []*host{change.host}
			if hasAgent {
				hosts = append(hosts, s.startDefaultAgent())
			}
			s.require(s.runUntil(3*observationTime, func() bool { return change.isDone }), "the change did not finish")
			s.require(change.faultyMembersErr == nil, "the change returned %v", change.faultyMembersErr)
			s.runFor(time.Second) // for the audits
			for _, h := range hosts {
				h.checkEvidence()
			}
			for range 2 { // The log must not bring the version back.
				state, _ := s.joining.readState(s.record.id, pki.RoleRepair)
				s.require(state.committed == kept, "the new member has committed %v, expected %v", state.committed, kept)
				s.runFor(2 * maintenancePeriod)
				s.joining.crash(true)
				s.joining.start()
			}
		})
	}
}

// The command's Activate has no effect on a partition that an agent has just activated with an undecided record.
func TestChangeDoesNotBlameAMemberThatAnAgentActivatedFirst(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	change := s.startChange(s.getReplacedMembership())
	s.interceptMessage = func(m message) {
		if m.host == change.host && m.reply == nil && m.request.Kind == wire.KindActivate && len(m.request.Control.Partitions) > 0 {
			control := &wire.ControlRequest{BootID: m.request.Control.BootID, Partitions: []uint32{0}, Undecided: []wire.RecordID{s.record.id}}
			s.joining.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindActivate, Control: control})
		}
	}
	s.require(s.runUntil(3*observationTime, func() bool { return change.isDone }), "the change did not finish")
	s.require(change.faultyMembersErr == nil, "the change returned %v", change.faultyMembersErr)
}
