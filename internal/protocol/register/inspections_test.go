package register

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// makeInspectedReply shows version 1, which the inspection with that number has missed.
func makeInspectedReply(openingID, number uint64) wire.Reply {
	return wire.Reply{Versions: makeVersions(1), LatestInspection: wire.Inspection{OpeningID: openingID, Number: number}, MissedByNumber: number}
}

// startInspectedWrite returns a write whose Queries took roundTrip, and reported inspection 1 of opening 1.
func startInspectedWrite(t *testing.T, roundTrip time.Duration) *fixture {
	seal := func(counter uint64) (wire.Version, []byte) { return makeVersion(counter), makeValue(counter) }
	f := startFixture(t, NewWrite(wire.RecordID{}, WriteOptions{Seal: seal}), 9, 0)
	f.now += roundTrip
	f.answer(wire.KindQuery, makeInspectedReply(1, 1), 0, 1, 2, 3, 4, 5, 6)
	return f
}

func (f *fixture) requireDone(expected bool) {
	f.t.Helper()
	if f.operation.IsDone() != expected {
		f.t.Fatalf("IsDone is %t, expected %t", !expected, expected)
	}
}

func TestAcknowledgementAfterAnInspectionIsConfirmed(t *testing.T) {
	for name, reply := range map[string]wire.Reply{"later inspection": makeInspectedReply(1, 2), "restart": makeInspectedReply(2, 1)} {
		t.Run(name, func(t *testing.T) {
			f := startInspectedWrite(t, 0)
			f.answer(wire.KindStore, makeInspectedReply(1, 1), 0, 1, 2, 3, 4, 5)
			f.answer(wire.KindStore, reply, 6)
			f.answer(wire.KindFetch, reply, 6)
			f.answer(wire.KindFetch, makeInspectedReply(1, 1), 0, 1, 2, 3, 4)
			f.requireDone(false)
			f.answer(wire.KindFetch, makeInspectedReply(1, 1), 5)
			f.requireDone(true)
		})
	}
}

func TestLiarRestartsAWindowOnlyOnce(t *testing.T) {
	f := startInspectedWrite(t, 0)
	f.answer(wire.KindStore, makeInspectedReply(1, 1), 0, 1, 2, 3, 4, 5, 7)
	f.answer(wire.KindStore, makeInspectedReply(1, 2), 6)
	f.answer(wire.KindFetch, makeInspectedReply(1, 3), 6)
	f.answer(wire.KindFetch, makeInspectedReply(1, 1), 0, 1, 2, 3, 4, 5)
	f.tick()
	f.answer(wire.KindFetch, makeInspectedReply(1, 1), 7)
	f.requireDone(true)
}
