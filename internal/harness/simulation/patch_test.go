package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestOneWriteDecidesAllWaitingPatches(t *testing.T) {
	s := newPatchScript(t)
	waiters := []*patcher{s.newWaiter(), s.newWaiter(), s.newWaiter()}
	waiters[1].failsFromNowOn()
	version := s.newLeader().requireResult(nil)
	for index, expectedRefusal := range []uint16{0, refusalFailedTest, 0} {
		s.requireVersion(waiters[index].requireResult(nil), version)
		waiters[index].requireRefusal(expectedRefusal)
	}
	s.requireRead(version)
}

func TestReplayedPatchIsNotAppliedAgain(t *testing.T) {
	for decision, decide := range map[string]func(*script) *patcher{
		"by another caller": func(s *script) *patcher {
			waiter := s.newWaiter()
			s.newLeader().requireResult(nil)
			return waiter
		},
		"by its own caller": func(s *script) *patcher {
			waiter := s.newWaiter()
			waiter.takeTurn(nil)
			return waiter
		},
		"by its own caller, before its range": func(s *script) *patcher {
			// The range begins after a proposal that the first read of the accepted register sees, and the later ones miss.
			s.proposePartially(s.holders[:1])
			reads := s.interruptLink(holdMessage, link{to: s.lagging})
			waiter := s.newWaiter()
			s.removeRule(reads)
			s.interruptLink(dropMessage, link{to: s.holders[:1], kinds: []wire.Kind{wire.KindRead, wire.KindFetch}})
			s.stopSupportingPartialWrites()
			s.newWaiter()
			version := waiter.takeTurn(nil)
			s.require(version.Sequence == 1, "the patch has version %v, expected sequence 1", version)
			return waiter
		},
	} {
		for delay, pass := range map[string]func(*script){
			"at once":                   func(*script) {},
			"in the range's last slot":  func(s *script) { s.extendChain(rangeSlotCount - 2) },
			"after the range":           func(s *script) { s.extendChain(300) },
			"in another chain":          func(s *script) { s.write() },
			"in the pair's next chain":  func(s *script) { s.reusePair() },
			"after the receipt is lost": (*script).loseReceipts,
		} {
			t.Run(decision+"/"+delay, func(t *testing.T) {
				s := newPatchScript(t)
				// This leader has joined the queue so early that it collects the receipt, which a later one lacks.
				early := s.newLeader()
				early.runUntilStep(stepReadAccepted)
				decided := decide(s)
				s.removeAllRules()
				pass(s)
				for _, leader := range []*patcher{early, s.newLeader()} {
					s.replayAnnouncement(decided)
					leader.requireResult(nil)
				}
				s.require(s.countDecisions(decided) == 1, "%d writes decided the patch, expected 1", s.countDecisions(decided))
			})
		}
	}
}

// proposePartially crashes a conditional write once only the given servers have accepted its value. The liars vouch for it.
func (s *script) proposePartially(to []*server) {
	s.t.Helper()
	crasher := s.newProposer(s.record.floor).runUntilStep(stepAccept)
	s.addRule(dropMessage, func(m message) bool { return m.host == crasher.host && !slices.Contains(to, m.server) })
	crasher.resume("")
	s.runFor(100 * time.Millisecond)
	crasher.host.stop()
	s.startLying(imitateNewest, imitateOldest)
}

func (s *script) stopSupportingPartialWrites() { s.startLying(imitateOldest, imitateOldest) }

func (s *script) countDecisions(p *patcher) (count int) {
	for _, b := range s.record.batches {
		if _, isPublished := s.record.findValue(b.version); isPublished && slices.Contains(b.calls, p.call) {
			count++
		}
	}
	return count
}

func TestOldAnnouncementIsIgnored(t *testing.T) {
	s := newPatchScript(t)
	abandoned := s.newWaiter()
	s.runFor(70 * time.Second)
	s.replayAnnouncement(abandoned)
	s.requireAlone()
}

func TestAnnouncementIsIgnoredInAnEarlierChain(t *testing.T) {
	s := newPatchScript(t)
	leader := s.newLeader()
	leader.runUntilBroadcast(wire.KindCollect)
	replacement := s.write()
	waiter := s.newWaiter()
	leader.requireResult(nil)
	s.require(replacement.Less(waiter.takeTurn(nil)), "the patch was applied below %v, which its caller had read", replacement)
}

