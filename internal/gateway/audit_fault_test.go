package gateway

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestBlockedAuditDiskRefusesRequestsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putRecord("key", "value")
		unblock := f.blockAuditLog()
		startedAt := time.Now()
		for _, method := range []string{http.MethodPut, http.MethodGet} {
			requireProblem(t, f.send(method, recordsPrefix+"key", strings.NewReader("abandoned")), 503, "audit_log_unavailable")
		}
		err := f.handler.auditLog.CheckHealth(t.Context())
		if duration, expected := time.Since(startedAt), f.handler.timeout; err == nil || duration > expected {
			t.Errorf("CheckHealth returned %v after %v in all, expected an error within %v", err, duration, expected)
		}
		unblock()
		requireNoError(t, f.handler.auditLog.CheckHealth(t.Context()))
		if value := f.send(http.MethodGet, recordsPrefix+"key", nil).Body.String(); value != "value" {
			t.Errorf("the value is %q after a refused PUT, expected it unchanged", value)
		}
	})
}

func TestReadIsAnsweredOnlyAfterItsEntryIsSynced(t *testing.T) {
	f := newFixture(t)
	f.putRecord("key", "value")
	f.breakAuditLog()
	requireProblem(t, f.send(http.MethodGet, recordsPrefix+"key", nil), 503, "audit_log_unavailable")
	_ = f.handler.auditLog.Flush(t.Context()) // waits for the attempt to write the correction

	var synced []byte
	f.replaceAuditSync(func() error {
		synced = clustertest.ReadAuditLog(t, f.file.AuditDirectory)
		return nil
	})
	requireProblem(t, f.send(http.MethodGet, recordsPrefix+"absent", nil), 404, "not_found")
	if !bytes.Contains(synced, []byte("not_found")) {
		t.Errorf("the last fsync covered %q, expected the answered read", synced)
	}
}

func TestOutcomeOfAWriteIsLoggedWhenTheLogResumes(t *testing.T) {
	f := newFixture(t)
	var restore func()
	f.store.intercept = func(context.Context, string) error {
		restore = f.breakAuditLog()
		return nil
	}
	f.putRecord("key", "value")
	restore()
	requireNoError(t, f.handler.auditLog.Flush(t.Context()))
	if entries := f.readAuditLog(); len(entries) != 2 || !strings.HasSuffix(entries[1], ",ok") {
		t.Errorf("the audit log is %q, expected the write's start and outcome", entries)
	}
}

func TestBlockedAuditDiskBoundsTheValuesOfWaitingReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxHeldBytes = 181 << 20 // not MaxBytes, so that a higher limit fails
		f := newFixture(t)
		f.putRecord("key", largeValue[:maxSmallReadBytes])
		unblock := f.blockAuditLog()
		var heldBytes atomic.Int64
		f.store.intercept = func(context.Context, string) error { heldBytes.Add(maxSmallReadBytes); return nil }
		var reads sync.WaitGroup
		for range maxHeldBytes/maxSmallReadBytes + 10 {
			reads.Go(func() { f.send(http.MethodGet, recordsPrefix+"key", nil) })
		}
		synctest.Wait()
		if heldBytes.Load() > maxHeldBytes {
			t.Errorf("the waiting reads hold %d bytes, expected at most %d", heldBytes.Load(), maxHeldBytes)
		}
		unblock()
		reads.Wait()
		if status := f.send(http.MethodGet, recordsPrefix+"key", nil).Code; status != http.StatusOK {
			t.Errorf("status is %d after the disk has resumed, expected 200", status)
		}
	})
}

func TestLateEntryOfARefusedReadIsCorrected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putRecord("key", "value")
		unblock := f.blockAuditLog()
		for range 2 { // The second entry never leaves the queue.
			requireProblem(t, f.send(http.MethodGet, recordsPrefix+"key", nil), 503, "audit_log_unavailable")
		}
		unblock()
		requireNoError(t, f.handler.auditLog.Flush(t.Context()))
		content := clustertest.ReadAuditLog(t, f.file.AuditDirectory)
		if expected := regexp.MustCompile(`"outcome":"audit_log_unavailable","corrects":"\w+-3"}\n$`); !expected.Match(content) {
			t.Errorf("the audit log is %s, expected it to match %s", content, expected)
		}
	})
}

// Callers that time out connect again, so that a stalled disk sees many times the limit of connections.
func TestBlockedAuditDiskBoundsTheWaitingRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, listener := newFixture(t), &pipeListener{t: t, connections: make(chan net.Conn)}
		f.putRecord("key", "value")
		f.startServer(listener)
		defer f.blockAuditLog()()
		initialCount := runtime.NumGoroutine()
		for range maxConnectionCount {
			listener.openConnection(formatRequest("GET", conditionalPath, 0, ""))
			listener.openConnection(formatRequest("PUT", conditionalPath, 1, "x"))
			synctest.Wait()
		}
		const maxCount = 2*maxConnectionCount + 100 // net/http has two goroutines for each active connection.
		if goroutineCount := runtime.NumGoroutine() - initialCount; goroutineCount > maxCount {
			t.Errorf("the waiting requests have %d goroutines, expected at most %d", goroutineCount, maxCount)
		}

		time.Sleep(f.handler.timeout)
		synctest.Wait()
		f.store.intercept = func(context.Context, string) error {
			t.Error("a request reached the store although the audit log is blocked")
			return nil
		}
		startedAt := time.Now()
		requireProblem(t, f.send(http.MethodGet, conditionalPath, nil), 503, "audit_log_unavailable")
		if duration := time.Since(startedAt); duration > 0 {
			t.Errorf("a read waited %v for a log that had been blocked for the timeout, expected no wait", duration)
		}
	})
}
