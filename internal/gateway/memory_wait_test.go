package gateway

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore"
)

func TestPatchWaitsForMemoryForTwoMinutesInAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putRecord("key", `"`+strings.Repeat("x", 1<<20)+`"`)
		memory := f.handler.writeBudget.newReservation(&call{})
		memory.overdrawBudget(writeBudgetBytes)
		defer memory.release()
		statuses, startedAt := make(chan int), time.Now()
		go func() {
			statuses <- f.send(http.MethodPatch, conditionalPath, strings.NewReader("[]"), "Content-Type", patchMediaType).Code
		}()
		time.Sleep(maxQueueTime / 2)
		memory.shrink(writeBudgetBytes - maskstore.MaxValueBytes) // enough for the read, but not for the write
		if status := <-statuses; status != http.StatusServiceUnavailable || time.Since(startedAt) != maxQueueTime {
			t.Errorf("status is %d after %v, expected 503 after %v", status, time.Since(startedAt), maxQueueTime)
		}
	})
}
