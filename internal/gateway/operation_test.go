package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/testutil/slowtest"
	"pickett.example/maskstore/internal/util/clock"
)

// newCutFixture returns a gateway on whose cluster the key "cut" has no quorum, and any other takes operationDuration.
func newCutFixture(t *testing.T, operationDuration time.Duration) *fixture {
	f := newFixture(t)
	f.putRecord("key", "value")
	f.handler.timeout = 10 * time.Second
	f.replaceAuditSync(func() error { return nil })
	f.store.intercept = func(ctx context.Context, key string) error {
		if key == "cut" || !clock.Sleep(ctx, operationDuration) {
			<-ctx.Done()
			return maskstore.ErrUnavailable
		}
		return nil
	}
	return f
}

func TestCallsWithoutAQuorumDoNotStarveTheOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct {
		name                                    string
		ratePerSecond, valueBytes               int
		writeShare, cutWriteShare, cutReadShare float64
	}{
		{"a quarter of the sites", 5500, 2000, 1.0 / 11, 0.48, 0.012},
		{"half of the records", 1000, 2000, 1.0 / 11, 1, 0.5},
		{"large writes", 100, 70_000, 1, 0.48, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newCutFixture(t, 30*time.Millisecond)
				random := rand.New(rand.NewPCG(1, 2))
				var requests sync.WaitGroup
				var starvedCount atomic.Int64
				for range 12 * test.ratePerSecond {
					method, cutShare := http.MethodGet, test.cutReadShare
					if random.Float64() < test.writeShare {
						method, cutShare = http.MethodPut, test.cutWriteShare
					}
					key := "key"
					if random.Float64() < cutShare {
						key = "cut"
					}
					requests.Go(func() {
						startedAt := time.Now()
						status := f.send(method, recordsPrefix+key, strings.NewReader(largeValue[:test.valueBytes])).Code
						if key != "cut" && (status >= http.StatusBadRequest || time.Since(startedAt) > 500*time.Millisecond) {
							starvedCount.Add(1)
						}
					})
					time.Sleep(time.Second / time.Duration(test.ratePerSecond))
				}
				requests.Wait()
				if starvedCount.Load() > 0 {
					t.Errorf("%d requests with a quorum failed or took over 500 ms, expected 0", starvedCount.Load())
				}
			})
		})
	}
}

// When every operation is slow, interrupting some for others would only waste the cluster's work.
func TestBatchesWithoutAQuorumDoNotStarveOtherBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	const ratePerSecond = 100
	for _, keyCount := range []int{minBatchWindow, batchWindow} {
		synctest.Test(t, func(t *testing.T) {
			f := newCutFixture(t, 30*time.Millisecond)
			readBatch := func(lastKey string) (valueCount int) {
				body := fmt.Sprintf(`{"keys":[%s%q]}`, strings.Repeat(`"key",`, keyCount-1), lastKey)
				return strings.Count(f.send(http.MethodPost, batchReadPath, strings.NewReader(body)).Body.String(), `"value":`)
			}
			var requests sync.WaitGroup
			var starvedCount atomic.Int64
			for range 12 * ratePerSecond {
				requests.Go(func() { readBatch("cut") })
				requests.Go(func() {
					if startedAt := time.Now(); readBatch("key") != keyCount || time.Since(startedAt) > time.Second {
						starvedCount.Add(1)
					}
				})
				time.Sleep(time.Second / ratePerSecond)
			}
			requests.Wait()
			if count := starvedCount.Load(); count > 0 {
				t.Errorf("%d batches of %d readable keys failed or took over 1s, expected none", count, keyCount)
			}
		})
	}
}

func TestSlowClusterKeepsItsThroughputUnderOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const operationDuration, roundCount = 3 * time.Second, 5
		f := newCutFixture(t, operationDuration)
		var requests sync.WaitGroup
		var successCount atomic.Int64
		for startedAt := time.Now(); time.Since(startedAt) < roundCount*operationDuration; time.Sleep(time.Millisecond) {
			requests.Go(func() {
				if f.send(http.MethodGet, recordsPrefix+"key", nil).Code == http.StatusOK {
					successCount.Add(1)
				}
			})
		}
		requests.Wait()
		if minCount := (roundCount - 1) * f.countFittingReads(); int(successCount.Load()) < minCount {
			t.Errorf("%d reads succeeded, expected at least %d", successCount.Load(), minCount)
		}
	})
}

func TestLargeValueIsReservedAtItsSizeInOneCall(t *testing.T) {
	const valueBytes = 1 << 20
	f := newFixture(t)
	f.putRecord("key", largeValue[:valueBytes])
	var callCount, reservedBytes int
	f.store.intercept = func(context.Context, string) error {
		callCount++
		return nil
	}
	f.replaceAuditSync(func() error {
		reservedBytes = f.getReservedBytes(limits.LargeRead)
		return nil
	})
	if response := f.send(http.MethodGet, conditionalPath, nil); response.Body.Len() != valueBytes || callCount != 1 || reservedBytes != valueBytes {
		t.Errorf("%d calls returned %d bytes with %d reserved, expected 1 call and %d bytes", callCount, response.Body.Len(), reservedBytes, valueBytes)
	}
}

// outgrownStore has sent each write before it finds that it needs the memory for a large value.
type outgrownStore struct{ *memoryStore }

func (s outgrownStore) Write(ctx context.Context, request records.WriteRequest) (records.Record, error) {
	if err := request.MemoryLimit.RequireMemory(maskstore.MaxValueBytes); err != nil {
		return records.Record{}, fmt.Errorf("%w: %s", maskstore.ErrOutcomeUnknown, err.Error())
	}
	return s.memoryStore.Write(ctx, request)
}

func TestWriteThatRanOutOfMemoryKeepsItsUnknownOutcome(t *testing.T) {
	for delay, expectedStatus := range map[time.Duration]int{
		maxQueueTime / 2: http.StatusNoContent, 2 * maxQueueTime: http.StatusGatewayTimeout,
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.handler.store = outgrownStore{f.store}
			time.AfterFunc(delay, f.exhaustMemory(limits.LargeRead).Release)
			if status := f.putWithRequestID("value"); status != expectedStatus {
				t.Errorf("status is %d with memory after %v, expected %d", status, delay, expectedStatus)
			}
			time.Sleep(delay)
		})
	}
}