// TestWaiterFindsItsOutcomeInTheLog has the batch's proposer fail, and a client of release 0.2.0 complete its value.
func TestWaiterFindsItsOutcomeInTheLog(t *testing.T) {
	for name, test := range map[string]struct {
		writeMore func(*script)
		expected  error
	}{
		"no later write":                      {func(*script) {}, nil},
		"253 later writes":                    {func(s *script) { s.extendChain(253) }, nil},
		"254 later writes":                    {func(s *script) { s.extendChain(254) }, register.ErrOutcomeUnknown},
		"a blind write":                       {func(s *script) { s.write() }, nil},
		"a later chain on the pair":           {func(s *script) { s.reusePair(); s.extendChain(1) }, nil},
		"a later chain's promise":             {func(s *script) { s.reusePair(); s.newProposer(s.record.floor).runUntilStep(stepAccept) }, nil},
		"a later chain that fills up the log": {func(s *script) { s.reusePair(); s.extendChain(255) }, register.ErrOutcomeUnknown},
		"a fence":                             {(*script).fenceEarlierChains, register.ErrOutcomeUnknown},
		"a restart of every server":           {(*script).loseReceipts, register.ErrOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPatchScript(t)
			waiter := s.newWaiter()
			s.newLeader().runUntilStep(stepAccept).runUntilStep(stepReadPromise).host.stop()
			s.newProposer(s.record.floor).requireResult(conditional.ErrConflict)
			completed := s.record.floor
			test.writeMore(s)
			if version := waiter.takeTurn(test.expected); test.expected == nil {
				s.requireVersion(version, completed)
			}
		})
	}
}

// fenceEarlierChains does what settle does to an undecided pair of registers that the record's chain does not use.
func (s *script) fenceEarlierChains() {
	promise, accepted := conditional.GetPairIDs(s.record.id, s.record.floor)
	counter := s.write().Counter
	for _, id := range []wire.RecordID{promise, accepted} {
		auxiliary := s.record.getRegister(id)
		auxiliary.highestFence = s.storeVersion(auxiliary, conditional.NewFence(s.record.id, id, counter))
	}
}

func TestUndecidedPatchMovesToALaterRange(t *testing.T) {
	for name, writeMore := range map[string]func(*script){
		"the end of the range":      func(s *script) { s.extendChain(rangeSlotCount) },
		"200 later writes":          func(s *script) { s.extendChain(200) },
		"a blind write":             func(s *script) { s.write() },
		"a later chain on the pair": func(s *script) { s.reusePair(); s.extendChain(1) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newPatchScript(t)
			s.extendChain(260) // The log has dropped entries, but none of the range.
			waiter := s.newWaiter()
			writeMore(s)
			s.requireRead(waiter.takeTurn(nil))
		})
	}
}

func TestPatchStaysAnnouncedUntilItsRangeEnds(t *testing.T) {
	s := newPatchScript(t)
	waiter := s.newWaiter()
	s.extendChain(rangeSlotCount - 1)
	s.replayAnnouncement(waiter)
	leader := s.newLeader().runUntilStep(stepAccept).runUntilStep(stepReadPromise)
	waiter.failsFromNowOn() // It may not return the refusal that it finds, because the leader has applied the patch.
	s.requireVersion(waiter.takeTurn(nil), leader.requireResult(nil))
	waiter.requireRefusal(0)
}

func TestPatchLeavesAChainOnlyAfterClosingIt(t *testing.T) {
	for _, pauseStep := range []step{stepPromise, stepAccept} {
		t.Run(string(pauseStep), func(t *testing.T) {
			s := newPatchScript(t)
			waiter := s.newWaiter()
			slow := s.newLeader().runUntilStep(pauseStep)
			s.write()
			moved := waiter.takeTurn(nil)
			version := slow.requireResult(nil)
			s.require(moved.Less(version), "the slow proposer decided %v, expected a version above %v", version, moved)
		})
	}
}

