package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

// pausableCall is a conditional write that a script advances from step to step.
type pausableCall struct {
	*conditionalCall
	script    *script
	pauseStep step
	isPaused  bool
	resumed   task.Signal
}

// newConditionalScript has two liars that support the most outdated correct server.
func newConditionalScript(t *testing.T) *script {
	s := newScript(t)
	s.startLying(imitateOldest, imitateOldest)
	return s
}

// newProposer returns a PutIf by a new client, paused before its first step. All proposers have
// the same clock, so of two promises in one round the earlier has the higher ballot.
func (s *script) newProposer(expected wire.Version) *pausableCall {
	client := s.addClient()
	client.clockOffset = time.Hour
	p := s.addPauses(client.newConditionalCall(s.record, &expected))
	p.start(0)
	if s.usesBallots() {
		return p.runUntilStep(stepPrepare)
	}
	return p.runUntilStep(stepReadRecord)
}

// addPauses lets the script advance c.
func (s *script) addPauses(c *conditionalCall) *pausableCall {
	p := &pausableCall{conditionalCall: c, script: s, resumed: c.host.NewSignal()}
	p.beforeStep = func(next step, _ *execution) {
		if next == p.pauseStep {
			p.isPaused = true
			p.resumed.Wait(task.NoDeadline)
		}
	}
	return p
}

func (p *pausableCall) resume(pauseStep step) {
	if p.pauseStep = pauseStep; p.isPaused {
		p.isPaused = false
		p.resumed.Notify()
	}
}

// runUntilStep pauses the call when it is about to begin next.
func (p *pausableCall) runUntilStep(next step) *pausableCall {
	p.script.t.Helper()
	p.resume(next)
	p.script.waitUntil(p.host.name+" is about to "+string(next), func() bool { return p.isPaused })
	return p
}

// runUntilProposal pauses the call before it first sends its value.
func (p *pausableCall) runUntilProposal() *pausableCall {
	p.script.t.Helper()
	if p.script.usesBallots() {
		return p.runUntilStep(stepStore)
	}
	return p.runUntilStep(stepAccept)
}

func (p *pausableCall) requireResult(expected error) wire.Version {
	p.script.t.Helper()
	p.resume("")
	p.script.waitUntil(p.host.name+" finishes", func() bool { return p.progress.isDone })
	p.script.require(errors.Is(p.progress.err, expected), "%s returned %v, expected %v", p.host.name, p.progress.err, expected)
	return p.progress.version
}

// extendChain completes count conditional writes.
func (s *script) extendChain(count int) {
	s.t.Helper()
	for range count {
		s.newProposer(s.record.floor).requireResult(nil)
	}
}

// reusePair completes blind writes until a new chain uses the current chain's auxiliary registers.
func (s *script) reusePair() {
	for range 4 {
		s.write()
	}
}

func (s *script) writeTombstone() {
	s.record.deleteRate = 1
	s.write()
	s.record.deleteRate = 0
}

// prepareWrites returns count concurrent blind writes in ascending order. Counter 0 makes them imports.
func (s *script) prepareWrites(counter uint64, count int) (writes []register.WriteOptions) {
	for range count {
		version, value := s.createVersion(s.record, counter, 0)
		version = s.placeInSharedBallot(s.record.id, version)
		s.record.writes[len(s.record.writes)-1].version = version
		writes = append(writes, register.WriteOptions{Version: version, Value: value})
	}
	slices.SortFunc(writes, func(a, b register.WriteOptions) int { return a.Version.Compare(b.Version) })
	return writes
}

func (s *script) storeVersion(r *record, options register.WriteOptions) wire.Version {
	s.addGivenVersion(r, options)
	if s.adminStore.Map().UsesBallots() {
		store := register.StoreOptions{Version: options.Version, Value: options.Value}
		return s.waitForResult(s.addClient().newBallotStore(r, store).start(0))
	}
	return s.waitForResult(s.addClient().newStore(r, options).start(0))
}

