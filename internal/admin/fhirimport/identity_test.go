package fhirimport

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

const wrongPatient = merge.ReasonWrongPatient

func (c *testCluster) checkCodes(key string, expected ...string) {
	c.t.Helper()
	if actual := c.ListCodes(key); !slices.Equal(actual, expected) {
		c.t.Fatalf("%s has %q, expected %q", key, actual, expected)
	}
}

func TestFirstSourceCannotRenumberItsPatients(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatPatient(1, "B", 1941)))
	c.checkError(c.newImport("north", formatPatient(0, "C", 1990), formatPatient(1, "D", 1991)), ErrPatientIDs)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A-C", 1940), formatPatient(1, "B", 1942)))
}

func TestReplacedPatientIsAConflictThatWithholdsTheChart(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
	next := c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("b", 0, "soy"), formatAllergy("c", 1, "egg"))
	c.checkConflicts(next, merge.ReasonWithheld, merge.ReasonPatientReplaced)
	c.resolveAll(merge.KeepStored, merge.ReasonWithheld, merge.ReasonPatientReplaced)
	c.CheckLists("latex", "egg")
	c.checkCodes("Patient/0/Patient", "A")
	c.resolveAll(merge.TakeSource)
	c.CheckLists("latex soy", "egg")
	c.checkCodes("Patient/0/Patient", "B")
	c.checkUndo("north-4", 2)
	c.checkUndo("north-2", 0)
	c.CheckLists("latex", "")
}

func TestOtherPersonsResourcesAreWithheld(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940)))
	next := c.addPatientMap(c.newImport("north", formatPatient(7, "B", 1990), formatAllergy("a", 7, "latex")), "7,0")
	_, conflicts, err := c.runImport(t.Context(), next)
	requireNoError(t, err)
	c.CheckLists("")
	acceptance := c.newImport("north").resolveConflicts(merge.ConfirmIdentity, conflicts[1])
	c.killBeforeWrite(acceptance, formatKey(0))
	c.checkConflicts(acceptance)
	c.CheckLists("latex")
	c.checkUndo("north-2", 2)
	c.checkConflicts(c.addPatientMap(next, "7,1"))
	c.CheckLists("", "latex")
}

func TestDeletionsFromAnotherBaseURLAreRefused(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", strings.Replace(formatAllergy("a", 0, "latex"), "Patient/", "https://a.example/Patient/", 1)))
	deletion := c.newImport("north")
	deletion.input.DeletedPaths = c.writeLines(
		`{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"https://b.example/AllergyIntolerance/a"}}]}`)
	c.checkError(deletion, ErrPatientIDs)
	c.CheckLists("latex")
}

func TestReferenceToAnotherServerIsNotFollowed(t *testing.T) {
	c := newMemoryCluster(t)
	const url = "https://formulary.example/Medication/5"
	next := c.newImport("north", strings.Replace(formatRequest("r", 0, "5"), "Medication/5", url, 1), formatMedication("5", "warfarin"))
	c.checkRefusal(next, "--base-url")
	next.input.BaseURL = "https://north.example"
	if conflicts := c.checkConflicts(next, merge.ReasonMissingMedication); conflicts[0].Resource != url {
		t.Errorf("the missing Medication is %s, expected %s", conflicts[0].Resource, url)
	}
	c.checkRequests(0, "r")
	next.input.Paths = c.writeLines(strings.Replace(formatAllergy("a", 0, "latex"), "Patient/", "https://b.example/Patient/", 1))
	c.checkRefusal(next, "another server")
}

func TestCorrectedMapReportsAResourceWhoseLineIsOutdated(t *testing.T) {
	c := newMemoryCluster(t)
	complete := c.newImport("north", formatAllergy("a", 7, "mild"), formatAllergy("b", 7, "soy")).markComplete()
	c.checkConflicts(c.addPatientMap(complete, "7,0"))
	incremental := c.newImport("north", formatAllergy("a", 7, "severe"))
	c.checkConflicts(c.addPatientMap(incremental, "7,0"))
	c.checkConflicts(c.addPatientMap(complete, "7,1"), wrongPatient)
	c.checkConflicts(c.addPatientMap(incremental, "7,1"))
	c.CheckLists("", "severe soy")
}

