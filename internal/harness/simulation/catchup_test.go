package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestWipedMembersFinishAWriteBack(t *testing.T) {
	for _, silentCount := range []int{0, 2} {
		t.Run(fmt.Sprintf("%d silent", silentCount), func(t *testing.T) {
			s := newScript(t)
			s.writeToAll()
			v2 := s.storeDirectly(s.record, 2, 0, s.servers[:9]...)
			s.interruptLink(dropMessage, link{to: s.servers[:silentCount]})
			wipeDisks(s.servers[silentCount:4]...)
			s.startDefaultAgent()
			s.requireRead(v2)
			s.requireRecovery(s.write())
		})
	}
}

func TestNewMemberDoesNotCountInAnotherServersCatchUp(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.startLying(imitateOldest, imitateNewest)
	v2, restarted := s.writePartially(s.holders[:3]...), s.holders[3]
	agent := s.startDefaultAgent()
	s.interruptLink(dropMessage, link{from: agent, to: append(slices.Clone(s.lagging), s.departing)})
	installMap(s.publishMap(s.getReplacedMembership(), agent), append(slices.Clone(s.holders[:4]), s.joining)...)
	restarted.crash(false)
	restarted.start()
	s.requireNever("the write-back completed while the old group could still answer", func() bool { return s.record.stable == v2 })
	s.requireRecovery(v2)
}

// applySettings restarts the servers of a new cluster, so that they use changed settings.
func (s *script) applySettings() {
	for _, server := range s.selectServers((*server).isRunning) {
		server.crash(false)
		server.start()
		server.activate()
	}
}

func TestFullPendingListsBlockNoWrite(t *testing.T) {
	for _, fullCount := range []int{1, 3, 9} {
		t.Run(fmt.Sprintf("%d full", fullCount), func(t *testing.T) {
			s := newScript(t)
			s.maxPendingCount = 20
			s.applySettings()
			s.writeToAll()
			full := s.servers[:fullCount]
			for index := range fullCount * s.maxPendingCount {
				s.storeDirectly(s.record, 2, 0, full[index%fullCount])
			}
			countPending := func() int {
				state, _ := full[0].readState(s.record.id, pki.RoleRepair)
				return len(state.pending)
			}
			s.writePartially(full[0])
			s.require(countPending() == s.maxPendingCount, "an abandoned write left %d pending versions, expected %d", countPending(), s.maxPendingCount)

			s.requireRead(s.write())
			s.startDefaultAgent()
			last := s.write()
			s.waitUntil("the pending list is empty", func() bool { return countPending() == 0 })
			s.restartAllServers()
			s.requireRecovery(last)
		})
	}
}

func TestTruncatedListingExcludesNothing(t *testing.T) {
	s := newScript(t)
	s.maxPendingCount = 1
	s.applySettings()
	s.startLying(imitateOldest, imitateOldest)
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	v1 := s.writeToExactQuorum()
	target, source := s.holders[0], s.holders[1]
	wipeDisks(target)
	s.storeDirectly(s.record, 2, 0, target, source)
	s.interruptLink(dropMessage, link{from: s.startDefaultAgent(), to: s.holders[2:]})
	s.requireNever("the target became active without the write", func() bool {
		state, isServing := target.readState(s.record.id, pki.RoleClient)
		return isServing && state.excludes(v1)
	})
}

// measureRefill returns the simulated time to refill one server at a round trip of 100 ms. If hasLiar, another
// server meanwhile claims to lack only the largest records, and is slow to store them.
func measureRefill(t *testing.T, hasLiar bool) time.Duration {
	const smallCount, largeCount = 1200, 2
	s := newScript(t)
	s.records, s.checksOnlyResults, s.segmentBytes = nil, true, 32<<10
	s.applySettings()
	for index := range smallCount + largeCount {
		r, valueBytes := &record{id: wire.RecordID{1, byte(index >> 8), byte(index)}}, 64
		if index < largeCount {
			r.id[0], valueBytes = 0, wire.MaxValueBytes
		}
		s.records, r.stable = append(s.records, r), s.storeDirectly(r, 1, valueBytes, s.servers[:9]...)
		for _, server := range s.servers[:9] {
			server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindCommit, Record: r.id, Version: r.stable})
		}
	}
	s.addRule(dropMessage, func(m message) bool { // It delivers each reply itself, after a delay.
		delay := 100 * time.Millisecond
		if m.reply != nil && hasLiar && m.server == s.liars[0] {
			delay += feignMissingLargeRecords(m.reply)
		}
		if m.reply != nil {
			s.schedule(delay, func() { s.scheduleDelivery(m) })
		}
		return m.reply != nil
	})
	wipeDisks(s.holders[0])
	startedAt := s.now
	s.startDefaultAgent()
	s.waitUntil("the server is refilled", s.isServing(s.holders[0]))
	return s.now - startedAt
}

