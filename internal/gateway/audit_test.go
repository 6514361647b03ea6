package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore"
)

// readAuditLog returns the client, operation, record, version and outcome of each line.
func readAuditLog(t *testing.T, path string) []string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	var summaries []string
	for line := range strings.Lines(string(content)) {
		var entry auditEntry
		requireNoError(t, json.Unmarshal([]byte(line), &entry))
		if entry.Time.IsZero() || entry.Format != auditFormatVersion {
			t.Errorf("entry %s lacks a time or a format", line)
		}
		summaries = append(summaries, fmt.Sprint(entry.Client, ",", entry.Operation, ",", entry.Record, ",", entry.Version, ",", entry.Outcome))
	}
	return summaries
}

// breakAuditLog makes appends fail until the returned function is called.
func (f *fixture) breakAuditLog() (restore func()) {
	readOnly, err := os.Open(f.file.AuditLogFile)
	requireNoError(f.t, err)
	writable := f.handler.auditLog.file.file
	f.handler.auditLog.file.file = readOnly
	return func() {
		f.handler.auditLog.file.file = writable
		requireNoError(f.t, readOnly.Close())
	}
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
	if actual := readAuditLog(t, f.file.AuditLogFile); !slices.Equal(actual, expected) {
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
	if f.handler.auditLog.checkHealth() == nil {
		t.Error("the gateway is ready although its audit log fails")
	}
	restore()
	requireNoError(t, f.handler.auditLog.checkHealth())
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
	if entries := readAuditLog(t, f.file.AuditLogFile); len(entries) != 1 || !strings.HasSuffix(entries[0], ",started") {
		t.Errorf("the audit log is %q, expected only the started entry", entries)
	}
}

func TestAuditLogStartsANewLineAfterATornEntry(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, os.WriteFile(f.file.AuditLogFile, []byte(`{"format":1,"ti`), 0o600))
	reopened, err := openAuditLog(f.file.AuditLogFile, f.handler.logger, time.Minute)
	requireNoError(t, err)
	requireNoError(t, reopened.append(auditEntry{Outcome: outcomeOK}))
	requireNoError(t, reopened.close())
	content, err := os.ReadFile(f.file.AuditLogFile)
	requireNoError(t, err)
	if _, lastLine, _ := strings.Cut(string(content), "\n"); !json.Valid([]byte(lastLine)) {
		t.Errorf("the log is %q, expected a whole entry on its second line", content)
	}
}
