// Package admission decides which requests a congested server executes in full.
//
// With thousands of nearly idle clients, the queue of an overloaded server is in the kernel or at a
// bottleneck link, where the server cannot see it. Its clients can, so requests report the queueing
// delay of their client's latest round trip. That one signal covers both directions of the link and
// the CPU, on any transport. See journal/overload-control.md.
package admission

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Each measure applies, with growing strength, while most reports exceed its threshold.
const (
	delayThreshold   = 5 * time.Millisecond
	shedThreshold    = 20 * time.Millisecond
	refusalThreshold = 60 * time.Millisecond

	// maxQueryDelay slows closed-loop writers about tenfold, and is well below a request's timeout.
	maxQueryDelay = 400 * time.Millisecond
	// minQueryDelay is the shortest delay that is worth a timer.
	minQueryDelay = time.Millisecond
)

// Decision says what to do with a request. The zero value means that it runs at once.
type Decision struct {
	IsRefused bool          // the reply is wire.StatusOverloaded
	Delay     time.Duration // the request, a Query, runs after this time
}

// Stats counts the requests to which each measure has applied.
type Stats struct {
	ShedCount, DelayedCount, RefusedCount uint64
}

// Controller holds one server's state, which has a fixed size. It is safe for concurrent use.
type Controller struct {
	isStoreBudgetLow func() bool
	shedding         pressure
	records, clients isolator

	shedCount, delayedCount, refusedCount atomic.Uint64
}

// isolator protects the other flows from those that dominate the traffic. A flow is a record or a client.
// Only the other flows' reports raise its pressure, so a flow that harms nobody is never restrained.
type isolator struct {
	usage          usage
	delay, refusal pressure
}

// NewController returns a Controller. isStoreBudgetLow reports whether Stores
// that await fsync fill most of their budget. It may be nil.
func NewController(isStoreBudgetLow func() bool) *Controller {
	return &Controller{isStoreBudgetLow: isStoreBudgetLow}
}

// Admit decides on a request from the client with the given number, and may remove its optional parts.
// The caller passes every request that it executes to RecordUsage.
func (c *Controller) Admit(now time.Duration, client uint32, request *wire.Request) Decision {
	if request.Kind > wire.KindFetch {
		return Decision{} // Repair and administration must work during an overload.
	}
	c.shedding.addReport(now, request.QueueingDelay, shedThreshold)
	recordDelay, recordRefusal := c.records.observeRequest(now, getRecordFlow(request), request)
	clientDelay, clientRefusal := c.clients.observeRequest(now, client, request)

	var decision Decision
	switch request.Kind {
	case wire.KindCommit: // It shortens later replies.
	case wire.KindStore:
		// The value has already crossed the link, so only the disk can gain from a refusal.
		isDominant := c.records.usage.isDominant(getRecordFlow(request)) || c.clients.usage.isDominant(client)
		decision.IsRefused = isDominant && c.isStoreBudgetLow != nil && c.isStoreBudgetLow()
	default:
		decision.IsRefused = drawEvent(max(recordRefusal, clientRefusal))
	}
	// A write starts with a Query, so delaying that slows writers before they send their values.
	delay := time.Duration(max(recordDelay, clientDelay) * float64(maxQueryDelay))
	switch {
	case decision.IsRefused:
		c.refusedCount.Add(1)
	case request.Kind == wire.KindQuery && delay >= minQueryDelay:
		decision.Delay = delay
		c.delayedCount.Add(1)
	case request.Kind == wire.KindRead:
		c.shedOptionalWork(now, request)
	}
	return decision
}

// shedOptionalWork removes from a Read what would only save its client a round trip.
func (c *Controller) shedOptionalWork(now time.Duration, request *wire.Request) {
	if request.Window == 0 && request.ValueChoice != wire.ValuePending {
		return
	}
	if request.QueueingDelay > shedThreshold || drawEvent(c.shedding.getLevel(now)) {
		if request.Window = 0; request.ValueChoice == wire.ValuePending {
			request.ValueChoice = wire.ValueNone
		}
		c.shedCount.Add(1)
	}
}

// RecordUsage charges an executed request to its record and its client. byteCount includes the reply.
func (c *Controller) RecordUsage(client uint32, request *wire.Request, byteCount int) {
	if count := drawSampleCount(byteCount); count > 0 && request.Kind <= wire.KindFetch {
		c.records.usage.addSamples(getRecordFlow(request), count)
		c.clients.usage.addSamples(client, count)
	}
}

// Stats returns the totals.
func (c *Controller) Stats() Stats {
	return Stats{ShedCount: c.shedCount.Load(), DelayedCount: c.delayedCount.Load(), RefusedCount: c.refusedCount.Load()}
}

// observeRequest returns the levels that apply to a request of flow, or else counts its report.
func (i *isolator) observeRequest(now time.Duration, flow uint32, request *wire.Request) (delayLevel, refusalLevel float64) {
	if i.usage.isDominant(flow) {
		return i.delay.getLevel(now), i.refusal.getLevel(now)
	}
	i.delay.addReport(now, request.QueueingDelay, delayThreshold)
	i.refusal.addReport(now, request.QueueingDelay, refusalThreshold)
	return 0, 0
}

// getRecordFlow takes bytes of the record's ID, which is a keyed hash, that do not select its partition.
func getRecordFlow(request *wire.Request) uint32 { return binary.BigEndian.Uint32(request.Record[4:]) }

func drawEvent(probability float64) bool { return probability > 0 && rand.Float64() < probability }
