package server

import (
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport/control"
)

const (
	// clockInterval separates the clock frames of a connection on which no request expires.
	clockInterval = 10 * time.Second

	// maxDelayedCount bounds the requests that a Listener delays. It refuses further ones.
	maxDelayedCount = 1 << 14
)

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
		l.counters.expiredRequestCount.Add(1)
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
	l.admission.RecordUsage(now, a.number, request, requestBytes+a.setReplyDeadline(request))
}

// admitRequest refuses request, executes it after a delay, or returns 0 and true to let the caller execute it.
func (l *Listener) admitRequest(now time.Duration, client Responder, clientNumber uint32, request *wire.Request) (delay time.Duration, isAdmitted bool) {
	decision := l.admission.Admit(now, clientNumber, request)
	if decision.IsRefused || (decision.Delay > 0 && l.delayedCount.Load() >= maxDelayedCount) {
		client.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID, Status: wire.StatusOverloaded})
		return 0, false
	}
	if delay = decision.Delay; request.Deadline != 0 {
		delay = min(delay, (request.Deadline-now)/2) // The delay alone must not make the request expire.
	}
	if delay > 0 {
		l.delayRequest(client, request.Clone(), delay)
	}
	return delay, true
}

// finishRequests ends a batch of *requestCount requests, and resets that count.
func (l *Listener) finishRequests(requestCount *uint64) {
	if *requestCount == 0 {
		return
	}
	l.counters.requestCount.Add(*requestCount)
	l.counters.batchCount.Add(1)
	*requestCount = 0
	if l.options.OnBatchEnd != nil {
		l.options.OnBatchEnd()
	}
}

func (l *Listener) delayRequest(client Responder, request *wire.Request, delay time.Duration) {
	l.delayedCount.Add(1)
	l.goroutines.Add(1)
	time.AfterFunc(delay, func() {
		defer l.goroutines.Done()
		l.delayedCount.Add(-1)
		if !client.IsClosed() {
			l.options.Handler(client, request)
			l.FlushReplies()
		}
	})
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
