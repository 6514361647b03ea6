package replica

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestPagesListTheHighestDurableVersionsAtOrBelowTheCursor(t *testing.T) {
	f := startFixture(t, newOptions(t))
	var writes []write
	for counter := range uint64(2 * wire.PageSize) {
		writes = append(writes, newWrite(0, 2+counter))
		f.store(writes[counter])
	}
	f.sendStore(pki.RoleClient, newWrite(0, 1))
	f.sendStore(pki.RoleClient, newWrite(0, 100))
	for _, test := range []struct {
		cursor      wire.Version
		expected    []write
		isTruncated bool
	}{
		{wire.Version{}, writes[wire.PageSize:], true},
		{writes[wire.PageSize].version, writes[1 : wire.PageSize+1], true},
		{writes[wire.PageSize].version.GetPredecessor(), writes[:wire.PageSize], false},
		{writes[0].version, writes[:1], false},
	} {
		reply := f.call(wire.Request{Kind: wire.KindRead, Record: writes[0].record, Cursor: test.cursor, ValueChoice: wire.ValuePending})
		requireEqual(t, "versions", reply.Versions, getVersions(test.expected))
		requireEqual(t, "IsTruncated", reply.IsTruncated, test.isTruncated)
		requireEqual(t, "value", reply.Value, test.expected[len(test.expected)-1].value)
		requireEqual(t, "ValueBytes", int(reply.ValueBytes), len(reply.Value))
	}
}

// followUpRecorder keeps the versions of the follow-ups to one Read.
type followUpRecorder struct{ versions []wire.Version }

func (r *followUpRecorder) Respond(reply *wire.Reply) {
	if reply.Kind == wire.KindFollowUp {
		r.versions = append(r.versions, reply.Versions...)
	}
}

func (f *fixture) subscribe(record wire.RecordID) *followUpRecorder {
	recorder := &followUpRecorder{}
	f.Handle(f.now, access.Principal{Role: pki.RoleClient}, &wire.Request{Kind: wire.KindRead, Map: f.Map().ID(), Record: record, Window: time.Millisecond}, recorder)
	return recorder
}

func TestFollowUpReportsEachVersionOnceItIsDurableWithinTheWindow(t *testing.T) {
	f, w := startFixture(t, newOptions(t)), newWrite(0, 1)
	recorder := f.subscribe(w.record)
	f.sendStore(pki.RoleClient, w)
	requireEqual(t, "follow-ups before the sync", len(recorder.versions), 0)
	f.storeAndCommit(w)
	f.store(newWrite(4, 1))
	f.now += 2 * time.Millisecond
	f.store(newWrite(0, 2))
	requireEqual(t, "follow-ups", recorder.versions, []wire.Version{w.version})
}

func TestFirstCommitOfAnExclusiveBallotHasAFollowUp(t *testing.T) {
	f, store := startBallotFixture(t), newEditStore(newBallot(1, 1), 1)
	f.callAsClient(store)
	recorder := f.subscribe(store.Record)
	f.commitStore(store)
	f.commitStore(store)
	requireEqual(t, "follow-ups", recorder.versions, []wire.Version{store.Version})
}

func TestFollowUpsAreBounded(t *testing.T) {
	f, record := startFixture(t, newOptions(t)), newWrite(0, 1).record
	var recorders []*followUpRecorder
	for range maxShardSubscriptionCount + 1 {
		recorders = append(recorders, f.subscribe(record))
	}
	for counter := range uint64(wire.MaxFollowUpCount + 1) {
		f.store(newWrite(0, 1+counter))
	}
	requireEqual(t, "follow-ups to the first Read", len(recorders[0].versions), wire.MaxFollowUpCount)
	requireEqual(t, "follow-ups to the last Read", len(recorders[maxShardSubscriptionCount].versions), 0)
}

func TestReadInABurstOfWritesGetsNoFollowUp(t *testing.T) {
	f, last := startFixture(t, newOptions(t)), newWrite(0, 100)
	for counter := range uint64(wire.PageSize + 1) {
		f.store(newWrite(0, 1+counter))
	}
	recorder := f.subscribe(last.record)
	f.store(last)
	requireEqual(t, "number of follow-ups", len(recorder.versions), 0)
}
