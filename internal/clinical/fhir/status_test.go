package fhir

import (
	"testing"

	"pickett.example/maskstore/internal/util/rawjson"
)

func TestOnlyEndedStatusesCanBeExcluded(t *testing.T) {
	for _, text := range []string{"stopped", "MedicationRequest=", "MedicationRequest=active", "MedicationOrder=stopped", "Patient=inactive"} {
		if _, err := ParseExcludedStatuses([]string{text}); err == nil {
			t.Errorf("%q was accepted, expected an error", text)
		}
	}
}

func TestExclusionUsesOnlyTheResourcesOwnStandardStatus(t *testing.T) {
	excluded, err := ParseExcludedStatuses([]string{"Condition=Resolved, refuted"})
	if err != nil {
		t.Fatal(err)
	}
	const system = `"system":"http://terminology.hl7.org/CodeSystem/condition-`
	for text, expected := range map[string]bool{
		`{"clinicalStatus":{"coding":[{` + system + `clinical","code":"resolved"}]}}`:      true,
		`{"verificationStatus":{"coding":[{` + system + `ver-status","code":"refuted"}]}}`: true,
		`{"clinicalStatus":{"coding":[{` + system + `clinical","code":"active"}]}}`:        false,
		`{"clinicalStatus":{"coding":[{"system":"urn:local","code":"resolved"}]}}`:         false,
		`{"contained":[{"status":"resolved"}]}`:                                            false,
	} {
		if actual := excluded.excludesResource("Condition", rawjson.SplitObject([]byte(text))); actual != expected {
			t.Errorf("excludesResource(%s) = %t, expected %t", text, actual, expected)
		}
	}
}
