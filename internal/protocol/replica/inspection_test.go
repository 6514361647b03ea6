package replica

import (
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestRepliesNameTheInspectionThatMissedAVersion(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindSummarize, wire.KindList, wire.KindRead} {
		t.Run(kind.String(), func(t *testing.T) {
			f := startBallotFixture(t)
			seen, missed := newBallotWrite(1), newBallotWrite(2)
			fetch := func(w write) *wire.Reply {
				return f.call(wire.Request{Kind: wire.KindFetch, Record: w.record, Versions: []wire.Version{w.version}, AsksInspections: true})
			}
			known := f.call(wire.Request{Kind: wire.KindQuery, Record: seen.record, AsksInspections: true}).LatestInspection
			f.sendRead(pki.RoleClient, seen.record)
			f.store(seen)
			f.sendStore(pki.RoleClient, missed) // No reply shows it before the sync.
			control := &wire.ControlRequest{Partitions: []uint32{f.Map().GetPartition(seen.record)}, Limit: 1}
			f.call(wire.Request{Kind: kind, Record: seen.record, Control: control})
			requireNoError(t, f.Sync(f.now))
			requireEqual(t, "IsInspectedAfter of the earlier version", fetch(seen).IsInspectedAfter(known), false)
			requireEqual(t, "IsInspectedAfter of the later version", fetch(missed).IsInspectedAfter(known), true)
			known = fetch(missed).LatestInspection
			requireEqual(t, "IsInspectedAfter of a confirmation", fetch(missed).IsInspectedAfter(known), false)
			f.reopen()
			requireEqual(t, "IsInspectedAfter across a restart", fetch(seen).IsInspectedAfter(known), true)
		})
	}
}

func TestInspectionBeforeTheFirstStoreDisqualifiesNoHolder(t *testing.T) {
	for name, test := range map[string]struct {
		interfere   func(*fixture, write)
		isInspected bool
	}{
		"no later inspection": {func(*fixture, write) {}, false},
		"later inspection":    {func(f *fixture, w write) { f.sendRead(pki.RoleRepair, w.record) }, true},
		"restart":             {func(f *fixture, _ write) { f.restartWithFloors() }, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, w := startBallotFixture(t), newBallotWrite(1)
			w.version.RecordBallot.Term += 10 // above the floor of a restart
			read := wire.Request{Kind: wire.KindRead, Record: w.record, AsksInspections: true}
			prior := f.call(read).LatestInspection // The agent's own Read is that inspection.
			test.interfere(f, w)
			f.send(pki.RoleClient, wire.Request{Kind: wire.KindStore, Record: w.record, Version: w.version, Value: w.value, PriorInspection: prior})
			requireNoError(t, f.Sync(f.now))
			f.sendRead(pki.RoleRepair, w.record) // This one sees the version.
			fetch := wire.Request{Kind: wire.KindFetch, Record: w.record, Versions: []wire.Version{w.version}, AsksInspections: true}
			for _, request := range []wire.Request{read, fetch} {
				reply := f.send(pki.RoleClient, request).reply
				requireEqual(t, "number of listed versions", len(reply.Versions), 1)
				requireEqual(t, "IsInspectedAfter of a "+request.Kind.String(), reply.IsInspectedAfter(wire.Inspection{}), test.isInspected)
			}
		})
	}
}

func TestPageNamesTheInspectionThatMissedAnyOfItsVersions(t *testing.T) {
	f, lower, higher := startBallotFixture(t), newBallotWrite(1), newBallotWrite(2)
	read := wire.Request{Kind: wire.KindRead, Record: lower.record, AsksInspections: true}
	prior := f.call(read).LatestInspection
	f.store(lower)
	f.send(pki.RoleClient, wire.Request{Kind: wire.KindStore, Record: higher.record, Version: higher.version, Value: higher.value, PriorInspection: prior})
	requireNoError(t, f.Sync(f.now))
	requireEqual(t, "MissedByNumber", f.send(pki.RoleClient, read).reply.MissedByNumber, prior.Number)
}

func TestRoutineRequestIsNoInspection(t *testing.T) {
	f, w := startBallotFixture(t), newBallotWrite(1)
	query := wire.Request{Kind: wire.KindRead, Record: w.record, AsksInspections: true}
	before := f.send(pki.RoleClient, query).reply.LatestInspection
	for _, kind := range []wire.Kind{wire.KindSummarize, wire.KindList, wire.KindRead} {
		control := &wire.ControlRequest{Partitions: []uint32{f.Map().GetPartition(w.record)}, Limit: 1}
		f.call(wire.Request{Kind: kind, Record: w.record, Control: control, IsRoutine: true})
		requireEqual(t, "LatestInspection after a "+kind.String(), f.send(pki.RoleClient, query).reply.LatestInspection, before)
	}
}
