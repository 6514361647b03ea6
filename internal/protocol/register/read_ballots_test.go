package register

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

// startWriteBack returns a read that has found pending on members 0 to 4, of which page is the reply.
func startWriteBack(t *testing.T, page wire.Reply) (*fixture, *Read) {
	read := NewRead(wire.RecordID{}, ReadOptions{})
	f := startFixture(t, read, 9, 3)
	f.answer(wire.KindRead, page, 0, 1, 2, 3, 4)
	f.answer(wire.KindRead, wire.Reply{Committed: page.Committed}, 5, 6, 7, 8)
	return f, read
}

// startRefusedRead returns a read whose write-back of makeEdit(2, 2) members 5 to 8 have refused.
func startRefusedRead(t *testing.T) (*fixture, *Read) {
	f, read := startWriteBack(t, makeFullPage(makeEdit(1, 1), makeEdit(2, 2)))
	f.answer(wire.KindStore, makePreemption(makeBallot(3, 1)), 5, 6, 7, 8)
	return f, read
}

func TestCommitOfAHigherBallotDoesNotStabilizeAVersion(t *testing.T) {
	f, read := startRefusedRead(t)
	f.answer(wire.KindFetch, wire.Reply{Committed: makeEdit(3, 3)}, 5, 6, 7, 8)
	f.answer(wire.KindFetch, wire.Reply{Committed: makeEdit(3, 3), Versions: []wire.Version{makeEdit(2, 2)}}, 0, 1, 2, 3, 4)
	f.checkDone(false)
	f.answer(wire.KindRead, wire.Reply{Committed: makeEdit(3, 3)}, 0, 1, 2)
	f.answer(wire.KindFetch, makeFullPage(makeEdit(3, 3)), 0)
	if version := read.Result().Version; version != makeEdit(3, 3) {
		t.Errorf("the read returned %v, expected the higher ballot's version", version)
	}
}

func TestOnceCommittedVersionIsStable(t *testing.T) {
	f, read := startRefusedRead(t)
	reply := wire.Reply{Committed: makeEdit(3, 3), Versions: []wire.Version{makeEdit(2, 2)}, OnceCommitted: 1}
	f.answer(wire.KindFetch, reply, 0, 1)
	f.checkDone(false)
	f.answer(wire.KindFetch, reply, 2)
	if version := read.Result().Version; version != makeEdit(2, 2) {
		t.Errorf("the read returned %v, expected the version that was once committed", version)
	}
}

func TestWriteBackFetchesALargeTableFirst(t *testing.T) {
	page := makeFullPage(makeEdit(1, 1), makeEdit(2, 2))
	page.Table = nil
	f, _ := startWriteBack(t, page)
	f.checkUnanswered(wire.KindStore)
	f.answer(wire.KindFetch, wire.Reply{Committed: page.Committed, Versions: page.Versions, Table: testTable}, 0)
	f.checkUnanswered(wire.KindStore, 5, 6, 7, 8)
	if table := f.findRequest(wire.KindStore).Table; string(table) != string(testTable) {
		t.Errorf("the write-back has the table %q, expected %q", table, testTable)
	}
}

func TestRefusedWriteBackEndsWithAnEmptyBallot(t *testing.T) {
	f, read := startRefusedRead(t)
	ballot := f.tickUntilRequest(wire.KindPrepare).Minimum
	if expected := makeBallot(4, computeNonce(makeEdit(2, 2))); ballot != expected {
		t.Fatalf("the minimum is %v, expected %v", ballot, expected)
	}
	f.answer(wire.KindPrepare, wire.Reply{Committed: makeEdit(1, 1), Promise: ballot}, 0, 1, 2, 3, 4, 5, 6)
	if store := f.findRequest(wire.KindStore); store == nil || !store.IsWriteBack {
		t.Fatalf("the Store is %+v, expected one that may use the reserve of full disks", store)
	}
	f.answer(wire.KindStore, wire.Reply{}, 0, 1, 2, 3, 4, 5)
	f.checkDone(false)
	f.answer(wire.KindStore, wire.Reply{}, 6)
	expected := makeEdit(2, 2)
	expected.RecordBallot = ballot
	if result := read.Result(); result.Version != expected || string(result.Value) != string(makeValue(2)) {
		t.Errorf("result is %+v, expected the refused version in the ballot %v", result, ballot)
	}
	if f.findRequest(wire.KindCommit) == nil {
		t.Error("the read has not committed its empty ballot")
	}
}

func TestEmptyBallotDoesNotRepeatAVersionThatIsNoLongerFresh(t *testing.T) {
	f, _ := startRefusedRead(t)
	ballot := f.tickUntilRequest(wire.KindPrepare).Minimum
	f.answer(wire.KindPrepare, wire.Reply{Committed: makeEdit(3, 3), Promise: ballot}, 0, 1, 2, 3, 4, 5, 6, 7, 8)
	f.checkUnanswered(wire.KindStore)
	f.checkDone(false)
}

// Readers that repeated different versions under one nonce could send both in one exclusive ballot.
func TestEachVersionHasItsOwnNonce(t *testing.T) {
	otherTable := makeEdit(1, 1)
	otherTable.TableDigest[0]++
	nonces := map[uint64]bool{}
	for _, version := range []wire.Version{makeEdit(1, 1), makeEdit(1, 2), makeEdit(2, 1), otherTable} {
		if nonces[computeNonce(version)] {
			t.Errorf("%v in the ballot %v shares its nonce with another version", version, version.RecordBallot)
		}
		nonces[computeNonce(version)] = true
	}
}
