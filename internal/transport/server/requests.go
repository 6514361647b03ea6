package server

import (
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport/control"
)

// clockInterval separates the clock frames of a connection on which no request expires.
const clockInterval = 10 * time.Second

func appendClockFrame(queue []byte) []byte {
	return control.AppendNumberFrame(queue, control.KindClock, uint64(clock.Now()))
}

// admitRequest drops, refuses, delays or executes a request whose frame has requestBytes.
func (a *acceptedConnection) admitRequest(request *wire.Request, requestBytes int) {
	l, now := a.listener, a.batchTime
	if request.Deadline != 0 && now < a.extendedUntil {
		request.Deadline += a.deadlineExtension
	}
	if request.Deadline != 0 && now > request.Deadline {
		l.Counters.ExpiredRequestCount.Add(1)
		// The clock frame corrects a wrong estimate, and shows the client that the connection works.
		a.nextClockAt = 0
		return
	}
	if now < a.reportsIgnoredUntil {
		request.QueueingDelay = 0
	}
	switch delay, isAdmitted := l.admitRequest(now, a, a.number, request); {
	case !isAdmitted:
		return
	case delay > 0:
		// The client will take the delay for queueing, and its report would cause further delays.
		a.reportsIgnoredUntil = max(a.reportsIgnoredUntil, now+delay+2*rpc.MaxReportAge)
	default:
		l.options.Handler(a, request)
	}
	l.Admission.RecordUsage(now, a.number, request, requestBytes+a.setReplyDeadline(request))
}

// setReplyDeadline lets the reply to request expire in the queue, and returns its size.
// It returns 0 if the last frame in the queue is not that reply.
func (a *acceptedConnection) setReplyDeadline(request *wire.Request) (replyBytes int) {
	replyBytes = a.SetLastDeadline(request.ID, request.Deadline)
	if replyBytes > rpc.MaxSmallBytes {
		// The client's timeouts stand still while a large reply arrives, but the deadlines that it has sent do not.
		extension := rpc.GetTransferTime(int(a.GetUnsentBytes()))
		if until := a.batchTime + extension; until > a.extendedUntil {
			a.deadlineExtension, a.extendedUntil = extension, until
		}
	}
	return replyBytes
}

// enqueueClockIfDue runs after a batch of requests, so the frame usually shares a packet with replies.
func (a *acceptedConnection) enqueueClockIfDue() {
	if a.batchTime >= a.nextClockAt {
		a.nextClockAt = a.batchTime + clockInterval
		a.enqueue(0, appendClockFrame)
	}
}
