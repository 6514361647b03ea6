package replica

import (
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/acceptor"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file executes Query and Prepare.

// turn is the queue's decision about a Query or a Prepare. It affects only speed.
type turn uint8

const (
	turnGranted  turn = iota
	turnDeclined      // the reply has StatusDeclined, and promises nothing
)

// answerWriter executes a Query or Prepare that the queue has held, and sends its reply. The caller holds no lock.
func (r *Replica) answerWriter(now time.Duration, role pki.Role, request *wire.Request, responder Responder, decision turn) {
	s := scratchPool.Get().(*scratch)
	defer scratchPool.Put(s)
	status := r.handleLookup(now, role, request, responder, decision, s)
	if request.AsksLoad && status == wire.StatusOK {
		s.reply.WriteRate = r.turns.GetWriteRate(now, request.Record)
		s.reply.HasReaders = r.subscriptions.countOpen(now, request.Record) >= minHotReaderCount
	}
	if len(request.AbsenceQueries) > 0 && status.HasBody() && s.reply.Committed.HasTable() {
		s.reply.AbsentSerial = r.proveAbsence(request, s.reply.Committed.TableDigest)
	}
	if request.AsksClocks && (request.Kind == wire.KindPrepare || s.reply.HasPage) { // A shared ballot has no request table.
		s.reply.Clocks.UnixMicro = uint64(r.options.GetReportedTime().UnixMicro())
		s.reply.Clocks.MonotonicMicro = r.opening.OpeningID + uint64(now.Microseconds())
		s.reply.Clocks.Uptime = wire.NewUptime(max(uint16(r.opening.OpeningID), 1), r.options.GetUptime())
	}
	r.sendLookupReply(request, responder, s, status)
}

// makePromise fills in reply, except for the payload, and returns the version whose payload request selects.
// The promise and the page describe one instant, because the caller holds p.mutex.
func (r *Replica) makePromise(
	now time.Duration, p *partition, role pki.Role, request *wire.Request, decision turn, reply *wire.Reply,
) (selected storedVersion, status wire.Status) {
	if p.holdsErasure(request.Record) { // The page shows the erasure, and nothing is promised.
		reply.HasPage = request.Kind == wire.KindQuery
		committed := p.committed.getVersion(request.Record)
		return fillPage(reply, request, committed, p.pending.Get(request.Record), viewOfWriter), wire.StatusOK
	}
	if !p.acceptor.HasFloor() {
		return selected, wire.StatusNoFloor
	}
	if r.exceedsNumberLimit(request) {
		return selected, wire.StatusInvalid
	}
	// settle writes a suspended record without a Prepare, so no agent may start a ballot meanwhile.
	if _, isSuspended := r.Map().Recovery.FindSuspension(request.Record); isSuspended && role == pki.RoleRepair {
		return selected, wire.StatusRecovering
	}
	committed := p.committed.getVersion(request.Record)
	if !p.applyReservation(now, role, request, &committed.version) {
		return selected, wire.StatusRecovering
	}
	pending := p.pending.Get(request.Record)
	record := acceptor.Record{ID: request.Record, CommittedBallot: committed.version.RecordBallot}
	highestCounter, hasTable := surveyVersions(&committed.version, pending)
	isShared := request.Kind == wire.KindQuery && !hasTable && decision == turnGranted
	switch {
	case decision == turnDeclined:
		reply.Promise = p.acceptor.GetPromiseInTerm(record)
		status = wire.StatusDeclined
	case isShared:
		reply.Promise, status = p.acceptor.PromiseShared(record, request.Minimum)
	case !request.Cursor.IsZero():
		reply.Promise = p.acceptor.GetPromise(record)
	default:
		reply.Promise, status = p.acceptor.PromiseExclusive(record, request.Minimum, request.TicketID != 0 && !request.IsWriteBack)
		if status == wire.StatusOK {
			r.missedWrites.addPromise(now, request.Record, getHighestVersion(&committed.version, pending), request.TicketID)
		}
	}
	reply.Counter = highestCounter
	reply.PendingCount = uint32(len(pending))
	reply.RefusedValueBytes = r.getRefusedValueBytes(p, role, request)
	if isShared {
		return selected, status
	}
	reply.HasPage = request.Kind == wire.KindQuery
	if request.AsksHeldSerial && committed.version.HasTable() {
		reply.HeldSerial = p.heldSerials.GetHeldSerial(request.Record, r.options.GetUptime())
	}
	return fillPage(reply, request, committed, pending, viewOfWriter), status
}

func getHighestVersion(committed *wire.Version, pending []pendingVersion) wire.Version {
	if len(pending) > 0 {
		return pending[len(pending)-1].version
	}
	return *committed
}

// surveyVersions includes the pending versions that await fsync, because the server will acknowledge them.
func surveyVersions(committed *wire.Version, pending []pendingVersion) (highestCounter uint64, hasTable bool) {
	highestCounter = committed.Counter
	hasTable = committed.HasTable()
	for index := range pending {
		highestCounter = max(highestCounter, pending[index].version.Counter)
		hasTable = hasTable || pending[index].location.TableBytes > 0
	}
	return highestCounter, hasTable
}
