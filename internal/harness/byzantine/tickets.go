package byzantine

import (
	"crypto/sha256"
	"slices"

	"pickett.example/maskstore/internal/protocol/proposer"
	"pickett.example/maskstore/internal/protocol/wire"
)

// answerTicket lies about a record's queue of writers, in the reply and in its follow-ups.
func (e *exchange) answerTicket(request *wire.Request) {
	e.executeUnfiltered(request, func(reply *wire.Reply) {
		altered := *reply
		if reply.Ticket != nil {
			altered.Ticket = e.alterTicket(*reply.Ticket)
		}
		if reply.Kind == wire.KindFollowUp {
			e.forwardFollowUp(&altered)
		} else {
			e.send(&altered)
		}
	})
}

// alterTicket leaves ticket as it is for the behaviors that aim at latency.
func (e *exchange) alterTicket(ticket wire.TicketReply) *wire.TicketReply {
	switch e.behavior {
	case Stale, NotFound, WithholdValue, WrongRecord:
		if e.behavior == WithholdValue && e.request.Ticket.Action == wire.TicketJoin {
			return &wire.TicketReply{State: wire.TicketRefused}
		}
		// Every waiting writer is told that it is next, and no announcement is passed on.
		return &wire.TicketReply{State: wire.TicketIsNext, HasAnnouncement: true}
	case Forge, FalseCommit, Inflate, Equivocate:
		switch {
		case ticket.State == wire.TicketHasTurn:
			ticket.Announcements = e.forgeMessages(ticket.Announcements, proposer.AnnouncementVersion)
		case e.request.Ticket.RequestID != 0:
			return &wire.TicketReply{State: wire.TicketRecorded, Version: wire.Version{Counter: 1}}
		default:
			return &wire.TicketReply{State: wire.TicketPassed, Version: wire.MaxVersion}
		}
	}
	return &ticket
}

// forgeMessages encrypts each message again with one byte changed: a patch then has a
// new ID, under which it would apply twice, and a receipt has another version.
func (e *exchange) forgeMessages(messages [][]byte, version wire.Version) (forgeries [][]byte) {
	keyring, record := e.liar.options.Keyring, e.request.Record
	for _, sealed := range messages {
		plaintext, err := keyring.Open(record, version, sealed)
		if err != nil || len(plaintext.Value) < 2 {
			continue
		}
		plaintext.Value = slices.Clone(plaintext.Value)
		plaintext.Value[1]++
		nonce := sha256.Sum256(sealed)
		_, forgery := keyring.SealWithNonce(record, version.Counter, version.UnixNano, plaintext, [24]byte(nonce[:]))
		forgeries = append(forgeries, forgery)
	}
	return forgeries
}
