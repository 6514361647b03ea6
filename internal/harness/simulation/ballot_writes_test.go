package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// countWriteRounds returns the number of rounds in which the write that start begins contacts a correct member.
func (s *script) countWriteRounds(start func(*host) *execution) (roundCount int) {
	client := s.addClient()
	s.interceptMessage = func(m message) {
		isStep := m.request.Kind.IsLookup() || m.request.Kind == wire.KindStore
		if m.host == client && m.reply == nil && m.server == s.lagging[0] && isStep {
			roundCount++
		}
	}
	s.waitForResult(start(client))
	return roundCount
}

func TestUncontendedWritesTakeTwoRounds(t *testing.T) {
	for _, lie := range []strategy{imitateOldest, commitNewest, staySilent} {
		s := newWriteScript(t, BallotsFromStart)
		s.startLying(lie, lie)
		for index, start := range []func(*host) *execution{s.startWrite, s.startWrite, s.startUpdate, s.startUpdate, s.startWrite} {
			if roundCount := s.countWriteRounds(start); roundCount != 2 {
				t.Errorf("%s: write %d took %d rounds, expected 2", lie, index, roundCount)
			}
		}
	}
}

func TestMemberWithAHigherRoundAcceptsLaterWrites(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	ahead, client := s.holders[0], s.addClient()
	s.raisePromises(3000, ahead)
	s.delayRequests(client, func(to *server) time.Duration {
		if to == ahead {
			return 0
		}
		return 20 * time.Millisecond
	})
	for range 5 {
		s.waitForResult(s.startUpdate(client))
	}
	s.require(s.getCommitted(ahead) == s.getCommitted(s.holders[1]), "the member still refuses the fifth write")
}

func TestConcurrentCallsFinishUnderEveryStrategy(t *testing.T) {
	for _, lie := range []strategy{imitateOldest, imitateNewest, commitNewest, inventState, staySilent} {
		t.Run(string(lie), func(t *testing.T) {
			const callCount = 3
			s := newWriteScript(t, BallotsFromStart)
			s.startLying(lie, lie)
			s.adversary.period = time.Millisecond
			startPatch := func(client *host) *execution { return client.newPatchCall(s.record).start(0).progress }
			startPutWithID := func(client *host) *execution {
				return client.newCopy(s.record, s.newRepetition(s.record, true), nil).start(0).progress
			}
			var sequences []*[]time.Duration
			for _, start := range slices.Repeat([]func(*host) *execution{s.startWrite, startPutWithID, startPatch, s.startUpdate, s.startRead}, 3) {
				client := s.addClient()
				sequences = append(sequences, s.repeatOperation(callCount, func() *execution { return start(client) }))
			}
			s.waitUntil("all calls finish", func() bool {
				return !slices.ContainsFunc(sequences, func(durations *[]time.Duration) bool { return len(*durations) < callCount })
			})
		})
	}
}

func TestPreparePagesThroughPendingVersionsWhileAMemberRestarts(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.startLying(imitateOldest, imitateOldest)
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	hidden := s.writeToExactQuorum()
	for _, holder := range s.holders {
		for range wire.PageSize {
			s.writePartially(holder)
		}
	}
	s.removeAllRules()
	client := s.addClient()
	pages := s.addRule(holdMessage, func(m message) bool { return m.host == client && !m.request.Cursor.IsZero() })
	update := s.startUpdate(client)
	s.waitUntil("the Prepare requests further pages", func() bool { return len(pages.held) > 0 })
	s.holders[0].crash(true)
	s.holders[0].start()
	s.removeRule(pages)
	edit := s.waitForResult(update)
	s.require(hidden.ETag().Less(edit), "the edit %v has replaced the acknowledged write %v without reading it", edit, hidden)
}

// The first edit is admitted but not yet on disk when the second one prepares.
func TestPrepareSeesAVersionThatAwaitsFsync(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	base := s.writeToAll()
	first, second := s.newProposerAt(base, stepStore), s.newProposerAt(base, stepPrepare)
	for _, server := range s.servers[:10] {
		server.isSyncScheduled = true
	}
	first.resume("")
	s.runFor(time.Second)
	second.resume("")
	s.runFor(500 * time.Millisecond)
	for _, server := range s.servers[:10] {
		server.isSyncScheduled = false
		server.scheduleSync()
	}
	first.requireResult(nil)
	second.requireResult(errConflict)
}

// newProposerAt returns a PutIf by a new client, paused before next.
func (s *script) newProposerAt(expected wire.Version, next step) *pausableCall {
	p := s.addPauses(s.addClient().newConditionalCall(s.record, &expected))
	p.start(0)
	return p.runUntilStep(next)
}

func TestRemovalDoesNotReviveAPreemptedEdit(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	base := s.writeToAll()
	preempted := s.newProposerAt(base, stepStore)
	s.runFor(time.Second)
	s.updatePartially(s.holders[0])
	s.startRemovingAgent()
	s.waitUntilNoneIsPending(s.record)
	preempted.runUntilStep(stepPrepare)
	s.require(s.counts[CountPreemptedStores] == 1, "the members have admitted a version below their promises")
	s.requireETag(preempted.requireResult(nil))
}

