package register

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

func newRead() *Read { return NewRead(wire.RecordID{}, ReadOptions{}) }

func TestReadOfQuiescentRecordTakesFiveReplies(t *testing.T) {
	f := startFixture(t, newRead(), 5, 1)
	f.checkUnanswered(wire.KindRead, 0, 1, 2, 3, 4)
	f.answer(wire.KindRead, attachValue(makeReport(1), 1), 0, 1, 2, 3)
	f.checkDone(false)
	f.answer(wire.KindRead, makeReport(1), 4)
	f.checkRead(1, 1)
	if len(f.unanswered) > 0 {
		t.Errorf("%d further requests were sent", len(f.unanswered))
	}
}

func TestReadReplacesFailedMembersAndHedges(t *testing.T) {
	f := startFixture(t, newRead(), 5, 1, 0)
	f.answer(wire.KindRead, wire.Reply{Status: wire.StatusRecovering}, 2)
	f.checkUnanswered(wire.KindRead, 1, 3, 4, 5, 6)
	f.answer(wire.KindRead, makeReport(1), 3, 4, 5, 6)
	f.tick()
	f.answer(wire.KindRead, attachValue(makeReport(1), 1), 7)
	f.checkRead(1, 2)
}

func TestRepeatedReplyCountsOnce(t *testing.T) {
	f := startFixture(t, newRead(), 9, 3)
	for range 9 {
		f.operation.HandleReply(f.now, f.unanswered[0].tag, &wire.Reply{Kind: wire.KindRead})
		f.operation.HandleReply(f.now, 1000, &wire.Reply{Kind: wire.KindRead})
	}
	f.checkDone(false)
}

func TestForgedCommitIsOutvotedAndObserved(t *testing.T) {
	read := newRead()
	f := startFixture(t, read, 9, 3)
	f.answer(wire.KindRead, attachValue(makeReport(9), 9), 0)
	corrupted := attachValue(makeReport(9), 9)
	corrupted.Value = []byte("other")
	f.answer(wire.KindRead, corrupted, 1)
	f.answer(wire.KindRead, attachValue(makeReport(1), 1), 2, 3, 4, 5)
	f.checkDone(false)
	f.answer(wire.KindRead, makeReport(1), 6)
	f.checkRead(1, 1)
	if actual, expected := read.Observations(), (Observations{Reported: 0x7f, Mismatched: 2, Dissenting: 3, Unconfirmed: 3}); actual != expected {
		t.Errorf("observations are %+v, expected %+v", actual, expected)
	}
}

func TestPartialWriteIsWrittenBackBeforeItIsReturned(t *testing.T) {
	f := startFixture(t, newRead(), 9, 3)
	f.answer(wire.KindRead, attachValue(makeReport(1, 2), 2), 0, 1, 2)
	f.answer(wire.KindRead, makeReport(1), 3, 4, 5, 6)
	f.checkUnanswered(wire.KindStore, 3, 4, 5, 6, 7, 8)
	f.answer(wire.KindStore, wire.Reply{}, 3, 4, 5)
	f.checkDone(false)
	f.answer(wire.KindStore, wire.Reply{}, 6)
	f.checkRead(2, 2)
	f.checkUnanswered(wire.KindCommit, 0, 1, 2, 3, 4, 5, 6, 7, 8)
}

func TestWriteBackSendsNoValueToASilentMember(t *testing.T) {
	read := newRead()
	f := startFixture(t, read, 9, 3)
	read.group.Plan.Silent = 1<<7 | 1<<8
	f.answer(wire.KindRead, attachValue(makeReport(1, 2), 2), 0, 1, 2, 3, 4, 5)
	f.tick()
	f.checkUnanswered(wire.KindStore, 6)

	f.answer(wire.KindStore, wire.Reply{Status: wire.StatusOverloaded}, 6)
	f.answer(wire.KindRead, wire.Reply{Status: wire.StatusOverloaded}, 6, 7)
	f.tick()
	f.checkUnanswered(wire.KindStore)
	f.checkUnanswered(wire.KindRead, 0, 1, 2, 3, 4, 5, 6, 7, 8)

	f.answer(wire.KindRead, makeReport(1), 8)
	f.answer(wire.KindStore, wire.Reply{}, 8)
	f.checkRead(2, 2)
}

