package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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

// newProposer returns a PutIf by a new client, paused before its first step. All proposers have the same clock.
func (s *script) newProposer(expected wire.Version) *pausableCall {
	client := s.addClient()
	client.clockOffset = time.Hour
	p := s.addPauses(client.newConditionalCall(s.record, &expected))
	p.start(0)
	return p.runUntilStep(stepPrepare)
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

func (s *script) writeTombstone() {
	s.record.deleteRate = 1
	s.write()
	s.record.deleteRate = 0
}

// prepareWrites returns count concurrent blind writes in ascending order. Counter 0 makes them imports.
func (s *script) prepareWrites(counter uint64, count int) (writes []register.StoreOptions) {
	for range count {
		version, value := s.createVersion(s.record, counter, 0)
		version = s.placeInSharedBallot(s.record.id, version)
		s.record.writes[len(s.record.writes)-1].version = version
		writes = append(writes, register.StoreOptions{Version: version, Value: value})
	}
	slices.SortFunc(writes, func(a, b register.StoreOptions) int { return a.Version.Compare(b.Version) })
	return writes
}

func (s *script) storeVersion(r *record, options register.StoreOptions) wire.Version {
	s.addGivenVersion(r, write{options.Version, options.Value})
	return s.waitForResult(s.addClient().newStore(r, options).start(0))
}

// runUntilStored lets the call store its version on every member, and hides the acknowledgements until release is called.
func (p *pausableCall) runUntilStored() (release func()) {
	s := p.script
	p.runUntilStep(stepStore)
	replies := s.addRule(holdMessage, func(m message) bool { return m.host == p.host && m.reply != nil })
	p.resume("")
	s.runFor(time.Second)
	return func() { s.removeRule(replies) }
}

func TestProposerLearnsThatAnotherCompletedItsValue(t *testing.T) {
	for name, writeMore := range map[string]func(*script){
		"no later write":               func(*script) {},
		"one later conditional write":  func(s *script) { s.extendChain(1) },
		"254 later conditional writes": func(s *script) { s.extendChain(254) },
		"a blind write":                func(s *script) { s.write(); s.extendChain(1) },
		// The condition holds again, and the value must not be applied twice.
		"a blind delete": func(s *script) { s.writeTombstone() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newConditionalScript(t)
			s.writeTombstone()
			first := s.newProposer(wire.Version{})
			release := first.runUntilStored()
			s.newProposer(wire.Version{}).requireResult(errConflict)
			completed := s.record.floor.ETag()
			writeMore(s)
			latest := s.record.floor
			release()
			version := first.requireResult(nil)
			s.require(version == completed, "the first proposer returned %v, expected %v", version, completed)
			s.requireRead(latest)
		})
	}
}

func TestSlowProposerCannotDecideASlotAgain(t *testing.T) {
	for _, pauseStep := range []step{stepPrepare, stepStore} {
		for _, writeCount := range []int{1, 2} {
			s := newConditionalScript(t)
			slow := s.newProposerAt(s.write(), pauseStep)
			s.extendChain(writeCount)
			slow.requireResult(errConflict)
		}
	}
}

func TestLoserCompletesTheDecidedValue(t *testing.T) {
	s := newConditionalScript(t)
	base := s.write()
	winner := s.newProposer(base)
	release := winner.runUntilStored()
	s.newProposer(base).requireResult(errConflict)
	visible := s.waitForResult(s.startRead(s.addClient()))
	release()
	version := winner.requireResult(nil)
	s.require(visible.ETag() == version, "a read after the conflict returned %v, expected the winner's %v", visible, version)
}

func TestProposersWithEqualClocksHaveDistinctBallots(t *testing.T) {
	s := newConditionalScript(t)
	s.hasFrozenWallClock = true
	base := s.write()
	first, second := s.newProposer(base).runUntilStep(stepStore), s.newProposer(base).runUntilStep(stepStore)
	version := second.requireResult(nil)
	first.requireResult(errConflict)
	s.requireRead(version)
}

func TestCompletedWriteFailsTheCondition(t *testing.T) {
	s := newConditionalScript(t)
	outdated, current := s.write(), s.writeToExactQuorum()
	s.newProposer(outdated).requireResult(errConflict)
	s.newProposer(wire.Version{}).requireResult(errConflict)
	s.newProposer(current).requireResult(nil)
	s.newProposer(current).requireResult(errConflict)
}

func TestZeroExpectedOutlastsACompetingDelete(t *testing.T) {
	s := newConditionalScript(t)
	creator := s.newProposer(wire.Version{}).runUntilStep(stepStore)
	s.record.deleteRate = 1
	s.newProposer(wire.Version{}).requireResult(nil)
	s.record.deleteRate = 0
	s.requireRead(creator.requireResult(nil))
}

func TestPendingImportDoesNotReplaceAnEdit(t *testing.T) {
	s := newConditionalScript(t)
	imports := s.prepareWrites(0, 2)
	edit := s.newProposer(s.storeVersion(s.record, imports[0])).requireResult(nil)
	s.storeVersion(s.record, imports[1])
	s.requireRead(edit)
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
	stalled.requireResult(errConflict)
}
