package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Each test in this file is a schedule that breaks a simpler version of the catch-up or membership rules.

func TestCatchUpWritesBackBeforeItCommits(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.startLying(imitateOldest, imitateNewest)
	v2 := s.writePartially(s.holders[0])
	s.restartAllServers()
	s.startDefaultAgent()
	// v2 is vouched for the agent, and only one more correct server can get it.
	s.dropStores(slices.Concat(s.lagging, s.holders[2:])...)
	s.requireNever("a server committed a version that no quorum holds", func() bool {
		state, _ := s.holders[1].readState(s.record.id, pki.RoleRepair)
		return state.committed == v2
	})
	s.requireRecovery(v2)
}

func TestRestoredServerIsNotItsOwnFifthSource(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.startLying(imitateOldest, imitateOldest)
	restored := s.holders[0]
	restored.takeSnapshot()
	v2 := s.writeToExactQuorum()
	restored.restoreLastSnapshot()
	s.interruptLink(dropMessage, link{from: s.startDefaultAgent(), to: s.holders[1:]})
	s.requireNever("the restored server became active", s.isServing(restored))
	s.requireRecovery(v2)
}

func TestStoreAwaitingFsyncIsNotAcknowledgedUnderANewMap(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.startLying(imitateOldest, imitateOldest)
	slow := s.holders[0]
	slow.isSyncScheduled, slow.isMaintenanceScheduled = true, true // so neither runs
	s.dropStores(s.lagging...)
	replies := s.collectReplies(slow, wire.KindStore)
	write := s.startWrite(s.addClient())
	s.runFor(quorum.AckWindow / 10)
	s.require(len(*replies) == 0 && !write.isDone, "a Store was answered before its fsync")

	installMap(s.publishMap(s.getReplacedMembership(), s.startDefaultAgent()), slow)
	slow.isSyncScheduled, slow.isMaintenanceScheduled = false, false
	slow.scheduleSync()
	s.waitUntil("the Store is answered", func() bool { return len(*replies) > 0 })
	s.require((*replies)[0].Status == wire.StatusWrongMap, "the Store has status %v, expected %v", (*replies)[0].Status, wire.StatusWrongMap)
	s.requireRecovery(s.waitForResult(write))
}

func TestServerThatMissedItsRemovalAndReturnCatchesUp(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.startLying(imitateOldest, imitateOldest)
	agent := s.startDefaultAgent()
	s.interruptLink(dropMessage, link{to: []*server{s.departing}})
	s.publishMap(s.getReplacedMembership(), agent)
	s.waitUntil("the new member is active", s.isServing(s.joining))
	v2 := s.writeToExactQuorum()
	restoring := s.publishMap(s.initialMap.Servers, agent)
	s.runFor(time.Second)
	installMap(restoring, s.departing)
	s.require(!s.isServing(s.departing)(), "the server stayed active through an epoch in which it was no member")
	s.requireRecovery(v2)
}

func TestSourceThatLosesItsDiskDuringACatchUpExcludesNothing(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.startLying(imitateOldest, imitateOldest)
	v2 := s.writeToExactQuorum()
	target, source := s.holders[0], s.holders[1]
	diskLosses["empty"](target)
	agent := s.startDefaultAgent()
	s.interruptLink(refuseMessage, link{from: agent, kinds: []wire.Kind{wire.KindFetchBatch}}) // so that it reads the record
	reads := []wire.Kind{wire.KindRead}
	s.interruptLink(dropMessage, link{from: agent, to: s.holders[2:], kinds: reads})
	delay := s.interruptLink(holdMessage, link{from: agent, to: []*server{source, target}, kinds: reads})
	s.waitUntil("the agent has compared the listings and reads the record", func() bool { return len(delay.held) > 0 })
	diskLosses["empty"](source)
	s.removeRule(delay)
	s.requireNever("the target became active", s.isServing(target))
	s.requireRecovery(v2)
}

