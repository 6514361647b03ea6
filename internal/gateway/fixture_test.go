package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/gateway/audit"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/jsonpatch"
)

const (
	testToken  = "0123456789abcdef0123"
	otherToken = "abcdef0123456789abcd"
)

// memoryStore is a recordStore whose operations first call intercept, if it is set.
type memoryStore struct {
	groupSize int // the default if 0
	intercept func(ctx context.Context, key string) error
	// beforeWrite, unless nil, runs under mutex before a write compares the version.
	beforeWrite    func()
	valueReadCount atomic.Int64

	mutex   sync.Mutex
	counter uint64
	records map[string]maskstore.Record
	tags    sync.Map // of the applied updates
}

func (s *memoryStore) begin(ctx context.Context, key string) error {
	s.mutex.Lock()
	intercept := s.intercept
	s.mutex.Unlock()
	if err := maskstore.ValidateKey(key); err != nil || intercept == nil {
		return err
	}
	return intercept(ctx, key)
}

// setInterceptor sets intercept while requests are in progress.
func (s *memoryStore) setInterceptor(intercept func(ctx context.Context, key string) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intercept = intercept
}

func (s *memoryStore) Get(ctx context.Context, key string, limit *records.MemoryLimit) (maskstore.Record, error) {
	if err := s.begin(ctx, key); err != nil {
		return maskstore.Record{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record, exists := s.records[key]
	if !exists {
		return maskstore.Record{}, maskstore.ErrNotFound
	}
	if len(record.Value) > maxSmallReadBytes {
		if err := limit.RequireMemory(len(record.Value)); err != nil {
			return maskstore.Record{}, err
		}
	}
	return record, nil
}

func (s *memoryStore) ReadIfNeeded(
	ctx context.Context, key string, limit *records.MemoryLimit, needsValue func(records.Metadata) bool,
) (records.Metadata, []byte, error) {
	record, err := s.Get(ctx, key, limit)
	metadata := records.Metadata{
		Version: record.Version, Exists: !errors.Is(err, maskstore.ErrNotFound), IsIncomplete: errors.Is(err, maskstore.ErrIncomplete),
		Writer: record.Writer, ValueBytes: len(record.Value),
	}
	if err != nil && metadata.Exists && !metadata.IsIncomplete {
		return records.Metadata{}, nil, err
	}
	if !needsValue(metadata) {
		return metadata, nil, nil
	}
	s.valueReadCount.Add(1)
	return metadata, record.Value, nil
}

func (s *memoryStore) ReadVersion(ctx context.Context, key string, _ *records.MemoryLimit) (maskstore.Version, error) {
	metadata, _, err := s.ReadIfNeeded(ctx, key, nil, records.NeedsNoValue)
	return metadata.Version, err
}

// ReadHistory lists only the current version.
func (s *memoryStore) ReadHistory(ctx context.Context, request records.HistoryRequest, limit *records.MemoryLimit) (records.History, error) {
	record, err := s.Get(ctx, request.Key, limit)
	return records.History{Entries: []records.HistoryEntry{{Version: record.Version, Writer: record.Writer}}}, err
}

// ReadArchivedVersion returns the current version.
func (s *memoryStore) ReadArchivedVersion(
	ctx context.Context, key string, _ maskstore.Version, limit *records.MemoryLimit,
) (records.Record, error) {
	record, err := s.Get(ctx, key, limit)
	return records.Record{Version: record.Version, Plaintext: envelope.Plaintext{Value: record.Value}}, err
}

// Write stores a patch itself as the value, and refuses every patch with a test. It ignores the request ID.
func (s *memoryStore) Write(ctx context.Context, request records.WriteRequest) (records.Record, error) {
	if update, isUpdate := request.Change.(records.Update); isUpdate {
		return s.applyUpdate(ctx, request, update)
	}
	patch, isPatch := request.Change.(records.Patch)
	for isPatch || request.Condition.Holds != nil {
		current, err := s.Get(ctx, request.Key, request.MemoryLimit)
		switch {
		case err != nil && !errors.Is(err, maskstore.ErrNotFound):
		case request.Condition.Holds != nil && !request.Condition.Holds(current.Version, err == nil):
			err = records.ErrConditionFalse
		case !isPatch:
			err = nil
		case err == nil && bytes.Contains(patch.Text, []byte(`"test"`)):
			err = maskstore.ErrConflict
		}
		if err != nil {
			return records.Record{}, err
		}
		if parsed, err := jsonpatch.Parse(patch.Text); err == nil { // for its memory
			record := records.Record{Version: current.Version, Plaintext: envelope.Plaintext{Value: current.Value}}
			document := records.NewDocument(record, request.MemoryLimit)
			document.Apply(parsed)
			if _, err := document.GetPlaintext(); err != nil {
				return records.Record{}, err
			}
		}
		if record, err := s.applyWrite(ctx, request, &current.Version); !errors.Is(err, errVersionReplaced) {
			return record, err
		}
	}
	return s.applyWrite(ctx, request, nil)
}

func (s *memoryStore) applyUpdate(ctx context.Context, request records.WriteRequest, update records.Update) (records.Record, error) {
	for {
		if err := s.begin(ctx, request.Key); err != nil {
			return records.Record{}, err
		}
		_, hasTag := s.tags.Load(request.Tag) // first, so that current has the effect of that update
		s.mutex.Lock()
		current := s.records[request.Key]
		s.mutex.Unlock()
		next, err := update.Func(records.Record{Version: current.Version, HasTag: hasTag, Plaintext: envelope.Plaintext{Value: current.Value}})
		if err != nil {
			return records.Record{}, err
		}
		request.Change = records.Put{Value: next.Value}
		if record, err := s.applyWrite(ctx, request, &current.Version); !errors.Is(err, errVersionReplaced) {
			if err == nil && request.Tag != "" {
				s.tags.Store(request.Tag, true)
			}
			return record, err
		}
	}
}

// Put is a write by another client.
func (s *memoryStore) Put(ctx context.Context, key string, value []byte) (records.Record, error) {
	return s.Write(ctx, records.WriteRequest{Key: key, Change: records.Put{Value: value}, Guard: func() error { return nil }})
}

var errVersionReplaced = errors.New("another write has replaced the version")

func (s *memoryStore) applyWrite(ctx context.Context, request records.WriteRequest, expected *maskstore.Version) (records.Record, error) {
	if err := cmp.Or(s.begin(ctx, request.Key), request.Guard()); err != nil {
		return records.Record{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.beforeWrite != nil {
		s.beforeWrite()
	}
	if expected != nil && *expected != s.records[request.Key].Version {
		return records.Record{}, errVersionReplaced
	}
	s.counter++
	version := maskstore.Version{Counter: s.counter}
	switch change := request.Change.(type) {
	case records.Put:
		s.records[request.Key] = maskstore.Record{Value: change.Value, Version: version, Writer: "gateway"}
	case records.Patch:
		s.records[request.Key] = maskstore.Record{Value: change.Text, Version: version, Writer: "gateway"}
	default:
		delete(s.records, request.Key)
	}
	return records.Record{Version: version}, nil
}

type fixture struct {
	t        *testing.T
	file     config.Gateway
	store    *memoryStore
	handler  *handler
	registry *prometheus.Registry
	log      bytes.Buffer
	// syncAuditFile, once set, replaces the fsync of the audit log.
	syncAuditFile atomic.Pointer[func() error]
}

func newFixture(t *testing.T) *fixture { return newFixtureWithHeap(t, limits.DefaultHeapBytes) }

func newFixtureWithHeap(t *testing.T, heapBytes int64) *fixture {
	directory := t.TempDir()
	secrets, err := envelope.GenerateSecrets().Encode()
	requireNoError(t, err)
	f := &fixture{t: t, store: &memoryStore{records: map[string]maskstore.Record{}}, registry: prometheus.NewRegistry()}
	f.file.SecretsFile = filepath.Join(directory, "secrets.toml")
	f.file.TokenFile = filepath.Join(directory, "token")
	f.file.AuditDirectory = filepath.Join(directory, "audit")
	requireNoError(t, os.WriteFile(f.file.SecretsFile, secrets, 0o600))
	requireNoError(t, os.WriteFile(f.file.TokenFile, []byte(testToken+" pharmacy\n"+otherToken+" ward\n"), 0o600))
	f.handler, err = openHandler(f.file, Options{
		Logger: slog.New(slog.NewTextHandler(&f.log, nil)), Timeout: time.Minute, HeapBytes: heapBytes,
		wrapAuditFile: func(file *os.File) audit.File { return auditFile{file, f} },
	}, f.store, f.registry)
	requireNoError(t, err)
	t.Cleanup(func() {
		_ = f.handler.auditLog.Close()
		for class := range limits.ClassCount {
			if reservedBytes, waiterCount := f.handler.memory.GetUsage(class); reservedBytes != 0 || waiterCount > 0 {
				t.Errorf("%v has %d reserved bytes and %d waiters after the last request", class, reservedBytes, waiterCount)
			}
		}
	})
	return f
}

// exhaustMemory reserves all that class can get, which includes all shared memory.
func (f *fixture) exhaustMemory(class limits.Class) *limits.Reservation {
	reservation := f.handler.memory.NewRequest("pharmacy").NewReservation()
	requireNoError(f.t, reservation.Reserve(f.t.Context(), limits.Amount{Class: class, Bytes: f.handler.memory.MaxBytes(class)}))
	return reservation
}

func (f *fixture) countFittingReads() int {
	return f.handler.memory.MaxBytes(limits.SmallOperation) / maxSmallReadBytes
}

func (f *fixture) getReservedBytes(class limits.Class) int {
	reservedBytes, _ := f.handler.memory.GetUsage(class)
	return reservedBytes
}

// newRequest returns a request with the valid token and a new ID. headers are name-value pairs, which may replace both.
func newRequest(method, target string, body io.Reader, headers ...string) *http.Request {
	request := httptest.NewRequest(method, target, body)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	request.Header.Add("Authorization", "Bearer "+testToken)
	if request.Header[idempotencyKeyHeader] == nil && request.Header[requestIDHeader] == nil {
		request.Header.Set(idempotencyKeyHeader, rand.Text())
	}
	return request
}

// send serves the result of newRequest.
func (f *fixture) send(method, target string, body io.Reader, headers ...string) *httptest.ResponseRecorder {
	request := newRequest(method, target, body, headers...)
	response := httptest.NewRecorder()
	f.handler.ServeHTTP(response, request)
	if cacheControl := response.Header().Get("Cache-Control"); cacheControl != "no-store" {
		f.t.Errorf("%s %s: Cache-Control is %q, expected no-store", method, target, cacheControl)
	}
	return response
}

func (f *fixture) putRecord(encodedKey, value string) *httptest.ResponseRecorder {
	f.t.Helper()
	response := f.send(http.MethodPut, recordsPrefix+encodedKey, strings.NewReader(value), allowEmptyHeader, "true")
	if response.Code != http.StatusNoContent {
		f.t.Fatalf("PUT %s: status %d, expected 204: %s", encodedKey, response.Code, response.Body)
	}
	return response
}

func requireProblem(t *testing.T, response *httptest.ResponseRecorder, expectedStatus int, expectedCode string) {
	t.Helper()
	var actual problem
	err := json.Unmarshal(response.Body.Bytes(), &actual)
	if err != nil || response.Code != expectedStatus || actual.Status != expectedStatus || actual.Code != expectedCode ||
		response.Header().Get("Content-Type") != "application/problem+json" {
		t.Fatalf("status %d, body %q; expected problem %d %s", response.Code, response.Body, expectedStatus, expectedCode)
	}
	if !bytes.Contains(openAPIDocument, []byte("- "+expectedCode+"\n")) {
		t.Errorf("openapi.yaml does not list the code %s", expectedCode)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
