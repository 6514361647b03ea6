package gateway

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/util/clock"
)

const turnDuration = 250 * time.Millisecond

var mediumValue = strings.Repeat("x", maxSmallBytes+1)

// serialStore runs the writes of the record "key" in order of arrival, each for writeDuration.
type serialStore struct {
	*memoryStore
	turn          *semaphore.Weighted
	writeDuration time.Duration
}

func (s serialStore) Write(ctx context.Context, request records.WriteRequest) (records.Record, error) {
	if request.Key == "key" {
		if s.turn.Acquire(ctx, 1) != nil {
			return records.Record{}, maskstore.ErrUnavailable
		}
		defer s.turn.Release(1)
		if !clock.Sleep(ctx, s.writeDuration) {
			return records.Record{}, maskstore.ErrUnavailable
		}
	}
	return s.memoryStore.Write(ctx, request)
}

func runWithSerialStore(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putRecord("key", "initial")
		f.handler.store, f.handler.timeout = serialStore{f.store, semaphore.NewWeighted(1), turnDuration}, 10*time.Second
		test(t, f)
	})
}

// runWithFullQueue is runWithSerialStore with room for one small write in the queue of the record.
func runWithFullQueue(t *testing.T, test func(t *testing.T, f *fixture)) {
	runWithSerialStore(t, func(t *testing.T, f *fixture) {
		queue := f.handler.writeQueues.joinQueue(writeQueueKey{recordKey: "key"})
		requireNoError(t, queue.capacity.Acquire(t.Context(), int64(queueCapacityBytes-estimateReplacement(writeCopyCount, 0, 100).Bytes)))
		test(t, f)
	})
}

func (f *fixture) putWithRequestID(value string, headers ...string) (status int) {
	return f.send(http.MethodPut, conditionalPath, strings.NewReader(value), slices.Concat(headers, []string{requestIDHeader, rand.Text()})...).Code
}

// startPuts calls putWithRequestID putCount times, once every interval. Its result waits for them, and counts those with status 204.
func (f *fixture) startPuts(putCount int, interval time.Duration, value string, headers ...string) (countSuccesses func() int) {
	var puts sync.WaitGroup
	statuses := make([]int, putCount)
	for index := range statuses {
		puts.Go(func() { statuses[index] = f.putWithRequestID(value, headers...) })
		time.Sleep(interval)
	}
	synctest.Wait()
	return func() int {
		puts.Wait()
		return len(slices.DeleteFunc(statuses, func(status int) bool { return status != http.StatusNoContent }))
	}
}

func TestEveryAcknowledgedWriteWithARequestIDIsStored(t *testing.T) {
	runWithSerialStore(t, func(t *testing.T, f *fixture) {
		if successCount := f.startPuts(10, 0, "value")(); successCount != 10 || f.store.counter-1 != 10 {
			t.Errorf("%d PUTs succeeded and %d were stored, expected 10 and 10", successCount, f.store.counter-1)
		}
	})
}

func TestQueuedWriteWithARevokedTokenIsRefused(t *testing.T) {
	runWithFullQueue(t, func(t *testing.T, f *fixture) {
		defer f.startPuts(2, time.Millisecond, "value")()
		time.AfterFunc(turnDuration*3/2, func() { _, _ = revokingReader{strings.NewReader(""), f}.Read(nil) })
		if status := f.putWithRequestID("revoked"); status != http.StatusUnauthorized {
			t.Errorf("status is %d, expected 401", status)
		}
	})
}

func TestClosedConnectionLeavesTheWriteQueue(t *testing.T) {
	runWithFullQueue(t, func(t *testing.T, f *fixture) {
		defer f.startPuts(10, 0, "value")()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		response, startedAt := httptest.NewRecorder(), time.Now()
		f.handler.ServeHTTP(response, newRequest(http.MethodDelete, conditionalPath, nil, requestIDHeader, "1").WithContext(ctx))
		requireProblem(t, response, http.StatusBadRequest, problemConnectionClosed.Code)
		if duration := time.Since(startedAt); duration != time.Second {
			t.Errorf("the request ended after %v, expected 1s", duration)
		}
	})
}

func TestOverloadedRecordKeepsItsThroughput(t *testing.T) {
	runWithFullQueue(t, func(t *testing.T, f *fixture) {
		turn := f.handler.store.(serialStore).turn
		requireNoError(t, turn.Acquire(t.Context(), 1))
		defer f.startPuts(120, 100*time.Millisecond, "during the outage")()
		turn.Release(1)
		// The first turns go to the writes that arrived during the outage.
		if successCount := f.startPuts(300, 100*time.Millisecond, "value")(); successCount < 110 {
			t.Errorf("%d PUTs succeeded in the 120 turns after the outage, expected at least 110", successCount)
		}
		if successCount := f.startPuts(10, turnDuration, "value")(); successCount != 10 {
			t.Errorf("%d PUTs succeeded after the overload, expected 10", successCount)
		}
	})
}

func TestOverloadedRecordWithSlowWritesKeepsItsThroughput(t *testing.T) {
	// At the second interval only one write waits at a time, so no order of the queue would help.
	for interval, minSuccessCount := range map[time.Duration]int{3 * time.Second: 5, 6 * time.Second: 13} {
		runWithFullQueue(t, func(t *testing.T, f *fixture) {
			f.handler.store = serialStore{f.store, semaphore.NewWeighted(1), 6900 * time.Millisecond}
			if successCount := f.startPuts(16, interval, "value")(); successCount < minSuccessCount {
				t.Errorf("%d of 16 PUTs succeeded at an interval of %v, expected at least %d", successCount, interval, minSuccessCount)
			}
		})
	}
}

