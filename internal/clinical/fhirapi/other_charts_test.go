package fhirapi

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// checkTargetInAnotherChart follows the reference in member of a newborn's Observation to a resource of the mother's chart.
func checkTargetInAnotherChart(t *testing.T, member, target string) {
	observations := newRecord(formatEntry("north", "Observation/weight", `"`+member+`":{"reference":"`+target+`"}`))
	targetLists := map[string]Record{"7": newCoveredRecord(), "mother": newRecord(formatEntry("north", target, `"language":"en"`))}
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
	checkTargetInAnotherChart(t, "focus", "Condition/diabetes")
}

// newCoveredRecord returns an empty list of north that remembers the removal of the entries with removedURLs.
func newCoveredRecord(removedURLs ...string) Record {
	var marks provenance.Provenance
	marks.SetCoverage("north", provenance.Coverage{IsComplete: true})
	for _, fullURL := range removedURLs {
		marks.AddRemoval(fhir.HashIdentity(fullURL))
	}
	stored := marks.AttachTo(envelope.Plaintext{Value: newRecord().Value})
	return NewRecord(stored.Value, true, stored.Provenance)
}

func TestResourceThatItsSourceHasRemovedIsAbsent(t *testing.T) {
	fullURL := fhir.FormatFullURL("north", "Encounter/delivery")
	reference := "Encounter/" + ListName{"7", "Encounter"}.formatID("Encounter", fullURL)
	_, err := readReference(t, newCoveredRecord(fullURL), reference)
	requireError(t, err, ErrNotFound)
}
