package gateway

import (
	"net/http"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/records"
)

// Without an ID, a repeated write could erase a later one, or get 412 although it took effect.
func TestWriteWithoutARequestIDIsRefused(t *testing.T) {
	f := newFixture(t)
	eTag := f.putRecord("key", "[]").Header().Get("ETag")
	for _, method := range []string{http.MethodPut, http.MethodPatch, http.MethodDelete} {
		for _, condition := range [][]string{nil, {"If-Match", eTag}} {
			response := f.send(method, conditionalPath, strings.NewReader("[]"), append(condition, requestIDHeader, "")...)
			requireProblem(t, response, http.StatusPreconditionRequired, "request_id_required")
			if !strings.Contains(response.Body.String(), "Idempotency-Key: ") {
				t.Errorf("the response is %s, expected it to show the header", response.Body)
			}
		}
	}
	if actual := f.send(http.MethodGet, conditionalPath, nil, requestIDHeader, "").Header().Get("ETag"); actual != eTag {
		t.Errorf("a read without an ID has the ETag %q, expected the unchanged %s", actual, eTag)
	}
}

func TestBothHeadersNameOneRequestID(t *testing.T) {
	for _, test := range []struct{ idempotencyKey, requestID, expectedID, expectedOutcome string }{
		{"a", "", "a", "ok"},
		{"", "a", "a", "ok"},
		{`"a"`, "a", "a", "ok"},
		{"a", "b", "", "invalid_request"},
		{`""`, "", "", "request_id_required"},
	} {
		id, refusal := parseRequestID(http.Header{idempotencyKeyHeader: {test.idempotencyKey}, requestIDHeader: {test.requestID}})
		if id != test.expectedID || getOutcome(refusal) != test.expectedOutcome {
			t.Errorf("%+v: the ID is %q and the outcome %s", test, id, getOutcome(refusal))
		}
	}
}

func TestReservedKeyIsReadOnly(t *testing.T) {
	f := newFixture(t)
	const path = recordsPrefix + records.ReservedKeyPrefix + "north/state"
	requireProblem(t, f.send(http.MethodDelete, path, nil), http.StatusBadRequest, "invalid_key")
	requireProblem(t, f.send(http.MethodGet, path, nil), http.StatusNotFound, "not_found")
}
