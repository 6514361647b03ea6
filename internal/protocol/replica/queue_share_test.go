package replica

import (
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestOneClientCannotFillTheQueue(t *testing.T) {
	for _, patch := range [][]byte{nil, make([]byte, wire.MaxAnnouncementBytes)} {
		f := startFixture(t, newOptions(t))
		announceTicket := func(clientID string, ticketID uint64) wire.Status {
			connection, queue := &replyRecorder{}, &wire.QueueRequest{TicketID: ticketID, Lease: wire.MaxLease}
			f.Handle(f.now, access.Principal{ID: clientID, Role: pki.RoleClient}, &wire.Request{Kind: wire.KindAnnounce, Version: getTestSlot(1), Value: patch, Queue: queue}, connection)
			return connection.reply.Status
		}
		for ticketID := range uint64(maxTicketCount) {
			announceTicket("busy", ticketID)
		}
		requireEqual(t, "the status of another client's ticket", announceTicket("other", maxTicketCount), wire.StatusOK)
		queue := f.queues.tickets[wire.RecordID{}]
		requireEqual(t, "the client of the last ticket", queue[len(queue)-1].clientID, "other")
		requireEqual(t, "the status of a renewal", announceTicket("busy", 0), wire.StatusOK)
		f.queues.expireTickets(f.now + wire.MaxLease)
		requireEqual(t, "the clients with tickets after their expiry", len(f.queues.clientBytes), 0)
	}
}

func TestWriterWithoutATicketWaitsBehindAFullQueue(t *testing.T) {
	for clientID, ticketCount := range map[string]int{"": maxTicketCount, "shared": maxTicketCount / 2} {
		f := startFixture(t, newOptions(t))
		announceTicket := func(sequence, ticketID uint64) *replyRecorder {
			connection, queue := &replyRecorder{}, &wire.QueueRequest{TicketID: ticketID, Lease: wire.MaxLease}
			f.Handle(f.now, access.Principal{ID: clientID, Role: pki.RoleClient}, &wire.Request{Kind: wire.KindAnnounce, Version: getTestSlot(sequence), Value: []byte{1}, Queue: queue}, connection)
			return connection
		}
		for ticketID := range uint64(ticketCount) {
			announceTicket(2, ticketID)
		}
		reply := announceTicket(3, maxTicketCount).reply
		requireEqual(t, "the status of a later writer", reply.Status, wire.StatusOK)
		requireEqual(t, "its reply", *reply.Queue, wire.QueueReply{TurnCount: 1})
		requireEqual(t, "the status of an earlier writer", announceTicket(1, maxTicketCount+1).reply.Status, wire.StatusOverloaded)
		requireEqual(t, "the tickets", len(f.queues.tickets[wire.RecordID{}]), ticketCount)
	}
}
