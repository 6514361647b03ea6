package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/limits"
)

func TestKeysAreDecodedOnceAndNotNormalized(t *testing.T) {
	f := newFixture(t)
	for encodedKey, expectedKey := range map[string]string{
		"a/b": "a/b", "a%2Fc": "a/c", "a//b": "a//b", "a/../b": "a/../b", "./a": "./a", "%2E%2E": "..", "a/": "a/", "/a": "/a",
		"https://a": "https://a", "https:%2Fa": "https:/a",
		"100%25": "100%", "a%252Fb": "a%2Fb", "a+b%20c": "a+b c", "%3F%23": "?#", "M%C3%BCller": "Müller", "a%0Ab%00": "a\nb\x00",
	} {
		written := f.putRecord(encodedKey, encodedKey)
		if actual := string(f.store.records[expectedKey].Value); actual != encodedKey {
			t.Errorf("after PUT %s, key %q has the value %q", encodedKey, expectedKey, actual)
		}
		read := f.send(http.MethodGet, recordsPrefix+encodedKey, nil)
		if eTag := read.Header().Get("ETag"); read.Body.String() != encodedKey || eTag == "" || eTag != written.Header().Get("ETag") {
			t.Errorf("GET %s: body %q, ETag %s; expected the PUT's body and ETag %s", encodedKey, read.Body, eTag, written.Header().Get("ETag"))
		}
	}
}

func TestRefusedRequestsWriteNothing(t *testing.T) {
	const path = recordsPrefix + "key"
	oversized := make([]byte, maskstore.MaxValueBytes+1)
	for _, test := range []struct {
		name, method, target string
		body                 io.Reader
		headers              []string
		expectedStatus       int
		expectedCode         string
	}{
		{"no token", "PUT", path, nil, []string{"Authorization", ""}, 401, "unauthorized"},
		{"empty token", "PUT", path, nil, []string{"Authorization", "Bearer "}, 401, "unauthorized"},
		{"token prefix", "PUT", path, nil, []string{"Authorization", "Bearer " + testToken[:16]}, 401, "unauthorized"},
		{"other scheme", "PUT", path, nil, []string{"Authorization", "Basic " + testToken}, 401, "unauthorized"},
		{"If-Unmodified-Since", "DELETE", path, nil, []string{"If-Unmodified-Since", "Fri, 01 Jan 2027 00:00:00 GMT"}, 501, "conditional_write_unsupported"},
		{"PATCH with If-Unmodified-Since", "PATCH", path, strings.NewReader("[]"), []string{"Content-Type", patchMediaType, "If-Unmodified-Since", "Fri, 01 Jan 2027 00:00:00 GMT"}, 501, "conditional_write_unsupported"},
		{"no body", "PUT", path, nil, nil, 400, "empty_value"},
		{"empty chunked body", "PUT", path, io.MultiReader(), []string{allowEmptyHeader, "false"}, 400, "empty_value"},
		{"truncated large body", "PUT", path, io.MultiReader(bytes.NewReader(oversized[:1<<20]), iotest.ErrReader(io.ErrUnexpectedEOF)), nil, 400, "invalid_request"},
		{"second encoding", "PUT", path, nil, []string{"Content-Encoding", "identity", "Content-Encoding", "gzip"}, 415, "unsupported_encoding"},
		{"compressed batch", "POST", batchReadPath, nil, []string{"Content-Encoding", "identity, br"}, 415, "unsupported_encoding"},
		{"partial body", "PUT", path, nil, []string{"Content-Range", "bytes 0-1/9"}, 400, "invalid_request"},
		{"compressed body", "PUT", path, nil, []string{"Content-Encoding", "gzip"}, 415, "unsupported_encoding"},
		{"truncated body", "PUT", path, iotest.ErrReader(io.ErrUnexpectedEOF), nil, 400, "invalid_request"},
		{"oversized body", "PUT", path, bytes.NewReader(oversized), nil, 413, "value_too_large"},
		{"oversized chunked body", "PUT", path, io.MultiReader(bytes.NewReader(oversized)), nil, 413, "value_too_large"},
		{"query string", "PUT", path + "?a", nil, nil, 400, "invalid_request"},
		{"empty key", "PUT", recordsPrefix, nil, nil, 400, "invalid_key"},
		{"long key", "PUT", recordsPrefix + strings.Repeat("k", 513), nil, nil, 400, "invalid_key"},
		{"invalid UTF-8", "GET", recordsPrefix + "%FF", nil, nil, 400, "invalid_key"},
		{"merged slashes", "GET", recordsPrefix + "https:/north.example/mrn", nil, nil, 400, "invalid_key"},
		{"wrong path is not 404", "GET", "/v1/record/key", nil, nil, 400, "unknown_route"},
		{"POST to a record", "POST", path, nil, nil, 405, "method_not_allowed"},
		{"GET of a batch", "GET", batchReadPath, nil, nil, 405, "method_not_allowed"},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			requireProblem(t, f.send(test.method, test.target, test.body, test.headers...), test.expectedStatus, test.expectedCode)
			if f.store.counter != 0 {
				t.Errorf("the store has %d writes, expected 0", f.store.counter)
			}
		})
	}
}

func TestClientErrorsKeepTheirMeaning(t *testing.T) {
	for _, test := range []struct {
		err            error
		expectedStatus int
		expectedCode   string
	}{
		{maskstore.ErrNotFound, 404, "not_found"},
		{maskstore.ErrUnavailable, 503, "unavailable"},
		{maskstore.ErrOutcomeUnknown, 504, "outcome_unknown"},
		{maskstore.ErrUndecryptable, 500, "internal_error"},
		{errors.New("unexpected"), 500, "internal_error"},
	} {
		f := newFixture(t)
		f.store.intercept = func(_ context.Context, key string) error { return fmt.Errorf("%s: %w", key, test.err) }
		for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
			requireProblem(t, f.send(method, recordsPrefix+"Patient/1042", strings.NewReader("new")), test.expectedStatus, test.expectedCode)
		}
		families, err := f.registry.Gather()
		requireNoError(t, err)
		if diagnostics := fmt.Sprint(families) + f.log.String(); strings.Contains(diagnostics, "Patient") {
			t.Errorf("the key is in the log or the metrics: %s", diagnostics)
		}
	}
}

func TestOverloadIsRefusedAndOperationsTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.store.intercept = func(ctx context.Context, _ string) error {
			<-ctx.Done()
			return maskstore.ErrUnavailable
		}
		var sending sync.WaitGroup
		for range f.countFittingReads() {
			sending.Go(func() {
				if response := f.send(http.MethodGet, recordsPrefix+"key", nil); !strings.Contains(response.Body.String(), `"unavailable"`) {
					t.Errorf("an admitted request got %s, expected the code unavailable", response.Body)
				}
			})
		}
		synctest.Wait()
		requireProblem(t, f.send(http.MethodGet, recordsPrefix+"key", nil), 503, "unavailable") // It replaces a stalled one.
		sending.Wait()
		f.store.intercept = nil
		exhausted := f.exhaustMemory(limits.SmallOperation)
		requireProblem(t, f.send(http.MethodGet, recordsPrefix+"key", nil), 503, "overloaded")
		exhausted.Release()
		requireProblem(t, f.send(http.MethodGet, recordsPrefix+"key", nil), 404, "not_found")
	})
}