func TestNewMemberDoesNotCountBeforeTheOldGroupHasTheMap(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	s.startLying(imitateOldest, imitateNewest)
	v2 := s.writePartially(s.holders[:4]...)
	onOldMap := append(slices.Clone(s.lagging), s.departing)
	agent := s.startDefaultAgent()
	s.interruptLink(dropMessage, link{from: agent, to: onOldMap})
	next := s.publishMap(s.getReplacedMembership(), agent)
	installMap(next, append(slices.Clone(s.holders[:4]), s.joining)...)

	// Four holders, the liars and the new member would be a write quorum of the new group.
	antiEntropyRead := s.startRead(agent)
	otherTargetRead := agent.newRead(s.record, register.ReadOptions{CatchUp: &register.CatchUp{}}).start(0)
	s.requireNever("the new member counted", func() bool {
		return antiEntropyRead.hasSucceeded() || otherTargetRead.hasSucceeded() || s.isServing(s.joining)()
	})
	oldClient := s.addClient()
	s.interruptLink(dropMessage, link{from: oldClient, to: s.holders[:4]})
	actual := s.waitForResult(s.startRead(oldClient))
	s.require(actual == v1, "the client on the old map read %v, expected %v", actual, v1)
	s.removeAllRules()
	s.waitForResult(antiEntropyRead)
	s.requireRecovery(v2)
}

func TestRestoredServerIsNotTheFifthSourceOfAWipedOne(t *testing.T) {
	s := newScript(t)
	s.startLying(imitateOldest, imitateOldest)
	restored, wiped := s.holders[0], s.holders[1]
	restored.takeSnapshot()
	// Before the first write, the wiped server's summary equals that of the lagging ones.
	v1 := s.writeToExactQuorum()
	restored.restoreLastSnapshot()
	diskLosses["empty"](wiped)
	s.interruptLink(dropMessage, link{from: s.startDefaultAgent(), to: s.holders[2:]})
	s.requireNever("a server became active without the write", s.isServing(restored, wiped))
	s.requireRecovery(v1)
}

func TestConfirmationOfANewMapExpires(t *testing.T) { undoMapConfirmation(t, 0) }

func TestAgentWithAStoppedClockCountsNoUndoneConfirmation(t *testing.T) {
	undoMapConfirmation(t, observationTime/2)
}

func undoMapConfirmation(t *testing.T, stoppedTime time.Duration) {
	s := newScript(t)
	v1 := s.writeToAll()
	s.startLying(imitateOldest, imitateOldest)
	restored, late := s.holders[0], s.holders[1]
	onOldMap, onNewMap := []*server{s.lagging[0], s.departing}, []*server{s.lagging[1], s.holders[2], s.holders[3]}
	restored.takeSnapshot()
	firstAgent, secondAgent := s.startDefaultAgent(), s.startDefaultAgent()
	s.interruptLink(dropMessage, link{from: firstAgent, to: onOldMap})
	s.interruptLink(refuseMessage, link{from: secondAgent, kinds: []wire.Kind{wire.KindExchange}})
	delay := s.interruptLink(holdMessage, link{from: firstAgent, to: []*server{late}, kinds: []wire.Kind{wire.KindExchange}})
	next := s.publishMap(s.getReplacedMembership(), firstAgent)
	installMap(next, append(onNewMap, restored, s.joining)...)

	// With the liars, the first agent now gets six confirmations. One of them is undone before the seventh comes.
	confirmations := s.collectReplies(restored, wire.KindExchange)
	s.waitUntil("the server confirms the new map", func() bool { return len(*confirmations) > 0 })
	s.interruptLink(dropMessage, link{from: firstAgent, to: []*server{restored}})
	firstAgent.pause(stoppedTime, true)
	restored.restoreLastSnapshot()
	s.waitUntil("the second agent activates it under the old map", s.isServing(restored))
	installMap(next, late)
	s.removeRule(delay)
	s.requireNever("the new member became active while the old group could still answer", s.isServing(s.joining))
	s.requireRecovery(v1)
}

