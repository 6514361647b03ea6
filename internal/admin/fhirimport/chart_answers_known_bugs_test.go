package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/knownbug"
)

const (
	symptomEmptyAnswer = "expected an exported type: false"
	symptomNoMark      = `IsIncomplete = false, error <nil>; expected true`
	symptomNoConflict  = `conflicts = \[\], error <nil>`

	namesakeName   = `"name":[{"given":["Alex"],"family":"Lee"}]`
	namesakeFemale = namesakeName + `,"gender":"female"`
	namesakeMale   = namesakeName + `,"gender":"male"`
)

func TestKnownBugMemberWhoJoinsInACompleteExportOfPatientsHasEmptyLists(t *testing.T) {
	knownbug.ExpectFailure(t, "s2import-2", symptomEmptyAnswer, func(t *testing.T) {
		c := newMemoryCluster(t)
		first, second := addLastUpdated(formatPatient(1, "B", 1950), 1), addLastUpdated(formatPatient(0, "A", 1940), 1)
		c.checkConflicts(c.newRequestImport(2, "Group/1/$export?_type=Patient,AllergyIntolerance", first, formatAllergy("a", 1, "soy")))
		_, conflicts, err := c.runImport(t.Context(), c.newRequestImport(3, "Group/1/$export?_type=Patient", first, second))
		if err == nil && len(conflicts) == 0 {
			c.checkExported(false)
		}
	})
}

func TestKnownBugRemovalOfTheDuplicateEndsTheMarksOfAMerge(t *testing.T) {
	knownbug.ExpectFailure(t, "s2import-3", symptomNoMark, func(t *testing.T) {
		c := newSplitCharts(t)
		c.checkConflicts(c.newImport("north", formatLinkedPatient(1, "replaced-by", 0)), patientMerged)
		_, _, err := c.runImport(t.Context(), c.newImport("north", formatPatient(0, "A", 1940), formatPatient(2, "A", 1940)).markComplete())
		requireNoError(t, err)
		c.checkCodes(formatKey(1), "latex")
		c.checkMark(formatKey(0), true)
	})
}

func TestKnownBugLinkOfAPatientThatIsBlockedAtFirstMarksNothing(t *testing.T) {
	knownbug.ExpectFailure(t, "s2import-4", symptomNoMark, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatPatient(1, "B", 1950)))
		lines := []string{formatPatient(0, "A", 1940), formatLinkedPatient(1, "replaced-by", 0), formatAllergy("a", 1, "latex")}
		_, _, err := c.runImport(t.Context(), c.newImport("south", lines...).sharePatientIDs())
		requireNoError(t, err)
		c.checkMark(formatKey(0), true)
	})
}

func TestKnownBugFirstPatientOfABoundNamesakeNeedsOnlyOneMatch(t *testing.T) {
	knownbug.ExpectFailure(t, "s2import-5", symptomNoConflict, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("south", formatAllergy("b", 0, "soy")))
		c.checkConflicts(c.newImport("north", formatTwin(0, namesakeFemale)).sharePatientIDs())
		c.checkConflicts(c.newImport("east", formatTwin(0, namesakeName)).sharePatientIDs())
		c.checkConflicts(c.newImport("south", formatTwin(0, namesakeMale)), merge.ReasonIdentity)
	})
}

func TestKnownBugGapOfATypeWithoutAFileIsNotNoticed(t *testing.T) {
	knownbug.ExpectFailure(t, "s2import-7", symptomEmptyAnswer, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(1, "$export?_format=json", formatPatient(1, "B", 1950)))
		c.checkConflicts(c.newRequestImport(2, "$export?_since=2026-01-01T00:00:00Z",
			formatPatient(0, "A", 1940), formatUnsupportedWarning("AllergyIntolerance was left out")))
		if _, _, err := c.runImport(t.Context(), c.newRequestImport(3, "$export?_since=2026-01-02T00:00:00Z", formatPatient(2, "C", 1960))); err == nil {
			c.checkExported(false)
		}
	})
}

func TestKnownBugFilteredTypeWithoutAFileReadsAsEmpty(t *testing.T) {
	knownbug.ExpectFailure(t, "s2import-8", symptomEmptyAnswer, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(1, "$export?_typeFilter=AllergyIntolerance%3Fcategory%3Dfood", formatPatient(0, "A", 1940)))
		c.checkExported(false)
	})
}

func TestKnownBugPatientFromOutsideTheRegularExportsHasEmptyLists(t *testing.T) {
	knownbug.ExpectFailure(t, "s2import-9", symptomEmptyAnswer, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(1, "$export?_type=Patient,AllergyIntolerance", formatPatient(1, "B", 1950), formatAllergy("a", 1, "soy")))
		next := c.newRequestImport(3, "$export?_type=Patient", addLastUpdated(formatPatient(0, "A", 1940), 2))
		next.input.IsComplete, next.AllowsGap = false, true
		c.checkConflicts(next)
		c.checkExported(false)
	})
}

func TestKnownBugLowerVersionIDReturnsADeletedResource(t *testing.T) {
	knownbug.ExpectFailure(t, "s2import-10", symptomNoConflict, func(t *testing.T) {
		c := newMemoryCluster(t)
		formatVersion := func(versionID string) string {
			return strings.Replace(formatAllergy("a", 0, "version-"+versionID), `"code"`, `"meta":{"versionId":"`+versionID+`"},"code"`, 1)
		}
		c.checkConflicts(c.newImport("north", formatVersion("3")))
		deletion := c.newImport("north")
		c.addDeletions(&deletion, "a")
		c.checkConflicts(deletion)
		c.checkConflicts(c.newImport("north", formatVersion("2")), unordered)
	})
}

func TestKnownBugWithdrawnDetailsOfARemovedPatientAdmitANamesake(t *testing.T) {
	knownbug.ExpectFailure(t, "s2import-12", symptomNoConflict, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatTwin(0, namesakeMale)))
		c.checkConflicts(c.newImport("north", formatTwin(0, namesakeFemale), formatAllergy("a", 0, "latex")))
		c.checkConflicts(c.newImport("north", formatPatient(1, "B", 1950)).markComplete())
		c.checkConflicts(c.addPatientMap(c.newImport("south", formatTwin(7, namesakeMale)), "7,0"), merge.ReasonIdentity)
	})
}

func TestKnownBugOrderOfAnEarlierReleaseFollowsAReturnedMedication(t *testing.T) {
	knownbug.ExpectFailure(t, "s2import-13", symptomNoConflict, func(t *testing.T) {
		c := newClusterWithOrder(t, "5", "1mg")
		c.dropFirstVersionedRun()
		_, _, err := c.runImport(t.Context(), c.newMedicationDeletion())
		requireNoError(t, err)
		c.checkConflicts(c.newImport("north", formatMedication("m", "10mg")), bothChanged)
	})
}

func TestKnownBugLinkToASurvivorOutsideTheMapMarksNothing(t *testing.T) {
	knownbug.ExpectFailure(t, "s2import-14", symptomNoMark, func(t *testing.T) {
		c := newMemoryCluster(t)
		first := c.newImport("north", formatPatient(7, "A", 1940), formatPatient(8, "A", 1940), formatAllergy("a", 7, "latex"))
		c.checkConflicts(c.addPatientMap(first, "7,1", "8,0"))
		c.checkConflicts(c.addPatientMap(c.newImport("north", formatLinkedPatient(7, "replaced-by", 8)), "7,1"), patientMerged)
		c.checkMark(formatKey(0), true)
	})
}
