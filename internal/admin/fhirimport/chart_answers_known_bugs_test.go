package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/knownbug"
)

const (
	symptomNoConflict = `conflicts = \[\], error <nil>`

	namesakeName   = `"name":[{"given":["Alex"],"family":"Lee"}]`
	namesakeFemale = namesakeName + `,"gender":"female"`
	namesakeMale   = namesakeName + `,"gender":"male"`
)

func TestKnownBugFirstPatientOfABoundNamesakeNeedsOnlyOneMatch(t *testing.T) {
	knownbug.ExpectFailure(t, "s2import-5", symptomNoConflict, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("south", formatAllergy("b", 0, "soy")))
		c.checkConflicts(c.newImport("north", formatTwin(0, namesakeFemale)).sharePatientIDs())
		c.checkConflicts(c.newImport("east", formatTwin(0, namesakeName)).sharePatientIDs())
		c.checkConflicts(c.newImport("south", formatTwin(0, namesakeMale)), merge.ReasonIdentity)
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
