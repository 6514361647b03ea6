package fhirimport

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records/provenance"
)

func formatRedactedPatient(id int) string {
	return fmt.Sprintf(`{"resourceType":"Patient","id":"%d","meta":{"security":[{"code":"REDACTED"}]}}`, id)
}

func (c *testCluster) checkMissingEntries(expected bool) {
	c.t.Helper()
	list, err := c.Records.Read(c.t.Context(), formatKey(0))
	requireNoError(c.t, err)
	if actual := provenance.Decode(list.Plaintext).HasMissingEntries(); actual != expected {
		c.t.Errorf("HasMissingEntries = %t, expected %t", actual, expected)
	}
}

// s3client-1
func TestReplacedMissingListLacksEntriesUntilItHasThemAll(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"blind", "conditional", "never written"} {
		c := newMemoryCluster(t)
		patient, penicillin := formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")
		c.checkConflicts(c.newImport("north", patient, penicillin))
		c.Memory.EditValue(formatKey(0), loss == "blind", func([]byte) []byte { return nil })
		if loss == "never written" {
			delete(c.Memory.Records, formatKey(0))
		}
		c.checkConflicts(c.newImport("south", patient, formatAllergy("b", 0, "latex")).sharePatientIDs())
		c.checkMissingEntries(true)
		c.checkUndo("south-1", 0)
		c.checkMissingEntries(true)
		changed := c.newImport("north", formatAllergy("a", 0, "amoxicillin"))
		_, conflicts, err := c.runImport(t.Context(), changed)
		requireNoError(t, err)
		c.checkConflicts(changed.resolveConflicts(merge.TakeSource, conflicts...))
		c.checkCodes(formatKey(0), "amoxicillin")
		c.checkMissingEntries(false)
	}
}

// s3client-9
func TestListOfAWithheldPatientStaysMarkedAfterItsPatientIsKept(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	others := []string{formatPatient(1, "B", 1950), formatAllergy("b", 1, "soy")}
	whole := append([]string{formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")}, others...)
	c.checkConflicts(c.newImport("north", whole...).markComplete())
	redacted := c.newImport("north", append(others, formatRedactedPatient(0))...).markComplete()
	conflicts := c.checkConflicts(redacted, merge.ReasonOutOfDate, merge.ReasonIncompleteResource)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.KeepStored, conflicts[1]), merge.ReasonOutOfDate)
	c.checkMark(formatKey(0), true)
	c.checkConflicts(c.newImport("north", whole...).markComplete())
	c.checkMark(formatKey(0), false)
}

// s3client-21
func TestPatientWhoReturnsAfterAnOmissionHasAGap(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	const request = "Patient/$export?_type=Patient,AllergyIntolerance"
	patient, other, allergy := formatPatient(0, "A", 1940), formatPatient(1, "B", 1950), formatAllergy("a", 0, "latex")
	c.checkConflicts(c.newRequestImport(1, request, patient, other, allergy))
	c.checkConflicts(c.newRequestImport(2, request, other))
	c.checkConflicts(c.newRequestImport(3, request+"&_since=2026-01-02T00:00:00Z", patient, formatPatient(2, "C", 1960)))
	c.checkMark(formatKey(0), true)
	c.checkMark(formatKey(2), false)
	c.checkConflicts(c.newRequestImport(4, request, patient, other, allergy))
	c.checkMark(formatKey(0), false)
}

// s3client-9
func TestPatientWhoseRedactionEndsHasAGap(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	const request = "Patient/$export?_type=Patient,AllergyIntolerance"
	patient, allergy := formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")
	c.checkConflicts(c.newRequestImport(1, request, patient, allergy))
	for _, next := range []testImport{
		c.newRequestImport(2, request, formatRedactedPatient(0)),
		c.newRequestImport(3, request+"&_since=2026-01-02T00:00:00Z", patient),
		c.newRequestImport(4, request+"&_since=2026-01-03T00:00:00Z", patient),
	} {
		_, _, err := c.runImport(t.Context(), next)
		requireNoError(t, err)
		c.checkMark(formatKey(0), true)
	}
	c.checkConflicts(c.newRequestImport(5, request, patient, allergy))
	c.checkMark(formatKey(0), false)
}

// s3client-17
func TestEscapeHidesNoTypeOfAWarning(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"Skipped:\nAllergyIntolerance", "_type=Goal%2CAllergyIntolerance"} {
		c := newMemoryCluster(t)
		const request = "$export?_type=AllergyIntolerance"
		c.checkConflicts(c.newRequestImport(1, request, formatAllergy("a", 0, "latex")))
		c.checkConflicts(c.newRequestImport(2, request+"&_since=2026-01-01T00:00:00Z", formatUnsupportedWarning(text)))
		next := c.newRequestImport(3, request+"&_since=2026-01-02T00:00:00Z", formatAllergy("b", 0, "soy"))
		if _, _, err := c.runImport(t.Context(), next); err == nil {
			t.Errorf("the export after the warning %q was imported, expected a refusal", text)
		}
	}
}

