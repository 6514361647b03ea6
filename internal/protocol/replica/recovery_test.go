package replica

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestEveryOpenStartsRecovering(t *testing.T) {
	f, w := startFixture(t, newOptions(t)), newWrite(0, 1)
	f.storeAndCommit(w)
	staleBootID := f.getBootID()
	f.reopen()
	f.requireAllStates(wire.StateRecovering)
	requireEqual(t, "client Read status", f.sendRead(pki.RoleClient, w.record).Status, wire.StatusRecovering)
	requireEqual(t, "state in a repair Store", f.store(newWrite(1, 1)).State, wire.StateRecovering)
	activate := wire.Request{Kind: wire.KindActivate, Control: &wire.ControlRequest{Partitions: allPartitions, BootID: staleBootID}}
	requireEqual(t, "Activate status", f.send(pki.RoleRepair, activate).reply.Status, wire.StatusStaleBootID)
	f.activateAll()
	requireEqual(t, "value", f.sendRead(pki.RoleClient, w.record).Value, w.value)
}

func TestEmptyDirectoryIsIncompleteUntilActivated(t *testing.T) {
	f := openFixture(t, newOptions(t))
	f.reopen()
	f.requireAllStates(wire.StateIncomplete)
	f.activateAll()
	f.reopen()
	f.requireAllStates(wire.StateRecovering)
}

func TestOpenRefusesAnotherServersData(t *testing.T) {
	options := newOptions(t)
	requireNoError(t, Format(options))
	if err := Format(options); err == nil {
		t.Fatal("a second Format succeeded, expected an error")
	}
	options.ServerID = "s1"
	if _, err := Open(options); err == nil || !strings.Contains(err.Error(), `"s0"`) {
		t.Fatalf("error is %v, expected one that names s0", err)
	}
}

func TestUndecidedRecordKeepsItsState(t *testing.T) {
	f := openFixture(t, newOptions(t))
	undecided, other := newWrite(0, 1).record, newWrite(4, 1).record
	f.activateAll(undecided)
	f.reopen()
	f.activateAll(undecided)
	f.activateAll() // changes nothing in an active partition
	requireEqual(t, "status of the undecided record", f.sendRead(pki.RoleClient, undecided).Status, wire.StatusRecovering)
	requireEqual(t, "status of the other record", f.sendRead(pki.RoleClient, other).Status, wire.StatusOK)
	requireEqual(t, "undecided records", f.Status().Undecided, []wire.RecordID{undecided})
	listing := f.call(wire.Request{Kind: wire.KindList, Control: &wire.ControlRequest{Partitions: []uint32{0}, Limit: 9}})
	requireEqual(t, "entry count", len(listing.Control.Entries), 1)
	requireEqual(t, "listed state", listing.Control.Entries[0].State, wire.StateIncomplete)

	f.call(wire.Request{Kind: wire.KindActivate, Control: &wire.ControlRequest{BootID: f.getBootID(), Decided: []wire.RecordID{undecided}}})
	requireEqual(t, "status of the decided record", f.sendRead(pki.RoleClient, undecided).Status, wire.StatusOK)
	f.reopen()
	requireEqual(t, "undecided count", f.Status().UndecidedCount, 0)
}

func TestListPages(t *testing.T) {
	f := startFixture(t, newOptions(t))
	for _, recordNumber := range []int{9, 1, 5, 2} {
		f.storeAndCommit(newWrite(recordNumber, 1))
	}
	f.store(newWrite(9, 2))
	listPage := func(first wire.RecordID) *wire.ControlReply {
		return f.call(wire.Request{Kind: wire.KindList, Record: first, Control: &wire.ControlRequest{Partitions: []uint32{1}, Limit: 2}}).Control
	}
	page := listPage(wire.RecordID{})
	requireEqual(t, "first page", []any{page.Entries[0].Record, page.Entries[1].Record, page.More}, []any{newWrite(1, 1).record, newWrite(5, 1).record, true})
	page = listPage(newWrite(5, 1).record)
	requireEqual(t, "last page", []any{page.Entries[1].Committed, page.Entries[1].Pending, page.More},
		[]any{newWrite(9, 1).version, []wire.Version{newWrite(9, 2).version}, false})
}

