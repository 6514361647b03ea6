package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// A wiped member has no floor, and the fenced epoch can give it none.
func TestWipedMembersGetNoFloorInAnOldEpoch(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.writeToAll()
	s.startLying(imitateOldest, imitateNewest)
	onOldMap, wiped := []*server{s.lagging[0], s.departing}, s.holders[:4]
	s.writePartially(onOldMap...)
	paused := s.addHost(pki.RoleRepair, s.adminStore.CloneInMemory())
	s.interruptLink(dropMessage, link{from: paused, to: []*server{s.lagging[1], s.holders[4]}})
	delay := s.interruptLink(refuseMessage, link{from: paused, to: wiped, kinds: []wire.Kind{wire.KindStore}})
	s.interruptLink(dropMessage, link{from: paused, kinds: []wire.Kind{wire.KindExchange}})
	read := paused.newRead(s.record, register.ReadOptions{CatchUp: &register.CatchUp{CountedIfIncomplete: ^quorum.Set(0)}}).start(0)
	s.runFor(time.Second)

	agent, outdated := s.startDefaultAgent(), s.startDefaultAgent()
	outage := s.interruptLink(dropMessage, link{from: outdated})
	s.interruptLink(dropMessage, link{from: outdated, kinds: []wire.Kind{wire.KindExchange}})
	s.interruptLink(dropMessage, link{from: agent, to: onOldMap})
	s.publishMap(s.getReplacedMembership(), agent)
	s.waitUntil("the new member is active", s.isServing(s.joining))
	s.interruptLink(dropMessage, link{from: agent})
	wipeDisks(wiped...)
	stores := s.collectReplies(wiped[0], wire.KindStore)
	s.removeRule(delay)
	s.removeRule(outage)
	s.requireNever("the write-back completed in the old epoch", read.hasSucceeded)
	s.require(len(*stores) > 0 && (*stores)[len(*stores)-1].Status == wire.StatusNoFloor, "the wiped member has not refused the write-back")
}

// The new member's floor refuses the first ballot.
func TestWriterAddsUpNoAcknowledgementsOfTwoEpochsOrBallots(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.writeToAll()
	s.startLying(imitateOldest, imitateOldest)
	s.dropStores(s.lagging...)
	eighth := s.interruptLink(dropMessage, link{to: s.holders[:1], kinds: []wire.Kind{wire.KindStore}})
	writer := s.addClient()
	s.dropStores(s.joining)
	write := s.startWrite(writer)
	s.runFor(quorum.AckWindow / 10)
	// Within one acknowledgement window, the departing member and seven members of the new epoch have the write.
	installMap(s.publishMap(s.getReplacedMembership(), s.startDefaultAgent(), writer), slices.Concat(s.liars, s.holders)...)
	s.removeRule(eighth)
	stores := s.collectReplies(s.holders[0], wire.KindStore)
	s.requireNever("a write finished that seven members hold", write.hasSucceeded)
	s.require(len(*stores) > 0, "the writer has sent no Store in the new epoch")
	s.removeAllRules()
	s.requireRecovery(s.waitForResult(write))
}
