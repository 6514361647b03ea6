package register

import (
	"bytes"
	"crypto/sha256"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func makeHotReport(committed uint64) wire.Reply {
	reply := makeReport(committed)
	reply.IsHot = true
	reply.ValueBytes = 20_000
	return reply
}

func startHotRead(t *testing.T) *fixture {
	f := startFixture(t, NewRead(wire.RecordID{}, ReadOptions{}), 9, 3)
	f.group.Plan.HedgeDelay = time.Second
	f.unanswered = nil
	f.operation.Start(f.now, f.group)
	return f
}

func TestHotValueIsFetchedOnceBeforeTheFarPagesArrive(t *testing.T) {
	f := startHotRead(t)
	f.answer(wire.KindRead, makeHotReport(1), 2, 1)
	f.checkUnanswered(wire.KindFetch)
	f.answer(wire.KindRead, makeHotReport(1), 3)
	f.checkUnanswered(wire.KindFetch, 1)
	f.answer(wire.KindRead, makeHotReport(1), 0, 4)
	f.checkUnanswered(wire.KindFetch, 1)
	f.answer(wire.KindFetch, attachValue(makeReport(1, 1), 1), 1)
	f.checkRead(1, 2)
	if observations := f.operation.(*Read).Observations(); !observations.IsHot || observations.Dissenting != 0 {
		t.Errorf("the observations are %+v, expected a hot record and no dissent", observations)
	}
}

func TestWithheldOrForgedHotValueComesFromTheNextMember(t *testing.T) {
	f := startHotRead(t)
	startedAt := f.now
	f.answer(wire.KindRead, makeHotReport(1), 0, 1, 2, 3, 4)
	f.tick()
	f.checkUnanswered(wire.KindFetch, 0, 1)
	if waited := f.now - startedAt; waited > 10*time.Millisecond {
		t.Errorf("the read has waited %v for a member whose page took no time", waited)
	}
	forged := attachValue(makeReport(1, 1), 1)
	forged.Value = []byte("forged")
	f.answer(wire.KindFetch, forged, 1)
	f.checkUnanswered(wire.KindFetch, 0, 2)
	f.answer(wire.KindFetch, attachValue(makeReport(1, 1), 1), 2)
	f.checkDone(true)
}

func TestPrefetchedHotValueIsNoResultUnlessItIsFresh(t *testing.T) {
	f := startHotRead(t)
	f.answer(wire.KindRead, makeHotReport(1), 0, 1, 2)
	f.answer(wire.KindFetch, attachValue(makeReport(1, 1), 1), 0)
	f.answer(wire.KindRead, makeHotReport(2), 3, 4, 5)
	f.checkDone(false)
	f.checkUnanswered(wire.KindFetch, 3)
	f.answer(wire.KindFetch, attachValue(makeReport(2, 2), 2), 3)
	f.checkRead(2, 3)
}

func TestLiarsCannotMakeARecordHot(t *testing.T) {
	f := startHotRead(t)
	f.answer(wire.KindRead, makeHotReport(1), 0, 1)
	f.answer(wire.KindRead, attachValue(makeReport(1), 1), 2, 3, 4)
	f.checkRead(1, 1)
	if observations := f.operation.(*Read).Observations(); observations.IsHot || observations.Dissenting.Len() != 2 {
		t.Errorf("the observations are %+v, expected two dissenting members and no hot record", observations)
	}
}

func TestHotValueAboveOneMessageComesInPartsFromOneMember(t *testing.T) {
	value := bytes.Repeat([]byte("0123456789"), 20_001)
	version := wire.Version{Counter: 1, Digest: sha256.Sum256(value)}
	for name, alterPart := range map[string]func(*wire.Reply){
		"correct": nil,
		"forged":  func(reply *wire.Reply) { reply.Value = reply.Value[1:] },
		"omitted": func(reply *wire.Reply) { reply.Value, reply.ValueVersion = nil, wire.Version{} },
	} {
		f := startHotRead(t)
		answerParts := func(member int, alter func(*wire.Reply)) {
			f.checkUnanswered(wire.KindFetch, member, member, member, member)
			for index := range uint8(4) {
				reply := wire.Reply{Committed: version, Versions: []wire.Version{version}, ValueVersion: version}
				reply.Value = wire.ValuePart{Index: index, Count: 4}.Slice(value)
				if alter != nil && index == 3 {
					alter(&reply)
				}
				f.answer(wire.KindFetch, reply, member)
			}
		}
		f.answer(wire.KindRead, wire.Reply{Committed: version, IsHot: true, ValueBytes: uint32(len(value))}, 0, 1, 2, 3, 4)
		if answerParts(0, alterPart); alterPart != nil {
			answerParts(1, nil)
		}
		f.checkDone(true)
		read := f.operation.(*Read)
		if mismatched := read.Observations().Mismatched; !bytes.Equal(read.Result().Value, value) || mismatched.Contains(0) != (name == "forged") {
			t.Errorf("%s: the result has %d bytes, and the members %b have mismatched", name, len(read.Result().Value), mismatched)
		}
	}
}
