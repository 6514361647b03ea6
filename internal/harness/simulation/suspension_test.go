package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func (s *script) isSuspended() bool {
	_, isSuspended := s.adminStore.Map().Recovery.FindSuspension(s.record.id)
	return isSuspended
}

// failSettle runs a settle of id whose Stores of new versions reach only the given servers.
func (s *script) failSettle(choose func(recovery.Dispute) []byte, id wire.RecordID, to ...*server) {
	s.t.Helper()
	settle := s.startSettle(choose, id)
	s.addRule(refuseMessage, func(m message) bool {
		isNew := max(m.request.Version.Counter, m.request.Version.Sequence) >= 1<<20
		return m.request.Kind == wire.KindStore && isNew && !slices.Contains(to, m.server)
	})
	s.require(s.waitForCommand(settle) != nil && len(s.record.choices) > 0, "settle succeeded or made no choice")
}

func TestWritesOfAFailedSettleDoNotReturnAfterTheRerun(t *testing.T) {
	for name, c := range map[string]struct {
		choose                           func(recovery.Dispute) []byte
		isAbsent, hasLiar, awaitsCatchUp bool
	}{
		"a choice":                       {choose: chooseLowest},
		"a choice, after the catch-up":   {choose: chooseLowest, awaitsCatchUp: true},
		"a deletion, after the catch-up": {choose: chooseDeletion, awaitsCatchUp: true},
		"a deletion":                     {choose: chooseDeletion},
		"a deletion of an absent record": {choose: chooseDeletion, isAbsent: true},
		"a liar is the third holder":     {choose: chooseLowest, hasLiar: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			if !c.isAbsent {
				s.writeToAll()
			}
			s.writePartially(s.holders[:2]...)
			s.restartWithoutTwoServers(s.record)
			s.agents[0].stop()
			s.failSettle(c.choose, s.record.id, s.holders[:3]...)

			// Without the third holder, a vote decides the record.
			s.removeAllRules()
			if s.liars = s.holders[:1]; c.hasLiar {
				s.startLying(imitateOldest, imitateOldest)
			} else {
				s.interruptLink(refuseMessage, link{to: s.holders[:1]})
			}
			s.startDefaultAgent()
			if c.awaitsCatchUp {
				s.runFor(observationTime)
			}
			s.requireSuccess(s.startSettle(c.choose, s.record.id))
			s.extendChain(2)
			s.write()
			acknowledged := s.record.floor

			if s.removeAllRules(); c.hasLiar {
				s.startLying(imitateNewest, imitateNewest)
			}
			s.runFor(observationTime)
			s.requireRead(acknowledged)
			s.extendChain(1)
		})
	}
}

func TestNoWriteIsAcknowledgedWhileSettleStoresItsChoice(t *testing.T) {
	s := newUndecidedScript(t)
	settle := s.startSettle(chooseLowest, s.record.id)
	delay := s.holdStores(settle, s.record.id)
	s.rules = []*linkRule{delay}
	s.startDefaultAgent()
	s.waitUntil("the agents have decided the record", s.areAllServersActive)
	writes := []*execution{s.startWrite(s.addClient()), s.startWrite(s.addHost(pki.RoleAdmin, cluster.NewMemoryStore(s.initialMap)))}
	s.runFor(time.Second)
	s.require(!slices.ContainsFunc(writes, (*execution).hasSucceeded), "a write was acknowledged below the choice")
	s.removeRule(delay)
	s.requireSuccess(settle)
	for _, write := range writes {
		s.require(s.record.choices[0].Less(s.waitForResult(write)), "the write has version %v, expected one above the choice", write.version)
	}
}

// The record is decided, written and undecided again between the administrator's choice and the suspension.
func TestSettleKeepsAWriteFromJustBeforeItsSuspension(t *testing.T) {
	s := newUndecidedScript(t)
	s.agents[0].stop()
	var acknowledged wire.Version
	err := s.waitForCommand(s.startSettle(func(recovery.Dispute) []byte {
		if acknowledged.IsZero() {
			acknowledged = s.storeDirectly(s.record, 3, 0, s.servers[:9]...)
			s.storeDirectly(s.record, 4, 0, s.holders[:2]...)
		}
		return nil
	}, s.record.id))
	s.require(err != nil && !s.isSuspended(), "settle returned %v, expected an error and no suspension", err)
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.requireValue(acknowledged)
}

