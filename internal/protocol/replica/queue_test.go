package replica

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
)

func (f *fixture) sendQueueRequest(request wire.Request) *wire.Reply {
	var recorder replyRecorder
	f.Handle(f.now, access.Principal{Role: pki.RoleClient}, &request, &recorder)
	if frame := wire.AppendReply(nil, recorder.reply); len(frame) > request.GetReplyLimit() {
		f.t.Fatalf("the reply to %v has %d bytes, expected at most %d", request.Kind, len(frame), request.GetReplyLimit())
	}
	return recorder.reply
}

func getTestSlot(sequence uint64) wire.Version { return wire.Version{Counter: 1, Sequence: sequence} }

func (f *fixture) announce(sequence, id uint64, lease time.Duration, patch []byte) *wire.Reply {
	queue := &wire.QueueRequest{TicketID: id, Lease: lease}
	return f.sendQueueRequest(wire.Request{Kind: wire.KindAnnounce, Version: getTestSlot(sequence), Value: patch, Queue: queue})
}

func (f *fixture) storeReceipt(sequence uint64, sealed []byte, finishedIDs ...uint64) {
	queue := &wire.QueueRequest{FinishedIDs: finishedIDs}
	f.sendQueueRequest(wire.Request{Kind: wire.KindReceipt, Version: getTestSlot(sequence), Value: sealed, Queue: queue})
}

func (f *fixture) collect(sequence uint64) *wire.QueueReply {
	return f.sendQueueRequest(wire.Request{Kind: wire.KindCollect, Version: getTestSlot(sequence), Queue: &wire.QueueRequest{}}).Queue
}

func TestQueueOrdersTicketsWhateverTheirArrival(t *testing.T) {
	f := startFixture(t, newOptions(t))
	f.announce(2, 1, time.Minute, []byte("later"))
	f.announce(1, 8, time.Second, nil)
	f.announce(1, 9, time.Minute, []byte("earlier"))
	f.announce(1, 7, time.Minute, nil)
	requireEqual(t, "the turns behind two updates and two patches", f.announce(3, 2, 0, nil).Queue.TurnCount, 3)
	requireEqual(t, "a renewal", *f.announce(1, 9, time.Minute, nil).Queue, wire.QueueReply{TurnCount: 2, HasPatch: true})
	requireEqual(t, "the patches", f.collect(1).Patches, [][]byte{[]byte("earlier"), []byte("later")})

	f.announce(1, 7, 0, nil)
	f.now += time.Second
	requireEqual(t, "the turns after a release and an expiry", f.announce(1, 9, time.Minute, nil).Queue.TurnCount, 0)
	f.now += wire.MaxLease
	requireNoError(t, f.Maintain(f.now))
	requireEqual(t, "the queues and their bytes", [2]int{len(f.queues.tickets), f.queues.ticketBytes}, [2]int{})
}

func TestFinalReceiptEndsItsTickets(t *testing.T) {
	f := startFixture(t, newOptions(t))
	f.announce(1, 7, time.Second, []byte("patch"))
	f.storeReceipt(1, []byte("proposed"))
	requireEqual(t, "the reply before the decision", *f.announce(1, 7, time.Second, nil).Queue, wire.QueueReply{HasPatch: true})
	f.storeReceipt(1, []byte("final"), 7)
	f.storeReceipt(1, []byte("proposed"))
	expected := wire.QueueReply{Receipts: [][]byte{[]byte("final")}}
	requireEqual(t, "the reply after it", *f.announce(1, 7, time.Second, []byte("patch")).Queue, expected)
	requireEqual(t, "the collection", *f.collect(1), expected)
	requireEqual(t, "the collection from a later slot", *f.collect(2), wire.QueueReply{})
}

func TestQueueStateAndRepliesAreBounded(t *testing.T) {
	f := startFixture(t, newOptions(t))
	for _, patch := range [][]byte{{1}, make([]byte, wire.MaxAnnouncementBytes)} {
		count := uint64(0)
		for f.announce(1, count, time.Second, patch).Queue.HasPatch {
			count++
		}
		requireEqual(t, "the admitted tickets", int(count), min(maxTicketCount, maxTicketBytes/(ticketOverheadBytes+len(patch))))
		requireEqual(t, "a renewal in a full queue", f.announce(1, 0, time.Second, patch).Status, wire.StatusOK)
		requireEqual(t, "the patches", len(f.collect(1).Patches), min(wire.MaxBatchCount, wire.MaxCollectBytes/(len(patch)+wire.QueueItemOverheadBytes)))
		f.now += time.Second
	}
	const receiptCount = 2 * maxReceiptTableBytes / wire.MaxReceiptBytes
	for sequence := range uint64(receiptCount) {
		f.storeReceipt(1+sequence, make([]byte, wire.MaxReceiptBytes), sequence)
	}
	table := &f.queues.receipts
	keptCount := maxReceiptTableBytes / (receiptOverheadBytes + wire.MaxReceiptBytes + finishedIDBytes)
	requireEqual(t, "the receipts and their IDs", [2]int{len(table.byRecord[wire.RecordID{}]), len(table.byTicket)}, [2]int{keptCount, keptCount})
	requireEqual(t, "the receipts in one reply", len(f.collect(1).Receipts), wire.MaxCollectBytes/2/(wire.MaxReceiptBytes+wire.QueueItemOverheadBytes))
}
