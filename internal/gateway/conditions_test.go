package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

const conditionalPath = recordsPrefix + "key"

var firstETag = formatETag(maskstore.Version{Counter: 1})

// requireConditionalStatus sends one request for a record that has firstETag or is absent, and checks its effects.
func requireConditionalStatus(t *testing.T, method string, exists bool, headers []string, expectedStatus int) {
	t.Helper()
	f := newFixture(t)
	if exists {
		f.putRecord("key", "old")
	}
	previousCounter := f.store.counter
	response := f.send(method, conditionalPath, strings.NewReader("new"), headers...)
	if isWritten := f.store.counter != previousCounter; response.Code != expectedStatus || isWritten != (expectedStatus == http.StatusNoContent) {
		t.Errorf("%s with %q, exists %t: status %d and isWritten %t, expected status %d", method, headers, exists, response.Code, isWritten, expectedStatus)
	}
	if response.Code == http.StatusNotModified && (response.Header().Get("ETag") != firstETag || response.Body.Len() > 0) {
		t.Errorf("304 has the headers %v and the body %q, expected an ETag and no body", response.Header(), response.Body)
	}
}

func TestPreconditionsFollowRFC9110(t *testing.T) {
	const match, noneMatch = "If-Match", "If-None-Match"
	for _, test := range []struct {
		headers                                    []string
		readStatus, writeStatus, absentWriteStatus int
	}{
		{[]string{match, firstETag}, 200, 204, 412},
		{[]string{match, `"other"`}, 412, 412, 412},
		{[]string{match, "*"}, 200, 204, 412},
		{[]string{match, `"*"`}, 412, 412, 412},
		{[]string{match, `""`}, 412, 412, 412},
		{[]string{match, "W/" + firstETag}, 412, 412, 412},
		{[]string{match, formatETag(maskstore.Version{})}, 412, 412, 412},
		{[]string{match, ", \"a,b\xff\" ,,\t" + firstETag + ","}, 200, 204, 412},
		{[]string{match, `"other"`, match, firstETag}, 200, 204, 412},
		{[]string{match, firstETag, "If-Unmodified-Since", "Thu, 01 Jan 1970 00:00:00 GMT"}, 200, 204, 412},
		{[]string{noneMatch, "*"}, 304, 412, 204},
		{[]string{noneMatch, firstETag}, 304, 412, 204},
		{[]string{noneMatch, `"other", W/` + firstETag}, 304, 412, 204},
		{[]string{noneMatch, `"other"`}, 200, 204, 204},
		{[]string{match, `"other"`, noneMatch, firstETag}, 412, 412, 412},
		{[]string{match, firstETag, noneMatch, firstETag}, 304, 412, 412},
		{[]string{match, "*", noneMatch, `"other"`}, 200, 204, 412},
	} {
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			requireConditionalStatus(t, method, true, test.headers, test.readStatus)
			requireConditionalStatus(t, method, false, test.headers, http.StatusNotFound)
		}
		for _, method := range []string{http.MethodPut, http.MethodDelete} {
			requireConditionalStatus(t, method, true, test.headers, test.writeStatus)
			requireConditionalStatus(t, method, false, test.headers, test.absentWriteStatus)
		}
	}
}

func TestMalformedConditionIsNeverABlindWrite(t *testing.T) {
	f := newFixture(t)
	for _, list := range []string{"", " , ", "null", strings.Trim(firstETag, `"`), `"open`, `"a" "b"`, `"a""b"`, `"a b"`, `w/"a"`, `*, "a"`, `*,*`, firstETag + ", b"} {
		for _, name := range []string{"If-Match", "If-None-Match"} {
			for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
				requireProblem(t, f.send(method, conditionalPath, strings.NewReader("new"), name, list), 400, "invalid_request")
			}
		}
	}
	if f.store.counter != 0 {
		t.Errorf("the store has %d writes, expected 0", f.store.counter)
	}
}

func TestConditionIsEvaluatedAgainAfterAConcurrentWrite(t *testing.T) {
	for list, expectedValue := range map[string]string{"*": "new", firstETag: "concurrent"} {
		f, operationCount := newFixture(t), 0
		f.putRecord("key", "old")
		f.store.intercept = func(ctx context.Context, key string) (err error) {
			if operationCount++; operationCount == 2 { // between the read and the write
				_, err = f.store.Put(ctx, key, []byte("concurrent"))
			}
			return err
		}
		status := f.send(http.MethodPut, conditionalPath, strings.NewReader("new"), "If-Match", list).Code
		if value := string(f.store.records["key"].Value); value != expectedValue || (status == http.StatusNoContent) != (value == "new") {
			t.Errorf("If-Match %s: status %d and the value %q, expected the value %q", list, status, value, expectedValue)
		}
	}
}

func TestFalseConditionsAreAuditedAndCounted(t *testing.T) {
	f := newFixture(t)
	f.putRecord("key", "old")
	f.send(http.MethodGet, conditionalPath, nil, "If-None-Match", "*")
	requireProblem(t, f.send(http.MethodDelete, conditionalPath, nil, "If-Match", `"other"`), 412, "precondition_failed")
	content := clustertest.ReadAuditLog(t, f.file.AuditDirectory)
	families, err := f.registry.Gather()
	requireNoError(t, err)
	for _, outcome := range []string{`"not_modified"`, `"precondition_failed"`} {
		if !strings.Contains(string(content), outcome) || !strings.Contains(fmt.Sprint(families), outcome) {
			t.Errorf("the audit log or the metrics lack the outcome %s", outcome)
		}
	}
	if count := strings.Count(string(content), `"conditional":true`); count != 3 {
		t.Errorf("%d entries are marked as conditional, expected 3", count)
	}
}

func TestETagWithoutDigestInIfNoneMatchRefusesOnlyWrites(t *testing.T) {
	f := newFixture(t)
	f.store.records["key"] = maskstore.Record{Version: maskstore.Version{Counter: 1, Sequence: 2, Digest: [32]byte{3}}}
	const eTag = `"1-0-0000000000000000-2"`
	requireProblem(t, f.send(http.MethodPut, conditionalPath, strings.NewReader("new"), "If-None-Match", eTag), 412, "precondition_failed")
	if status := f.send(http.MethodGet, conditionalPath, nil, "If-None-Match", eTag).Code; status != http.StatusOK {
		t.Errorf("GET has status %d, expected 200", status)
	}
}
