package replica

import (
	"bytes"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
)

func (f *fixture) fetch(writes ...write) *wire.Reply {
	f.t.Helper()
	return f.call(wire.Request{Kind: wire.KindFetch, Record: writes[0].record, Versions: getVersions(writes), ValueChoice: wire.ValueHighest})
}

func TestNothingIsShownOrAcknowledgedBeforeSync(t *testing.T) {
	f, w := startBallotFixture(t), newBallotWrite(1)
	emptySummaries := f.getSummaries()
	first, duplicate := f.sendStore(pki.RoleClient, w), f.sendStore(pki.RoleClient, w)
	f.commit(w)
	requireEqual(t, "early replies", []*wire.Reply{first.reply, duplicate.reply}, []*wire.Reply{nil, nil})
	f.requireRecord(w.record, write{})
	requireEqual(t, "fetched version count", len(f.fetch(w).Versions), 0)
	requireEqual(t, "summaries", f.getSummaries(), emptySummaries)
	requireEqual(t, "NeedsSync", f.NeedsSync(), true)

	requireNoError(t, f.Sync(f.now))
	requireEqual(t, "statuses", []wire.Status{first.reply.Status, duplicate.reply.Status}, []wire.Status{wire.StatusOK, wire.StatusOK})
	f.requireRecord(w.record, w) // the early Commit took effect
	requireEqual(t, "NeedsSync", f.NeedsSync(), false)
}

func TestRequestsProceedWhileFsyncIsBlocked(t *testing.T) {
	f, previous, w := startFixture(t, newOptions(t)), newWrite(0, 1), newWrite(0, 2)
	f.storeAndCommit(previous)
	first := f.sendStore(pki.RoleClient, w)
	var duplicate, later *replyRecorder
	f.getFS().SetFault(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			duplicate, later = f.sendStore(pki.RoleClient, w), f.sendStore(pki.RoleClient, newWrite(0, 3))
			f.requireRecord(w.record, previous)
			requireEqual(t, "early replies", []*wire.Reply{first.reply, duplicate.reply}, []*wire.Reply{nil, nil})
		}
		return nil
	})
	requireNoError(t, f.Sync(f.now))
	f.getFS().SetFault(nil)
	requireEqual(t, "reply to a Store that the fsync did not cover", later.reply, nil)
	f.requireRecord(w.record, previous, w)
	requireNoError(t, f.Sync(f.now))
	for _, recorder := range []*replyRecorder{first, duplicate, later} {
		requireEqual(t, "Store status", recorder.reply.Status, wire.StatusOK)
	}
}

func TestReadDoesNotAllocate(t *testing.T) {
	f, w := startFixture(t, newOptions(t)), newWrite(0, 1)
	f.storeAndCommit(w)
	request, s := wire.Request{Kind: wire.KindRead, Map: f.Map().ID(), Record: w.record, ValueChoice: wire.ValueHighest}, new(scratch)
	requireEqual(t, "allocations", testing.AllocsPerRun(100, func() { f.handleLookup(0, pki.RoleClient, &request, nil, turnGranted, s) }), 0)
	requireEqual(t, "value", s.reply.Value, w.value)
}

func TestCommitSupersedesLowerVersions(t *testing.T) {
	f := startBallotFixture(t)
	v1, v2, v3, v4, v5 := newBallotWrite(1), newBallotWrite(2), newBallotWrite(3), newBallotWrite(4), newBallotWrite(5)
	requireEqual(t, "Superseded", f.store(v4).Superseded, false)
	requireEqual(t, "Superseded", f.store(v2).Superseded, true)
	f.store(v5)
	query := f.call(wire.Request{Kind: wire.KindQuery, Record: v1.record})
	requireEqual(t, "counter and pending count", []uint64{query.Counter, uint64(query.PendingCount)}, []uint64{5, 3})
	f.commit(v3) // not held
	f.requireRecord(v1.record, write{}, v2, v4, v5)

	unsynced := f.sendStore(pki.RoleClient, v3)
	f.commit(v4)
	requireEqual(t, "Superseded", f.store(v1).Superseded, true)
	requireEqual(t, "status of the overtaken Store", unsynced.reply.Status, wire.StatusOK)
	f.requireRecord(v1.record, v4, v5)
	for _, w := range []write{v1, v2, v3, v4, v5} {
		requireEqual(t, "fetched value", string(f.fetch(w).Value), string(w.value))
	}
	reply := f.fetch(newBallotWrite(6), v3, v5, v1, v3)
	requireEqual(t, "fetched versions", reply.Versions, getVersions([]write{v1, v3, v5}))
	requireEqual(t, "value version", reply.ValueVersion, v3.version)

	requireNoError(t, f.Maintain(f.now+5*time.Second))
	requireEqual(t, "versions after retention", f.fetch(v1, v2, v3, v4, v5).Versions, getVersions([]write{v4, v5}))
	summaries := f.getSummaries()
	f.reopen()
	f.activateAll()
	f.requireRecord(v1.record, v4, v5)
	requireEqual(t, "summaries after restart", f.getSummaries(), summaries)
}

