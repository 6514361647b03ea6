package replica

import (
	"maps"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file gives the ballots of a catch-up precedence over clients (docs/recovery.md, "Unstable versions").
// It affects termination, never a result.

// reservation lasts until expiresAt, or until the record has another committed version.
type reservation struct {
	expiresAt time.Duration
	committed wire.Version
}

// applyReservation reports whether a Query or Prepare may proceed. One from an agent or an administrator always may,
// and reserves the record for its MinTurn if it bypasses the queue. The caller holds p.mutex.
func (p *partition) applyReservation(now time.Duration, role pki.Role, request *wire.Request, committed *wire.Version) bool {
	if !canRepair(role) {
		current, isReserved := p.reservations[request.Record]
		return !isReserved || now >= current.expiresAt || current.committed != *committed
	}
	asksPromise := request.Cursor.IsZero()
	if asksPromise && request.TicketID == 0 && request.MinTurn > 0 {
		if p.reservations == nil {
			p.reservations = map[wire.RecordID]reservation{}
		}
		maps.DeleteFunc(p.reservations, func(_ wire.RecordID, other reservation) bool { return now >= other.expiresAt })
		p.reservations[request.Record] = reservation{now + min(request.MinTurn, wire.MaxLease), *committed}
	}
	return true
}
