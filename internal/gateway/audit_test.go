package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/gateway/audit"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// auditFile applies the syncAuditFile of a fixture.
type auditFile struct {
	*os.File
	fixture *fixture
}

func (f auditFile) Sync() error {
	if syncFile := f.fixture.syncAuditFile.Load(); syncFile != nil {
		return (*syncFile)()
	}
	return f.File.Sync()
}

func (f *fixture) replaceAuditSync(syncFile func() error) { f.syncAuditFile.Store(&syncFile) }

// breakAuditLog makes appends fail until the returned function is called.
func (f *fixture) breakAuditLog() (restore func()) {
	f.replaceAuditSync(func() error { return syscall.EIO })
	return func() { f.syncAuditFile.Store(nil) }
}

// blockAuditLog makes appends wait until the returned function is called.
func (f *fixture) blockAuditLog() (unblock func()) {
	unblocked := make(chan struct{})
	f.replaceAuditSync(func() error {
		<-unblocked
		return nil
	})
	return func() {
		close(unblocked)
		synctest.Wait()
	}
}

// readAuditLog returns the client, operation, record, version and outcome of each line.
func (f *fixture) readAuditLog() []string {
	t := f.t
	content := clustertest.ReadAuditLog(t, f.file.AuditDirectory)
	var summaries []string
	for line := range strings.Lines(string(content)) {
		var entry audit.Entry
		requireNoError(t, json.Unmarshal([]byte(line), &entry))
		if entry.Time.IsZero() || entry.Format != 1 {
			t.Errorf("entry %s lacks a time or a format", line)
		}
		summaries = append(summaries, fmt.Sprint(entry.Client, ",", entry.Operation, ",", entry.Record, ",", entry.Version, ",", entry.Outcome))
	}
	return summaries
}

func TestAuditLogRecordsEachOperation(t *testing.T) {
	f := newFixture(t)
	f.putRecord("key", "value")
	f.send(http.MethodGet, recordsPrefix+"key", nil)
	f.send(http.MethodDelete, recordsPrefix+"key", nil)
	f.readBatch([]string{"key"})
	f.send(http.MethodGet, recordsPrefix+"key", nil, "Authorization", "")

	record := f.handler.getRecordID("key").String()
	first, second := maskstore.Version{Counter: 1}.String(), maskstore.Version{Counter: 2}.String()
	expected := []string{
		"pharmacy,put," + record + ",,started",
		"pharmacy,put," + record + "," + first + ",ok",
		"pharmacy,get," + record + "," + first + ",ok",
		"pharmacy,delete," + record + ",,started",
		"pharmacy,delete," + record + "," + second + ",ok",
		"pharmacy,get," + record + ",,not_found",
	}
	if actual := f.readAuditLog(); !slices.Equal(actual, expected) {
		t.Errorf("the audit log is\n%q, expected\n%q", actual, expected)
	}
}

func TestNothingIsDisclosedOrWrittenWithoutAnAuditEntry(t *testing.T) {
	f := newFixture(t)
	f.putRecord("key", "value")
	restore := f.breakAuditLog()
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
		requireProblem(t, f.send(method, recordsPrefix+"key", strings.NewReader("new")), 503, "audit_log_unavailable")
		requireProblem(t, f.send(method, recordsPrefix+"absent", strings.NewReader("new")), 503, "audit_log_unavailable")
	}
	if result := f.readBatch([]string{"key"})[0]; result.Code != "audit_log_unavailable" || result.Value != nil {
		t.Errorf("the batch result is %+v, expected a refusal", result)
	}
	if f.handler.auditLog.CheckHealth(t.Context()) == nil {
		t.Error("the gateway is ready although its audit log fails")
	}
	restore()
	requireNoError(t, f.handler.auditLog.CheckHealth(t.Context()))
	if body := f.send(http.MethodGet, recordsPrefix+"key", nil).Body.String(); body != "value" {
		t.Errorf("after recovery the body is %q, expected the unchanged value", body)
	}
}

func TestCompletedWriteIsAcknowledgedIfOnlyItsOutcomeEntryFails(t *testing.T) {
	f := newFixture(t)
	f.store.intercept = func(context.Context, string) error {
		t.Cleanup(f.breakAuditLog())
		return nil
	}
	f.putRecord("key", "value")
	if entries := f.readAuditLog(); len(entries) != 1 || !strings.HasSuffix(entries[0], ",started") {
		t.Errorf("the audit log is %q, expected only the started entry", entries)
	}
}

// A rotation that an operator has set up for audit_log_file must not touch the entries.
func TestRegularAuditLogFileSelectsADirectoryBesideIt(t *testing.T) {
	file := config.Gateway{AuditLogFile: filepath.Join(t.TempDir(), "audit.log")}
	requireNoError(t, os.WriteFile(file.AuditLogFile, []byte("{}\n"), 0o600))
	var diagnostics bytes.Buffer
	log, err := openAuditLog(file, Options{Logger: slog.New(slog.NewTextHandler(&diagnostics, nil)), Timeout: time.Minute})
	requireNoError(t, err)
	requireNoError(t, errors.Join(log.Append(t.Context(), audit.Entry{Client: "pharmacy"}), os.Truncate(file.AuditLogFile, 0), log.Close()))
	if content := clustertest.ReadAuditLog(t, file.AuditLogFile+".d"); !bytes.Contains(content, []byte("pharmacy")) {
		t.Errorf("the directory has %q, expected the entry", content)
	}
	if !strings.Contains(diagnostics.String(), "audit.log.d") {
		t.Errorf("the diagnostic log is %q, expected a warning that names the directory", &diagnostics)
	}
}