// s3client-19
func TestDeletionShowsNoExportOfAnUnsupportedType(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 0, "soy")).markComplete())
	next := c.newImport("north", formatUnsupportedWarning("a type was left out")).markComplete().refuseGaps()
	next.input.RequestedTypes = []string{allergyType}
	next.input.DeletedPaths = c.writeLines(`{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"AllergyIntolerance/b"}}]}`)
	if _, _, err := c.runImport(t.Context(), next); err == nil {
		t.Error("the export was imported, expected a refusal")
	}
	c.checkCodes(formatKey(0), "latex", "soy")
}

// s3client-10
func TestAbsoluteMergeLinkNeedsABaseURLBesideAPatientMap(t *testing.T) {
	t.Parallel()
	const baseURL = "https://ehr.example/fhir"
	c := newMemoryCluster(t)
	linked := strings.Replace(formatLinkedPatient(8, "replaced-by", 7), "Patient/7", baseURL+"/Patient/7", 1)
	next := c.addPatientMap(c.newImport("north", formatPatient(7, "A", 1940), linked), "7,0", "8,1")
	if _, err := plan.Load(t.Context(), next.input); err == nil || !strings.Contains(err.Error(), "--base-url") {
		t.Errorf("the error is %v, expected one that names --base-url", err)
	}
	next.input.BaseURL = baseURL
	c.checkConflicts(next, patientMerged)
	c.checkMark(formatKey(0), true)
}

// s3client-4
func TestMergeWithoutALiteralLinkMarksItsChart(t *testing.T) {
	t.Parallel()
	c := newSplitCharts(t)
	linked := strings.Replace(formatLinkedPatient(0, "replaces", 1), `"reference":"Patient/1"`, `"identifier":{"value":"1"}`, 1)
	c.checkConflicts(c.newImport("north", linked), patientMerged)
	c.checkMark(formatKey(0), true)
}

// confirmIdentities imports next, and again with the confirmation of each of its identity conflicts.
func (c *testCluster) confirmIdentities(next testImport) {
	c.t.Helper()
	_, conflicts, err := c.runImport(c.t.Context(), next)
	requireNoError(c.t, err)
	conflicts = slices.DeleteFunc(conflicts, func(conflict merge.Conflict) bool { return conflict.Reason != merge.ReasonIdentity })
	_, _, err = c.runImport(c.t.Context(), next.resolveConflicts(merge.ConfirmIdentity, conflicts...))
	requireNoError(c.t, err)
}

// moved-survivor
func TestMarksOfAMergeFollowAPatientIntoAnotherChart(t *testing.T) {
	t.Parallel()
	survivor, duplicate := formatPatient(7, "A", 1940), formatPatient(8, "A", 1940)
	for _, lines := range [][]string{{survivor, formatLinkedPatient(8, "replaced-by", 7)}, {formatLinkedPatient(7, "replaces", 8), duplicate}} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.addPatientMap(c.newImport("north", append(lines, formatAllergy("a", 8, "latex"))...), "7,0", "8,1"), patientMerged)
		c.confirmIdentities(c.addPatientMap(c.newImport("north", survivor, duplicate).markComplete(), "7,2", "8,1"))
		if len(c.ListCodes(formatListKey(2, patientType))) != 1 {
			t.Fatal("the survivor has not moved to chart 2")
		}
		c.checkMark(formatKey(2), true)
		successor := c.addPatientMap(c.newImport("north", survivor, duplicate, formatPatient(9, "B", 1990)).markComplete(), "7,2", "8,1", "9,0")
		c.confirmIdentities(successor)
		c.checkMark(formatKey(2), true)
	}
}

// s3client-18
func TestChartHasTheDeathThatADuplicateReports(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"A", "Other"} {
		c := newMemoryCluster(t)
		alive := formatPatient(8, name, 1940)
		deceased := `{"deceasedBoolean":true,` + alive[1:]
		for index, duplicate := range []string{deceased, deceased, alive, deceased} {
			code := fmt.Sprint("latex", index)
			next := c.newImport("north", formatPatient(7, "A", 1940), duplicate, formatAllergy("a", 8, code)).markComplete()
			c.checkConflicts(c.addPatientMap(next, "7,0,", "8,0,7"))
			c.checkCodes(formatKey(0), code)
			patient, err := c.Records.Read(t.Context(), formatListKey(0, patientType))
			requireNoError(t, err)
			if actual, expected := strings.Contains(string(patient.Value), "deceased"), duplicate == deceased; actual != expected {
				t.Errorf("after import %d with the name %s, the chart reports a death: %t, expected %t", index, name, actual, expected)
			}
		}
		if name == "A" { // Otherwise the chart has two names, and a further source needs a confirmation.
			c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940), formatAllergy("b", 0, "soy")).sharePatientIDs())
		}
	}
}

// s3client-22
func TestManyAppendedNotesMergeWithTheSourcesChange(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	formatVersion := func(code string) string {
		return fmt.Sprintf(`{"resourceType":"AllergyIntolerance","id":"a","patient":{"reference":"Patient/0"},"code":%q}`, code)
	}
	c.checkConflicts(c.newImport("north", formatVersion("latex")))
	c.Memory.EditValue(formatKey(0), false, func(value []byte) []byte {
		notes := strings.Repeat(`,{"text":"rash"}`, 300)[1:]
		return []byte(strings.Replace(string(value), `"code"`, `"note":[`+notes+`],"code"`, 1))
	})
	c.checkConflicts(c.newImport("north", formatVersion("soy")))
	c.checkCodes(formatKey(0), "soy")
}
