package transport

import (
	"encoding/binary"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
)

const (
	// A clock frame holds the server's time, from which the client computes wire.Request.Deadline.
	clockKind      = 0xfe
	clockBodyBytes = 1 + 8
	// clockInterval separates the clock frames of a connection on which no request expires.
	clockInterval = 10 * time.Second

	// maxDelayedCount bounds the requests that a Listener delays. It refuses further ones.
	maxDelayedCount = 1 << 14
)

func appendClockFrame(queue []byte) []byte {
	return binary.BigEndian.AppendUint64(append(queue, 0, 0, 0, clockBodyBytes, clockKind), uint64(clock.Now()))
}

// admitRequest drops, refuses, delays or executes a request whose frame has requestBytes.
func (a *acceptedConnection) admitRequest(request *wire.Request, requestBytes int) {
	l, now := a.listener, a.batchTime
	if request.Deadline != 0 && now < a.extendedUntil {
		request.Deadline += a.deadlineExtension
	}
	if isExpired(request.Deadline, now) {
		l.counters.expiredRequestCount.Add(1)
		// The clock frame corrects a wrong estimate, and shows the client that the connection works.
		a.nextClockAt = 0
		return
	}
	if now < a.reportsIgnoredUntil {
		request.QueueingDelay = 0
	}
	switch decision := l.admission.Admit(now, a.number, request); {
	case decision.IsRefused, decision.Delay > 0 && l.delayedCount.Load() >= maxDelayedCount:
		a.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID, Status: wire.StatusOverloaded})
		return
	case decision.Delay > 0:
		a.delayRequest(request.Clone(), decision.Delay)
	default:
		l.options.Handler(a, request)
	}
	l.admission.RecordUsage(now, a.number, request, requestBytes+a.setReplyDeadline(request))
}

// delayRequest executes request later, but early enough that the delay alone does not make it expire.
func (a *acceptedConnection) delayRequest(request *wire.Request, delay time.Duration) {
	if request.Deadline != 0 {
		delay = min(delay, (request.Deadline-a.batchTime)/2)
	}
	// The client will take the delay for queueing, and its report would cause further delays.
	a.reportsIgnoredUntil = max(a.reportsIgnoredUntil, a.batchTime+delay+2*rpc.MaxReportAge)
	l := a.listener
	l.delayedCount.Add(1)
	l.goroutines.Add(1)
	time.AfterFunc(delay, func() {
		defer l.goroutines.Done()
		l.delayedCount.Add(-1)
		if !a.IsClosed() {
			l.options.Handler(a, request)
			l.FlushReplies()
		}
	})
}

// setReplyDeadline lets the reply to request expire in the queue, and returns its size.
// It returns 0 if the last frame in the queue is not that reply.
func (a *acceptedConnection) setReplyDeadline(request *wire.Request) (replyBytes int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	frame := a.queued.getLastFrame()
	if frame == nil || frame.id != request.ID {
		return 0
	}
	frame.deadline = request.Deadline
	if frame.byteCount > rpc.MaxSmallBytes {
		// The client's timeouts stand still while a large reply arrives, but the deadlines that it has sent do not.
		extension := rpc.GetTransferTime(int(a.getUnsentBytesLocked()))
		if until := a.batchTime + extension; until > a.extendedUntil {
			a.deadlineExtension, a.extendedUntil = extension, until
		}
	}
	return frame.byteCount
}

// enqueueClockIfDue runs after a batch of requests, so the frame usually shares a packet with replies.
func (a *acceptedConnection) enqueueClockIfDue() {
	if a.batchTime >= a.nextClockAt {
		a.nextClockAt = a.batchTime + clockInterval
		a.enqueue(0, appendClockFrame)
	}
}
