package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// formatAssertedAllergy returns an allergy of patient 7 that names two further patients.
func formatAssertedAllergy(asserterID, recorderID string) string {
	members := `{"meta":{"versionId":"3"},` +
		`"asserter":{"reference":"Patient/` + asserterID + `"},"recorder":{"reference":"Patient/` + recorderID + `"},`
	return members + formatAllergy("a", 7, "latex")[1:]
}

// s3client-20
func TestReferenceToABlockedPatientNamesNoChart(t *testing.T) {
	t.Parallel()
	for name, expectedChart := range map[string]string{"corrected map": "Patient/2", "confirmation": "Patient/1"} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("north", formatPatient(1, "B", 1950)))
			export := c.newImport("south", formatPatient(7, "A", 1940), formatPatient(8, "C", 1960), formatAssertedAllergy("8", "7"))
			next := c.addPatientMap(export, "7,0", "8,1")
			conflicts := c.checkConflicts(next, identityReason)
			c.checkCodes(formatKey(0), "latex")
			c.checkText(formatKey(0), `"Patient/1"`, false)
			c.checkText(formatKey(0), `/unmapped/Patient/8"},"recorder":{"reference":"Patient/0"}`, true)

			if name == "confirmation" {
				c.checkConflicts(next.resolveConflicts(merge.ConfirmIdentity, conflicts...))
			} else {
				c.checkConflicts(c.addPatientMap(export, "7,0", "8,2"))
			}
			c.checkText(formatKey(0), `"asserter":{"reference":"`+expectedChart+`"}`, true)
			c.checkMark(formatKey(0), false)
		})
	}
}

// s3client-20
func TestUnversionedReferenceToABlockedPatientNamesNoChart(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(1, "B", 1950)))
	allergy := `{"asserter":{"reference":"Patient/8"},` + formatAllergy("a", 7, "latex")[1:]
	export := c.newImport("south", formatPatient(7, "A", 1940), formatPatient(8, "C", 1960), allergy)
	c.checkConflicts(c.addPatientMap(export, "7,0", "8,1"), identityReason)
	c.checkCodes(formatKey(0), "latex")
	c.checkText(formatKey(0), `"Patient/1"`, false)
}

// s3client-20
func TestReferenceToABoundPatientKeepsTheChartThatAnotherClaims(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(8, "C", 1960), formatPatient(9, "B", 1950)), "8,2", "9,1"))
	export := c.newImport("south", formatPatient(7, "A", 1940), formatPatient(8, "C", 1960), formatAssertedAllergy("8", "9"))
	c.checkConflicts(c.addPatientMap(export, "7,0", "8,1,9", "9,1"), identityReason)
	c.checkText(formatKey(0), `/unmapped/Patient/8"},"recorder":{"reference":"Patient/1"}`, true)
}

// s3client-20
func TestReferenceToABlockedSharedIDNamesNoChart(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(1, "B", 1950)))
	next := c.newImport("south", formatPatient(7, "A", 1940), formatPatient(1, "C", 1960), formatAssertedAllergy("1", "7"))
	c.checkConflicts(next.sharePatientIDs(), identityReason)
	c.checkText(formatKey(7), `/unmapped/Patient/1"},"recorder":{"reference":"Patient/7"}`, true)
}

// s3client-20
func TestReferenceToAReusedIDNamesNoChart(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(7, "A", 1940), formatPatient(1, "B", 1950)))
	c.checkConflicts(c.newImport("north", formatPatient(1, "C", 1960), formatAssertedAllergy("1", "7")), identityReason)
	c.checkText(formatKey(7), `"Patient/1"`, false)
}

// s3client-20
func TestReferenceRegainsItsChartInTheFirstExportAfterTheBlock(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	newExport := func(birthYear int) testImport {
		return c.newImport("north", formatPatient(7, "A", 1940), formatPatient(1, "B", birthYear), formatAssertedAllergy("1", "7"))
	}
	c.checkConflicts(newExport(1950))
	conflicts := c.checkConflicts(newExport(1951), identityReason)
	c.checkConflicts(newExport(1951).markComplete().resolveConflicts(merge.ConfirmIdentity, conflicts...))
	c.checkText(formatKey(7), `"Patient/1"`, true)
	c.checkMark(formatKey(7), false)
}

// s3client-20: the first import has nothing that could show the wrong row.
func TestReferenceFromBeforeThePatientsBlockNamesNoChart(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(1, "B", 1950)))
	c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(7, "A", 1940), formatAssertedAllergy("8", "7")), "7,0", "8,1"))
	c.checkConflicts(c.addPatientMap(c.newImport("south", formatPatient(8, "C", 1960)), "7,0", "8,1"), identityReason)
	list, err := c.Records.Read(t.Context(), formatKey(0))
	requireNoError(t, err)
	knownbug.ExpectFailure(t, "s3client-20", "another person's chart", func(t *testing.T) {
		if strings.Contains(string(list.Value), `"Patient/1"`) {
			t.Error("the asserter names another person's chart")
		}
	})
}

// s3chart-5
func TestLinkToABlockedPatientLeavesItsClaimedChartUnmarked(t *testing.T) {
	t.Parallel()
	lines := []string{formatPatient(7, "A", 1940), formatLinkedPatient(8, "replaced-by", 7)}
	c := importWrongRow(t, lines...)
	c.checkMark(formatKey(0), true)
	c.checkMark(formatKey(1), false)
	c.checkError(c.addPatientMap(c.newImport("south", lines[0]), "7,2", "8,0"), nil)
	c.checkMark(formatKey(1), false)
	c.checkMark(formatKey(2), true)
}

// s3chart-5
func TestConfirmationOfALinksTargetMarksItsChart(t *testing.T) {
	t.Parallel()
	lines := []string{formatPatient(7, "A", 1940), formatLinkedPatient(8, "replaced-by", 7)}
	c := importWrongRow(t, lines...)
	c.confirmIdentities(c.addPatientMap(c.newImport("south", lines[0]), "7,1", "8,0"))
	c.checkMark(formatKey(0), true)
	c.checkMark(formatKey(1), true)
}

// s3chart-5
func TestResolvedMergeStaysResolvedWhileItsSurvivorIsBlocked(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	replaced := formatLinkedPatient(1, "replaced-by", 0)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), replaced), patientMerged)
	c.resolveAll(merge.KeepStored)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1941), replaced), identityReason)
}
