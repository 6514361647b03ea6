package fhirapi

import (
	"strings"
	"testing"
)

// 0.6 user-16
func TestSearchByCodeIsIncompleteBesideAReferencedDrug(t *testing.T) {
	record := newRecord(
		formatPrescription("north", "1", "Medication/w"),
		formatEntry("north", "Medication/w", `"code":{"coding":[{"code":"855332"}]}`),
	)
	for query, isComplete := range map[string]bool{
		"code=855332": false, "code:not=855332": false, "code=855332&status=stopped": true, "status=active": true,
	} {
		bundle := string(runSearch(t, record, "MedicationRequest?patient=7&"+query))
		if strings.Contains(bundle, `"total"`) != isComplete || strings.Contains(bundle, "OperationOutcome") == isComplete {
			t.Errorf("%s gives %s; expected a total and no OperationOutcome: %t", query, bundle, isComplete)
		}
	}
}
