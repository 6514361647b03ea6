package gateway

import (
	"net/http"
	"testing"

	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/records/stateformat"
)

// s2ops-8: the Patient has no list types, as after a blind write of release 0.6.0.
func TestAbsentListOfAnErasedChartIsNoAnswer(t *testing.T) {
	const search = "AllergyIntolerance?patient=7"
	f := newFHIRFixture(t)
	putList := func(value []byte) {
		_, err := f.store.Put(t.Context(), records.ErasuresKey, value)
		requireNoError(t, err)
	}
	putErasure := func(patientID string) {
		erasures := erasurelist.Erasures{Patients: map[string]erasurelist.Erasure{patientID: {StartedAt: 1, FinishedAt: 2}}}
		value, err := stateformat.EncodeValue(erasures.ConvertToStored())
		requireNoError(t, err)
		putList(value)
	}
	putErasure("8")
	requireFHIRBody(t, f.sendFHIR(http.MethodGet, search, ""), http.StatusOK, `"total":0`)
	putList([]byte("damaged"))
	requireOutcome(t, f.sendFHIR(http.MethodGet, search, ""), problemUnavailable.Status, problemUnavailable.Code)
	putErasure("7")
	for range 2 {
		requireOutcome(t, f.sendFHIR(http.MethodGet, search, ""), problemIncompleteList.Status, problemIncompleteList.Code)
	}
	f.putRecord(allergies7, `{"resourceType":"Bundle"}`)
	requireFHIRBody(t, f.sendFHIR(http.MethodGet, search, ""), http.StatusOK, `"total":0`)
}
