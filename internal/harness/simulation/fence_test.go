package simulation

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// leaveSlotUndecided interrupts a conditional write of the current version, and returns its undecided accepted register.
func (s *script) leaveSlotUndecided() *record {
	s.t.Helper()
	proposer := s.newProposer(s.record.floor).runUntilStep(stepAccept)
	s.interruptLink(dropMessage, link{from: proposer.host, to: slices.Concat(s.lagging, s.liars, s.holders[2:])})
	proposer.resume("")
	s.runFor(time.Second)
	proposer.host.stop()
	s.restartWithoutTwoServers(proposer.progress.record)
	return proposer.progress.record
}

// holdStores delays the Stores that c sends for id.
func (s *script) holdStores(c *command, id wire.RecordID) *linkRule {
	s.t.Helper()
	delay := s.addRule(holdMessage, func(m message) bool {
		return m.host == c.host && m.reply == nil && m.request.Kind == wire.KindStore && m.request.Record == id
	})
	s.require(
		s.runUntil(3*observationTime, func() bool { return len(delay.held) > 0 }),
		"timeout until settle stores %s",
		id,
	)
	return delay
}

// requireValue requires that the record has the value of expected, which settle may have stored again behind a prefix.
func (s *script) requireValue(expected wire.Version) {
	s.t.Helper()
	actual := s.waitForResult(s.addClient().newRead(s.record, register.ReadOptions{}).startRecorded(0))
	actualValue, _ := s.record.findValue(actual)
	expectedValue, _ := s.record.findValue(expected)
	s.require(
		bytes.HasSuffix(actualValue, expectedValue),
		"the record has version %v, expected the value of %v",
		actual,
		expected,
	)
}

func TestSettleKeepsABlindWriteThatIsInFlight(t *testing.T) {
	for name, isAbsent := range map[string]bool{"with the same counter": false, "of an absent record": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			writes := s.prepareWrites(1, 2)
			if !isAbsent {
				s.storeVersion(s.record, writes[0])
			}
			settle := s.startSettle(chooseLowest, s.leaveSlotUndecided().id)
			delay := s.holdStores(settle, s.record.id)
			concurrent := s.addClient().newStore(s.record, writes[1]).start(0)
			s.runFor(time.Second)
			s.removeRule(delay)
			s.requireSuccess(settle)
			s.requireRead(s.waitForResult(concurrent))
		})
	}
}

// The silent members return, and the agent decides the pair, while one of settle's Stores is delayed.
func TestSettleKeepsAnUpdateThatAReturningMemberAllows(t *testing.T) {
	for name, mask := range map[string]byte{"promise register": 3, "accepted register": 4, "record": 0} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			expected := s.writeToAll()
			accepted := s.leaveSlotUndecided()
			settle := s.startSettle(chooseLowest, accepted.id)
			delay := s.holdStores(settle, s.getRelatedID(mask))
			settle.host.pausedUntil = s.now + 5*time.Second
			s.rules = []*linkRule{delay}
			s.waitUntil("all servers are active", s.areAllServersActive)
			update := s.addClient().newConditionalCall(s.record, nil).start(time.Second).progress
			if s.runUntil(time.Second, update.hasSucceeded) {
				expected = update.version
			}
			s.removeRule(delay)
			s.requireSuccess(settle)
			s.requireValue(expected)
			s.extendChain(1)
		})
	}
}

// pauseBesideUndecidedPromise pauses a proposer before next, and leaves a competitor's promise undecided.
func (s *script) pauseBesideUndecidedPromise(next step) *pausableCall {
	s.t.Helper()
	base := s.writeToAll()
	competitor := s.newProposer(base)
	competitor.host.clockOffset /= 2 // Its ballot is the higher one.
	paused := s.newProposer(base).runUntilStep(next)
	s.interruptLink(
		dropMessage,
		link{
			from:  competitor.host,
			to:    slices.Concat(s.lagging, s.liars, s.holders[2:]),
			kinds: []wire.Kind{wire.KindStore},
		},
	)
	competitor.resume("")
	s.runFor(time.Second)
	competitor.host.stop()
	s.restartWithoutTwoServers(competitor.progress.record)
	return paused
}

func TestSettleKeepsADecidedValueWhoseWriterIsPaused(t *testing.T) {
	for name, isInterrupted := range map[string]bool{"in one run": false, "after an interrupted run": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.hasOldClients = true
			winner := s.pauseBesideUndecidedPromise(stepPublish)
			if isInterrupted {
				first := s.startSettle(chooseLowest, s.record.id)
				s.holdStores(first, s.record.id)
				first.host.stop()
				s.requireNever("a server answers for the suspended record", s.isServing(s.holders...))
			}
			s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
			s.requireValue(winner.requireResult(nil))
			s.extendChain(1)
		})
	}
}

