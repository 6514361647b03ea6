package gateway

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/knownbug"
)

func TestRepeatedWriteWithoutRequestIDSucceeds(t *testing.T) {
	knownbug.ExpectFailure(t, "gateway-2", "copy 2 has status 412", func(t *testing.T) {
		f := newFixture(t)
		eTag := f.putRecord("key", "old").Header().Get("ETag")
		for index := range 2 {
			if status := f.send(http.MethodPut, conditionalPath, strings.NewReader("new"), "If-Match", eTag).Code; status != http.StatusNoContent {
				t.Errorf("copy %d has status %d, expected 204", index+1, status)
			}
		}
	})
}

func TestKeyThatAProxyNormalizedIsNotAbsent(t *testing.T) {
	knownbug.ExpectFailure(t, "gateway-13", "the existing record got 404", func(t *testing.T) {
		f := newFixture(t)
		f.putRecord("a%2F%2Fb", "value")
		if f.send(http.MethodGet, path.Clean(recordsPrefix+"a//b"), nil).Code == http.StatusNotFound {
			t.Error("the existing record got 404, expected its value or a refusal")
		}
	})
}

func TestRepeatedBlindWriteWithoutRequestIDTakesEffectOnce(t *testing.T) {
	knownbug.ExpectFailure(t, "gateway2-2", "the repetition erased the later write", func(t *testing.T) {
		f := newFixture(t)
		sendCopy := func() { f.send(http.MethodPut, conditionalPath, strings.NewReader("earlier")) }
		sendCopy()
		f.putRecord("key", "later")
		sendCopy()
		if f.send(http.MethodGet, conditionalPath, nil).Body.String() == "earlier" {
			t.Error("the repetition erased the later write")
		}
	})
}

func TestSlowUploadsDoNotDelayALargeWrite(t *testing.T) {
	knownbug.ExpectFailure(t, "KB29", "the request waited", func(t *testing.T) {
		requireNoDelayBySlowUploads(t, formatRequest("PUT", recordsPrefix+"large", len(largeValue), largeValue), http.StatusNoContent)
	})
}

func TestLateTruncationLosesNoEntry(t *testing.T) {
	knownbug.ExpectFailure(t, "KB17", "the answered read has no entry", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.send(http.MethodGet, conditionalPath, nil)
			time.Sleep(replayPeriod + time.Second)
			f.handler.auditLog.maintain()
			requireNoError(t, os.Truncate(f.file.AuditLogFile, 0))
			f.handler.auditLog.maintain()
			if len(readAuditLog(t, f.file.AuditLogFile)) == 0 {
				t.Error("the answered read has no entry")
			}
		})
	})
}

func TestFullConnectionsAndLargeWritesFitInTheHeapLimit(t *testing.T) {
	knownbug.ExpectFailure(t, "clients12-lead-2", "the admitted requests need", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f, listener := newFixture(t), &pipeListener{t: t, connections: make(chan net.Conn)}
			var clientBytes atomic.Uint64 // The store of this fixture makes no copies.
			f.store.intercept = func(context.Context, string) error {
				clientBytes.Add(writeCopyCount * maskstore.MaxValueBytes)
				<-t.Context().Done()
				return nil
			}
			f.startServer(listener)
			stalled := formatRequest("PUT", conditionalPath, maxSmallBytes, largeValue[:maxSmallBytes-1])
			large := formatRequest("PUT", conditionalPath, len(largeValue), largeValue)
			for _, request := range append(slices.Repeat([]string{stalled}, 2700), slices.Repeat([]string{large}, 20)...) {
				connection := listener.openConnection(request)
				go func() { _, _ = io.Copy(io.Discard, connection) }()
			}
			synctest.Wait()
			var statistics runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&statistics)
			if neededBytes, limitBytes := statistics.HeapAlloc+clientBytes.Load(), computeHeapLimit(512<<20); int64(neededBytes) > limitBytes {
				t.Errorf("the admitted requests need %d MiB, expected at most %d", neededBytes>>20, limitBytes>>20)
			}
		})
	})
}