func TestWriteWaitsInTheQueueForHalfOfTheTimeout(t *testing.T) {
	runWithFullQueue(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.handler.store.(serialStore).turn.Acquire(t.Context(), 1))
		defer f.startPuts(1, 0, "stalled")()
		startedAt := time.Now()
		if status := f.putWithRequestID("value"); status != http.StatusServiceUnavailable || time.Since(startedAt) != f.handler.timeout/2 {
			t.Errorf("status is %d after %v, expected 503 after %v", status, time.Since(startedAt), f.handler.timeout/2)
		}
	})
}

func TestWritesBehindAStalledWriteSucceed(t *testing.T) {
	runWithFullQueue(t, func(t *testing.T, f *fixture) {
		turn := f.handler.store.(serialStore).turn
		requireNoError(t, turn.Acquire(t.Context(), 1))
		defer f.startPuts(1, 6*time.Second, "stalled")()
		countSuccesses := f.startPuts(6, 500*time.Millisecond, "value")
		turn.Release(1)
		if successCount := countSuccesses(); successCount != 6 {
			t.Errorf("%d PUTs succeeded behind a write that stalled for 9s, expected 6", successCount)
		}
	})
}

func TestQueuedWritesDelayNoOtherRecord(t *testing.T) {
	for _, value := range []string{"small", mediumValue} {
		for _, headers := range [][]string{nil, {"If-Match", "*"}} {
			runWithSerialStore(t, func(t *testing.T, f *fixture) {
				defer f.startPuts(f.countFittingReads()+50, 0, value, headers...)()
				startedAt := time.Now()
				f.putRecord("other", mediumValue)
				if duration := time.Since(startedAt); duration > 0 {
					t.Errorf("a PUT waited %v for those of %d bytes with headers %q, expected no wait", duration, len(value), headers)
				}
			})
		}
	}
}

// requireSmallWriteNeedsNoMemory replaces currentValue while the write budget is exhausted, and a larger PUT of the record waits for it.
func requireSmallWriteNeedsNoMemory(t *testing.T, currentValue string) {
	runWithSerialStore(t, func(t *testing.T, f *fixture) {
		f.putRecord("key", currentValue)
		memory := f.exhaustMemory(limits.LargeWrite)
		defer f.startPuts(1, 0, mediumValue)()
		defer memory.Release()
		startedAt := time.Now()
		if status := f.putWithRequestID("small"); status != http.StatusNoContent || time.Since(startedAt) != turnDuration {
			t.Errorf("status is %d after %v, expected 204 after %v", status, time.Since(startedAt), turnDuration)
		}
	})
}

func TestSmallWriteDoesNotQueueBehindAWaitForMemory(t *testing.T) {
	requireSmallWriteNeedsNoMemory(t, "small")
}

func TestSmallWriteOfALargeRecordNeedsNoMemory(t *testing.T) {
	requireSmallWriteNeedsNoMemory(t, strings.Repeat("x", maxSmallReadBytes+1))
}

// requireSmallWritesNeedNoMemory replaces a large value with putCount concurrent PUTs while the write budget is exhausted.
func requireSmallWritesNeedNoMemory(t *testing.T, putCount int) {
	runWithSerialStore(t, func(t *testing.T, f *fixture) {
		f.putRecord("key", strings.Repeat("x", maxSmallReadBytes+1))
		memory := f.exhaustMemory(limits.LargeWrite)
		defer memory.Release()
		if successCount := f.startPuts(putCount, 0, mediumValue[:maxSmallBytes], "If-None-Match", `"other"`)(); successCount != putCount {
			t.Errorf("%d of %d PUTs succeeded, expected all", successCount, putCount)
		}
	})
}

func TestFourSmallWritesOfALargeRecordNeedNoMemory(t *testing.T) {
	requireSmallWritesNeedNoMemory(t, 4)
}

func TestFiveSmallWritesOfALargeRecordNeedNoMemory(t *testing.T) {
	requireSmallWritesNeedNoMemory(t, 5)
}

// runWithBatchingStore runs test on a store that takes any number of writes of the record "key" in one turn.
func runWithBatchingStore(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.handler.timeout = 10 * time.Second
		f.store.intercept = func(_ context.Context, key string) error {
			if key == "key" {
				time.Sleep(turnDuration)
			}
			return nil
		}
		test(t, f)
	})
}

func TestHotRecordAcceptsEveryPutWithARequestID(t *testing.T) {
	runWithBatchingStore(t, func(t *testing.T, f *fixture) {
		if successCount := f.startPuts(100, 100*time.Millisecond, "value")(); successCount != 100 {
			t.Errorf("%d PUTs succeeded, expected 100", successCount)
		}
		startedAt := time.Now()
		if successCount := f.startPuts(200, 0, largeValue[:2000])(); successCount != 200 || time.Since(startedAt) > 2*turnDuration {
			t.Errorf("%d PUTs of a burst succeeded in %v, expected 200 in two turns", successCount, time.Since(startedAt))
		}
	})
}

func TestHotRecordLeavesMemoryForOtherRecords(t *testing.T) {
	for _, value := range []string{"small", mediumValue} {
		runWithBatchingStore(t, func(t *testing.T, f *fixture) {
			defer f.startPuts(f.countFittingReads()+50, 0, value)()
			startedAt := time.Now()
			f.putRecord("other", value)
			if duration := time.Since(startedAt); duration > 0 {
				t.Errorf("a PUT of %d bytes waited %v for those of another record, expected no wait", len(value), duration)
			}
		})
	}
}
