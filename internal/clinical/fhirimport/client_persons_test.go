package fhirimport

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/ledger"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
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

// checkBlockedUntilConfirmed imports next, which adds the allergy egg to the allergy latex of chart 0.
func (c *testCluster) checkBlockedUntilConfirmed(next testImport) {
	c.t.Helper()
	c.requireImport(next)
	conflicts := slices.DeleteFunc(c.listOpenConflicts(next.input.Source), func(conflict merge.Conflict) bool { return conflict.Reason != identityReason })
	if len(conflicts) != 1 {
		c.t.Fatalf("the identity conflicts are %+v, expected 1", conflicts)
	}
	c.checkCodes(formatKey(0), "latex")
	c.checkMark(formatKey(0), true)
	c.requireImport(next.resolveConflicts(merge.ConfirmIdentity, conflicts...))
	c.checkCodes(formatKey(0), "egg", "latex")
	c.checkMark(formatKey(0), false)
}

// s4chart-2
func TestIncrementOfADuplicateComparesTheClientsPatient(t *testing.T) {
	t.Parallel()
	for _, duplicate := range []int{9, 10} { // only 9 is bound
		c := newMemoryCluster(t)
		newImport := func(lines ...string) testImport {
			return c.addPatientMap(c.newImport("north", lines...), "8,0,", "9,0,8", "10,0,8")
		}
		c.checkConflicts(newImport(formatPatient(8, "A", 1940), formatPatient(9, "A", 1940), formatAllergy("a", 9, "latex")))
		c.putPatientOfB()
		c.checkBlockedUntilConfirmed(newImport(formatAllergy("b", duplicate, "egg")))
	}
}

// s4chart-2
func TestSourceWithoutPatientsComparesTheClientsPatient(t *testing.T) {
	t.Parallel()
	for name, replace := range map[string]func(*testCluster){
		"new entry":    func(c *testCluster) { c.putPatientOfB() },
		"edited entry": func(c *testCluster) { c.editImportedPatient(`"C"`, `"B"`, "1940", "1990") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("lab", formatAllergy("a", 0, "soy")))
			c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)).sharePatientIDs())
			c.editImportedPatient(`"A"`, `"C"`) // a correction
			c.checkConflicts(c.newImport("lab", formatAllergy("a", 0, "latex")))
			replace(c)
			c.checkBlockedUntilConfirmed(c.newImport("lab", formatAllergy("b", 0, "egg")))
			c.checkConflicts(c.newImport("lab", formatAllergy("c", 0, "nut")))
		})
	}
}

func (c *testCluster) copyPatientOfChart1() {
	other, err := c.Records.Read(c.t.Context(), formatListKey(1, patientType))
	requireNoError(c.t, err)
	c.Memory.EditValue(patientKey, false, func([]byte) []byte { return other.Value })
}

// s4chart-3
func TestPatientCopiedFromAnotherChartBlocksItsSource(t *testing.T) {
	t.Parallel()
	for _, wasConfirmed := range []bool{false, true} {
		c := importTwoCharts(t)
		if wasConfirmed {
			renaming := c.newImport("north", formatPatient(0, "B", 1940))
			c.checkConflicts(renaming.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(renaming, identityReason)...))
		}
		original, err := c.Records.Read(t.Context(), patientKey)
		requireNoError(t, err)
		c.copyPatientOfChart1()
		next := c.newImport("north", formatAllergy("c", 0, "egg"))
		c.checkConflicts(next, identityReason)
		c.checkCodes(formatKey(0), "latex")

		c.Memory.EditValue(patientKey, false, func([]byte) []byte { return original.Value })
		c.checkBlockedUntilConfirmed(next)
	}
}

// s4chart-4
func TestUndoReturnsNoEntryToAPatientEditedIntoAnotherPerson(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		edit      func(*testCluster)
		isRefused bool
	}{
		"replaced":  {func(c *testCluster) { c.editImportedPatient(`"A"`, `"B"`, "1940", "1990") }, true},
		"copied":    {(*testCluster).copyPatientOfChart1, true},
		"corrected": {func(c *testCluster) { c.editImportedPatient(`"A"`, `"B"`) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := importTwoCharts(t)
			removal := c.newImport("north")
			c.addDeletions(&removal, "a")
			c.checkConflicts(removal)
			test.edit(c)
			_, err := c.undoRun("north-2")
			if !test.isRefused {
				requireNoError(t, err)
			} else if err == nil || !strings.Contains(err.Error(), "a client has stored another person") {
				t.Errorf("the undo's error is %v, expected a refusal because of another person", err)
			}
			c.checkText(formatKey(0), "latex", !test.isRefused)
		})
	}
}

// s4chart-5
func TestConfirmedPersonStaysAdmittedAfterItsRunExpires(t *testing.T) {
	t.Parallel()
	c := importTwoCharts(t)
	c.editImportedPatient(`"birthDate"`, `"active":true,"birthDate"`)
	correction := c.newImport("north", formatPatient(0, "B", 1941))
	conflicts := c.checkConflicts(correction, identityReason)
	c.checkConflicts(correction.resolveConflicts(merge.ConfirmIdentity, conflicts...), merge.ReasonBothChanged)
	c.resolveAll(merge.KeepStored)
	for number := range ledger.RunCount + 2 {
		c.requireImport(c.newImport("north", formatAllergy(fmt.Sprint("n", number), 0, "egg")))
	}
	if conflicts = c.listOpenConflicts("north"); len(conflicts) > 0 {
		t.Errorf("the source has %d open conflicts, expected 0", len(conflicts))
	}
	c.editImportedPatient(`"A"`, `"D"`, "1940", "1980") // The confirmation covers only A.
	c.checkConflicts(c.newImport("north", formatAllergy("e", 0, "bee")), identityReason)
}

// s4chart-1
func TestBlockedFormerMemberHasNoEmptyAnswer(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"confirmation", "undo", "return"} {
		t.Run(ending, func(t *testing.T) {
			m := newMemoryCluster(t)
			other, renamed := formatPatient(1, "C", 1960), formatPatient(0, "B", 1940)
			m.checkConflicts(m.newRequestImport(1, groupPatients, formatPatient(0, "A", 1940), other))
			conflicts := m.checkConflicts(m.newRequestImport(2, groupPatients, renamed, other), identityReason)
			m.requireImport(m.newRequestImport(3, groupAllergies, formatAllergy("b", 1, "soy")))
			m.checkMark(patientKey, false)
			omission := m.newRequestImport(4, groupPatients, other)
			m.requireImport(omission)
			m.checkMark(formatKey(0), true)
			if m.readsAsEmpty() {
				t.Error("the list reads as empty, although the patient may have left the Group before the export of allergies")
			}
			switch ending {
			case "confirmation":
				m.requireImport(omission.resolveConflicts(merge.ConfirmIdentity, conflicts...))
				m.checkCodes(patientKey, "A") // A former member keeps its entries.
			case "undo":
				_, err := m.undoRun("north-4")
				requireNoError(t, err)
				m.checkCodes(patientKey, "A")
			case "return":
				m.requireImport(m.newRequestImport(5, groupPatients, renamed, other).resolveConflicts(merge.ConfirmIdentity, conflicts...))
				m.checkCodes(patientKey, "B")
			}
			m.checkMark(patientKey, false)
			if m.readsAsEmpty() {
				t.Errorf("the list reads as empty after the %s", ending)
			}
		})
	}
}
