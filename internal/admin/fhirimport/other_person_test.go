package fhirimport

import (
	"fmt"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

const otherPerson = merge.ReasonOtherPerson

// editPatients is a client's conditional write of the Patient list of chart 0.
func (c *testCluster) editPatients(change func([]clientEntry) []clientEntry) {
	c.Memory.EditValue(patientKey, false, func(value []byte) []byte { return encodeEntries(change(parseEntries(value)), false) })
}

func deleteFirstEntry(entries []clientEntry) []clientEntry { return entries[1:] }

func blankFirstPatient(entries []clientEntry) []clientEntry {
	delete(entries[0].Resource, "name")
	delete(entries[0].Resource, "birthDate")
	return entries
}

func renamePatients(name, birthDate string) func([]clientEntry) []clientEntry {
	return func(entries []clientEntry) []clientEntry {
		for _, entry := range entries {
			entry.Resource["name"], entry.Resource["birthDate"] = []any{map[string]any{"text": name}}, birthDate
		}
		return entries
	}
}

func (c *testCluster) newSharedImport(lines ...string) testImport {
	return c.newImport("north", lines...).sharePatientIDs()
}

// firstPatientWriters put A into chart 0 without the source north.
var firstPatientWriters = map[string]func(*testCluster){
	"source": func(c *testCluster) { c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940))) },
	"release 0.3.0": func(c *testCluster) {
		c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940)))
		c.updateSourceRows("south", patientKey, func(row *merge.Row) { row.Person = fhir.Person{} })
	},
	"client": func(c *testCluster) {
		c.editPatients(func([]clientEntry) []clientEntry {
			return parseEntries([]byte(`{"entry":[{"fullUrl":"https://ward.example/Patient/5","resource":` + formatPatient(5, "A", 1940) + `}]}`))
		})
	},
}

func TestNoWriteOfAClientEndsOtherPerson(t *testing.T) {
	for writer, writeFirstPatient := range firstPatientWriters {
		for edit, change := range map[string]func([]clientEntry) []clientEntry{
			"deletion": deleteFirstEntry, "blanking": blankFirstPatient, "empty list": func([]clientEntry) []clientEntry { return []clientEntry{} },
			"both are A": renamePatients("A", "1940"), "both are B": renamePatients("B", "1990"),
		} {
			t.Run(fmt.Sprint(writer, "/", edit), func(t *testing.T) {
				c := newMemoryCluster(t)
				writeFirstPatient(c)
				c.checkConflicts(c.newSharedImport(formatPatient(0, "B", 1990)), otherPerson)
				c.editPatients(func(entries []clientEntry) []clientEntry {
					if entries[0].GetCode() != "A" {
						slices.Reverse(entries)
					}
					return change(entries)
				})
				c.checkConflicts(c.newSharedImport(formatAllergy("b", 0, "latex")), withheld, otherPerson)
				conflicts := c.checkConflicts(c.newSharedImport(formatAllergy("c", 0, "soy")), withheld, withheld, otherPerson)
				c.CheckLists("")
				c.checkConflicts(c.newImport("north").resolveConflicts(merge.ConfirmIdentity, conflicts[2]))
				c.CheckLists("latex soy")
				c.checkUndo("north-4", 3)
				c.CheckLists("")
			})
		}
	}
}

func TestPatientThatAClientRemovedEarlierIsStillCompared(t *testing.T) {
	for _, change := range []func([]clientEntry) []clientEntry{deleteFirstEntry, blankFirstPatient} {
		c := newMemoryCluster(t)
		firstPatientWriters["source"](c)
		c.editPatients(change)
		c.checkConflicts(c.newSharedImport(formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")), withheld, otherPerson)
		c.checkUndo("north-1", 0)
	}
}

func TestOtherPersonEndsWhenTheOtherSourceWithdrawsItsPatient(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		c := newMemoryCluster(t)
		firstPatientWriters["source"](c)
		c.checkConflicts(c.newSharedImport(formatPatient(0, "B", 1990)), otherPerson)
		if isDeleted {
			c.editPatients(func(entries []clientEntry) []clientEntry { return entries[:1] })
		}
		c.checkUndo("south-1", 0)
		c.checkConflicts(c.newSharedImport(formatAllergy("b", 0, "latex")))
	}
}

func TestOtherPersonEndsWhenASourceCorrectsItsPatient(t *testing.T) {
	for source, patient := range map[string]string{"north": formatPatient(0, "A", 1990), "south": formatPatient(0, "B", 1940)} {
		c := newMemoryCluster(t)
		firstPatientWriters["source"](c)
		c.checkConflicts(c.newSharedImport(formatPatient(0, "B", 1990)), otherPerson)
		c.checkConflicts(c.newImport(source, patient).sharePatientIDs())
		c.checkConflicts(c.newSharedImport(formatAllergy("b", 0, "latex")))
	}
}

func TestUndoneCorrectionReopensOtherPerson(t *testing.T) {
	c := newMemoryCluster(t)
	firstPatientWriters["client"](c)
	c.checkConflicts(c.newSharedImport(formatPatient(0, "B", 1990)), otherPerson)
	c.editPatients(deleteFirstEntry)
	c.checkConflicts(c.newSharedImport(formatPatient(0, "A", 1990)))
	c.checkUndo("north-2", 1)
}

func TestSecondSourceAgreesWithAClientsCorrection(t *testing.T) {
	c := newMemoryCluster(t)
	firstPatientWriters["source"](c)
	c.editPatients(renamePatients("B", "1990"))
	c.checkConflicts(c.newSharedImport(formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")))
}

func TestConfirmationOutlastsAClientsRemovalOfTheDuplicate(t *testing.T) {
	for _, writeFirstPatient := range firstPatientWriters {
		c := newMemoryCluster(t)
		writeFirstPatient(c)
		c.checkConflicts(c.newSharedImport(formatPatient(0, "B", 1990)), otherPerson)
		c.resolveAll(merge.ConfirmIdentity)
		c.editPatients(func(entries []clientEntry) []clientEntry {
			return slices.DeleteFunc(entries, func(entry clientEntry) bool { return entry.GetCode() == "A" })
		})
		c.checkConflicts(c.newSharedImport(formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")))
	}
}

func TestUnorderedFirstPatientOfAnotherPersonWithholdsTheChart(t *testing.T) {
	c := newMemoryCluster(t)
	firstPatientWriters["source"](c)
	c.checkConflicts(c.newSharedImport(formatPatient(1, "C", 1950)).markComplete())
	c.checkConflicts(c.newSharedImport(formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")).omitExportTime(), withheld, unordered)
}
