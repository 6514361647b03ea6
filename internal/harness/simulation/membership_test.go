package simulation

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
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