func feignMissingLargeRecords(reply *wire.Reply) (delay time.Duration) {
	switch control := reply.Control; reply.Kind {
	case wire.KindStore:
		return 200 * time.Millisecond
	case wire.KindStatus:
		control.Server.IncompleteCount = 1
	case wire.KindSummarize:
		control.Summaries[0] = wire.Summary{State: wire.StateIncomplete}
	case wire.KindSketch:
		reply.State, control.Sketch = wire.StateIncomplete, &wire.Sketch{}
	case wire.KindList:
		if reply.State = wire.StateIncomplete; len(control.Entries) > 0 && control.Entries[0].Record[0] == 0 {
			control.Entries, control.More = []wire.ListEntry{{Record: control.Entries[0].Record}}, true
		} else {
			reply.Status = wire.StatusOverloaded
		}
	}
	return 0
}

func TestLyingTargetDelaysNoOtherCatchUp(t *testing.T) {
	baseline, actual := measureRefill(t, false), measureRefill(t, true)
	if t.Logf("the refill took %v without a liar and %v with one", baseline, actual); actual > baseline*11/10 {
		t.Errorf("the refill took %v of simulated time, expected at most 10%% more than %v", actual, baseline)
	}
}

// feignIncomplete makes servers tell the repair agents and the administrator that they have lost their data, whatever they are sent.
func (s *script) feignIncomplete(servers ...*server) {
	s.interceptMessage = func(m message) {
		if m.reply != nil && m.reply.Status == wire.StatusOK && m.host.role != pki.RoleClient && slices.Contains(servers, m.server) {
			feignRecovery(m.reply, wire.StateIncomplete)
		}
	}
}

func TestLiarsDoNotBlockAMembershipChange(t *testing.T) {
	for name, selectLiars := range map[string]func(*script) []*server{
		"the new member":      func(s *script) []*server { return []*server{s.joining} },
		"two staying members": func(s *script) []*server { return s.liars },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			v1 := s.writeToAll()
			s.startDefaultAgent()
			s.feignIncomplete(selectLiars(s)...)
			change := s.startChange(s.getReplacedMembership())
			s.require(s.runUntil(3*observationTime, func() bool { return change.isDone }), "the change did not finish")
			s.require(s.counts[CountFaultyMembers] == 1, "the change did not report the liars")
			s.requireRead(v1)
		})
	}
}

func TestChangeKeepsTheDepartingCopyWhileItsGroupLacksSources(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	s.publishMap(s.getReplacedMembership(), s.startDefaultAgent())
	wipeDisks(s.holders[:4]...)
	change := s.startChange(s.getReplacedMembership())
	s.require(!s.runUntil(5*observationTime, func() bool { return change.isDone }), "the change gave up a new member that no group could supply")
	s.requireSuccess(s.startRecover(0))
	s.waitUntil("the change finishes", func() bool { return change.isDone })
	s.requireRecovery(v1)
}

func TestChangeAddsNoMemberBesideAWipedOne(t *testing.T) {
	s := newScript(t)
	v1 := s.writeToAll()
	wiped := s.holders[0]
	wipeDisks(wiped)
	s.startChange(s.getReplacedMembership())
	// No agent runs, so the change has to catch up the wiped server itself.
	s.require(s.runUntil(2*observationTime, func() bool { return s.adminStore.Map().Epoch > 1 }), "the change did not begin")
	s.require(s.isServing(wiped)(), "the change began while two more failures would have left only x sources")
	s.startDefaultAgent()
	s.requireRecovery(v1)
}

func TestServerThatSendsInvalidMapsIsRarelyPolled(t *testing.T) {
	s := newScript(t)
	invalidMapCount := 0
	s.interceptMessage = func(m message) {
		if m.server != s.liars[0] || m.reply == nil {
			return
		}
		if m.reply.Map.Epoch++; m.reply.Kind == wire.KindExchange {
			m.reply.Control.SignedMap = []byte("forged")
			invalidMapCount++
		}
	}
	s.startDefaultAgent()
	s.runFor(observationTime)
	s.require(invalidMapCount == 2, "the agent verified %d invalid maps in %v, expected 2", invalidMapCount, observationTime)
}

func TestServerIsNotActivatedBeforeItHasCommitted(t *testing.T) {
	for name, startRepair := range map[string]func(*script) *host{
		"by an agent": (*script).startDefaultAgent,
		"by recover":  func(s *script) *host { return s.startRecover(0).host },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.startLying(imitateOldest, imitateNewest)
			s.writeToExactQuorum()
			// The read excludes every later write, and then lacks one exclusion of the completed one.
			wiped, reader := s.holders[0], s.addClient()
			wipeDisks(wiped)
			s.interruptLink(dropMessage, link{from: reader, to: s.holders[2:]})
			read := s.startRead(reader)
			s.runFor(time.Second)
			s.interruptLink(dropMessage, link{from: reader, to: slices.Concat(s.lagging, s.liars, s.holders[1:])})
			s.storeDirectly(s.record, 2, 0, slices.Concat(s.lagging, s.holders[1:])...)

			s.interruptLink(dropMessage, link{from: startRepair(s), to: []*server{wiped}, kinds: []wire.Kind{wire.KindCommit}})
			s.requireNever("the read finished without the completed write", read.hasSucceeded)
		})
	}
}