// The proposer sends its log after settle has read the accepted register.
func TestProposalThatSettleOmitsDoesNotSucceed(t *testing.T) {
	for name, updateCount := range map[string]int{"directly after settle": 0, "after a later update": 1} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.hasOldClients = true
			late := s.pauseBesideUndecidedPromise(stepAccept)
			settle := s.startSettle(chooseLowest, s.record.id)
			delay := s.addRule(holdMessage, func(m message) bool {
				isStore := m.host == settle.host && m.reply == nil && m.request.Kind == wire.KindStore
				return isStore && m.request.Record != s.getRelatedID(3)
			})
			s.require(s.runUntil(3*observationTime, func() bool { return len(delay.held) > 0 }), "timeout until settle has read the accepted register")
			late.resume(stepReadPromise)
			s.runFor(time.Second)
			s.require(!late.isPaused, "the log reached a write quorum during the suspension")
			s.removeRule(delay)
			s.requireSuccess(settle)
			s.extendChain(updateCount)
			late.requireResult(register.ErrOutcomeUnknown)
		})
	}
}

func TestSettleWithoutAChoiceClosesNoSlot(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	accepted := s.leaveSlotUndecided()
	err := s.waitForCommand(s.startCommand(func(admin *host) error {
		return recovery.SettleIDs(admin, []wire.RecordID{accepted.id}, recovery.SettleOptions{
			GetWallTime: func() time.Time { return startOfRun },
			Choose:      func(recovery.Dispute, wire.Version) ([]byte, error) { return nil, errCrashed },
		})
	}))
	s.require(errors.Is(err, errCrashed), "settle returned %v, expected the error of Choose", err)
	s.requireRecovery(s.record.floor)
	s.waitForResult(s.addClient().newConditionalCall(s.record, nil).start(0).progress)
}

func TestSettleExceedsTheSlotOfAnInterruptedRun(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	first := s.startSettle(chooseLowest, s.leaveSlotUndecided().id)
	s.holdStores(first, s.record.id)
	first.host.stop()
	interrupted := s.record.choices[len(s.record.choices)-1]
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.require(
		interrupted.Less(s.record.floor),
		"the second run wrote %v, expected a slot above %v",
		s.record.floor,
		interrupted,
	)
}

// newLostRecordScript returns after a recovery from which only one server's promise shows that the record existed.
func newLostRecordScript(t *testing.T) *script {
	s := newScript(t)
	s.addRule(dropMessage, func(m message) bool { return m.request.Record == s.record.id && m.server == s.lagging[0] })
	s.write()
	s.write()
	s.newProposer(s.write()).runUntilStep(stepAccept).host.stop()
	s.runFor(time.Second)
	s.removeAllRules()
	wipeDisks(slices.Concat(s.lagging[1:], s.liars, s.holders)...)
	s.requireSuccess(s.startRecover(0))
	return s
}

func TestFenceIsAboveTheSlotOfALostVersion(t *testing.T) {
	s := newLostRecordScript(t)
	s.requireSuccess(s.startSettleWithKeys(s.drawCandidate, nil, []wire.RecordID{s.record.id}))
	s.require(s.areAllServersActive(), "a register is still undecided")
	s.write()
	s.extendChain(1)
}

func TestLostRecordWithALaterSlotIsNotSettledAsAbsent(t *testing.T) {
	s := newLostRecordScript(t)
	err := s.waitForCommand(s.startSettle(s.drawCandidate, s.record.id))
	s.require(errors.Is(err, recovery.ErrUnidentified), "settle returned %v, expected %v", err, recovery.ErrUnidentified)
	s.require(s.holders[0].isUndecided(s.record), "the record is in service without a write")
}

func TestSettleWaitsForACommitThatItsFetchOvertakes(t *testing.T) {
	s := newUndecidedScript(t)
	s.agents[0].stop()
	delay := s.interruptLink(holdMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	s.requireSuccess(s.startSettle(func(dispute recovery.Dispute) []byte {
		s.schedule(100*time.Millisecond, func() { s.removeRule(delay) })
		return chooseLowest(dispute)
	}, s.record.id))
}

// A recovery from lost disks can keep a slot on the accepted register that the record and the promise register lose.
func TestSettleExceedsASlotThatOnlyTheAcceptedRegisterHas(t *testing.T) {
	s := newScript(t)
	current := s.writeToAll()
	_, accepted := conditional.GetPairIDs(s.record.id, current)
	slot := conditional.GetSuccessor(conditional.GetSuccessor(current))
	marker := conditional.NewChainFence(s.record.id, accepted, slot, register.WriteOptions{})
	s.storeVersion(s.record.getRegister(accepted), marker)
	s.requireSuccess(s.startSettleWithKeys(chooseLowest, nil, []wire.RecordID{s.record.id}))
	s.require(slot.Less(s.record.floor), "settle reported %v, expected a slot above %v", s.record.floor, slot)
	s.extendChain(1)
}

// Release 0.3.0 took the slot from the wall clock, and left no suspension when it was killed.
func TestSettleExceedsTheChainFenceOfAnEarlierRelease(t *testing.T) {
	s := newScript(t)
	current := s.writeToAll()
	promise, _ := conditional.GetPairIDs(s.record.id, current)
	slot := conditional.GetSuccessor(current)
	slot.Sequence = uint64(startOfRun.UnixNano())
	s.storeVersion(s.record.getRegister(promise), conditional.NewChainFence(s.record.id, promise, slot, register.WriteOptions{}))
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.extendChain(1)
}
