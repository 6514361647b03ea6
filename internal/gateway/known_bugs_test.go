package gateway

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path"
	"strings"
	"sync"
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

func TestCopyAndTruncateBeforeACrashLosesNoEntry(t *testing.T) {
	knownbug.ExpectFailure(t, "KB17", "the answered read has no entry", func(t *testing.T) {
		f := newFixture(t)
		archive := readAuditLog(t, f.file.AuditLogFile)
		requireProblem(t, f.send(http.MethodGet, conditionalPath, nil), 404, "not_found")
		requireNoError(t, os.Truncate(f.file.AuditLogFile, 0))
		restarted, err := openAuditLog(f.file.AuditLogFile, slog.Default(), time.Minute)
		requireNoError(t, err)
		requireNoError(t, restarted.close())
		if len(archive)+len(readAuditLog(t, f.file.AuditLogFile)) == 0 {
			t.Error("the answered read has no entry")
		}
	})
}

func TestMalformedRequestGetsAProblem(t *testing.T) {
	knownbug.ExpectFailure(t, "gateway-21", "Content-Type is text/plain", func(t *testing.T) {
		listener := &pipeListener{t: t, connections: make(chan net.Conn)}
		newFixture(t).startServer(listener)
		response, err := http.ReadResponse(bufio.NewReader(listener.openConnection(formatRequest("GET", recordsPrefix+"5%", 0, ""))), nil)
		requireNoError(t, err)
		defer response.Body.Close()
		if contentType := response.Header.Get("Content-Type"); contentType != "application/problem+json" {
			t.Errorf("Content-Type is %s, expected a problem", contentType)
		}
	})
}

func TestSlowUploadsDoNotDelayALargeRead(t *testing.T) {
	knownbug.ExpectFailure(t, "KB29", "the large read waited", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			listener := startPipeServer(t)
			var uploads sync.WaitGroup
			defer uploads.Wait()
			for range valueBudgetBytes / len(largeValue) {
				connection := listener.openConnection(formatRequest("PUT", conditionalPath, len(largeValue), largeValue[:chunkBytes]))
				uploads.Go(func() {
					for range len(largeValue)/chunkBytes - 1 {
						time.Sleep(stallTimeout * 9 / 10)
						_, _ = connection.Write(make([]byte, chunkBytes)) // The gateway may cut the upload off.
					}
				})
			}
			synctest.Wait()
			startedAt := time.Now()
			requireResponse(t, listener.openConnection(formatRequest("GET", recordsPrefix+"large", 0, "")), http.StatusOK)
			if delay := time.Since(startedAt); delay > 5*stallTimeout {
				t.Errorf("the large read waited for %v, expected at most %v", delay, 5*stallTimeout)
			}
		})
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

func TestPatchReservesMemoryForARecordThatGrew(t *testing.T) {
	knownbug.ExpectFailure(t, "gateway3-4", "the large record was patched with 0 bytes reserved", func(t *testing.T) {
		f := newFixture(t)
		f.putRecord("key", `{"a":1,"b":[]}`)
		f.handler.getSmallRecord = func(ctx context.Context, key string) (maskstore.Record, error) {
			record, readErr := f.store.getSmallRecord(ctx, key)
			_, writeErr := f.store.Put(t.Context(), key, []byte(largeValue)) // through another gateway
			return record, errors.Join(readErr, writeErr)
		}
		if status, reservedBytes := f.measureCopyPatch(1); status == http.StatusNoContent && reservedBytes < len(largeValue) {
			t.Errorf("the large record was patched with %d bytes reserved, expected at least %d", reservedBytes, len(largeValue))
		}
	})
}
