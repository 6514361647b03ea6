package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/repair/agent"
)

func TestChangeActivatesNoMemberFromUncheckedDisks(t *testing.T) {
	for name, index := range map[string]int{"an empty disk": 0, "an old disk": 9} {
		t.Run(name, func(t *testing.T) {
			s := newDefaultSizeScript(t)
			s.writeToAll()
			takeSnapshots(s.servers[4:10]...)
			s.writeToAll()
			wipeDisks(s.servers[:4]...)
			restoreSnapshots(s.servers[4:10]...)
			var supplied []cluster.Server
			s.requireSuccess(s.startCommand(func(admin *host) error {
				supplied, _ = agent.CatchUpServers(admin, []cluster.Server{s.servers[index].Server})
				return nil
			}))
			s.require(!s.isServing(s.servers[index])(), "the member answers clients")
			s.require(len(supplied) == 0, "the change would count the member as faulty")
		})
	}
}

func TestChangeDecidesNoRecordWithUncheckedDisks(t *testing.T) {
	s := newDefaultSizeScript(t)
	restored, wiped := s.holders[:4], s.holders[4]
	s.writeToAll()
	takeSnapshots(restored...)
	s.writeToExactQuorum()
	s.removeAllRules()
	s.startLying(imitateOldest, imitateOldest)
	restoreSnapshots(restored...)
	wipeDisks(wiped)
	var supplied []cluster.Server
	s.requireSuccess(s.startCommand(func(admin *host) error {
		supplied, _ = agent.CatchUpServers(admin, []cluster.Server{wiped.Server})
		return nil
	}))
	s.require(len(supplied) == 0, "the change has decided a record of which only one active member has the latest version")
}
