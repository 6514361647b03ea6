package fhirapi

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

// The newborn's Observation belongs to an Encounter in the mother's chart.
func TestReferenceToAnotherTypeInAnotherChartIsNotAbsent(t *testing.T) {
	knownbug.ExpectFailure(t, "0.6 fhir-7", "reads as absent", func(t *testing.T) {
		observations := newRecord(formatEntry("north", "Observation/weight", `"encounter":{"reference":"Encounter/delivery"}`))
		encounters := map[string]Record{"7": newRecord(), "mother": newRecord(formatEntry("north", "Encounter/delivery", `"status":"finished"`))}
		reference := collectStrings(runSearch(t, observations, "Observation?patient=7"), "entry.resource.encounter.reference")[0]
		request, err := ParseRequest("GET", reference, "")
		if err != nil {
			return // The reference is not the API's.
		}
		if _, err := readReference(t, encounters[request.Target.List.PatientID], reference); errors.Is(err, ErrNotFound) {
			t.Errorf("the target of %s reads as absent", reference)
		}
	})
}