func TestSupersededVersionIsFetched(t *testing.T) {
	f := startFixture(t, newRead(), 9, 3)
	for member, committed := range []uint64{1, 2, 3, 4, 5, 6, 7} {
		f.answer(wire.KindRead, makeReport(committed), member)
	}
	f.checkUnanswered(wire.KindFetch)
	f.tick()
	f.answer(wire.KindFetch, attachValue(makeReport(8, 5), 5), 0) // the second vote, after member 4's report
	f.checkDone(false)
	f.answer(wire.KindFetch, makeReport(8, 5), 1)
	f.checkRead(5, 2)
	f.checkUnanswered(wire.KindCommit)
}

func TestLargeValueIsRequestedFromOneMemberAtATime(t *testing.T) {
	f := startFixture(t, newRead(), 9, 3)
	countRequests := func() int {
		return len(slices.DeleteFunc(slices.Clone(f.unanswered), func(m message) bool { return m.ValueChoice == wire.ValueNone || m.SmallValueOnly }))
	}
	report := makeReport(1)
	report.ValueBytes = wire.MaxStoredBytes
	f.answer(wire.KindRead, report, 1, 2, 3, 4, 5, 6, 7, 8)
	for deadline := f.now + f.group.Plan.HedgeDelay + wire.MaxStoredBytes*transferTimePerByte; f.now < deadline; f.tick() {
		if count := countRequests(); count != 1 {
			t.Fatalf("%d requests for a value of any size are outstanding, expected 1", count)
		}
	}
	if count := countRequests(); count != 2 {
		t.Fatalf("after the timeout, %d requests for a value of any size are outstanding, expected 2", count)
	}
}

func TestSilentProviderDelaysAValueOnlyInProportionToItsSize(t *testing.T) {
	f := startFixture(t, newRead(), 5, 1)
	startedAt, report, inflated := f.now, makeReport(1), makeReport(1)
	report.ValueBytes, inflated.ValueBytes = 200<<10, wire.MaxStoredBytes
	f.answer(wire.KindRead, inflated, 1)
	f.answer(wire.KindRead, report, 2, 3, 4)
	f.tick()
	f.answer(wire.KindRead, report, 5)
	for !slices.ContainsFunc(f.unanswered, func(m message) bool { return m.Kind == wire.KindFetch && !m.SmallValueOnly }) {
		f.tick()
	}
	if delay := f.now - startedAt; delay > 20*time.Millisecond {
		t.Errorf("a second member was asked after %v, expected at most 20ms", delay)
	}
}

func TestOrdinaryReadIgnoresRecoveringMembers(t *testing.T) {
	f := startFixture(t, newRead(), 9, 3)
	f.answer(wire.KindRead, wire.Reply{State: wire.StateRecovering}, 0, 1, 2, 3, 4)
	f.answer(wire.KindRead, wire.Reply{}, 5, 6, 7, 8)
	f.checkDone(false)
	if failures := f.operation.Failures(); len(failures) != 5 || failures[4].Member != 4 || failures[4].Err.Error() != "recovering" {
		t.Errorf("failures are %v, expected members 0 to 4 recovering", failures)
	}
}

func TestRecoveringSourcesNeverExcludeVouchedVersion(t *testing.T) {
	f := startFixture(t, NewRead(wire.RecordID{}, ReadOptions{CatchUp: &CatchUp{CountedIfIncomplete: 1 << 0, RecoveringSources: true}}), 9, 9)
	old, current := attachValue(makeReport(1), 1), attachValue(makeReport(2), 2)
	old.State, current.State = wire.StateRecovering, wire.StateRecovering
	f.answer(wire.KindRead, old, 0, 1, 2, 3, 4, 5)
	f.checkDone(false)
	f.answer(wire.KindRead, current, 6, 7, 8)
	f.checkRead(2, 1)
}

