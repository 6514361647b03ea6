package admission

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	congested   = 100 * time.Millisecond
	uncongested = time.Microsecond
)

// source describes requests. A record or client of 0 stands for a different one in each request.
type source struct {
	record, client uint32
	queueingDelay  time.Duration
}

type fixture struct {
	*Controller
	now              time.Duration
	sequence         uint32
	isStoreBudgetLow bool
}

func newFixture() *fixture {
	f := &fixture{now: time.Hour}
	f.Controller = NewController(func() bool { return f.isStoreBudgetLow }, rand.Uint64)
	return f
}

// submitRequest charges exactly one sample for an executed request, so that the outcome is not random.
func (f *fixture) submitRequest(from source, kind wire.Kind) (Decision, *wire.Request) {
	f.sequence++
	request := &wire.Request{Kind: kind, QueueingDelay: from.queueingDelay, ValueChoice: wire.ValuePending, Window: time.Millisecond}
	binary.BigEndian.PutUint32(request.Record[4:], cmp.Or(from.record, 100+f.sequence%1000))
	client := cmp.Or(from.client, 100+f.sequence%1000)
	decision := f.Admit(f.now, client, request)
	if !decision.IsRefused {
		f.RecordUsage(f.now, client, request, bytesPerSample-requestOverheadBytes)
	}
	return decision, request
}

// runTraffic submits the Reads of sources in turn, for long enough that every level reaches 0 or 1.
func (f *fixture) runTraffic(sources ...source) {
	for range 1000 {
		for _, from := range sources {
			f.now += 2 * time.Millisecond
			f.submitRequest(from, wire.KindRead)
		}
	}
}

func (f *fixture) expectDecision(t *testing.T, from source, kind wire.Kind, expected Decision) {
	t.Helper()
	if actual, _ := f.submitRequest(from, kind); actual != expected {
		t.Errorf("decision on a %v of %+v is %+v, expected %+v", kind, from, actual, expected)
	}
}

func TestSheddingFollowsTheMajorityOfReports(t *testing.T) {
	slow, fast := source{queueingDelay: congested}, source{queueingDelay: uncongested}
	f := newFixture()
	expectShedding := func(from source, expected bool) {
		t.Helper()
		_, request := f.submitRequest(from, wire.KindRead)
		if (request.Window == 0) != expected || (request.ValueChoice == wire.ValueNone) != expected {
			t.Errorf("Window is %v and ValueChoice is %v, expected shedding to be %v", request.Window, request.ValueChoice, expected)
		}
	}
	f.runTraffic(slow, fast, fast)
	expectShedding(source{}, false)
	expectShedding(slow, true)
	f.runTraffic(fast, slow, slow)
	expectShedding(source{}, true)
	required := &wire.Request{Kind: wire.KindRead, ValueChoice: wire.ValueHighest, Window: time.Millisecond}
	if f.Admit(f.now, 0, required); required.ValueChoice != wire.ValueHighest {
		t.Error("a required value was shed")
	}
	f.now += riseTime + maxReportWeight
	expectShedding(source{}, false)
}

func TestDominantFlowIsRestrainedOnlyWhileOthersSuffer(t *testing.T) {
	for _, dominant := range []source{{record: 1, queueingDelay: congested}, {client: 1, queueingDelay: congested}} {
		f := newFixture()
		f.runTraffic(dominant, source{queueingDelay: 2 * delayThreshold})
		for range queryBurstTime / undelayedQueryInterval {
			f.expectDecision(t, dominant, wire.KindQuery, Decision{})
		}
		f.expectDecision(t, dominant, wire.KindQuery, Decision{Delay: maxQueryDelay})
		f.expectDecision(t, dominant, wire.KindRead, Decision{})

		f.runTraffic(dominant, source{queueingDelay: congested})
		// The flow keeps a quarter of the traffic, which is a third of its own requests.
		if count := f.Stats().RefusedCount; count < 500 || count > 750 {
			t.Errorf("RefusedCount is %d of 1000, expected about two thirds", count)
		}
		f.expectDecision(t, source{}, wire.KindQuery, Decision{})
		for _, kind := range []wire.Kind{wire.KindStore, wire.KindCommit, wire.KindStatus, wire.KindList} {
			f.expectDecision(t, dominant, kind, Decision{})
		}

		f.runTraffic(dominant)
		f.expectDecision(t, dominant, wire.KindQuery, Decision{})
		f.runTraffic(dominant, source{queueingDelay: uncongested})
		f.expectDecision(t, dominant, wire.KindQuery, Decision{})
	}
}

func TestLimitKeepsALinkFullAndItsQueueShort(t *testing.T) {
	const transferTime = time.Millisecond // of one request's bytes
	for _, overloadFactor := range []time.Duration{2, 20} {
		f := newFixture()
		type reply struct{ arrivesAt, queueingDelay time.Duration }
		var inTransit []reply
		var busyUntil, reported time.Duration
		for startedAt := f.now; f.now < startedAt+30*time.Second; f.now += transferTime / overloadFactor {
			for ; len(inTransit) > 0 && inTransit[0].arrivesAt <= f.now; inTransit = inTransit[1:] {
				reported = inTransit[0].queueingDelay
			}
			from := source{record: 1}
			if f.now%(5*transferTime) == 0 {
				from = source{queueingDelay: reported}
			}
			if decision, _ := f.submitRequest(from, wire.KindRead); !decision.IsRefused {
				busyUntil = max(busyUntil, f.now) + transferTime
				inTransit = append(inTransit, reply{busyUntil, busyUntil - f.now})
			}
			if delay := busyUntil - f.now; f.now > startedAt+5*time.Second && (delay <= 0 || delay > 2*refusalThreshold) {
				t.Fatalf("overloadFactor %d: the queue is %v long after %v", overloadFactor, delay, f.now-startedAt)
			}
		}
	}
}

func TestLimitEndsSoonAfterTheQueue(t *testing.T) {
	f := newFixture()
	submitRequests := func(duration, queueingDelay time.Duration) (refusedCount int) {
		for endsAt := f.now + duration; f.now < endsAt; f.now += time.Millisecond / 4 {
			from := source{record: 1}
			if f.now%(2*time.Millisecond) == 0 {
				from = source{queueingDelay: queueingDelay}
			}
			if decision, _ := f.submitRequest(from, wire.KindRead); decision.IsRefused {
				refusedCount++
			}
		}
		return refusedCount
	}
	if submitRequests(10*time.Second, 4*refusalThreshold) == 0 {
		t.Fatal("no request was refused during the congestion")
	}
	submitRequests(time.Second, 5*time.Millisecond)
	if refusedCount := submitRequests(5*time.Second, 5*time.Millisecond); refusedCount > 0 {
		t.Errorf("%d requests were refused over 1 s after the congestion, expected 0", refusedCount)
	}
}

func TestRestOfTheStoreBudgetIsReservedForOtherFlows(t *testing.T) {
	for _, dominant := range []source{{record: 1}, {client: 1}} {
		f := newFixture()
		f.runTraffic(dominant)
		f.expectDecision(t, dominant, wire.KindStore, Decision{})
		f.isStoreBudgetLow = true
		f.expectDecision(t, dominant, wire.KindStore, Decision{IsRefused: true})
		f.expectDecision(t, source{}, wire.KindStore, Decision{})
	}
}
