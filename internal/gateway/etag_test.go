package gateway

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/records"
)

// markedStore reads every record as incomplete, also an absent one.
type markedStore struct{ *memoryStore }

func (s markedStore) ReadIfNeeded(
	ctx context.Context, key string, limit *records.MemoryLimit, needsValue func(records.Metadata) bool,
) (records.Metadata, []byte, error) {
	metadata, value, err := s.memoryStore.ReadIfNeeded(ctx, key, limit, needsValue)
	metadata.IsIncomplete = true
	return metadata, value, err
}

// 0.6 fhir-6, 0.6 promises-10
func TestDeletedIncompleteListHasTheETagOfItsAbsence(t *testing.T) {
	f := newFHIRFixture(t)
	f.handler.store = markedStore{f.store}
	search := f.sendFHIR(http.MethodGet, "AllergyIntolerance?patient=7", "", allowIncompleteHeader, "true")
	requireFHIRBody(t, search, http.StatusOK, "incomplete_list")

	read := f.send(http.MethodGet, recordsPrefix+allergies7, nil, allowIncompleteHeader, "true")
	eTag := read.Header().Get("ETag")
	if read.Code != http.StatusOK || read.Header().Get(incompleteHeader) != "true" {
		t.Fatalf("the read got %d with %v, expected an incomplete list", read.Code, read.Header())
	}
	batch := f.send(http.MethodPost, batchReadPath, strings.NewReader(`{"keys":["`+allergies7+`"]}`), allowIncompleteHeader, "true")
	if !strings.Contains(batch.Body.String(), `"version":`+eTag) {
		t.Errorf("the batch is %s, expected the version %s", batch.Body, eTag)
	}
	if code := f.send(http.MethodGet, recordsPrefix+allergies7, nil, allowIncompleteHeader, "true", "If-Match", eTag).Code; code != 200 {
		t.Errorf("the read with If-Match: %s got %d, expected 200", eTag, code)
	}
	if code := f.send(http.MethodPut, recordsPrefix+allergies7, strings.NewReader("{}"), "If-Match", eTag).Code; code != 204 {
		t.Errorf("the write with If-Match: %s got %d, expected 204", eTag, code)
	}
}

func TestReplacedETagNamesNoVersion(t *testing.T) {
	if _, err := ParseETag(replacedETag); err == nil || !strings.Contains(err.Error(), "read it again") {
		t.Errorf("the error is %v, expected the advice to read the record", err)
	}
}

// 0.6 promises-9, 0.6 reports-13
func TestWatchFromAReplacedWriteReturnsTheRecord(t *testing.T) {
	f := newFixture(t)
	f.putRecord("key", "value")
	for _, eTag := range []string{replacedETag, weakPrefix + replacedETag} {
		if response := f.send(http.MethodGet, watchPrefix+"key", nil, "If-None-Match", eTag); response.Body.String() != "value" {
			t.Errorf("the watch from %s got %d %s, expected the value", eTag, response.Code, response.Body)
		}
	}
}
