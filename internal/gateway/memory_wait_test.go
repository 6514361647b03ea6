package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/limits"
)

func TestPatchWaitsForMemoryForTwoMinutesInAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putRecord("key", `"`+strings.Repeat("x", 1<<20)+`"`)
		memory := f.exhaustMemory(limits.LargeWrite)
		defer memory.Release()
		patch := "[]" + strings.Repeat(" ", maxSmallBytes)
		statuses, startedAt := make(chan int), time.Now()
		go func() {
			statuses <- f.send(http.MethodPatch, conditionalPath, strings.NewReader(patch), "Content-Type", patchMediaType).Code
		}()
		time.Sleep(maxQueueTime / 2)
		memory.Shrink(memory.Amount().Bytes - maskstore.MaxValueBytes) // enough for parsing the patch, but not for the write
		if status := <-statuses; status != http.StatusServiceUnavailable || time.Since(startedAt) != maxQueueTime {
			t.Errorf("status is %d after %v, expected 503 after %v", status, time.Since(startedAt), maxQueueTime)
		}
	})
}

func TestAbandonedUploadAllocatesNoValue(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	request := newRequest(http.MethodPut, conditionalPath, strings.NewReader(largeValue)).WithContext(ctx)
	response := httptest.NewRecorder()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.handler.ServeHTTP(response, request)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes >= maskstore.MaxValueBytes {
		t.Errorf("the upload allocated %d bytes, expected less than its value", allocatedBytes)
	}
	if !strings.Contains(response.Body.String(), problemConnectionClosed.Code) {
		t.Errorf("the response is %s, expected %s", response.Body, problemConnectionClosed.Code)
	}
}