func TestOldEpochStoreIsNotAcknowledgedAfterNewMap(t *testing.T) {
	f := startFixture(t, newOptions(t))
	recorder := f.sendStore(pki.RoleClient, newWrite(0, 1))
	next := signMap(t, 2, []int{0, 1, 2, 3, 5}, withServer)
	requireEqual(t, "confirmed map", f.sendMap(next).Map, next.ID())
	requireNoError(t, f.Sync(f.now))
	requireEqual(t, "status and map", []any{recorder.reply.Status, recorder.reply.Map}, []any{wire.StatusWrongMap, next.ID()})
	f.requireAllStates(wire.StateActive)
}

func TestExchangePersistsAndNeverGoesBack(t *testing.T) {
	f := startFixture(t, newOptions(t))
	first, next := f.Map(), signMap(t, 2, withServer, nil)
	revocations, err := revocation.SignList(revocation.List{Version: 3, Serials: []string{"01"}}, signingKey)
	requireNoError(t, err)
	f.call(wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedMap: next.Signed(), SignedRevocations: revocations.Signed()}})
	f.reopen()
	reply := f.call(wire.Request{Kind: wire.KindExchange, Map: first.ID(), Control: &wire.ControlRequest{SignedMap: first.Signed()}})
	requireEqual(t, "map", reply.Control.SignedMap, next.Signed())
	requireEqual(t, "revocations", reply.Control.SignedRevocations, revocations.Signed())

	foreign := *next
	foreign.ClusterID, foreign.Epoch = "other", 3
	signed, err := cluster.SignMap(foreign, signingKey)
	requireNoError(t, err)
	request := wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedMap: signed.Signed()}}
	requireEqual(t, "status for another cluster's map", f.send(pki.RoleAdmin, request).reply.Status, wire.StatusInvalid)
}

func TestSkippedEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		skippedServers []int
		hasHistory     bool
		expected       wire.State
	}{
		"stayed a member":   {[]int{0, 1, 2, 3, 5}, true, wire.StateRecovering},
		"left and rejoined": {withoutServer, true, wire.StateIncomplete},
		"cannot tell":       {withServer, false, wire.StateIncomplete},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newOptions(t))
			bootID := f.getBootID()
			skipped, err := cluster.SignMap(f.Map().NewSuccessor(signMap(t, 1, test.skippedServers, nil).Servers, nil), signingKey)
			requireNoError(t, err)
			spec := skipped.NewSuccessor(f.Map().Servers, nil)
			if !test.hasHistory {
				spec.History = nil
			}
			next, err := cluster.SignMap(spec, signingKey)
			requireNoError(t, err)
			requireEqual(t, "the boot ID is unchanged", f.sendMap(next).Control.BootID == bootID, false)
			f.requireAllStates(test.expected)
			f.reopen()
			f.requireAllStates(test.expected)
		})
	}
}

func TestNewMemberKeepsDataCopiedAhead(t *testing.T) {
	options, w := newOptions(t), newWrite(0, 1)
	options.BootstrapMap = signMap(t, 1, withoutServer, nil)
	f := openFixture(t, options)
	requireEqual(t, "client Store status", f.sendStore(pki.RoleClient, w).reply.Status, wire.StatusNotMember)
	f.storeAndCommit(w)
	activate := wire.Request{Kind: wire.KindActivate, Control: &wire.ControlRequest{Partitions: allPartitions, BootID: f.getBootID()}}
	requireEqual(t, "Activate status", f.send(pki.RoleRepair, activate).reply.Status, wire.StatusNotMember)
	f.reopen()
	f.sendMap(signMap(t, 2, withServer, withoutServer))
	f.requireAllStates(wire.StateIncomplete)
	f.requireRecord(w.record, w)
}

func TestFormerMemberDeletesItsCopy(t *testing.T) {
	f, old, copied := startFixture(t, newOptions(t)), newWrite(0, 5), newWrite(4, 1)
	f.storeAndCommit(old)
	f.sendMap(signMap(t, 2, withoutServer, withServer))
	requireEqual(t, "client Read status", f.sendRead(pki.RoleClient, old.record).Status, wire.StatusNotMember)
	requireEqual(t, "record count during the change", f.getSummaries()[0].RecordCount, 1)
	f.sendMap(signMap(t, 3, withoutServer, nil))
	requireEqual(t, "summary after the change", f.getSummaries()[0], wire.Summary{State: wire.StateIncomplete})

	f.storeAndCommit(copied)
	f.reopen()
	f.sendMap(signMap(t, 4, withServer, withoutServer))
	f.requireRecord(old.record, write{})
	f.requireRecord(copied.record, copied)
}
