package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

func TestWriterWithAStoppedClockCountsNoLostCopy(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	writer := s.addClient()
	stores := s.interruptLink(holdMessage, link{from: writer, to: s.servers[5:], kinds: []wire.Kind{wire.KindStore}})
	write := s.startWrite(writer)
	s.refillDuringPause(writer, s.servers[:5]...)
	s.removeRule(stores)
	s.runFor(observationTime)
	s.requireRead(s.waitForResult(write))
}

// refillDuringPause stops the clock of paused for observationTime, in which the servers lose their disks and catch up.
func (s *script) refillDuringPause(paused *host, servers ...*server) {
	s.t.Helper()
	s.runFor(50 * time.Millisecond)
	paused.pause(observationTime, true)
	wipeDisks(servers...)
	agent := s.startDefaultAgent()
	s.waitUntil("all servers are active", s.areAllServersActive)
	agent.stop()
}

func TestWriterWithAStoppedClockCountsNoRemovedCopy(t *testing.T) {
	s := newScript(t)
	write, stores := s.startStalledWrite()
	s.runFor(50 * time.Millisecond)
	write.host.pause(2*observationTime, true)
	agent := s.startRemovingAgent()
	s.waitUntil("the copies are removed", func() bool { return countPending(s.record, s.holders...) == 0 })
	agent.stop()
	s.removeRule(stores)
	s.runFor(2 * observationTime)
	version := s.waitForResult(write)
	s.startLying(imitateOldest, imitateOldest)
	s.requireRead(version)
}

func TestOnlyTheVoteOfARemovalInspectsAHealthyGroup(t *testing.T) {
	s := newScript(t)
	write, _ := s.startStalledWrite()
	s.runFor(50 * time.Millisecond)
	write.host.stop()
	agent := s.startRemovingAgent()
	s.runFor(100 * time.Millisecond) // Its first poll is no part of anti-entropy.
	var isMarked bool
	var inspected serverSet
	s.interceptMessage = func(m message) {
		if m.host != agent || m.reply != nil {
			return
		}
		switch m.request.Kind {
		case wire.KindMark:
			isMarked = true
		case wire.KindSummarize, wire.KindSketch, wire.KindList, wire.KindRead:
			if !m.request.IsRoutine {
				s.require(isMarked, "anti-entropy has sent a %v that is an inspection", m.request.Kind)
				inspected.Add(m.server.index)
			}
		case wire.KindRemove:
			s.require(inspected.Len() == s.thresholds.GroupSize, "the vote has inspected %d members, expected all", inspected.Len())
		}
	}
	s.waitUntil("the copies are removed", func() bool { return countPending(s.record, s.holders...) == 0 })
}

func TestReaderWithAStoppedClockCountsNoLostCopy(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	reader, writer := s.addClient(), s.addClient()
	s.waitForResult(s.startRead(reader))
	stores := s.interruptLink(holdMessage, link{from: writer, to: s.servers[5:], kinds: []wire.Kind{wire.KindStore}})
	s.startWrite(writer)
	s.runFor(50 * time.Millisecond)
	writer.stop()
	reads := s.interruptLink(holdMessage, link{from: reader, to: s.servers[5:]})
	read := s.startRead(reader)
	s.refillDuringPause(reader, s.servers[:5]...)
	s.removeRule(stores)
	s.runFor(time.Second)
	s.removeRule(reads)
	s.runFor(observationTime)
	s.requireRead(s.waitForResult(read))
}

// Each half of the group holds the version whenever it is asked, but never while the other half does.
func TestDuplicateStoreConfirmsNoLostCopy(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	writer, first, second := s.addClient(), s.servers[:5], s.servers[5:10]
	stores := s.interruptLink(holdMessage, link{from: writer, to: second, kinds: []wire.Kind{wire.KindStore}})
	fetches := s.interruptLink(holdMessage, link{from: writer, to: first, kinds: []wire.Kind{wire.KindFetch}})
	write := s.startWrite(writer)
	s.refillDuringPause(writer, first...)
	duplicate := stores.held[0].request
	s.removeRule(stores)
	s.waitUntil("the writer confirms its copies", func() bool { return len(fetches.held) > 0 })
	s.refillDuringPause(writer, second...)
	for _, server := range first {
		server.execute(pki.RoleClient, duplicate, responderFunc(func(*wire.Reply) {}))
	}
	s.runFor(time.Second)
	s.removeRule(fetches)
	s.runFor(observationTime)
	s.requireRead(s.waitForResult(write))
}

func TestInspectionsCostAWriteAtMostOneRound(t *testing.T) {
	s := newDefaultSizeScript(t)
	const roundTrip = 100 * time.Millisecond
	requireRounds := func(expected time.Duration) {
		s.t.Helper()
		write, duration := s.startWrite(s.addClient()), -s.now
		write.onDone = func() { duration += s.now }
		s.waitForResult(write)
		s.require(duration.Round(roundTrip) == expected*roundTrip, "the write took %v, expected %d round trips", duration, expected)
	}
	replies := s.addRule(holdMessage, func(m message) bool { return m.reply != nil })
	for round := range time.Duration(10) {
		s.schedule((round+1)*roundTrip-time.Millisecond, func() {
			s.removeRule(replies)
			replies = s.addRule(holdMessage, replies.matches)
		})
	}
	requireRounds(2)
	s.interceptMessage = func(m message) {
		summarize := &wire.Request{Kind: wire.KindSummarize, Map: s.initialMap.ID(), Control: &wire.ControlRequest{Partitions: []uint32{0}}}
		s.schedule(0, func() { m.server.execute(pki.RoleRepair, summarize, responderFunc(func(*wire.Reply) {})) })
	}
	requireRounds(3)
}

// A server that has restarted between two confirmations may have run under the old map meanwhile.
func TestFenceCountsNoServerThatRestartsBetweenItsConfirmations(t *testing.T) {
	s := newScript(t)
	next := s.publishMap(s.getReplacedMembership())
	installMap(next, s.servers[:9]...)
	s.interruptLink(refuseMessage, link{to: s.lagging})
	isFenced := func() (isFenced bool) {
		_ = s.waitForCommand(s.startCommand(func(admin *host) error {
			isFenced = len(remote.NewCaller(admin).FencePreviousEpoch(next, []uint32{0})) == 0
			return nil
		}))
		return isFenced
	}
	s.require(isFenced(), "a write quorum did not fence the epoch")
	s.interceptMessage = func(m message) {
		if m.reply != nil && m.server == s.holders[0] {
			s.schedule(0, func() { m.server.crash(false); m.server.start() })
		}
	}
	s.require(!isFenced(), "a server that restarted after each reply completed the fence")
}

// The server that issued such a cookie may report no inspections, and a datagram would not show that.
func TestCookieOfAnUnsupportedRevisionIsDiscarded(t *testing.T) {
	s := newWorkstationScript(t, groupTopology)
	w := s.replaceWorkstation()
	w.loadCookies(1000 * time.Hour)
	saved := w.client.ExportRoutes()
	for _, route := range saved[1:] {
		route.Grant.Revision = wire.OldestRevision - 1
	}
	w = s.replaceWorkstation()
	for _, route := range saved {
		route.Grant.ClientSerial = w.client.GetIdentity().Serial
	}
	w.client.LoadRoutes(saved)
	if count := len(w.client.ExportRoutes()); count != 1 {
		t.Errorf("the client kept %d of %d cookies, expected only the one of a supported revision", count, len(saved))
	}
}
