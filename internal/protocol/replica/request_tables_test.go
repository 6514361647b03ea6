package replica

import (
	"bytes"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
)

func TestStoreNeedsTheTableThatItsVersionNames(t *testing.T) {
	f := startBallotFixture(t)
	for _, table := range [][]byte{nil, []byte("another table")} {
		store := newEditStore(newBallot(1, 1), 1)
		store.Table = table
		f.requireStatus(pki.RoleClient, store, wire.StatusInvalid)
	}
}

// A client of release 0.7.0 then sends its whole table.
func TestStoreWithAnAbbreviatedTableGetsAMissingGroup(t *testing.T) {
	store := newEditStore(newBallot(1, 1), 1)
	store.Table = []byte{0x80, 0}
	startBallotFixture(t).requireStatus(pki.RoleClient, store, wire.StatusMissingGroup)
}

func TestMemberReportsOnlySerialsThatItHasHeldSinceItsStart(t *testing.T) {
	f, uptime, round := startBallotFixture(t), time.Hour, uint64(0)
	f.options.GetUptime = func() time.Duration { return uptime }
	f.restartWithFloors()
	commitSerial := func(serial uint64) {
		table := requesttable.Table{Serial: serial, Horizon: wire.Position{Counter: 1}}
		round += 100
		ballot := wire.RecordBallot{Term: f.getTerms().Reports[0].Term, Round: round, Nonce: 1}
		f.completeWrite(attachTable(newPlainStore(ballot, round), table.Encode()))
	}
	requireHeldSerial := func(minutes time.Duration, expected uint64) {
		t.Helper()
		uptime += minutes * time.Minute
		prepare := newPrepare(uint64(uptime) | 1)
		prepare.AsksHeldSerial = true
		requireEqual(t, "HeldSerial", f.callAsClient(prepare).HeldSerial, expected)
	}
	commitSerial(5)
	requireHeldSerial(10, 0)
	commitSerial(6)
	requireHeldSerial(4, 0)
	requireHeldSerial(2, 5)
	requireHeldSerial(10, wire.WholeTableHeld)
	commitSerial(7)
	requireHeldSerial(0, 0)
	requireHeldSerial(10, 0)
	commitSerial(2) // Later requests can have the serial 7 again.
	requireHeldSerial(10, 0)
	uptime = 0
	f.restartWithFloors()
	requireHeldSerial(14, 0)
	requireHeldSerial(1, wire.WholeTableHeld)
}

func TestTableChoiceLimitsTheTableOfAReply(t *testing.T) {
	f := startBallotFixture(t)
	store := attachTable(newPlainStore(newBallot(1, 1), 1), make([]byte, wire.MaxSmallTableBytes+1))
	f.completeWrite(store)
	for choice, expectedBytes := range map[wire.TableChoice]int{wire.TableNone: 0, wire.TableSmall: 0, wire.TableAny: len(store.Table)} {
		reply := f.callAsClient(wire.Request{Kind: wire.KindRead, Record: testRecord, TableChoice: choice})
		requireEqual(t, "table size", len(reply.Table), expectedBytes)
		requireEqual(t, "ValueBytes", int(reply.ValueBytes), len(store.Value))
		requireEqual(t, "value size", len(reply.Value), 0)
	}
}

func TestAbsentRecordCanHaveATable(t *testing.T) {
	f := startBallotFixture(t)
	store := wire.Request{Kind: wire.KindStore, Record: testRecord, Version: wire.Version{RecordBallot: newBallot(1, 1)}}
	store = attachTable(store, []byte("a conflict"))
	f.completeWrite(store)
	f.restartWithFloors()
	f.requirePayload(store)
}

func TestBallotsAndTablesSurviveCompactionAndReplay(t *testing.T) {
	f := startBallotFixture(t)
	committed, pending := newEditStore(newBallot(1, 1), 1), newEditStore(newBallot(2, 2), 1)
	pending.Version.Sequence = 1
	pending.Version.Origin = committed.Version.GetOrigin()
	f.completeWrite(committed)
	f.callAsClient(pending)
	for counter := range uint64(100) {
		garbage := newPlainStore(newBallot(0, 0), counter+1)
		garbage.Record = newWrite(1, 1).record
		f.completeWrite(garbage)
		f.now += time.Second
		f.maintainUntilIdle()
	}
	requireEqual(t, "the first segment exists", f.log.HasSegment(1), false)
	summaries := f.getSummaries()
	f.restartWithFloors()
	f.requirePayload(committed)
	f.requirePayload(pending)
	requireEqual(t, "summaries", f.getSummaries(), summaries)
}

