package load

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/history"
)

// memoryStore is a linearizable store, unless a field makes it faulty.
type memoryStore struct {
	values         sync.Map
	discardsWrites atomic.Bool
	delay          time.Duration
}

func (s *memoryStore) Get(_ context.Context, key string) ([]byte, Trace, error) {
	time.Sleep(s.delay)
	value, ok := s.values.Load(key)
	if !ok {
		return nil, Trace{}, ErrNotFound
	}
	return value.([]byte), Trace{Rounds: 1}, nil
}

func (s *memoryStore) Put(_ context.Context, key string, value []byte) (Trace, error) {
	time.Sleep(s.delay)
	if !s.discardsWrites.Load() {
		s.values.Store(key, bytes.Clone(value))
	}
	return Trace{}, nil
}

func newPlan(t testing.TB, preload string, workloads ...Workload) *Plan {
	plan := &Plan{Duration: Duration{300 * time.Millisecond}, KeyCount: 100, Preload: preload, Workloads: workloads}
	if err := plan.Normalize(); err != nil {
		t.Fatal(err)
	}
	return plan
}

// runShards runs plan in shardCount generators and returns the merged history.
func runShards(t testing.TB, plan *Plan, store *memoryStore, shardCount int, afterPreload func()) history.History {
	var generators []*Generator
	runID := rand.Uint64()
	for index := range shardCount {
		shard := Shard{Index: index, Count: shardCount, RunID: runID}
		generators = append(generators, NewGenerator(plan, shard, slices.Repeat([]Client{store}, len(shard.ListClients(plan)))))
		if err := generators[index].Preload(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	afterPreload()
	var runs sync.WaitGroup
	start := time.Now()
	for _, generator := range generators {
		runs.Go(func() { generator.Run(t.Context(), start, nil) })
	}
	runs.Wait()
	var operations history.History
	for _, generator := range generators {
		if err := generator.ReadBack(t.Context()); err != nil {
			t.Fatal(err)
		}
		operations = append(operations, generator.GetRecording().Operations...)
	}
	return operations
}

func countOperations(operations history.History, matches func(*history.Operation) bool) int {
	count := 0
	for operation := range operations.All {
		if matches(operation) {
			count++
		}
	}
	return count
}

func TestCorrectStorePassesInEveryPreloadMode(t *testing.T) {
	store := &memoryStore{delay: time.Millisecond}
	for _, preload := range []string{PreloadNone, PreloadWrite, PreloadExisting} {
		plan := newPlan(t, preload, Workload{ClientCount: 5, Outstanding: 10}, Workload{ClientCount: 4, Rate: 5000})
		operations := runShards(t, plan, store, 3, func() {})
		if result := history.Check(t.Context(), operations, plan.MayBeInitial); !result.IsLinearizable() {
			t.Fatalf("preload %s: %+v", preload, result)
		}
		// 1,500 Poisson arrivals have a standard deviation of 39.
		if count := countOperations(operations, func(o *history.Operation) bool { return o.Workload == 1 }); count < 1350 || count > 1650 {
			t.Fatalf("the open loop had %d arrivals, expected about 1500", count)
		}
	}
}

func TestReadBackFindsLostWrites(t *testing.T) {
	store := &memoryStore{}
	plan := newPlan(t, PreloadWrite, Workload{Rate: 100, WriteWeight: 1})
	operations := runShards(t, plan, store, 1, func() { store.discardsWrites.Store(true) })
	if result := history.Check(t.Context(), operations, plan.MayBeInitial); result.ViolationCount != result.KeyCount || result.KeyCount == 0 {
		t.Fatalf("result is %+v, expected a violation on every key", result)
	}
}

func TestOpenLoopDropsArrivalsAtOutstandingLimit(t *testing.T) {
	plan := newPlan(t, PreloadNone, Workload{ClientCount: 1, Outstanding: 2, Rate: 1000, ReadWeight: 1})
	operations := runShards(t, plan, &memoryStore{delay: 100 * time.Millisecond}, 1, func() {})
	if count := countOperations(operations, func(o *history.Operation) bool { return o.Outcome == history.Dropped }); count < 200 {
		t.Fatalf("%d arrivals were dropped, expected most of about 300", count)
	}
}

func TestBurstsUseOneKeyEach(t *testing.T) {
	const interval, duration = 100 * time.Millisecond, 20 * time.Millisecond
	plan := newPlan(t, PreloadNone, Workload{Rate: 2000, ReadWeight: 1, KeyDistribution: burstKeys, BurstInterval: Duration{interval}, BurstDuration: Duration{duration}})
	keys := map[uint32]bool{}
	for operation := range runShards(t, plan, &memoryStore{}, 1, func() {}).All {
		keys[operation.Key] = true
		if operation.Scheduled%interval >= duration || operation.Key != uint32(operation.Scheduled/interval) {
			t.Fatalf("operation %+v is outside its burst", operation)
		}
	}
	if len(keys) != 3 {
		t.Fatalf("keys are %v, expected one for each of 3 bursts", keys)
	}
}

func TestEveryChangedByteIsDetected(t *testing.T) {
	value, id := encodeValue(nil, 5, 9, 3, 100)
	isAccepted := func(value []byte, key uint32) bool {
		decoded, isIntact := decodeValue(value, 5, key)
		return isIntact && decoded == id
	}
	if !isAccepted(value, 3) || isAccepted(value, 4) || isAccepted(value[:99], 3) || isAccepted(nil, 3) {
		t.Fatal("expected only the whole value under its own key to be accepted")
	}
	for index := range value {
		changed := bytes.Clone(value)
		changed[index] ^= 1
		if isAccepted(changed, 3) {
			t.Fatalf("a change of byte %d is accepted", index)
		}
	}
}

func TestZipfSamplerMatchesDistribution(t *testing.T) {
	const keyCount, sampleCount = 50, 500_000
	random, drawKey := rand.New(rand.NewPCG(1, 1)), newZipfSampler(keyCount)
	var counts, weights [keyCount]float64
	total := 0.0
	for key := range weights {
		weights[key] = math.Pow(float64(key+1), -zipfExponent)
		total += weights[key]
	}
	for range sampleCount {
		counts[drawKey(random, 0)]++
	}
	for key, count := range counts {
		if expected := sampleCount * weights[key] / total; math.Abs(count-expected) > 4*math.Sqrt(expected) {
			t.Errorf("key %d was drawn %g times, expected %.0f", key, count, expected)
		}
	}
}

func TestSizesHaveRequestedMean(t *testing.T) {
	for _, distribution := range []string{fixedSizes, uniformSizes, lognormalSizes} {
		sizes, random, total := Sizes{Distribution: distribution, MeanBytes: 2048}, rand.New(rand.NewPCG(1, 1)), 0
		for range 100_000 {
			total += sizes.drawSize(random)
		}
		if mean := total / 100_000; mean < 2000 || mean > 2100 {
			t.Errorf("the mean of %s is %d bytes, expected 2048", distribution, mean)
		}
	}
}

// BenchmarkOperation measures the generator's own cost for the 10:1 mix of 2 KB values, plus a sync.Map.
func BenchmarkOperation(b *testing.B) {
	plan := newPlan(b, PreloadWrite, Workload{ClientCount: 1})
	generator := NewGenerator(plan, Shard{}, []Client{&memoryStore{}})
	if err := generator.Preload(b.Context()); err != nil {
		b.Fatal(err)
	}
	generator.start = time.Now()
	s := generator.newStream(0)
	w := s.newStreamWorker(b.Context(), 0)
	defer w.close()
	for b.Loop() {
		operation := s.drawOperation(w, 0, 0)
		s.execute(w, &operation)
	}
}
