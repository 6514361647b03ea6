package gateway

import (
	"net/http"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/erasurelist"
	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/stateformat"
)

// s2ops-8: the fixture's Patient has no list types, as after a blind write of release 0.6.0.
func TestListingOfAnErasedChartIsIncomplete(t *testing.T) {
	knownbug.ExpectFailure(t, "s2ops-8", `the listing is 200 \{"complete":true`, func(t *testing.T) {
		f := newFHIRFixture(t)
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
	})
}