func TestUndecidedRecordDoesNotBlockItsPartition(t *testing.T) {
	resolutions := map[string]func(*script){
		"the silent servers return": (*script).removeAllRules,
		"settle":                    func(s *script) { s.startSettle(s.drawCandidate, s.record.id) },
	}
	for name, resolve := range resolutions {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.record = s.records[1]
			onOneServer := s.write()
			s.writePartially(s.holders[0])
			s.record = s.records[0]
			s.write()
			s.writePartially(s.holders[:2]...)
			s.interruptLink(dropMessage, link{to: s.liars})
			s.restartAllServers()
			s.startDefaultAgent()
			s.waitUntil("seven servers are active", func() bool { return s.areActive(getServerSet(slices.Concat(s.lagging, s.holders)...)) })

			// Six of seven servers exclude a version that one holds, but not one that two hold.
			s.record = s.records[1]
			s.requireRead(onOneServer)
			s.requireRead(s.write())
			s.record = s.records[0]
			s.require(s.lagging[0].isUndecided(s.record), "the record with a version on two servers is not undecided")
			resolve(s)
			s.waitForResult(s.startRead(s.addClient()))
			s.requireRead(s.write())
		})
	}
}

func TestLostDisksLeaveARecordUndecidedUntilItIsSettled(t *testing.T) {
	s := newScript(t)
	s.write()
	s.writePartially(s.holders[:2]...)
	for _, wiped := range s.holders[2:4] {
		diskLosses["empty"](wiped)
	}
	s.restartAllServers()
	s.startDefaultAgent()
	s.waitUntil("the record is undecided", func() bool { return s.lagging[0].isUndecided(s.record) })
	s.requireNever("the agent decides the record", func() bool { return !s.lagging[0].isUndecided(s.record) })
	s.startSettle(s.drawCandidate, s.record.id)
	s.waitUntil("every server answers for the record", s.areAllServersActive)
	s.requireRead(s.record.writes[2].version)
}

func TestActivateIsIgnoredAfterCorruptionIsFound(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.startLying(imitateOldest, imitateOldest)
	v2, damaged := s.writeToExactQuorum(), s.holders[0]
	s.runFor(maintenancePeriod)
	damaged.crash(false)
	damaged.start()
	s.startDefaultAgent()
	delay := s.interruptLink(holdMessage, link{kinds: []wire.Kind{wire.KindActivate}})
	s.waitUntil("an Activate is in flight", func() bool { return len(delay.held) > 0 })

	names, _ := damaged.disk.List()
	for _, name := range names {
		if offset := bytes.LastIndex(damaged.disk.GetContents(name), s.record.writes[1].value); offset >= 0 {
			damaged.disk.FlipBit(name, 8*offset)
			damaged.disk.FlipBit(name, 8*offset+1) // The log corrects a single bit.
		}
	}
	reply := damaged.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindRead, Record: s.record.id, ValueChoice: wire.ValueHighest})
	s.require(reply.Status == wire.StatusStorageError, "reading the corrupt value gave status %v", reply.Status)
	replies := s.collectReplies(damaged, wire.KindActivate)
	s.removeRule(delay)
	s.waitUntil("the Activate is answered", func() bool { return len(*replies) > 0 })
	s.require((*replies)[0].Status == wire.StatusStaleBootID, "the Activate has status %v, expected %v", (*replies)[0].Status, wire.StatusStaleBootID)
	s.requireRecovery(v2)
}

func TestLargeWriteThatOutlastsTheAckWindowIsNotResent(t *testing.T) {
	s := newScript(t)
	s.network.timePerByte = 80 * time.Nanosecond // 100 Mbit/s
	storeCount := 0
	s.interceptMessage = func(m message) {
		if m.reply == nil && m.request.Kind == wire.KindStore {
			storeCount++
		}
	}
	version := s.waitForResult(s.addClient().newWrite(s.record, wire.MaxValueBytes).start(0))
	s.require(s.now > quorum.AckWindow, "the write took only %v", s.now)
	s.require(storeCount == s.thresholds.GroupSize, "the value was sent %d times, expected %d", storeCount, s.thresholds.GroupSize)
	s.requireRead(version)
}
