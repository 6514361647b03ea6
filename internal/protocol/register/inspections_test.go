package register

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

// makeInspectedReply shows version 1, which the inspection with that number has missed.
func makeInspectedReply(openingID, number uint64) wire.Reply {
	return wire.Reply{Versions: makeVersions(1), LatestInspection: wire.Inspection{OpeningID: openingID, Number: number}, MissedByNumber: number}
}

// inspectionTable implements InspectionCache.
type inspectionTable [9]wire.Inspection

func (t *inspectionTable) GetInspection(member int) wire.Inspection { return t[member] }

func (t *inspectionTable) SetInspection(member int, latest wire.Inspection) { t[member] = latest }

// startInspectedWrite returns a Store after Queries in which seven members have reported inspection 1 of opening 1.
func startInspectedWrite(t *testing.T) *fixture {
	known := new(inspectionTable)
	for member := range 7 {
		known[member] = wire.Inspection{OpeningID: 1, Number: 1}
	}
	f := startFixture(t, NewStore(wire.RecordID{}, StoreOptions{Version: makeVersion(1), Value: makeValue(1)}), 9, 0)
	f.group.Inspections = known
	return f.restartOperation()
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
			f := startInspectedWrite(t)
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
	f := startInspectedWrite(t)
	f.answer(wire.KindStore, makeInspectedReply(1, 1), 0, 1, 2, 3, 4, 5, 7)
	f.answer(wire.KindStore, makeInspectedReply(1, 2), 6)
	f.answer(wire.KindFetch, makeInspectedReply(1, 3), 6)
	f.answer(wire.KindFetch, makeInspectedReply(1, 1), 0, 1, 2, 3, 4, 5)
	f.tick()
	f.answer(wire.KindFetch, makeInspectedReply(1, 1), 7)
	f.requireDone(true)
}