func TestPromisesSurviveRestartsAndAMembershipChange(t *testing.T) {
	for name, interfere := range map[string]func(*script){
		"power loss": func(s *script) { s.restartAllServers() },
		"lost disks": func(s *script) { wipeDisks(s.holders[:2]...) },
		"replaced member during an advance": func(s *script) {
			s.holders[0].crash(true)
			s.holders[0].start()
			s.publishMap(s.getReplacedMembership(), s.agents...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWriteScript(t, BallotsFromStart)
			base := s.writeToAll()
			s.startLying(imitateOldest, imitateOldest)
			s.startDefaultAgent()
			earlier, later := s.newProposerAt(base, stepStore), s.newProposerAt(base, stepStore)
			interfere(s)
			s.waitUntil("all servers are active", s.areAllServersActive)
			earlier.requireResult(nil)
			later.requireResult(errConflict)
		})
	}
}

func TestLargeEditFinishesWhileLiarsWithholdTablesAndFeignRestarts(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	for range 30 {
		s.runUpdate()
	}
	s.startLying(inventState, inventState)
	s.adversary.period, s.adversary.feignsRecovery = time.Millisecond, true
	s.network.timePerByte = 80 * time.Nanosecond
	s.startDefaultAgent()
	call := s.addClient().newConditionalCall(s.record, nil)
	call.valueBytes = wire.MaxValueBytes
	s.requireETag(s.waitForResult(call.start(0).progress))
}

func TestRecordAcceptsMoreRequestIDsThanItsTableHolds(t *testing.T) {
	slowtest.SkipIfShort(t)
	const requestCount = 2000
	s := newWriteScript(t, BallotsFromStart)
	s.checksOnlyResults, s.skipsMaintenance = true, true
	client := s.addClient()
	var requests []*repetition
	etags := []wire.Version{s.write()}
	runCopy := func(index int) *execution {
		e := client.newCopy(s.record, requests[index], &etags[index]).start(0).progress
		s.waitUntil("the copy ends", func() bool { return e.isDone })
		return e
	}
	for index := range requestCount {
		requests = append(requests, s.newRepetition(s.record, false))
		etags = append(etags, s.waitForResult(runCopy(index)))
	}
	recent := runCopy(requestCount - 1000)
	s.require(recent.version == etags[requestCount-999], "the repetition of a recent request returned %v and %v", recent.version, recent.err)
	evicted := runCopy(0)
	s.require(errors.Is(evicted.err, errExplained), "the repetition of an evicted request returned %v", evicted.err)
}

func TestRepeatedRequestTakesEffectOnce(t *testing.T) {
	for _, holderCount := range []int{0, 3, 6, 10} {
		for _, isUnconditional := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d holders, unconditional %t", holderCount, isUnconditional), func(t *testing.T) {
				s := newWriteScript(t, BallotsFromStart)
				s.writeToAll()
				request, slow := s.newRepetition(s.record, isUnconditional), s.addClient()
				stores := s.interruptLink(holdMessage, link{from: slow, to: s.servers[holderCount:], kinds: []wire.Kind{wire.KindStore}})
				first := slow.newCopy(s.record, request, nil).start(0).progress
				s.runFor(time.Second)
				result := s.waitForResult(s.addClient().newCopy(s.record, request, nil).start(0).progress)
				edit := s.runUpdate()
				s.removeRule(stores)
				s.require(s.waitForResult(first) == result, "the copies returned %v and %v", first.version, result)
				s.requireETag(edit)
			})
		}
	}
}

func TestFailedPutNeverErasesALaterEdit(t *testing.T) {
	for _, isEdited := range []bool{false, true} {
		for holderCount := range 8 {
			t.Run(fmt.Sprintf("%d holders, edited %t", holderCount, isEdited), func(t *testing.T) {
				s := newWriteScript(t, BallotsFromStart)
				s.writeToAll()
				if isEdited {
					s.runUpdate()
				}
				writer := s.addClient()
				s.interruptLink(holdMessage, link{from: writer, to: s.servers[holderCount:], kinds: []wire.Kind{wire.KindStore}})
				s.startWrite(writer)
				s.runFor(100 * time.Millisecond)
				writer.stop()
				s.interruptLink(refuseMessage, link{to: s.servers[:2]})
				edit := s.runUpdate()
				s.removeAllRules()
				s.runFor(time.Second)
				s.requireETag(edit)
				s.startRemovingAgent()
				s.waitUntilNoneIsPending(s.record)
				s.requireETag(edit)
			})
		}
	}
}

func TestPowerLossCompletesNoFailedPutThatAnEditHasExcluded(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.writeToAll()
	failed := s.writePartially(s.holders[:3]...)
	s.interruptLink(refuseMessage, link{to: s.holders[:2]})
	s.runUpdate()
	edit := s.runUpdate()
	s.require(edit.Less(failed.ETag()), "the edit %v has adopted the failed write %v", edit, failed)
	s.removeAllRules()
	s.restartAllServers()
	s.startDefaultAgent()
	s.waitUntil("all servers are active", s.areAllServersActive)
	s.requireETag(edit)
}

func TestReplacedWriteReachesAWriteQuorumBeforeItIsAcknowledged(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.runUpdate()
	writer := s.addClient()
	stores := s.interruptLink(holdMessage, link{from: writer, kinds: []wire.Kind{wire.KindStore}})
	replaced := s.startWrite(writer)
	s.runFor(time.Second)
	replacement := s.write()
	unreachable := s.interruptLink(holdMessage, link{from: writer, to: s.servers[:3], kinds: []wire.Kind{wire.KindStore}})
	s.removeRule(stores)
	s.requireNever("the write was acknowledged although only seven members have received it", replaced.hasSucceeded)
	s.removeRule(unreachable)
	s.require(s.waitForResult(replaced).Less(replacement), "the replaced write has the ETag %v, expected one below %v", replaced.version, replacement)
	s.requireETag(replacement)
}