func TestWrongPatientClosesOnceTheMapAgrees(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.addPatientMap(c.newImport("north", formatAllergy("a", 7, "penicillin")), "7,0"))
	other := c.newImport("north", formatAllergy("b", 8, "dust"))
	outdated := c.checkConflicts(c.addPatientMap(other, "7,1", "8,2"), wrongPatient)
	c.checkConflicts(c.addPatientMap(other, "8,2"), wrongPatient) // this map says nothing about the patient
	c.checkConflicts(c.addPatientMap(other, "7,0", "8,2"))
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, outdated...))
	c.CheckLists("penicillin")

	// A map closes no removal that an export has stated.
	undated := c.newImport("north", formatAllergy("b", 8, "dust")).markComplete().omitExportTime()
	c.checkConflicts(c.addPatientMap(undated, "7,0", "8,2"), unordered)
	c.checkConflicts(c.addPatientMap(other, "7,1", "8,2"), unordered)
	c.checkConflicts(c.addPatientMap(other, "7,0", "8,2"), unordered)
}

func TestCorrectedMapReportsAResourceOfSeveralPatients(t *testing.T) {
	const format = `{"resourceType":"Appointment","id":"p","participant":` +
		`[{"actor":{"reference":"Patient/%d"}},{"actor":{"reference":"Patient/7"}}]}`
	for _, first := range []int{7, 8} {
		c := newMemoryCluster(t)
		line := fmt.Sprintf(format, first)
		c.checkConflicts(c.addPatientMap(c.newImport("north", line, line), "7,0", "8,2"))
		next := c.addPatientMap(c.newImport("north", formatAllergy("a", 7, "latex")), "7,1", "8,2")
		if key := c.checkConflicts(next, wrongPatient)[0].Key; key != "Patient/0/Appointment" {
			t.Errorf("the conflict is in %s, expected patient 0", key)
		}
	}
}

func TestRefusedOrUndoneImportLeavesTheBaseURL(t *testing.T) {
	c := newMemoryCluster(t)
	newExport := func(host string) testImport {
		return c.newImport("north", strings.Replace(formatAllergy(host, 0, host), "Patient/", "https://"+host+"/Patient/", 1))
	}
	c.checkConflicts(newExport("a.example"))
	c.checkError(newExport("b.example").sharePatientIDs().markComplete().limitRemovals(), ErrTooManyRemovals)
	c.checkError(newExport("b.example"), ErrPatientIDs)
	c.checkConflicts(newExport("b.example").sharePatientIDs())
	c.checkUndo("north-2", 0)
	c.checkError(newExport("b.example"), ErrPatientIDs)
	c.checkConflicts(newExport("a.example"))
}

func TestUndoneFirstSourceNoLongerDefinesThePatientIDs(t *testing.T) {
	c := newMemoryCluster(t)
	south := c.newImport("south", formatAllergy("a", 0, "latex"))
	for _, runID := range []string{"south-1", "south-2"} {
		c.checkConflicts(south)
		c.checkUndo(runID, 0)
	}
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "penicillin")).sharePatientIDs())
	c.checkError(c.newImport("south", formatMedication("m", "warfarin")), ErrPatientIDs)
	c.checkError(south, ErrPatientIDs)
}

func TestMapWithoutAMergedPatientContradictsNothing(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.addPatientMap(c.newImport("north", formatAllergy("a", 7, "latex")), "8,0", "7,0,8"))
	next := c.newImport("north", formatAllergy("b", 8, "soy"))
	c.checkConflicts(c.addPatientMap(next, "8,0"))
	c.checkConflicts(c.addPatientMap(next, "8,1"), wrongPatient)
}

func TestWithheldResourceWaitsForAnOperator(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940)))
	outdated := c.checkConflicts(c.addPatientMap(c.newImport("north", formatPatient(7, "B", 1990)), "7,0"), merge.ReasonOtherPerson)
	next := c.addPatientMap(c.newImport("north", formatAllergy("a", 7, "latex")), "7,0")
	c.checkConflicts(next, merge.ReasonWithheld, merge.ReasonOtherPerson)
	c.checkUndo("north-1", 1)
	c.checkConflicts(next.resolveConflicts(merge.ConfirmIdentity, outdated...), merge.ReasonWithheld)
	c.CheckLists("")
	c.resolveAll(merge.TakeSource)
	c.CheckLists("latex")
}

