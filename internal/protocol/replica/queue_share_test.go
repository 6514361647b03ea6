package replica

import (
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

type authenticatedRecorder struct {
	replyRecorder
	clientID string
}

func (r *authenticatedRecorder) Identity() pki.Identity { return pki.Identity{ID: r.clientID} }

func TestOneClientCannotFillTheQueue(t *testing.T) {
	for _, patch := range [][]byte{nil, make([]byte, wire.MaxAnnouncementBytes)} {
		f := startFixture(t, newOptions(t))
		announceTicket := func(clientID string, ticketID uint64) wire.Status {
			connection, queue := &authenticatedRecorder{clientID: clientID}, &wire.QueueRequest{TicketID: ticketID, Lease: wire.MaxLease}
			f.Handle(f.now, pki.RoleClient, &wire.Request{Kind: wire.KindAnnounce, Version: getTestSlot(1), Value: patch, Queue: queue}, connection)
			return connection.reply.Status
		}
		for ticketID := range uint64(maxTicketCount) {
			announceTicket("busy", ticketID)
		}
		requireEqual(t, "the status of another client's ticket", announceTicket("other", maxTicketCount), wire.StatusOK)
		requireEqual(t, "the status of a renewal", announceTicket("busy", 0), wire.StatusOK)
		f.queues.expireTickets(f.now + wire.MaxLease)
		requireEqual(t, "the clients with tickets after their expiry", len(f.queues.clientBytes), 0)
	}
}
