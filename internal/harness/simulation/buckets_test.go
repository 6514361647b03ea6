package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

func TestTargetsThatShareAScanEachGetTheirOwnPendingWrite(t *testing.T) {
	s := newScript(t)
	s.records[1].id = wire.RecordID{2} // in another bucket than the first record
	targets := s.holders[:2]
	var missed []wire.Version
	for index, target := range targets {
		s.record = s.records[index]
		s.writeToAll()
		others := slices.DeleteFunc(slices.Clone(s.servers[:9]), func(other *server) bool { return other == target })
		missed = append(missed, s.storeDirectly(s.record, 2, 0, others...))
	}
	s.startLying(imitateOldest, imitateInactive)
	for _, target := range targets {
		target.crash(false)
		target.start()
	}
	s.startAgent(agent.Options{PageSize: 2, AntiEntropyInterval: time.Hour})
	earlyCopies := s.interruptLink(refuseMessage, link{kinds: []wire.Kind{wire.KindList}})
	s.runFor(quorum.AckWindow)
	s.removeRule(earlyCopies)
	s.waitUntil("all servers are active", s.areAllServersActive)
	for index, target := range targets {
		state, _ := target.readState(s.records[index].id, pki.RoleClient)
		s.require(!state.excludes(missed[index]), "the server is %v, expected it to hold %v", state, missed[index])
	}
}
