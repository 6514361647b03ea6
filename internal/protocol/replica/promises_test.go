package replica

import (
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestEachNewNonceTakesTheNextRound(t *testing.T) {
	f := startBallotFixture(t)
	withMinimum := newPrepare(5)
	withMinimum.Minimum = newBallot(40, 5)
	sharedWithMinimum := newQuery(6)
	sharedWithMinimum.Minimum = newBallot(50, 6)
	for _, step := range []struct {
		request  wire.Request
		expected wire.RecordBallot
	}{
		{newQuery(1), newBallot(0, 0)},
		{newPrepare(9), newBallot(1, 9)},
		{newPrepare(9), newBallot(1, 9)},
		{newPrepare(2), newBallot(2, 2)},
		{newQuery(3), newBallot(3, 0)},
		{newQuery(4), newBallot(3, 0)},
		{withMinimum, newBallot(40, 5)},
		{sharedWithMinimum, newBallot(50, 0)},
	} {
		requireEqual(t, "promise", f.callAsClient(step.request).Promise, step.expected)
	}
	f.requireStatus(pki.RoleClient, newPrepare(0), wire.StatusInvalid)
}

func TestStoreBelowThePromiseIsRefusedAndLeavesNothing(t *testing.T) {
	f := startBallotFixture(t)
	f.callAsClient(newPrepare(1))
	promise := f.callAsClient(newQuery(2)).Promise
	writeBack := newEditStore(newBallot(1, 1), 1)
	writeBack.IsWriteBack = true
	refused := []wire.Request{
		newEditStore(newBallot(1, 1), 1), writeBack, newPlainStore(newBallot(0, 0), 1), newPlainStore(wire.RecordBallot{}, 1),
	}
	for _, store := range refused {
		requireEqual(t, "promise in the refusal", f.requirePreempted(store).Promise, promise)
		f.requireStatus(pki.RoleRepair, store, wire.StatusPreempted)
	}
	f.completeWrite(newPlainStore(promise, 2))
	for _, store := range refused {
		f.requirePreempted(store)
		requireEqual(t, "held version count", len(f.fetchStored(store).Versions), 0)
	}
}

func TestSharedPromiseRefusesAnEarlierEdit(t *testing.T) {
	f := startBallotFixture(t)
	edit := newEditStore(f.callAsClient(newPrepare(1)).Promise, 1)
	query := newPrepare(2)
	query.Kind = wire.KindQuery
	f.callAsClient(query)
	f.requirePreempted(edit)
}

func TestStoreRaisesThePromiseToItsHighestRound(t *testing.T) {
	f := startBallotFixture(t)
	store := newEditStore(newBallot(4, 7), 1)
	store.HighestRound = 9
	f.completeWrite(store)
	f.requirePreempted(newEditStore(newBallot(8, 1), 2))
	requireEqual(t, "promise", f.callAsClient(newPrepare(1)).Promise, newBallot(10, 1))
}

func TestPendingVersionIsAcknowledgedAfterAHigherPromise(t *testing.T) {
	f := startBallotFixture(t)
	store := newEditStore(newBallot(1, 1), 1)
	f.callAsClient(store)
	f.callAsClient(newPrepare(2))
	f.callAsClient(store)
}

func TestWritersSeeUnsyncedVersionsAsMarked(t *testing.T) {
	f := startBallotFixture(t)
	store := newEditStore(newBallot(1, 1), 7)
	recorder := f.send(pki.RoleClient, store)
	requireEqual(t, "version count of a Read", len(f.sendRead(pki.RoleClient, testRecord).Versions), 0)
	for _, request := range []wire.Request{newPrepare(2), newQuery(3)} {
		request.ValueChoice = wire.ValueHighest
		reply := f.callAsClient(request)
		requireEqual(t, "nonce", reply.Promise.Nonce, request.Minimum.Nonce)
		requireEqual(t, "versions", reply.Versions, []wire.Version{store.Version})
		requireEqual(t, "marks", reply.Marked, 1)
		requireEqual(t, "counter", reply.Counter, 7)
	}
	requireNoError(t, f.Sync(f.now))
	requireEqual(t, "Store status", recorder.reply.Status, wire.StatusOK)
}

func TestSharedQueryReportsTheHighestCounterOfAnyBallot(t *testing.T) {
	f := startBallotFixture(t)
	f.send(pki.RoleClient, newPlainStore(newBallot(0, 0), 9))
	f.send(pki.RoleClient, newPlainStore(newBallot(2, 0), 4))
	reply := f.callAsClient(newQuery(1))
	requireEqual(t, "promise", reply.Promise, newBallot(2, 0))
	requireEqual(t, "counter", reply.Counter, 9)
	requireEqual(t, "HasPage", reply.HasPage, false)
}

func TestQueryOfAnEditedRecordIsAPrepare(t *testing.T) {
	f := startBallotFixture(t)
	store := newEditStore(newBallot(1, 1), 1)
	f.completeWrite(store)
	query := newQuery(2)
	query.TableChoice = wire.TableSmall
	reply := f.callAsClient(query)
	requireEqual(t, "promise", reply.Promise, newBallot(2, 2))
	requireEqual(t, "HasPage", reply.HasPage, true)
	requireEqual(t, "committed version", reply.Committed, store.Version)
	requireEqual(t, "table", reply.Table, store.Table)
}

func TestFurtherPagesOfAPreparePromiseNothingAndListUnsyncedVersions(t *testing.T) {
	f := startBallotFixture(t)
	for counter := range uint64(wire.PageSize) {
		f.callAsClient(newPlainStore(newBallot(0, 0), 2+counter))
	}
	lowest := newPlainStore(newBallot(0, 0), 1)
	f.send(pki.RoleClient, lowest)
	request := newPrepare(1)
	firstPage := f.callAsClient(request)
	requireEqual(t, "IsTruncated", firstPage.IsTruncated, true)
	otherPromise := f.callAsClient(newPrepare(2)).Promise
	request.Cursor = firstPage.Versions[0].GetPredecessor()
	secondPage := f.callAsClient(request)
	requireEqual(t, "versions", secondPage.Versions, []wire.Version{lowest.Version})
	requireEqual(t, "promise", secondPage.Promise, otherPromise)
}

func TestDeclinedWriterGetsNoPromise(t *testing.T) {
	f := startBallotFixture(t)
	promise := f.callAsClient(newPrepare(1)).Promise
	for _, request := range []wire.Request{newPrepare(2), newQuery(3)} {
		var recorder replyRecorder
		request.Map = f.Map().ID()
		f.answerWriter(f.now, pki.RoleClient, &request, &recorder, turnDeclined)
		requireEqual(t, "status", recorder.reply.Status, wire.StatusDeclined)
		requireEqual(t, "promise", recorder.reply.Promise, promise)
	}
	f.callAsClient(newEditStore(promise, 1))
}

func TestRemovalKeepsThePromise(t *testing.T) {
	f := startBallotFixture(t)
	removed := newEditStore(newBallot(5, 1), 1)
	f.callAsClient(removed)
	f.removeAbandoned(removed)
	f.requirePreempted(newEditStore(newBallot(4, 1), 1))
	f.callAsClient(newPrepare(2))
	f.requirePreempted(removed)
}

func TestVersionThatWasPendingAtTheStartIsMarkedUntilItIsCommitted(t *testing.T) {
	f := startBallotFixture(t)
	superseded, later := newEditStore(newBallot(1, 1), 1), newEditStore(newBallot(2, 2), 2)
	f.callAsClient(superseded)
	f.callAsClient(later)
	f.restartWithFloors()
	requireEqual(t, "marks of a Read", f.sendRead(pki.RoleClient, testRecord).Marked, 0b11)
	list := f.call(wire.Request{Kind: wire.KindList, Control: &wire.ControlRequest{Partitions: []uint32{0}, Limit: 1}})
	requireEqual(t, "marks of a List", list.Control.Entries[0].Marked, []wire.Version{superseded.Version, later.Version})
	f.requirePreempted(later)
	requireEqual(t, "marks of a Fetch", f.fetchStored(later).Marked, 1)

	f.commitStore(later)
	f.callAsClient(later)
	f.requirePreempted(superseded)
	requireEqual(t, "marks of a superseded version", f.fetchStored(superseded).Marked, 1)
}

func TestCommitCoversOnlyItsOwnBallot(t *testing.T) {
	f := startBallotFixture(t)
	f.completeWrite(newPlainStore(newBallot(2, 0), 5))
	late := newPlainStore(newBallot(2, 0), 4)
	requireEqual(t, "Superseded", f.callAsClient(late).Superseded, true)
	f.requirePayload(late)
	f.requirePreempted(newPlainStore(newBallot(0, 0), 4))
}

func TestSupersededVersionIsAcknowledgedAndReportsItsCommit(t *testing.T) {
	f := startBallotFixture(t)
	committed, uncommitted := newEditStore(newBallot(1, 1), 1), newEditStore(newBallot(2, 2), 2)
	f.completeWrite(committed)
	f.callAsClient(uncommitted)
	f.completeWrite(newEditStore(newBallot(3, 3), 3))
	requireEqual(t, "Superseded", f.callAsClient(uncommitted).Superseded, false)
	f.requirePayload(uncommitted)
	requireEqual(t, "flags of a committed version", f.fetchStored(committed).OnceCommitted, 1)
	requireEqual(t, "flags of an uncommitted version", f.fetchStored(uncommitted).OnceCommitted, 0)
	f.commitStore(uncommitted)
	requireEqual(t, "flags after a late Commit", f.fetchStored(uncommitted).OnceCommitted, 1)
}

func TestCommitInAnotherBallotHidesNoInspection(t *testing.T) {
	f := startBallotFixture(t)
	known := f.fetchStored(newEditStore(newBallot(1, 1), 1)).LatestInspection
	f.call(newPrepare(1)) // An agent's Prepare is an inspection.
	missed := newEditStore(newBallot(2, 2), 1)
	f.callAsClient(missed)
	f.completeWrite(newEditStore(newBallot(3, 3), 2))
	requireEqual(t, "IsInspectedAfter", f.fetchStored(missed).IsInspectedAfter(known), true)
	f.commitStore(missed)
	requireEqual(t, "IsInspectedAfter once committed", f.fetchStored(missed).IsInspectedAfter(known), false)
}

func TestPromisesAreBoundedAndFreed(t *testing.T) {
	options := newBallotOptions(t)
	options.MaxPromiseCount = 2
	f := startFixture(t, options)
	f.setAllFloors(testTerm)
	onRecord := func(request wire.Request, recordNumber int) wire.Request {
		request.Record = newWrite(recordNumber, 1).record
		return request
	}
	f.callAsClient(onRecord(newPrepare(1), 0))
	f.callAsClient(onRecord(newPrepare(1), 1))
	f.requireStatus(pki.RoleClient, onRecord(newPrepare(1), 2), wire.StatusOverloaded)
	f.callAsClient(onRecord(newQuery(1), 2)) // The floor implies this promise.
	promise := f.callAsClient(newPrepare(2)).Promise

	f.requireStatus(pki.RoleRepair, toInstall(newEditStore(newBallot(1, 1), 1)), wire.StatusOK)
	requireEqual(t, "promise count after a lower commit", f.getTerms().PromiseCount, 2)
	f.completeWrite(newEditStore(promise, 2))
	requireEqual(t, "promise count after a commit", f.getTerms().PromiseCount, 1)
	f.setAllFloors(testTerm)
	requireEqual(t, "promise count after an equal floor", f.getTerms().PromiseCount, 1)
	f.setAllFloors(testTerm + 1)
	requireEqual(t, "promise count after a higher floor", f.getTerms().PromiseCount, 0)
}

func TestAgentCannotPrepareASuspendedRecord(t *testing.T) {
	f := startBallotFixture(t)
	spec := f.Map().NewSuccessor(f.Map().Servers, nil)
	spec.Recovery.SetRecord(cluster.RecordGeneration{Record: testRecord, Generation: spec.Epoch, IsSuspended: true})
	f.sendMap(signWithBallots(t, spec))
	f.requireStatus(pki.RoleRepair, newPrepare(1), wire.StatusRecovering)
	f.requireStatus(pki.RoleAdmin, newPrepare(1), wire.StatusOK)
}
