package gateway

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/records/stateformat"
)

// neverWrittenStore gives an unwritten key the version that records.Store gives it.
type neverWrittenStore struct{ *memoryStore }

func (s neverWrittenStore) ReadIfNeeded(
	ctx context.Context, key string, limit *records.MemoryLimit, needsValue func(records.Metadata) bool,
) (records.Metadata, []byte, error) {
	metadata, value, err := s.memoryStore.ReadIfNeeded(ctx, key, limit, needsValue)
	metadata.Version = cmp.Or(metadata.Version, records.NeverWritten)
	return metadata, value, err
}

// s2ops-8: the fixture's Patient has no list types, as after a blind write of release 0.6.0.
func TestListingOfAnErasedChartIsIncomplete(t *testing.T) {
	f := newFHIRFixture(t)
	f.handler.store = neverWrittenStore{f.store}
	if listing := f.send(http.MethodGet, chartsPrefix+"7", nil); !strings.Contains(listing.Body.String(), `"complete":true`) {
		t.Errorf("before the erasure, the listing is %d %s, expected no gap", listing.Code, listing.Body)
	}
	erasures := erasurelist.Erasures{Patients: map[string]erasurelist.Erasure{"7": {StartedAt: 1, FinishedAt: 2}}}
	value, err := stateformat.EncodeValue(erasures.ConvertToStored())
	requireNoError(t, err)
	_, err = f.store.Put(t.Context(), records.ErasuresKey, value)
	requireNoError(t, err)
	search := f.sendFHIR(http.MethodGet, "AllergyIntolerance?patient=7", "")
	requireOutcome(t, search, problemIncompleteList.Status, problemIncompleteList.Code)

	listing := f.send(http.MethodGet, chartsPrefix+"7", nil)
	if !strings.Contains(listing.Body.String(), `"complete":false`) {
		t.Errorf("the listing is %d %s, expected gaps", listing.Code, listing.Body)
	}
}
