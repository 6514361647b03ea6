package fhirimport

import (
	"fmt"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/ledger"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/knownbug"
)

// expectAllergyOfOtherPerson expects that the bug with id has put the allergy with code into chart 0.
func (c *testCluster) expectAllergyOfOtherPerson(t *testing.T, id, code string) {
	t.Helper()
	codes := c.ListCodes(formatKey(0))
	knownbug.ExpectFailure(t, id, "another person's chart", func(t *testing.T) {
		if slices.Contains(codes, code) {
			t.Errorf("another person's chart has %q, expected no %q", codes, code)
		}
	})
}

func TestBlockedFormerMemberHasNoEmptyAnswer(t *testing.T) {
	t.Parallel()
	m := &answerModel{testCluster: newMemoryCluster(t)}
	other := formatPatient(1, "C", 1960)
	m.checkConflicts(m.newRequestImport(1, groupPatients, formatPatient(0, "A", 1940), other))
	m.checkConflicts(m.newRequestImport(2, groupPatients, formatPatient(0, "B", 1940), other), identityReason)
	m.requireImport(m.newRequestImport(3, groupAllergies, formatAllergy("b", 1, "soy")))
	m.requireImport(m.newRequestImport(4, groupPatients, other))
	isEmpty := m.readsAsEmpty(0)
	knownbug.ExpectFailure(t, "s4chart-1", "reads as empty", func(t *testing.T) {
		if isEmpty {
			t.Error("the list reads as empty, although the patient may have left the Group before the export of allergies")
		}
	})
}

func TestIncrementOfADuplicateComparesTheClientsPatient(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	newImport := func(lines ...string) testImport {
		return c.addPatientMap(c.newImport("north", lines...), "8,0,", "9,0,8")
	}
	c.checkConflicts(newImport(formatPatient(8, "A", 1940), formatPatient(9, "A", 1940), formatAllergy("a", 9, "latex")))
	c.putPatientOfB()
	c.requireImport(newImport(formatAllergy("b", 9, "egg")))
	c.expectAllergyOfOtherPerson(t, "s4chart-2", "egg")
}

func TestPatientCopiedFromAnotherChartBlocksItsSource(t *testing.T) {
	t.Parallel()
	c := importTwoCharts(t)
	other, err := c.Records.Read(t.Context(), formatListKey(1, patientType))
	requireNoError(t, err)
	c.Memory.EditValue(patientKey, false, func([]byte) []byte { return other.Value })
	c.requireImport(c.newImport("north", formatAllergy("c", 0, "egg")))
	c.expectAllergyOfOtherPerson(t, "s4chart-3", "egg")
}

func TestUndoReturnsNoEntryToAPatientEditedIntoAnotherPerson(t *testing.T) {
	t.Parallel()
	c := importTwoCharts(t)
	removal := c.newImport("north")
	c.addDeletions(&removal, "a")
	c.checkConflicts(removal)
	c.editImportedPatient(`"A"`, `"B"`, "1940", "1990")
	_, err := c.undoRun("north-2")
	t.Logf("the undo's error is %v", err)
	c.expectAllergyOfOtherPerson(t, "s4chart-4", "latex")
}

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
	conflicts = c.listOpenConflicts("north")
	knownbug.ExpectFailure(t, "s4chart-5", "open conflicts", func(t *testing.T) {
		if len(conflicts) > 0 {
			t.Errorf("the source has %d open conflicts, expected 0", len(conflicts))
		}
	})
}