func TestProposerLearnsThatAnotherCompletedItsValue(t *testing.T) {
	for name, writeMore := range map[string]func(*script){
		"no later write":               func(*script) {},
		"one later conditional write":  func(s *script) { s.extendChain(1) },
		"254 later conditional writes": func(s *script) { s.extendChain(254) },
		"a blind write":                func(s *script) { s.write(); s.extendChain(1) },
		"a later chain on the pair":    func(s *script) { s.reusePair(); s.extendChain(1) },
		"a later chain's promise":      func(s *script) { s.reusePair(); s.newProposer(s.record.floor).runUntilStep(stepAccept) },
		// The condition holds again, and the value must not be applied twice.
		"a blind delete": func(s *script) { s.writeTombstone() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newConditionalScript(t)
			s.writeTombstone()
			first := s.newProposer(wire.Version{}).runUntilStep(stepReadPromise)
			s.newProposer(wire.Version{}).requireResult(conditional.ErrConflict)
			completed := s.record.floor
			writeMore(s)
			latest := s.record.floor
			version := first.requireResult(nil)
			s.require(version == completed, "the first proposer returned %v, expected %v", version, completed)
			s.requireRead(latest)
		})
	}
}

func TestDroppedLogEntryGivesAnUnknownOutcome(t *testing.T) {
	s := newConditionalScript(t)
	base := s.write()
	first := s.newProposer(base).runUntilStep(stepReadPromise)
	s.newProposer(base).requireResult(conditional.ErrConflict)
	s.extendChain(255)
	first.requireResult(register.ErrOutcomeUnknown)
}

func TestUndecidedValueIsNoWinner(t *testing.T) {
	s := newConditionalScript(t)
	base := s.write()
	first, second := s.newProposer(base).runUntilStep(stepAccept), s.newProposer(base).runUntilStep(stepAccept)
	s.reusePair()
	later := s.newProposer(s.record.floor).runUntilStep(stepAccept)
	first.requireResult(nil)
	second.requireResult(conditional.ErrConflict)
	s.requireRead(later.requireResult(nil))
}

func TestSlowProposerCannotDecideASlotAgain(t *testing.T) {
	for _, pauseStep := range []step{stepPromise, stepReadAccepted, stepAccept} {
		for _, writeCount := range []int{1, 2} { // the slot's own marker, or a later slot, replaces the decided value
			s := newConditionalScript(t)
			slow := s.newProposer(s.write())
			slow.host.clockOffset /= 2 // Its first ballot is the highest of the round.
			slow.runUntilStep(pauseStep)
			s.extendChain(writeCount)
			slow.requireResult(conditional.ErrConflict)
		}
	}
}

func TestLoserCompletesTheDecidedValue(t *testing.T) {
	s := newConditionalScript(t)
	base := s.write()
	winner := s.newProposer(base).runUntilStep(stepPublish)
	s.runFor(time.Second)
	s.newProposer(base).requireResult(conditional.ErrConflict)
	visible := s.waitForResult(s.startRead(s.addClient()))
	version := winner.requireResult(nil)
	s.require(visible == version, "a read after the conflict returned %v, expected the winner's %v", visible, version)
}

func TestProposersWithEqualClocksHaveDistinctBallots(t *testing.T) {
	s := newConditionalScript(t)
	s.hasFrozenWallClock = true
	base := s.write()
	first, second := s.newProposer(base).runUntilStep(stepAccept), s.newProposer(base).runUntilStep(stepAccept)
	version := second.requireResult(nil)
	first.requireResult(conditional.ErrConflict)
	s.requireRead(version)
}

func TestNoBlindWriteFallsBetweenAVersionAndItsSuccessor(t *testing.T) {
	s := newConditionalScript(t)
	s.hasFrozenWallClock = true // The two blind writes differ only in their digests.
	blind := s.prepareWrites(1, 2)
	p := s.newProposer(s.storeVersion(s.record, blind[0])).runUntilStep(stepPromise)
	s.requireRead(s.storeVersion(s.record, blind[1]))
	p.requireResult(nil)
	s.requireRead(blind[1].Version)
}

func TestCompletedWriteFailsTheCondition(t *testing.T) {
	s := newConditionalScript(t)
	outdated, current := s.write(), s.writeToExactQuorum()
	s.newProposer(outdated).requireResult(conditional.ErrConflict)
	s.newProposer(wire.Version{}).requireResult(conditional.ErrConflict)
	s.newProposer(current).requireResult(nil)
	s.newProposer(current).requireResult(conditional.ErrConflict)
}

