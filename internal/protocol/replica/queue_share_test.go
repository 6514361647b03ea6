package replica

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestOneClientCannotFillTheQueue(t *testing.T) {
	knownbug.ExpectFailure(t, "KB28", "the status of another client's ticket", func(t *testing.T) {
		f := startFixture(t, newOptions(t))
		var connection replyRecorder
		for id := range uint64(maxTicketCount) {
			connection.reply = nil
			queue := &wire.QueueRequest{TicketID: id, Lease: wire.MaxLease}
			f.Handle(f.now, pki.RoleClient, &wire.Request{Kind: wire.KindAnnounce, Version: getTestSlot(1), Queue: queue}, &connection)
		}
		requireEqual(t, "the status of another client's ticket", f.announce(1, maxTicketCount, wire.MaxLease, nil).Status, wire.StatusOK)
	})
}
