package replica

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// markVersion returns the Remove that completes the removal of w.
func (f *fixture) markVersion(w write) wire.Request {
	f.t.Helper()
	request := wire.Request{Kind: wire.KindMark, Record: w.record, Versions: []wire.Version{w.version}, Control: &wire.ControlRequest{}}
	mark := f.call(request).Control
	request.Kind, request.Control = wire.KindRemove, &wire.ControlRequest{BootID: mark.BootID, MarkNumber: mark.MarkNumber}
	return request
}

func TestEveryReplyShowsAMarkUntilAStoreCancelsIt(t *testing.T) {
	f := startFixture(t, newOptions(t))
	writes := []write{newWrite(0, 1), newWrite(0, 2), newWrite(0, 3)}
	for _, w := range writes {
		f.store(w)
	}
	requireMarks := func(expected wire.MarkSet, marked ...write) {
		t.Helper()
		for _, kind := range []wire.Kind{wire.KindRead, wire.KindFetch} {
			reply := f.call(wire.Request{Kind: kind, Record: writes[0].record, Versions: getVersions(writes)})
			requireEqual(t, kind.String()+" marks", reply.Marked, expected)
		}
		listing := f.call(wire.Request{Kind: wire.KindList, Control: &wire.ControlRequest{Partitions: []uint32{0}, Limit: 1}})
		requireEqual(t, "listed marks", listing.Control.Entries[0].Marked, getVersions(marked))
	}
	remove := f.markVersion(writes[2])
	requireMarks(0b100, writes[2])
	requireEqual(t, "status of a client's Remove", f.send(pki.RoleClient, remove).reply.Status, wire.StatusForbidden)
	f.store(writes[2])
	requireMarks(0)
	f.call(remove)
	f.requireRecord(writes[0].record, write{}, writes...)

	remove = f.markVersion(writes[2])
	f.commit(writes[2])
	f.call(remove)
	f.requireRecord(writes[0].record, writes[2])
}

func TestSecondMarkDoesNotCancelTheFirst(t *testing.T) {
	f, w := startFixture(t, newOptions(t)), newWrite(0, 1)
	empty := f.getSummaries()
	f.store(w)
	remove := f.markVersion(w)
	f.markVersion(w)
	f.call(remove)
	requireEqual(t, "summaries", f.getSummaries(), empty)
}

func TestInactiveRecordIsNotMarked(t *testing.T) {
	f, w := startFixture(t, newOptions(t)), newWrite(0, 1)
	f.store(w)
	f.reopen()
	mark := wire.Request{Kind: wire.KindMark, Record: w.record, Versions: []wire.Version{w.version}, Control: &wire.ControlRequest{}}
	requireEqual(t, "Mark status", f.send(pki.RoleRepair, mark).reply.Status, wire.StatusRecovering)
}

// Records that are never overwritten keep old segments alive, so compaction has to carry the removal entries forward.
func TestRemovalsAndLaterStoresSurviveCompaction(t *testing.T) {
	for seed := range uint64(20) {
		f, random := startFixture(t, newOptions(t)), rand.New(rand.NewPCG(seed, 0))
		var isStored [6]bool
		for step := range 300 {
			number := random.IntN(len(isStored))
			switch w, choice := newWrite(number, 1), random.IntN(12); {
			case choice == 0:
				f.store(w)
				f.storeAndCommit(newWriteWithValue(100+step, 1, bytes.Repeat([]byte{1}, random.IntN(2000))))
				isStored[number] = true
			case choice <= 2:
				if removal := f.markVersion(w); isStored[number] {
					f.call(removal)
				}
				isStored[number] = false
			case choice == 3:
				expected := f.getSummaries()
				f.reopen()
				f.activateAll()
				requireEqual(t, "summaries after a restart", f.getSummaries(), expected)
				requireEqual(t, "presence of the version", len(f.sendRead(pki.RoleClient, w.record).Versions) == 1, isStored[number])
			default:
				f.storeAndCommit(newWriteWithValue(99, uint64(step+1), bytes.Repeat([]byte{2}, 1500)))
			}
			f.now += time.Minute
			requireNoError(t, f.Maintain(f.now))
		}
	}
}

func TestResetPartitionEmptiesOnlyAnIncompletePartition(t *testing.T) {
	f, dropped, kept := startFixture(t, newOptions(t)), newWrite(0, 5), newWrite(0, 2)
	discard := newCommandRequest(&wire.ResetPartition{Record: dropped.record, Version: dropped.version})
	f.storeAndCommit(dropped)
	f.call(discard)
	f.requireRecord(dropped.record, dropped)

	f.sendMap(signMap(t, 2, withoutServer, withServer))
	f.sendMap(signMap(t, 3, withServer, withoutServer))
	bootID := f.getBootID()
	f.call(discard)
	requireEqual(t, "summary", f.getSummaries()[0], wire.Summary{State: wire.StateIncomplete})
	requireEqual(t, "equality of the boot IDs", f.getBootID() == bootID, false)

	f.storeAndCommit(kept)
	f.call(discard)
	f.requireRecord(kept.record, kept)
}

func TestLargeValueIsNotMarkedWhileItsOtherCopiesMayBeInTransit(t *testing.T) {
	options := newOptions(t)
	options.MaxUnsyncedBytes = wire.MaxStoredBytes
	f, w := startFixture(t, options), newWriteWithValue(0, 1, make([]byte, 2*wire.MaxSmallValueBytes))
	f.store(w)
	f.now += time.Duration(f.Map().GroupSize*len(w.value))*wire.SlowestTimePerByte - time.Second
	requireEqual(t, "mark number during the transfer", f.markVersion(w).Control.MarkNumber, 0)
	f.now += 2 * time.Second
	f.call(f.markVersion(w))
	f.requireRecord(w.record, write{})
}
