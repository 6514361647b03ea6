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

// knownInspections implements InspectionCache with one inspection for all members.
type knownInspections struct{ latest wire.Inspection }

func (k *knownInspections) GetInspection(int) wire.Inspection { return k.latest }

func TestOnlyInspectionsFromBeforeTheFirstStoreArePrior(t *testing.T) {
	first := wire.Inspection{OpeningID: 1, Number: 1}
	startNewStore := func(isNew bool) *fixture {
		f, store := startStore(t, StoreOptions{})
		f.group.Inspections = &knownInspections{first}
		store.Reset(wire.RecordID{}, StoreOptions{Version: makeEdit(1, 1), Value: makeValue(1), Table: testTable, IsNew: isNew})
		return f.restartOperation()
	}
	checkPrior := func(f *fixture, description string, expected wire.Inspection) {
		t.Helper()
		if actual := f.findRequest(wire.KindStore).PriorInspection; actual != expected {
			t.Errorf("PriorInspection %s is %v, expected %v", description, actual, expected)
		}
	}
	checkPrior(startNewStore(true), "of a new version", first)
	checkPrior(startNewStore(false), "of another version", wire.Inspection{})
	checkPrior(startNewStore(true).restartOperation(), "in the next epoch", wire.Inspection{})

	f := startNewStore(true)
	inspected := wire.Reply{LatestInspection: wire.Inspection{OpeningID: 1, Number: 2}, MissedByNumber: 2}
	f.answer(wire.KindStore, inspected, 0, 1, 2, 3, 4, 5, 6, 7, 8)
	f.answer(wire.KindFetch, inspected, 0) // The member has lost the version.
	checkPrior(f, "in the next window", wire.Inspection{})
}
