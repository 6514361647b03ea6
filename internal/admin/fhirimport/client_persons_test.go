package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// importTwoCharts gives the charts 0 and 1 a Patient, an allergy and a prescription of one Medication.
func importTwoCharts(t *testing.T) *testCluster {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedication("m", "warfarin-1"),
		formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex"), formatRequest("r", 0, "m"),
		formatPatient(1, "C", 1960), formatAllergy("b", 1, "soy"), formatRequest("s", 1, "m")))
	return c
}

// editImportedPatient replaces pairs of texts in the Patient list of chart 0, whose entries keep their fullUrls.
func (c *testCluster) editImportedPatient(replacements ...string) {
	c.Memory.EditValue(patientKey, false, func(value []byte) []byte {
		return []byte(strings.NewReplacer(replacements...).Replace(string(value)))
	})
}

func (c *testCluster) checkText(key, text string, expected bool) {
	c.t.Helper()
	record, err := c.Records.Read(c.t.Context(), key)
	requireNoError(c.t, err)
	if strings.Contains(string(record.Value), text) != expected {
		c.t.Errorf("%s is %s; expected that it contains %s: %t", key, record.Value, text, expected)
	}
}

// s3late-3
func TestIncrementWithOnlyAMedicationComparesTheClientsPatient(t *testing.T) {
	t.Parallel()
	c := importTwoCharts(t)
	c.putPatientOfB()
	c.checkReported(c.newImport("north", formatMedication("m", "warfarin-5")))
	c.checkText(formatListKey(0, requestType), "warfarin-5", false)
	c.checkMark(formatListKey(0, requestType), true)
	c.checkText(formatListKey(1, requestType), "warfarin-5", true)
	c.checkMark(formatListKey(1, requestType), false)
}

// s3late-3
func TestRemovalComparesTheClientsPatient(t *testing.T) {
	t.Parallel()
	for name, newRemoval := range map[string]func(c *testCluster) testImport{
		"deletion": func(c *testCluster) testImport {
			next := c.newImport("north")
			c.addDeletions(&next, "a")
			return next
		},
		"omission": func(c *testCluster) testImport {
			return c.newImport("north", formatAllergy("b", 1, "soy")).markComplete()
		},
		"move": func(c *testCluster) testImport { return c.newImport("north", formatAllergy("a", 1, "latex")) },
	} {
		t.Run(name, func(t *testing.T) {
			c := importTwoCharts(t)
			c.putPatientOfB()
			next := newRemoval(c)
			conflicts := c.checkConflicts(next, identityReason)
			c.checkCodes(formatKey(0), "latex")
			c.checkMark(formatKey(0), true)

			c.checkConflicts(next.resolveConflicts(merge.ConfirmIdentity, conflicts...))
			c.checkCodes(formatKey(0))
			c.checkMark(formatKey(0), false)
		})
	}
}

// edited-patient
func TestPatientEditedIntoAnotherPersonBlocksEverySource(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"north", "south"} {
		t.Run(source, func(t *testing.T) {
			c := importTwoCharts(t)
			c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940)).sharePatientIDs())
			c.Memory.EditValue(patientKey, false, func(value []byte) []byte { // only the entry of north
				return []byte(strings.Replace(string(value), formatPatient(0, "A", 1940), formatPatient(0, "B", 1990), 1))
			})
			next := c.newImport(source, formatAllergy("c", 0, "egg")).sharePatientIDs()
			conflicts := c.checkConflicts(next, identityReason)
			c.checkCodes(formatKey(0), "latex")
			c.checkMark(formatKey(0), true)

			c.checkConflicts(next.resolveConflicts(merge.ConfirmIdentity, conflicts...))
			c.checkConflicts(c.newImport(source, formatAllergy("d", 0, "nut")).sharePatientIDs())
			c.checkCodes(formatKey(0), "egg", "latex", "nut")

			c.editImportedPatient(`"B"`, `"D"`, "1990", "1980") // The confirmation covers only B.
			c.checkConflicts(c.newImport(source, formatAllergy("e", 0, "bee")).sharePatientIDs(), identityReason)
		})
	}
}

// edited-patient
func TestCorrectedNameOrBirthDateBlocksNoImport(t *testing.T) {
	t.Parallel()
	for _, replacements := range [][]string{{`"A"`, `"B"`}, {"1940", "1941"}} {
		c := importTwoCharts(t)
		c.editImportedPatient(replacements...)
		c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("c", 0, "egg")))
		c.checkCodes(formatKey(0), "egg", "latex")
	}
}

// edited-patient
func TestEditedListNeedsOneConfirmationOfTheSourcesNewPerson(t *testing.T) {
	t.Parallel()
	c := importTwoCharts(t)
	c.editImportedPatient(`"birthDate"`, `"active":true,"birthDate"`)
	next := c.newImport("north", formatPatient(0, "B", 1990))
	conflicts := c.checkConflicts(next, identityReason)
	c.checkError(c.newImport("north").resolveConflicts(merge.ConfirmIdentity, conflicts...), nil)
	c.checkConflicts(next, merge.ReasonBothChanged)
	c.resolveAll(merge.TakeSource)
	c.checkCodes(patientKey, "B")
}
