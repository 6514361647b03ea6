package server

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/admission"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// maxDelayedCount bounds the requests that a server delays. It refuses further ones.
	maxDelayedCount = 1 << 14

	// maxConcurrentInstallCount bounds the goroutines of the Exchanges that verify and save a map or a revocation list.
	maxConcurrentInstallCount = 8
)

// Responder sends replies on one connection, or to one message of datagrams. Its methods are
// safe for concurrent use, never wait for the network, and do nothing once the connection is closed.
type Responder interface {
	// Respond queues reply without retaining it. It is written after the current read batch,
	// or else by the next Flush or Listener.FlushReplies.
	Respond(reply *wire.Reply)
	// WriteRaw queues bytes that need not be a frame.
	WriteRaw(data []byte)
	Flush()
	Identity() pki.Identity
	Close()
	IsClosed() bool
}

// Handler executes an authorized and admitted request on the goroutine that
// reads its socket, or else on one of its own. It must not retain request.
type Handler func(client Responder, request *wire.Request)

// sender is the transport's end of a call.
type sender interface {
	Responder
	// finishRequest follows the execution of request, and returns the size of the reply that this has queued.
	finishRequest(request *wire.Request) (replyBytes int)
}

// call describes the arrival of one decoded request.
type call struct {
	sender    sender
	principal access.Principal
	// clientNumber identifies the client for admission. Workstations may share a certificate.
	clientNumber uint32
	receivedAt   time.Duration
	requestBytes int
}

// outcome is what a transport must tell the client about a request, beyond its reply.
type outcome struct {
	hasExpired bool          // the request is dropped
	delay      time.Duration // the request runs after this time
}

// pipeline authorizes, admits and executes the requests that connections and datagrams have decoded.
// The goroutine that reads a batch passes each request to handleRequest, calls finishBatch and sends the replies.
type pipeline struct {
	options      ListenerOptions
	clock        clock.Clock
	flushReplies func()
	// startGoroutine runs a request that may wait for the disk.
	startGoroutine func(func())
	goroutines     sync.WaitGroup
	Admission      *admission.Controller
	Shedder        admission.Shedder
	Counters       Counters
	warnings       rate.Sometimes // remote hosts must not be able to fill the log

	storeCount, repeatedCount atomic.Uint64 // see admission.Totals
	delayedCount              atomic.Int32  // requests that wait for their timers
	installCount              atomic.Int32  // the goroutines of Exchanges
}

func newPipeline(options ListenerOptions, clock clock.Clock, random func() uint64) *pipeline {
	if options.IsRejected == nil {
		options.IsRejected = func(pki.Identity) bool { return false }
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	return &pipeline{
		options: options, clock: clock, Admission: admission.NewController(options.IsStoreBudgetLow, random),
		warnings: rate.Sometimes{First: 10, Interval: 10 * time.Second},
	}
}

func (p *pipeline) warn(message string, attributes ...any) {
	p.warnings.Do(func() { p.options.Logger.Warn(message, attributes...) })
}

// prefetchRecords precedes the requests of a batch, which name records.
func (p *pipeline) prefetchRecords(records []wire.RecordID) {
	p.Admission.PrefetchRecords(records)
	if p.options.PrefetchRecords != nil {
		p.options.PrefetchRecords(records)
	}
}

// handleRequest takes request through every stage. It does not retain request.
func (p *pipeline) handleRequest(c call, request *wire.Request) outcome {
	if !access.IsAuthorized(c.principal, request) {
		refuseRequest(c, request, wire.StatusForbidden)
		return outcome{}
	}
	if request.Deadline != 0 && request.Deadline < c.receivedAt {
		p.Counters.ExpiredRequestCount.Add(1)
		return outcome{hasExpired: true}
	}
	if cutoff, isShed := p.checkPriority(c, request); isShed {
		p.Counters.ShedCount.Add(1)
		c.sender.WriteRaw(control.AppendBusyFrame(nil, request.ID, cutoff))
		return outcome{}
	}
	if request.Kind == wire.KindStore {
		p.storeCount.Add(1)
	}
	delay, isAdmitted := p.admitRequest(c, request)
	switch {
	case !isAdmitted:
		refuseRequest(c, request, wire.StatusOverloaded)
	case delay > 0:
		p.delayRequest(c, request.Clone(), delay)
	case c.principal.UsesDatagrams:
		p.executeOnSharedSocket(c, request)
	default:
		p.executeRequest(c, request)
	}
	return outcome{delay: delay}
}

func refuseRequest(c call, request *wire.Request, status wire.Status) {
	if request.Kind != wire.KindCommit {
		c.sender.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID, Status: status})
	}
}

// admitRequest returns the delay after which an admitted request may run.
func (p *pipeline) admitRequest(c call, request *wire.Request) (delay time.Duration, isAdmitted bool) {
	decision := p.Admission.Admit(c.receivedAt, c.clientNumber, request)
	if decision.IsRefused || (decision.Delay > 0 && p.delayedCount.Load() >= maxDelayedCount) {
		return 0, false
	}
	if request.Deadline == 0 {
		return decision.Delay, true
	}
	// The delay alone must not make the request expire.
	return min(decision.Delay, (request.Deadline-c.receivedAt)/2), true
}

func (p *pipeline) delayRequest(c call, request *wire.Request, delay time.Duration) {
	p.Admission.RecordUsage(c.receivedAt, c.clientNumber, request, c.requestBytes)
	p.delayedCount.Add(1)
	p.goroutines.Add(1)
	p.clock.AfterFunc(delay, func() {
		defer p.goroutines.Done()
		p.delayedCount.Add(-1)
		if !c.sender.IsClosed() {
			p.options.Handler(c.sender, request)
			p.flushReplies()
		}
	})
}

// executeOnSharedSocket keeps a request that waits for the disk from delaying other clients.
// A connection needs no such care, because it has a goroutine of its own.
func (p *pipeline) executeOnSharedSocket(c call, request *wire.Request) {
	isInstall := request.Control != nil && len(request.Control.SignedMap)+len(request.Control.SignedRevocations) > 0
	switch {
	case isInstall && p.installCount.Load() >= maxConcurrentInstallCount:
		refuseRequest(c, request, wire.StatusOverloaded)
	case isInstall:
		p.startRequest(&p.installCount, c, request.Clone(), p.executeRequest)
	default:
		p.executeRequest(c, request)
	}
}

// startRequest calls execute on a goroutine, which counts toward count.
func (p *pipeline) startRequest(count *atomic.Int32, c call, request *wire.Request, execute func(call, *wire.Request)) {
	count.Add(1)
	p.startGoroutine(func() {
		execute(c, request)
		count.Add(-1)
		p.flushReplies()
	})
}

func (p *pipeline) executeRequest(c call, request *wire.Request) {
	p.options.Handler(c.sender, request)
	p.Admission.RecordUsage(c.receivedAt, c.clientNumber, request, c.requestBytes+c.sender.finishRequest(request))
}

// finishBatch ends a batch of *requestCount requests, and resets that count.
func (p *pipeline) finishBatch(requestCount *uint64) {
	if *requestCount == 0 {
		return
	}
	p.Counters.RequestCount.Add(*requestCount)
	p.Counters.BatchCount.Add(1)
	*requestCount = 0
	if p.options.OnBatchEnd != nil {
		p.options.OnBatchEnd()
	}
}
