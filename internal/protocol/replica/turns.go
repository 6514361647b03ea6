package replica

import (
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/replica/queue"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file connects the queues of writers to the requests. The queues call back into the
// replica, so none of these functions may be called with a partition's lock held.

// handleWriter passes a Query or a Prepare through the record's queue, and replies now or in its turn.
func (r *Replica) handleWriter(now time.Duration, role pki.Role, request *wire.Request, responder Responder) {
	decision := queue.Execute
	if request.TicketID != 0 {
		decision = r.admitWriter(now, role, request, responder)
	}
	if decision != queue.Hold {
		r.answerWriter(now, role, request, responder, convertDecision(decision))
	}
}

func (r *Replica) admitWriter(now time.Duration, role pki.Role, request *wire.Request, responder Responder) queue.Decision {
	state, status := r.inspectQueuedRecord(role, request)
	switch {
	case status != wire.StatusOK:
		return queue.Execute // which refuses the request
	case request.Kind == wire.KindQuery && !state.HasTable:
		return r.turns.AdmitQuery(now, request)
	}
	return r.turns.AdmitPrepare(now, request, func() queue.Resume {
		held := request.Clone()
		return func(now time.Duration, decision queue.Decision) {
			r.answerWriter(now, role, held, responder, convertDecision(decision))
		}
	})
}

func convertDecision(decision queue.Decision) turn {
	if decision == queue.Decline {
		return turnDeclined
	}
	return turnGranted
}

func convertStoreStatus(status wire.Status) queue.StoreVerdict {
	switch status {
	case statusDeferred:
		return queue.StoreAdmitted
	case wire.StatusPreempted:
		return queue.StorePreempted
	default:
		return queue.StoreIgnored
	}
}

// inspectQueuedRecord returns StatusOK if the server would execute a Prepare of the sender of request.
func (r *Replica) inspectQueuedRecord(role pki.Role, request *wire.Request) (state queue.RecordState, status wire.Status) {
	p := r.getPartition(request.Record)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status, _ = r.admitRequest(p, role, request.Kind, request.Map, request.Record)
	switch {
	case status != wire.StatusOK:
		return state, status
	case p.holdsErasure(request.Record):
		return state, wire.StatusInvalid // No writer gets a turn again.
	case !p.acceptor.HasFloor():
		return state, wire.StatusNoFloor
	}
	state.Committed = p.committed.getVersion(request.Record).version
	pending := p.pending.Get(request.Record)
	state.Highest = getHighestVersion(&state.Committed, pending)
	_, state.HasTable = surveyVersions(&state.Committed, pending)
	return state, wire.StatusOK
}

func (r *Replica) handleTicket(
	now time.Duration, principal access.Principal, request *wire.Request, responder Responder, reply *wire.Reply,
) wire.Status {
	if request.Ticket == nil || request.TicketID == 0 {
		return wire.StatusInvalid
	}
	if request.Ticket.Action == wire.TicketRelease {
		r.missedWrites.removePromise(request.Record, request.TicketID)
	}
	state, status := r.inspectQueuedRecord(principal.Role, request)
	if status != wire.StatusOK {
		return status
	}
	requestID := request.ID
	sendFollowUp := func(update *wire.TicketReply) {
		responder.Respond(&wire.Reply{Kind: wire.KindFollowUp, ID: requestID, Ticket: update})
	}
	caller := queue.Caller{ClientID: principal.ID, SendFollowUp: sendFollowUp}
	reply.Ticket = r.turns.HandleTicket(now, request, state, caller)
	if reply.Ticket == nil {
		return wire.StatusOverloaded
	}
	return wire.StatusOK
}

// finishTickets tells the queue of record, if it has one, which version the server has committed.
func (r *Replica) finishTickets(now time.Duration, record wire.RecordID) {
	if !r.turns.HasQueue(record) {
		return
	}
	p := r.getPartition(record)
	p.mutex.Lock()
	committed := p.committed.getVersion(record).version
	isActive := p.getRecordState(record) == wire.StateActive && !r.isSuspended(record, pki.RoleClient)
	p.mutex.Unlock()
	if isActive {
		r.turns.HandleCommit(now, record, committed)
	}
}