func TestProposedBatchIsNoOutcome(t *testing.T) {
	s := newPatchScript(t)
	waiter := s.newWaiter()
	crasher := s.newLeader().runUntilStep(stepAccept)
	s.addRule(dropMessage, func(m message) bool { return m.host == crasher.host && m.server != s.holders[0] })
	crasher.resume("")
	s.startLying(imitateNewest, imitateOldest)
	s.runFor(100 * time.Millisecond)
	crasher.host.stop()

	// The waiter sees the batch in a log, and its receipt, which correct members pass on as if it were final.
	proposed := s.record.messages[len(s.record.messages)-1]
	alterReply := waiter.call.alterReply
	waiter.call.alterReply = func(request *wire.Request, reply *wire.Reply) {
		alterReply(request, reply)
		reply.Queue.Receipts = [][]byte{proposed}
	}
	s.interruptLink(holdMessage, link{from: waiter.host, to: s.lagging})
	waiter.hasTurn = true
	waiter.runUntilStep(stepPromise)
	s.removeAllRules()
	s.stopSupportingPartialWrites()
	s.interruptLink(dropMessage, link{to: s.holders[:1]})
	s.extendChain(1)
	s.requireRead(waiter.requireResult(nil))
}

func TestAbandonedBatchFailsNoLaterPatch(t *testing.T) {
	s := newPatchScript(t)
	s.newWaiter().host.stop()
	s.newLeader().runUntilStep(stepAccept).runUntilStep(stepReadPromise).host.stop()
	s.loseReceipts()
	waiter := s.newWaiter()
	s.requireVersion(s.newLeader().requireResult(nil), waiter.requireResult(nil))
}

func TestAnnouncedPatchHasAnUnknownOutcomeAfterItsDeadline(t *testing.T) {
	s := newPatchScript(t)
	waiter := s.newWaiter()
	waiter.deadline = waiter.host.Now() + time.Second
	waiter.requireResult(register.ErrOutcomeUnknown)
	text := waiter.progress.err.Error()
	s.require(strings.Contains(text, "timed out behind other writers"), "the error is %q, expected it to name the other writers", text)
}

func TestPatchIsNotAppliedToAnOlderImport(t *testing.T) {
	s := newConditionalScript(t)
	imports := s.prepareWrites(0, 2)
	s.storeVersion(s.record, imports[0])
	leader := s.newLeader()
	collection := s.interruptLink(holdMessage, link{kinds: []wire.Kind{wire.KindCollect}})
	leader.runUntilStep(stepPromise)
	s.storeVersion(s.record, imports[1])
	s.waitForResult(s.addClient().newRead(s.record, register.ReadOptions{}).startRecorded(0))
	waiter := s.newWaiter()
	s.removeRule(collection)
	first := leader.requireResult(nil)
	s.require(first.Less(waiter.takeTurn(nil)), "the patch was applied to an import that its caller had seen replaced")
}

func TestPatchesFinishWhateverTheServersRelease(t *testing.T) {
	for oldCount := range 10 {
		s := newScript(t)
		s.write()
		s.interruptLink(dropMessage, link{to: s.servers[:1]}) // One server is silent besides.
		s.queues.oldServers = getServerSet(s.servers[9-oldCount : 9]...)
		var calls []*patchCall
		for range 20 {
			calls = append(calls, s.addClient().newPatchCall(s.record).start(0))
		}
		s.waitUntil("all patches succeed", func() bool {
			return !slices.ContainsFunc(calls, func(c *patchCall) bool { return !c.progress.hasSucceeded() })
		})
	}
}

func TestBatchNeedsAStoredReceipt(t *testing.T) {
	s := newPatchScript(t)
	waiter := s.newWaiter()
	s.interruptLink(refuseMessage, link{kinds: []wire.Kind{wire.KindReceipt}})
	s.requireAlone()
	waiter.takeTurn(nil)
}

func TestLiarCannotVoidAReceiptByItsKind(t *testing.T) {
	s := newScript(t)
	s.write()
	waiter := s.newWaiter()
	s.newLeader().runUntilStep(stepAccept).runUntilStep(stepReadPromise).host.stop()
	s.newProposer(s.record.floor).requireResult(conditional.ErrConflict)
	alterReply, replyCounts := waiter.call.alterReply, map[*wire.Request]int{}
	waiter.call.alterReply = func(request *wire.Request, reply *wire.Reply) {
		alterReply(request, reply)
		replyCounts[request]++
		if replyCounts[request] == s.thresholds.Vouch && len(reply.Queue.Receipts) > 0 {
			reply.Queue.Receipts[0][0] = 0xff // This reply casts the deciding vote.
		}
	}
	completed := s.record.floor
	s.requireVersion(waiter.takeTurn(nil), completed)
}