func TestUnorderedPatientOfAnotherPersonWithholdsTheChart(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)))
	next := c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("a", 0, "latex")).omitExportTime()
	conflicts := c.checkConflicts(next, merge.ReasonWithheld, unordered)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.KeepStored, conflicts[1]), merge.ReasonWithheld, unordered)
	c.CheckLists("")
}

func TestClientsCorrectionOfAPatientIsAnOrdinaryEdit(t *testing.T) {
	c := newMemoryCluster(t)
	line := formatPatient(0, "Unidentified", 1900)
	c.checkConflicts(c.newImport("north", line))
	c.identifyPatient(line)
	c.checkConflicts(c.newImport("north", `{"gender":"female",`+line[1:], formatAllergy("a", 0, "latex")), bothChanged)
	c.resolveAll(merge.KeepStored)
	c.CheckLists("latex")
	c.checkCodes("Patient/0/Patient", "A")
}

func TestSwappedMapRowsReplaceNoPatient(t *testing.T) {
	c := newMemoryCluster(t)
	next := c.newImport("north", formatPatient(7, "A", 1940), formatPatient(8, "B", 1990), formatAllergy("b", 8, "latex"))
	c.checkConflicts(c.addPatientMap(next, "7,0", "8,1"))
	_, _, err := c.runImport(t.Context(), c.addPatientMap(next, "7,1", "8,0"))
	requireNoError(t, err)
	c.CheckLists("")
	c.resolveAll(merge.TakeSource)
	c.CheckLists("latex")
	c.checkCodes("Patient/0/Patient", "B")
}

func TestOtherPersonsExportRemovesNothingFromTheChart(t *testing.T) {
	for _, isOnePerson := range []bool{false, true} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940),
			formatAllergy("a", 0, "deleted"), formatAllergy("b", 0, "moved"), formatAllergy("c", 0, "omitted")))
		next := c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("b", 1, "soy")).markComplete()
		c.addDeletions(&next, "a")
		conflicts := c.checkConflicts(next, withheld, withheld, withheld, merge.ReasonPatientReplaced)
		c.CheckLists("deleted moved omitted", "soy")
		if isOnePerson {
			acceptance := c.newImport("north").resolveConflicts(merge.TakeSource, conflicts[3])
			c.killBeforeWrite(acceptance, formatKey(0))
			c.checkConflicts(acceptance)
			c.CheckLists("", "soy")
		} else {
			c.checkUndo("north-2", 0)
			c.CheckLists("deleted moved omitted", "")
		}
	}
}

// identifyPatient is a client's correction of the Patient line of chart 0.
func (c *testCluster) identifyPatient(line string) {
	c.Memory.EditValue("Patient/0/Patient", false, func(value []byte) []byte {
		return []byte(strings.Replace(string(value), line, formatPatient(0, "A", 1970), 1))
	})
}

func TestCorrectionOfAPatientFromAnUnorderedExportIsAnOrdinaryEdit(t *testing.T) {
	c := newMemoryCluster(t)
	line := formatPatient(0, "Unidentified", 1900)
	c.checkConflicts(c.newImport("north", formatPatient(0, "Unknown", 1900)))
	c.checkConflicts(c.newImport("north", line).omitExportTime(), unordered)
	c.resolveAll(merge.TakeSource)
	c.identifyPatient(line)
	c.checkConflicts(c.newImport("north", `{"gender":"female",`+line[1:]), bothChanged)
}

func TestCorrectionOfAPatientWithoutARecordedPersonCanBeKept(t *testing.T) {
	c := newMemoryCluster(t)
	line := formatPatient(0, "Unidentified", 1900)
	c.checkConflicts(c.newImport("north", line))
	c.updateRows("Patient/0/Patient", func(row *merge.Row) { row.Person = fhir.Person{} }) // as release 0.3.0 stored it
	c.identifyPatient(line)
	next := c.newImport("north", `{"gender":"female",`+line[1:], formatAllergy("a", 0, "latex"))
	conflicts := c.checkConflicts(next, merge.ReasonWithheld, merge.ReasonPatientReplaced)
	acceptance := c.newImport("north").resolveConflicts(merge.ConfirmIdentity, conflicts[1])
	c.killBeforeWrite(acceptance, "Patient/0/Patient")
	c.checkConflicts(acceptance)
	c.CheckLists("latex")
	c.checkCodes("Patient/0/Patient", "A")
	c.checkConflicts(c.newImport("north", `{"gender":"male",`+line[1:]), bothChanged)
}