func TestRetentionDropsOldestOverByteLimit(t *testing.T) {
	options := newOptions(t)
	options.MaxRetainedBytes = 2*retainedOverheadBytes + 2500
	f := startFixture(t, options)
	f.storeAndCommit(newWrite(0, 9))
	var late []write
	for counter := range uint64(3) {
		late = append(late, newWriteWithValue(0, counter, bytes.Repeat([]byte{1}, 1000)))
		f.store(late[counter])
	}
	requireEqual(t, "retained versions", f.fetch(late...).Versions, getVersions(late[1:]))
}

func TestValueChoices(t *testing.T) {
	f := startFixture(t, newOptions(t))
	small, large := newWrite(0, 1), newWriteWithValue(0, 2, make([]byte, wire.MaxStoredBytes))
	f.storeAndCommit(small)
	requireEqual(t, "value without a pending version", len(f.call(wire.Request{Kind: wire.KindRead, Record: small.record, ValueChoice: wire.ValuePending}).Value), 0)
	f.store(large)
	for _, test := range []struct {
		choice         wire.ValueChoice
		smallValueOnly bool
		expected       write
	}{
		{wire.ValueNone, false, write{}},
		{wire.ValueCommitted, true, small},
		{wire.ValueHighest, false, large},
		{wire.ValuePending, false, write{}},
		{wire.ValueHighest, true, write{}},
	} {
		reply := f.call(wire.Request{Kind: wire.KindRead, Record: small.record, ValueChoice: test.choice, SmallValueOnly: test.smallValueOnly})
		requireEqual(t, "value version", reply.ValueVersion, test.expected.version)
		requireEqual(t, "value matches", bytes.Equal(reply.Value, test.expected.value), true)
	}
}

func TestUnsyncedBytesAreBounded(t *testing.T) {
	options := newOptions(t)
	options.MaxUnsyncedBytes = 2 * waiterOverheadBytes
	f := startFixture(t, options)
	f.sendStore(pki.RoleClient, newWrite(0, 1))
	f.sendStore(pki.RoleClient, newWrite(0, 1))
	requireEqual(t, "status", f.sendStore(pki.RoleClient, newWrite(0, 2)).reply.Status, wire.StatusOverloaded)
	requireNoError(t, f.Sync(f.now))
	f.store(newWrite(0, 2))
}

func TestRequestsAreRefused(t *testing.T) {
	f, w := startFixture(t, newOptions(t)), newWrite(0, 1)
	for name, test := range map[string]struct {
		role     pki.Role
		request  wire.Request
		expected wire.Status
	}{
		"Store by a server":    {pki.RoleServer, wire.Request{Kind: wire.KindStore, Version: w.version, Value: w.value}, wire.StatusForbidden},
		"Read by a server":     {pki.RoleServer, wire.Request{Kind: wire.KindRead}, wire.StatusForbidden},
		"Status with no role":  {0, wire.Request{Kind: wire.KindStatus}, wire.StatusForbidden},
		"List by a client":     {pki.RoleClient, wire.Request{Kind: wire.KindList}, wire.StatusForbidden},
		"Summarize by client":  {pki.RoleClient, wire.Request{Kind: wire.KindSummarize}, wire.StatusForbidden},
		"Activate by a client": {pki.RoleClient, wire.Request{Kind: wire.KindActivate}, wire.StatusForbidden},
		"wrong digest":         {pki.RoleClient, wire.Request{Kind: wire.KindStore, Version: w.version, Value: []byte("other")}, wire.StatusInvalid},
		"zero version":         {pki.RoleClient, wire.Request{Kind: wire.KindStore}, wire.StatusInvalid},
		"wrong map":            {pki.RoleClient, wire.Request{Kind: wire.KindRead, Map: wire.MapID{Epoch: 1, Hash: 1}}, wire.StatusWrongMap},
		"unknown partition":    {pki.RoleAdmin, wire.Request{Kind: wire.KindSummarize, Control: &wire.ControlRequest{Partitions: []uint32{4}}}, wire.StatusInvalid},
		"List of no partition": {pki.RoleAdmin, wire.Request{Kind: wire.KindList, Control: &wire.ControlRequest{Limit: 1}}, wire.StatusInvalid},
		"unsigned map":         {pki.RoleClient, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedMap: []byte("map")}}, wire.StatusInvalid},
	} {
		requireEqual(t, "status for "+name, f.send(test.role, test.request).reply.Status, test.expected)
	}
	f.store(w)
	recorder := f.send(pki.RoleServer, wire.Request{Kind: wire.KindCommit, Record: w.record, Version: w.version})
	requireEqual(t, "reply to Commit", recorder.reply, nil)
	f.requireRecord(w.record, write{}, w)
}

func TestCloseAnswersWaitingStores(t *testing.T) {
	f := startFixture(t, newOptions(t))
	recorder := f.sendStore(pki.RoleClient, newWrite(0, 1))
	requireNoError(t, f.Close())
	requireEqual(t, "Store status", recorder.reply.Status, wire.StatusStorageError)
	requireEqual(t, "Read status", f.sendRead(pki.RoleClient, wire.RecordID{}).Status, wire.StatusStorageError)
	requireEqual(t, "StorageFailed", f.Status().StorageFailed, true)
}
