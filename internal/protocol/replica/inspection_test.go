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