func TestIncompleteHolderCountsOnlyIfTheCatchUpAllowsIt(t *testing.T) {
	for counted, isDone := range map[quorum.Set]bool{0: false, 1 << 6: true} {
		f := startFixture(t, NewRead(wire.RecordID{}, ReadOptions{CatchUp: &CatchUp{CountedIfIncomplete: counted}}), 9, 9)
		f.answer(wire.KindRead, attachValue(makeReport(1, 2), 2), 0, 1, 2, 3, 4, 5)
		f.answer(wire.KindRead, wire.Reply{State: wire.StateIncomplete}, 6)
		f.tick()
		f.answer(wire.KindStore, wire.Reply{State: wire.StateIncomplete}, 6)
		f.checkDone(isDone)
	}
}

func TestRefutedForgersDoNotLeaveRecordUndecided(t *testing.T) {
	for _, isClaimTrue := range []bool{false, true} {
		f := startFixture(t, NewRead(wire.RecordID{}, ReadOptions{CatchUp: &CatchUp{CountedIfIncomplete: 1 << 8, RecoveringSources: true}}), 9, 9)
		answer := func(report wire.Reply, members ...int) {
			report.State = wire.StateRecovering
			f.answer(wire.KindRead, report, members...)
		}
		answer(makeReport(1, 2), 2, 3) // the write that the power loss interrupted
		answer(attachValue(makeReport(1), 1), 4, 5, 6, 7, 8)
		answer(makeReport(9), 0, 1)
		f.checkDone(false)
		f.tick()
		f.tick()
		answer(makeReport(9), 0, 1)
		answer(attachValue(makeReport(1), 1), 4, 5, 6, 7, 8)
		if isClaimTrue {
			answer(makeReport(1, 2, 9), 2, 3)
			f.checkDone(false)
		} else {
			answer(makeReport(1, 2), 2)
			f.checkRead(1, 2)
		}
	}
}

// FuzzReplySequence lets the input choose the order of replies, the ticks, and every reply of
// members 0 and 1. Version 3 is complete: members 2 to 6 hold it, and members 7 and 8 lag.
func FuzzReplySequence(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 200 {
		input := make([]byte, 200)
		for index := range input {
			input[index] = byte(random.Uint32())
		}
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		choose := func(count int) (choice int) {
			if len(input) > 0 {
				choice, input = int(input[0])%count, input[1:]
			}
			return choice
		}
		read := newRead()
		f := startFixture(t, read, 5+choose(5), choose(4))
		holders := quorum.Set(0x7c)
		for stepCount := 0; !read.IsDone(); stepCount++ {
			if len(input) == 0 && stepCount > 10000 {
				t.Fatal("read did not finish")
			}
			if len(f.unanswered) == 0 || choose(16) == 1 {
				f.tick()
				continue
			}
			index := choose(len(f.unanswered))
			m := f.unanswered[index]
			f.unanswered = slices.Delete(f.unanswered, index, index+1)
			reply := answerCorrectly(m, &holders)
			if m.member < 2 {
				reply = attachValue(makeReport(uint64(choose(5)), 5+uint64(choose(2))), 1+uint64(choose(6)))
				reply.Value = reply.Value[choose(2):]
				reply.Status, reply.State = wire.Status(choose(16)/14), wire.State(choose(16)/14)
			}
			reply.Kind = m.Kind
			read.HandleReply(f.now, m.tag, &reply)
		}
		if result := read.Result(); result.Version != makeVersion(3) || !slices.Equal(result.Value, makeValue(3)) {
			t.Fatalf("result is %v, %q; expected version 3", result.Version, result.Value)
		}
	})
}

// answerCorrectly plays a member that has committed version 2, and has version 3 pending if it is in holders.
func answerCorrectly(m message, holders *quorum.Set) wire.Reply {
	held := []uint64{2}
	if m.Kind == wire.KindStore && m.Version == makeVersion(3) {
		holders.Add(m.member)
	}
	if holders.Contains(m.member) {
		held = append(held, 3)
	}
	reply := makeReport(2, held[1:]...)
	if m.Kind == wire.KindFetch {
		held = slices.DeleteFunc(held, func(counter uint64) bool { return !slices.Contains(m.Versions, makeVersion(counter)) })
		reply.Versions = makeVersions(held...)
	}
	if m.ValueChoice != wire.ValueNone && len(held) > 0 {
		reply = attachValue(reply, held[len(held)-1])
	}
	return reply
}
