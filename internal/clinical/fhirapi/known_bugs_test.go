package fhirapi

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/testutil/knownbug"
)

// checkTargetInAnotherChart follows the reference in member of a newborn's Observation to a resource of the mother's chart.
func checkTargetInAnotherChart(t *testing.T, member, target string) {
	observations := newRecord(formatEntry("north", "Observation/weight", `"`+member+`":{"reference":"`+target+`"}`))
	targetLists := map[string]Record{"7": newRecord(), "mother": newRecord(formatEntry("north", target, `"language":"en"`))}
	reference := collectStrings(runSearch(t, observations, "Observation?patient=7"), "entry.resource."+member+".reference")[0]
	request, err := ParseRequest("GET", reference, "")
	if err != nil {
		return // The reference is not the API's.
	}
	if _, err := readReference(t, targetLists[request.Target.List.PatientID], reference); errors.Is(err, ErrNotFound) {
		t.Errorf("the target of %s reads as absent", reference)
	}
}

// 0.6 fhir-7
func TestReferenceToAnotherTypeInAnotherChartIsNotAbsent(t *testing.T) {
	checkTargetInAnotherChart(t, "encounter", "Encounter/delivery")
}

func TestReferenceToAClinicalResourceInAnotherChartIsNotAbsent(t *testing.T) {
	knownbug.ExpectFailure(t, "0.6 fhir-7", "reads as absent", func(t *testing.T) {
		checkTargetInAnotherChart(t, "focus", "Condition/diabetes")
	})
}