func TestWriterPausedAcrossSettleDoesNotSucceed(t *testing.T) {
	s := newScript(t)
	paused := s.newProposer(s.writeToAll()).runUntilStep(stepStore)
	s.writePartially(s.holders[:2]...)
	s.restartWithoutTwoServers(s.record)
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	paused.requireResult(register.ErrOutcomeUnknown)
	s.extendChain(1)
}

func TestSettleStopsNoWriterOfAnotherRecord(t *testing.T) {
	s := newUndecidedScript(t)
	s.record = s.records[1]
	paused := s.newProposer(s.write()).runUntilStep(stepStore)
	s.requireSuccess(s.startSettle(chooseLowest, s.records[0].id))
	s.requireRead(paused.requireResult(nil))
}

// leaveProposalUndecided interrupts a conditional write, and returns the record or register that has its value.
func (s *script) leaveProposalUndecided() *record {
	s.runFor(2 * maintenancePeriod)
	s.updatePartially(s.holders[:2]...)
	s.restartWithoutTwoServers(s.record)
	return s.record
}

func TestSettleKilledAtAnyRequestLeavesNoHiddenBlock(t *testing.T) {
	for requestCount, isDone := 1, false; !isDone && !t.Failed(); requestCount++ {
		t.Run(fmt.Sprint(requestCount), func(t *testing.T) {
			s := newScript(t)
			expected := s.write()
			accepted := s.leaveProposalUndecided()
			first, sentCount := s.startSettle(chooseLowest, accepted.id), 0
			s.addRule(dropMessage, func(m message) bool {
				changesState := matchesKind(m.request.Kind, wire.KindStore, wire.KindActivate, wire.KindPrepare, wire.KindSetFloor) ||
					m.request.Kind == wire.KindExchange && len(m.request.Control.SignedMap) > 0
				if m.host == first.host && m.reply == nil && changesState {
					sentCount++
				}
				return m.host == first.host && sentCount > requestCount
			})
			s.runUntil(3*observationTime, func() bool { return first.isDone || sentCount > requestCount })
			isDone = first.isDone
			first.host.stop()
			s.removeAllRules()
			installMap(s.adminStore.Map(), s.holders[0]) // as the administrator's status does
			if s.isSuspended() {
				s.requireSuccess(s.startSettle(chooseLowest, accepted.id))
			}
			s.requireValue(expected)
			s.waitForResult(s.addClient().newConditionalCall(s.record, nil).start(0).progress)
		})
	}
}

func TestSettleExceedsAnEarlierChoiceAfterTheClockIsSetBack(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.writePartially(s.holders[0])
	wipeDisks(slices.Concat(s.lagging, s.liars, s.holders[4:])...)
	s.requireSuccess(s.startRecover(0))
	s.failSettle(chooseLowest, s.record.id, s.liars...)
	rejected := s.getLastWrite()

	s.removeAllRules()
	s.interruptLink(refuseMessage, link{to: s.liars})
	s.adminClockOffset = -24 * time.Hour
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.require(rejected.Less(s.record.floor), "the second run wrote %v, expected more than %v", s.record.floor, rejected)
}

func TestSettleWritesNothingUnlessAWriteQuorumEnforcesTheSuspension(t *testing.T) {
	s := newUndecidedScript(t)
	s.interceptMessage = func(m message) {
		if m.server == s.holders[0] && m.reply != nil && m.reply.Kind == wire.KindExchange {
			m.reply.Map = s.initialMap.ID()
		}
	}
	err := s.waitForCommand(s.startSettle(chooseLowest, s.record.id))
	s.require(err != nil && strings.Contains(err.Error(), "did not confirm the suspension"), "settle returned %v", err)
	s.require(s.counts[CountSettled] == 0, "settle wrote a record whose suspension no write quorum has confirmed")

	// Without a write quorum the command cannot end its suspension either, so its repetition must.
	s.interceptMessage = func(message) {}
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.require(s.counts[CountSettled] > 0 && !s.isSuspended(), "the repeated settle wrote nothing or left the suspension")
}

func TestSettleEndsOnlyItsOwnSuspension(t *testing.T) {
	s := newUndecidedScript(t)
	first := s.startSettle(chooseLowest, s.record.id)
	s.require(s.runUntil(3*observationTime, s.isSuspended), "timeout until the record is suspended")
	first.host.pausedUntil = s.now + 2*observationTime
	s.failSettle(chooseLowest, s.record.id, s.holders[:2]...)
	err := s.waitForCommand(first)
	s.require(err != nil && !errors.Is(err, errHostStopped) && s.isSuspended(), "the first run returned %v, expected it to fail and leave the suspension", err)
}
