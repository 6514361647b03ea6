package load

import (
	"context"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/history"
)

// deadlineStore records the deadline of each read. It supports one caller.
type deadlineStore struct {
	memoryStore
	deadlines []time.Time
}

func (s *deadlineStore) Get(ctx context.Context, key string) ([]byte, Trace, error) {
	deadline, _ := ctx.Deadline()
	s.deadlines = append(s.deadlines, deadline)
	if ctx.Err() != nil {
		return nil, Trace{}, ErrUnavailable
	}
	return s.memoryStore.Get(ctx, key)
}

func TestQueuedArrivalsKeepTheirOrderAndDeadline(t *testing.T) {
	plan := newPlan(t, PreloadNone, Workload{ClientCount: 1, Outstanding: 1, Rate: 1000, ReadWeight: 1, QueuesArrivals: true})
	plan.Timeout.Duration = 200 * time.Millisecond
	store := &deadlineStore{memoryStore: memoryStore{delay: 20 * time.Millisecond}}
	generator, start := NewGenerator(plan, Shard{}, []Client{store}), time.Now()
	generator.Run(t.Context(), start, nil)
	var last history.Operation
	callCount, expiredCount := 0, 0
	for operation := range generator.GetRecording().Operations.All {
		if operation.Outcome == history.Unavailable {
			expiredCount++
		}
		deadline := store.deadlines[callCount].Sub(start)
		if extension := deadline - operation.Scheduled - plan.Timeout.Duration; operation.Scheduled < last.Scheduled || extension < 0 || extension > deadlineResolution {
			t.Fatalf("operation %+v has deadline %v and follows %+v", operation, deadline, last)
		}
		last = *operation
		callCount++
	}
	if expiredCount < 200 || last.Call-last.Scheduled < plan.Timeout.Duration/2 {
		t.Fatalf("%d arrivals expired and the last call is %+v, expected most of 300 and a long wait", expiredCount, last)
	}
}

func TestPeakMultipleSetsTheRate(t *testing.T) {
	plan := newPlan(t, PreloadWrite, Workload{ClientCount: 1, PeakMultiple: 2})
	operations := runShards(t, plan, &memoryStore{delay: 50 * time.Millisecond}, 1, func() {})
	peakRate := plan.GetPeakRate()
	multiple := float64(countOperations(operations, func(o *history.Operation) bool { return o.Workload == 0 })) / plan.Duration.Seconds() / peakRate
	if peakRate <= 0 || peakRate > 20*peakOutstandingPerClient || multiple < 1.6 || multiple > 2.4 {
		t.Fatalf("the peak is %g operations/s and %g times that arrived, expected at most 2560 and about 2", peakRate, multiple)
	}
	if result := history.Check(t.Context(), operations, plan.MayBeInitial); !result.IsLinearizable() {
		t.Fatalf("check result is %+v", result)
	}
}

func TestClientsHaveNoArrivalBeforeTheyStart(t *testing.T) {
	plan := newPlan(t, PreloadNone, Workload{ClientCount: 10, Rate: 10_000}, Workload{ClientCount: 2})
	plan.ClientStart = Interval{Start: 60 * time.Millisecond, Duration: 240 * time.Millisecond}
	operations := runShards(t, plan, &memoryStore{delay: time.Millisecond}, 2, func() {})
	earlyCount := countOperations(operations, func(o *history.Operation) bool {
		return o.Workload != ReadBackWorkload && o.Scheduled < time.Duration(60+20*o.Client)*time.Millisecond
	})
	// The ten clients run for 240, 220, ... 60 ms, each at 1,000 arrivals a second.
	arrivalCount := countOperations(operations, func(o *history.Operation) bool { return o.Workload == 0 })
	if earlyCount > 0 || arrivalCount < 1350 || arrivalCount > 1650 {
		t.Fatalf("%d operations were early and %d arrived, expected 0 and about 1500", earlyCount, arrivalCount)
	}
}
