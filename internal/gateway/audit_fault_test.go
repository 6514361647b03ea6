package gateway

import (
	"context"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedAuditDiskRefusesRequestsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, unblocked := newFixture(t), make(chan struct{})
		f.putRecord("key", "value")
		f.handler.auditLog.file.syncFile = func() error { <-unblocked; return nil }
		startedAt := time.Now()
		for _, method := range []string{http.MethodPut, http.MethodGet} {
			requireProblem(t, f.send(method, recordsPrefix+"key", strings.NewReader("abandoned")), 503, "audit_log_unavailable")
		}
		err := f.handler.auditLog.checkHealth()
		if duration, expected := time.Since(startedAt), 2*f.handler.timeout+healthCheckTimeout; err == nil || duration > expected {
			t.Errorf("checkHealth returned %v after %v in all, expected an error within %v", err, duration, expected)
		}
		close(unblocked)
		requireNoError(t, f.handler.auditLog.checkHealth())
		if value := f.send(http.MethodGet, recordsPrefix+"key", nil).Body.String(); value != "value" {
			t.Errorf("the value is %q after a refused PUT, expected it unchanged", value)
		}
	})
}

func TestReadIsAnsweredOnlyAfterItsEntryIsSynced(t *testing.T) {
	f := newFixture(t)
	f.putRecord("key", "value")
	f.handler.auditLog.file.syncFile = func() error { return syscall.EIO }
	requireProblem(t, f.send(http.MethodGet, recordsPrefix+"key", nil), 503, "audit_log_unavailable")
	f.handler.auditLog.maintain() // waits for the attempt to write the correction

	var synced []byte
	f.handler.auditLog.file.syncFile = func() (err error) {
		synced, err = os.ReadFile(f.file.AuditLogFile)
		return err
	}
	requireProblem(t, f.send(http.MethodGet, recordsPrefix+"absent", nil), 404, "not_found")
	// The line ending of the failed entry may be lost with its page.
	if _, lastLine, _ := strings.Cut(string(synced), "\n\n"); !strings.Contains(lastLine, "not_found") {
		t.Errorf("the last fsync covered %q, expected a line ending and the answered read after the failed entry", synced)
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
	f.handler.auditLog.maintain()
	if entries := readAuditLog(t, f.file.AuditLogFile); len(entries) != 2 || !strings.HasSuffix(entries[1], ",ok") {
		t.Errorf("the audit log is %q, expected the write's start and outcome", entries)
	}
}

func TestBlockedAuditDiskBoundsTheValuesOfWaitingReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxHeldBytes = 96 << 20
		f, unblocked := newFixture(t), make(chan struct{})
		f.putRecord("key", largeValue[:maxSmallReadBytes])
		f.handler.auditLog.file.syncFile = func() error { <-unblocked; return nil }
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
		close(unblocked)
		reads.Wait()
		if status := f.send(http.MethodGet, recordsPrefix+"key", nil).Code; status != http.StatusOK {
			t.Errorf("status is %d after the disk has resumed, expected 200", status)
		}
	})
}

func TestLateEntryOfARefusedReadIsCorrected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, unblocked := newFixture(t), make(chan struct{})
		f.putRecord("key", "value")
		f.handler.auditLog.file.syncFile = func() error { <-unblocked; return nil }
		for range 2 { // The second entry never leaves the queue.
			requireProblem(t, f.send(http.MethodGet, recordsPrefix+"key", nil), 503, "audit_log_unavailable")
		}
		close(unblocked)
		f.handler.auditLog.maintain()
		content, err := os.ReadFile(f.file.AuditLogFile)
		requireNoError(t, err)
		expected := `"outcome":"audit_log_unavailable","corrects":"` + f.handler.auditLog.runID + `-3"}` + "\n"
		if !strings.HasSuffix(string(content), expected) {
			t.Errorf("the audit log is %s, expected it to end with %s", content, expected)
		}
	})
}
