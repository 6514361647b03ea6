package admission

import (
	"cmp"
	"encoding/binary"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/prefetch"
)

// Each measure applies, with growing strength, while most reports exceed its threshold.
const (
	delayThreshold   = 5 * time.Millisecond
	shedThreshold    = 20 * time.Millisecond
	refusalThreshold = 50 * time.Millisecond

	// maxQueryDelay slows closed-loop writers about tenfold, and is well below a request's timeout.
	maxQueryDelay = 400 * time.Millisecond
	// minQueryDelay is the shortest delay that is worth a timer.
	minQueryDelay = time.Millisecond
	// Queries are delayed only while they come faster than one in undelayedQueryInterval, after a burst of
	// queryBurstTime. Below that rate they come from independent writers, whom a delay would not slow.
	undelayedQueryInterval = 3 * time.Millisecond
	queryBurstTime         = 100 * time.Millisecond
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
	random           func() uint64
	shedding         pressure
	records, clients isolator

	shedCount, delayedCount, refusedCount atomic.Uint64
}

// isolator protects the other flows from those that dominate the traffic. A flow is a record or a client.
// Only the other flows' reports raise its pressure, so a flow that harms nobody is never restrained.
type isolator struct {
	usage   usage
	delay   pressure
	limiter limiter

	dominantReports, otherReports latestReports
	// queriesDueAt is when the dominant flows' Queries would end at one in undelayedQueryInterval.
	queriesDueAt atomic.Int64
}

// NewController returns a Controller. isStoreBudgetLow reports whether Stores
// that await fsync fill most of their budget. It may be nil. random must be safe for concurrent use.
func NewController(isStoreBudgetLow func() bool, random func() uint64) *Controller {
	return &Controller{isStoreBudgetLow: isStoreBudgetLow, random: random}
}

// Admit decides on a request from the client with the given number, and may remove its optional parts.
// The caller passes every request that it executes to RecordUsage.
func (c *Controller) Admit(now time.Duration, client uint32, request *wire.Request) Decision {
	if !request.Kind.IsRecordRequest() {
		return Decision{} // Repair and administration must work during an overload.
	}
	c.shedding.addReport(now, request.QueueingDelay, shedThreshold)
	var decision Decision
	received := report{receivedAt: now, queueingDelay: request.QueueingDelay, client: client}
	isShed := request.QueueingDelay > shedThreshold
	for _, flow := range [...]struct {
		*isolator
		number uint32
	}{{&c.records, getRecordFlow(&request.Record)}, {&c.clients, client}} {
		if !flow.usage.isDominant(flow.number) {
			flow.addReport(received)
			continue
		}
		flow.dominantReports.addReport(received)
		c.restrainRequest(now, flow.isolator, request.Kind, &decision)
		isShed = isShed || flow.limiter.isRefusing(now)
	}
	switch {
	case decision.IsRefused:
		c.refusedCount.Add(1)
		decision.Delay = 0
	case decision.Delay > 0:
		c.delayedCount.Add(1)
	case hasOptionalWork(request) && (isShed || c.drawEvent(c.shedding.getLevel(now))):
		c.shedCount.Add(1)
		if request.Window = 0; request.ValueChoice == wire.ValuePending {
			request.ValueChoice = wire.ValueNone
		}
	}
	return decision
}

// PrefetchRecords starts loading what Admit will read of records.
func (c *Controller) PrefetchRecords(records []wire.RecordID) {
	for index := range records {
		prefetch.LoadValue(&c.records.usage.sampleCounts[getRecordFlow(&records[index])%bucketCount])
	}
}

// restrainRequest adds to decision what i imposes on a request of one of its dominant flows.
func (c *Controller) restrainRequest(now time.Duration, i *isolator, kind wire.Kind, decision *Decision) {
	switch kind {
	case wire.KindCommit: // It shortens later replies.
	case wire.KindStore:
		// The value has already crossed the link, so only the disk can gain from a refusal.
		decision.IsRefused = c.isStoreBudgetLow != nil && c.isStoreBudgetLow()
	default:
		decision.IsRefused = decision.IsRefused || i.limiter.checkRefusal(now)
	}
	// Delaying the first request of a write slows writers before they send their values.
	delay := time.Duration(i.delay.getLevel(now) * float64(maxQueryDelay))
	if kind.StartsWrite() && delay >= minQueryDelay && i.isQueryRateHigh(now) {
		decision.Delay = max(decision.Delay, delay)
	}
}

// isQueryRateHigh counts one Query. It may lose a concurrent one, which only lowers the estimate.
func (i *isolator) isQueryRateHigh(now time.Duration) bool {
	lead := min(max(time.Duration(i.queriesDueAt.Load())-now, 0)+undelayedQueryInterval, 2*queryBurstTime)
	i.queriesDueAt.Store(int64(now + lead))
	return lead > queryBurstTime
}

// hasOptionalWork reports whether request asks for something that would only save its client a round trip.
func hasOptionalWork(request *wire.Request) bool {
	return request.Kind == wire.KindRead && (request.Window > 0 || request.ValueChoice == wire.ValuePending)
}

// RecordUsage charges an executed request to its record and its client. byteCount includes the reply.
func (c *Controller) RecordUsage(now time.Duration, client uint32, request *wire.Request, byteCount int) {
	if count := drawSampleCount(byteCount, c.random()); count > 0 && request.Kind.IsRecordRequest() {
		c.records.addSamples(now, getRecordFlow(&request.Record), count)
		c.clients.addSamples(now, client, count)
	}
}

// GetQueueingDelay returns the median of the latest reports that several clients confirm, or 0 if there is none.
// A dominant client's reports do not count, because it causes its own queue.
func (c *Controller) GetQueueingDelay(now time.Duration) time.Duration {
	return c.clients.limiter.getQueueingDelay(now)
}

// Stats returns the totals.
func (c *Controller) Stats() Stats {
	return Stats{ShedCount: c.shedCount.Load(), DelayedCount: c.delayedCount.Load(), RefusedCount: c.refusedCount.Load()}
}

// addReport takes the report of a flow that is not dominant.
//
// A queue at the server delays all its clients, and one on a client's own link delays only that client. So the report counts
// only as far as others confirm it: the latest two clients of the dominant flows or, if those have no measurement, any other.
func (i *isolator) addReport(received report) {
	if !i.otherReports.addReport(received) {
		return
	}
	now := received.receivedAt
	confirmedDelay := cmp.Or(
		i.dominantReports.getOtherClientsDelay(now, received.client),
		i.otherReports.getOtherClientsDelay(now, received.client),
		noQueueingDelay,
	)
	queueingDelay := min(received.queueingDelay, confirmedDelay)
	if weight := i.delay.addReport(now, queueingDelay, delayThreshold); weight > 0 {
		i.limiter.addReport(now, queueingDelay, weight, &i.usage)
	}
}

func (i *isolator) addSamples(now time.Duration, flow uint32, count int) {
	if i.usage.addSamples(now, flow, count); i.usage.isDominant(flow) {
		i.limiter.addUsage(now, count*bytesPerSample)
	}
}

// getRecordFlow takes bytes of the record's ID, which is a keyed hash, that do not select its partition.
func getRecordFlow(record *wire.RecordID) uint32 { return binary.BigEndian.Uint32(record[4:]) }

func (c *Controller) drawEvent(probability float64) bool {
	return probability > 0 && float64(c.random()>>11) < probability*(1<<53)
}
