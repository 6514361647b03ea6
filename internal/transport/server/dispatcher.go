package server

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pickett.example/maskstore/internal/admission"
	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// maxDelayedCount bounds the requests that a server delays. It refuses further ones.
const maxDelayedCount = 1 << 14

// Counters holds a server's totals.
type Counters struct {
	FullHandshakeCount, ResumedHandshakeCount, FailedHandshakeCount atomic.Uint64
	EvictedCount, MalformedCount, OverloadedCount                   atomic.Uint64
	ExpiredRequestCount, ExpiredReplyCount                          atomic.Uint64
	RequestCount, BatchCount                                        atomic.Uint64
	// These count datagrams. A rejected one had an invalid cookie, ciphertext or certificate.
	ReceivedCount, SentCount, InvalidCount, RejectedCount atomic.Uint64
	WrongAddressCount, WrongTimeCount, ReplayedCount      atomic.Uint64
}

// dispatcher passes the requests of connections and datagrams through one admission control.
type dispatcher struct {
	options      ListenerOptions
	clock        clock.Clock
	flushReplies func()
	Admission    *admission.Controller
	delayedCount atomic.Int32 // requests that wait for their timers
	goroutines   sync.WaitGroup
	Counters     Counters
	warnings     rate.Sometimes // remote hosts must not be able to fill the log
}

func newDispatcher(options ListenerOptions, clock clock.Clock, random func() uint64) *dispatcher {
	if options.IsRejected == nil {
		options.IsRejected = func(pki.Identity) bool { return false }
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	return &dispatcher{
		options: options, clock: clock, Admission: admission.NewController(options.IsStoreBudgetLow, random),
		warnings: rate.Sometimes{First: 10, Interval: 10 * time.Second},
	}
}

func (d *dispatcher) warn(message string, attributes ...any) {
	d.warnings.Do(func() { d.options.Logger.Warn(message, attributes...) })
}

// admitRequest refuses request, executes it after a delay, or returns 0 and true to let the caller execute it.
func (d *dispatcher) admitRequest(
	now time.Duration, client Responder, clientNumber uint32, request *wire.Request,
) (delay time.Duration, isAdmitted bool) {
	decision := d.Admission.Admit(now, clientNumber, request)
	if decision.IsRefused || (decision.Delay > 0 && d.delayedCount.Load() >= maxDelayedCount) {
		client.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID, Status: wire.StatusOverloaded})
		return 0, false
	}
	if delay = decision.Delay; request.Deadline != 0 {
		delay = min(delay, (request.Deadline-now)/2) // The delay alone must not make the request expire.
	}
	if delay > 0 {
		d.delayRequest(client, request.Clone(), delay)
	}
	return delay, true
}

// finishRequests ends a batch of *requestCount requests, and resets that count.
func (d *dispatcher) finishRequests(requestCount *uint64) {
	if *requestCount == 0 {
		return
	}
	d.Counters.RequestCount.Add(*requestCount)
	d.Counters.BatchCount.Add(1)
	*requestCount = 0
	if d.options.OnBatchEnd != nil {
		d.options.OnBatchEnd()
	}
}

func (d *dispatcher) delayRequest(client Responder, request *wire.Request, delay time.Duration) {
	d.delayedCount.Add(1)
	d.goroutines.Add(1)
	d.clock.AfterFunc(delay, func() {
		defer d.goroutines.Done()
		d.delayedCount.Add(-1)
		if !client.IsClosed() {
			d.options.Handler(client, request)
			d.flushReplies()
		}
	})
}