func TestSummaryDistinguishesBallotsAndTables(t *testing.T) {
	isSeen := map[[16]byte]bool{}
	for _, store := range []wire.Request{
		newPlainStore(newBallot(1, 1), 1), newPlainStore(newBallot(2, 1), 1), newEditStore(newBallot(2, 1), 1),
	} {
		f := startBallotFixture(t)
		f.completeWrite(store)
		isSeen[f.getSummaries()[0].Hash] = true
	}
	requireEqual(t, "count of distinct hashes", len(isSeen), 3)
}

func TestFlippedBitInAnEntryWithATableIsCorrected(t *testing.T) {
	const segmentName = "000000000001.segment"
	f := startBallotFixture(t)
	store := newEditStore(newBallot(1, 1), 1)
	f.callAsClient(store)
	for offset := range len(bytes.TrimRight(f.getFS().GetContents(segmentName), "\x00")) {
		damaged := f.openCrashedCopy(func(fileSystem *memfs.FS) { fileSystem.FlipBit(segmentName, 8*offset+offset%8) })
		damaged.requireAllStates(wire.StateRecovering)
		damaged.activateAll()
		damaged.requirePayload(store)
	}
}

func TestCorruptTableCostsItsVersionAndTheFloor(t *testing.T) {
	for name, detect := range map[string]func(*fixture){
		"restart": (*fixture).reopen,
		"read": func(f *fixture) {
			read := wire.Request{Kind: wire.KindRead, Record: testRecord, TableChoice: wire.TableAny}
			f.requireStatus(pki.RoleClient, read, wire.StatusStorageError)
		},
		"scrub": func(f *fixture) {
			f.maintainUntilIdle()
			f.now += 2 * time.Hour
			f.maintainUntilIdle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startBallotFixture(t)
			store := newEditStore(newBallot(5, 1), 1)
			f.completeWrite(store)
			f.corruptValue(write{value: store.Table})
			detect(f)
			requireEqual(t, "state", f.getStates()[0], wire.StateIncomplete)
			f.requireTerm(wire.TermKept, testTerm, 0)
			f.requireStatus(pki.RoleRepair, toInstall(store), wire.StatusOK)
			f.restartWithFloors()
			f.requirePayload(store)
		})
	}
}

func TestDiscardedVersionWithABallotStaysDiscarded(t *testing.T) {
	f := startBallotFixture(t)
	store := newEditStore(newBallot(5, 1), 1)
	f.callAsClient(store)
	f.corruptValue(write{value: store.Table})
	f.restartWithFloors()
	f.reopen()
	f.requireAllStates(wire.StateRecovering)
}

func TestFullDiskRefusesPreparedWritesAndStillAdvances(t *testing.T) {
	options := newBallotOptions(t)
	options.SegmentBytes = 16 << 10
	options.FS.(*memfs.FS).SetAvailableBytes(1 << 20)
	f := startFixture(t, options)
	f.setAllFloors(testTerm)
	store := attachTable(newPlainStore(newBallot(1, 1), 1), make([]byte, 4000))
	prepare := newPrepare(1)
	for recordNumber := 1; f.callAsClient(prepare).HasSpaceFor(store.GetPayloadBytes()); recordNumber++ {
		f.completeWrite(store)
		f.maintainUntilIdle()
		store.Record = newWrite(recordNumber, 1).record
		prepare.Record = store.Record
	}
	f.requireStatus(pki.RoleClient, store, wire.StatusStorageError)
	f.call(newAdvance(testTerm + 1))

	f.getFS().SetAvailableBytes(0) // Another program takes the manifest's reserve too.
	f.requireStatus(pki.RoleRepair, newAdvance(testTerm+2), wire.StatusStorageError)
	f.requireTerm(wire.TermFloored, testTerm+1, testTerm)
	requireEqual(t, "Read status", f.sendRead(pki.RoleClient, testRecord).Status, wire.StatusOK)
}
