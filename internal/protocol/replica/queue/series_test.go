package queue

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

const testPatchBytes = 20_000 // Three fill a batch.

// startSeries gives writer 1 the turn, in front of the announced patches of writers 2 to 10.
func startSeries(t *testing.T) *fixture {
	f := newFixture(t)
	f.joinQueue(1)
	for writer := uint64(2); writer <= 10; writer++ {
		f.sendTicket(writer, wire.TicketRequest{PatchBytes: 1, Announcement: bytes.Repeat([]byte{byte(writer)}, testPatchBytes)})
	}
	f.checkCollection(wire.TicketCollect, 2, 3, 4)
	return f
}

func (f *fixture) checkCollection(action wire.TicketAction, expected ...byte) {
	f.t.Helper()
	f.sendTicket(1, wire.TicketRequest{Action: action})
	var writers []byte
	for _, announcement := range f.replies[1].Announcements {
		writers = append(writers, announcement[0])
	}
	if !slices.Equal(writers, expected) {
		f.t.Fatalf("the collection has the patches of the writers %v, expected %v", writers, expected)
	}
}

func (f *fixture) storeBatch(counter uint64, keepsTurn bool, requestIDs ...uint64) {
	version := wire.Version{Counter: counter, Digest: [32]byte{byte(counter)}, RecordBallot: wire.RecordBallot{Term: 1, Nonce: 1}}
	var table requesttable.Table
	for _, id := range requestIDs {
		table.Entries = append(table.Entries, requesttable.NewEntry(id, 0, requesttable.Applied, version))
	}
	f.HandleStore(f.now, &wire.Request{Kind: wire.KindStore, Version: version, Table: table.Encode(), KeepsTurn: keepsTurn}, StoreAdmitted)
	f.HandleSync(f.now, wire.RecordID{}, version)
	f.HandleCommit(f.now, wire.RecordID{}, version)
	f.checkIndexes()
}

func TestSeriesKeepsTheTurnAndTheAnnouncements(t *testing.T) {
	f := startSeries(t)
	f.checkCollection(wire.TicketCollectNext, 5, 6, 7)
	f.storeBatch(1, true, 1, 2, 3, 4)
	f.sendPrepare(5)
	f.checkDecision(5, Hold)
	f.checkState(6, wire.TicketWaiting)
	f.checkCollection(wire.TicketCollectNext, 8, 9, 10)
	f.storeBatch(2, true, 5, 6)
	f.checkState(6, wire.TicketRecorded)
	f.checkState(9, wire.TicketWaiting)
	f.storeBatch(3, false, 8)
	f.checkState(9, wire.TicketInvited)
	f.checkCollection(wire.TicketCollectNext)
}

func TestPatchThatASeriesOmitsIsInvitedAgain(t *testing.T) {
	f := startSeries(t)
	f.storeBatch(1, true, 1, 4)
	f.checkState(3, wire.TicketInvited)
	f.checkState(5, wire.TicketWaiting)
}

func TestSeriesOfAWriterThatReleasesOrCrashesEnds(t *testing.T) {
	for _, hasCrashed := range []bool{false, true} {
		f := startSeries(t)
		f.storeBatch(1, true, 1, 2, 3, 4)
		f.sendTicket(5, wire.TicketRequest{})
		f.sendPrepare(5)
		if hasCrashed {
			f.advanceTime(testMinTurn + time.Millisecond)
		} else {
			f.sendTicket(1, wire.TicketRequest{Action: wire.TicketRelease})
		}
		f.checkDecision(5, Execute)
		f.checkState(6, wire.TicketInvited)
	}
}

func TestQueueInvitesThreeTimesWhatTheLastBatchHasDecided(t *testing.T) {
	f := newFixture(t)
	f.joinQueue(1)
	var requestIDs []uint64
	for writer := uint64(2); writer <= 300; writer++ {
		f.sendTicket(writer, wire.TicketRequest{PatchBytes: 100})
		requestIDs = append(requestIDs, writer)
	}
	f.checkState(300, wire.TicketInvited)
	f.checkCollection(wire.TicketCollect)
	f.storeBatch(1, false, requestIDs[:30]...)
	f.checkState(31+90, wire.TicketInvited)
	f.checkState(31+91, wire.TicketWaiting)
}