func TestZeroExpectedOutlastsACompetingDelete(t *testing.T) {
	s := newConditionalScript(t)
	creator := s.newProposer(wire.Version{}).runUntilStep(stepAccept)
	s.record.deleteRate = 1
	s.newProposer(wire.Version{}).requireResult(nil)
	s.record.deleteRate = 0
	s.requireRead(creator.requireResult(nil))
}

func TestAbsenceAndImportsShareOneSlot(t *testing.T) {
	s := newConditionalScript(t)
	imports := s.prepareWrites(0, 1)
	creator := s.newProposer(wire.Version{}).runUntilStep(stepPromise)
	edit := s.newProposer(s.storeVersion(s.record, imports[0])).requireResult(nil)
	creator.requireResult(conditional.ErrConflict)
	s.requireRead(edit)
}

func TestPendingImportDoesNotReplaceAnEdit(t *testing.T) {
	s := newConditionalScript(t)
	imports := s.prepareWrites(0, 2)
	edit := s.newProposer(s.storeVersion(s.record, imports[0])).requireResult(nil)
	s.storeVersion(s.record, imports[1])
	s.requireRead(edit)
}

func TestFenceClosesEarlierSlotsAndNoLaterOne(t *testing.T) {
	s := newConditionalScript(t)
	base := s.write()
	paused := s.newProposer(base).runUntilStep(stepReadPromise)
	s.newProposer(base).requireResult(conditional.ErrConflict)
	s.reusePair()
	for _, id := range conditional.ListRelatedIDs(s.record.id) {
		auxiliary := s.record.getRegister(id)
		auxiliary.highestFence = s.storeVersion(auxiliary, conditional.NewFence(s.record.id, id, s.record.floor.Counter))
	}
	paused.requireResult(register.ErrOutcomeUnknown)
	s.extendChain(2)
}

// One update takes 12 s, which is thousands of times as long as its promise. With a backoff that
// depends only on the promise, the proposers preempt each other for minutes in some runs.
func TestProposersOfLargeValuesOnSlowLinksFinish(t *testing.T) {
	for seed := range uint64(25) {
		s := newConditionalScript(t)
		s.random, s.network.timePerByte, s.segmentBytes = rand.New(rand.NewPCG(seed, 0)), 10*time.Microsecond, 1<<20
		var calls []*conditionalCall
		for range 4 {
			c := s.addClient().newConditionalCall(s.record, nil)
			c.valueBytes = 30_000
			calls = append(calls, c.start(0))
		}
		s.require(s.runUntil(150*time.Second, func() bool {
			return !slices.ContainsFunc(calls, func(c *conditionalCall) bool { return !c.progress.hasSucceeded() })
		}), "with seed %d the record is at %v, expected %d updates", seed, s.record.floor, len(calls))
	}
}

func TestOutageDoesNotProlongTheBackoff(t *testing.T) {
	s := newConditionalScript(t)
	stalled := s.newProposer(s.write())
	outage := s.interruptLink(holdMessage, link{from: stalled.host, kinds: []wire.Kind{wire.KindStore}})
	stalled.resume("")
	s.runFor(3 * observationTime)
	s.extendChain(2)
	s.removeRule(outage)
	stalled.requireResult(conditional.ErrConflict)
}

func TestProposersDoNotTakeTurnsInAFinishedSlot(t *testing.T) {
	s := newConditionalScript(t)
	base := s.write()
	var stalled []*pausableCall
	for range 6 {
		p := s.newProposer(base)
		p.host.clockOffset -= time.Duration(len(stalled)) * time.Minute // An earlier clock gives the higher ballot.
		stalled = append(stalled, p.runUntilStep(stepAccept))
	}
	s.runFor(observationTime)
	s.extendChain(1)
	s.write()
	stepCounts := map[step]int{}
	for _, p := range stalled {
		p.beforeStep = func(next step, _ *execution) { stepCounts[next]++ }
		p.resume("")
	}
	for _, p := range stalled {
		p.requireResult(conditional.ErrConflict)
	}
	s.require(stepCounts[stepPromise] == 0, "the proposers began %d further ballots, expected none", stepCounts[stepPromise])
}
