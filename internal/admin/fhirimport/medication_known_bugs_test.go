package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/knownbug"
)

// checkOrdersUnlessMarked accepts a list that has the incomplete mark in place of the expected orders.
func (c *testCluster) checkOrdersUnlessMarked(expected ...string) {
	c.t.Helper()
	record, err := c.Records.Read(c.t.Context(), requestKey)
	requireNoError(c.t, err)
	if !record.IsIncomplete() {
		c.checkOrders(false, expected...)
	}
}

func TestKnownBugNewDoseGetsTheStrengthBeforeAWithheldMedication(t *testing.T) {
	knownbug.ExpectFailure(t, "s1fhir-1", `the orders are \["5 of 5mg"\] and the mark is false`, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatMedication("m", "5mg"), formatDosedRequest("r", "1", "m")))
		label := `"meta":{"security":[{"system":"http://terminology.hl7.org/CodeSystem/v3-ObservationValue","code":"REDACTED"}]},`
		redacted := strings.Replace(formatMedication("m", "1mg"), `"code"`, label+`"code"`, 1)
		c.checkError(c.newImport("north", redacted, formatDosedRequest("r", "5", "m")), nil)
		c.checkOrdersUnlessMarked("1 of 5mg")
	})
}

func TestKnownBugEditedDoseFollowsAReturningMedication(t *testing.T) {
	knownbug.ExpectFailure(t, "s1fhir-3", `the orders are \["4 of 5mg"\] and the mark is false`, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")))
		c.editRequestList(0, "4")
		c.checkError(c.newMedicationDeletion(), nil)
		c.checkError(c.newImport("north", formatMedication("m", "5mg"), formatDosedRequest("r", "5", "m")), nil)
		c.checkOrdersUnlessMarked("4 of 1mg")
	})
}

func TestKnownBugKeptMedicationGetsANewDose(t *testing.T) {
	knownbug.ExpectFailure(t, "s1fhir-4", `the orders are \["5 of 5mg tablet"\] and the mark is false`, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatMedication("m", "5mg"), formatDosedRequest("r", "1", "m")))
		c.editRequestList(1, "5mg tablet")
		_, conflicts, err := c.runImport(t.Context(), c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")))
		requireNoError(t, err)
		c.checkError(c.newImport("north").resolveConflicts(merge.KeepStored, conflicts...), nil)
		c.checkOrdersUnlessMarked("5 of 1mg")
	})
}

// The added entry stands for one that the FHIR API of release 0.6.0 has created.
func TestKnownBugClientsPrescriptionFollowsItsMedication(t *testing.T) {
	knownbug.ExpectFailure(t, "s1fhir-9", `the orders are \["4 of 5mg" "1 of 5mg"\] and the mark is false`, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatMedication("m", "1mg"), formatDosedRequest("r", "5", "m")))
		entry := `{"fullUrl":"https://gateway.maskstore.invalid/fhir/MedicationRequest/s","resource":` + formatDosedRequest("s", "4", "m") + `},`
		c.Memory.EditValue(requestKey, false, func(value []byte) []byte {
			return []byte(strings.Replace(string(value), `"entry":[`, `"entry":[`+entry, 1))
		})
		c.checkError(c.newImport("north", formatMedication("m", "5mg"), formatDosedRequest("r", "1", "m")), nil)
		c.checkOrdersUnlessMarked("4 of 1mg", "1 of 5mg")
	})
}
