package fhirimport

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// newGroupImport returns north's export of a Group on day. Unless isComplete, it has the changes since the day before.
func (c *testCluster) newGroupImport(day int, isComplete bool, lines ...string) testImport {
	path := filepath.Join(filepath.Dir(c.writeLines(lines...)[0]), "manifest.json")
	manifest := strings.NewReplacer("$export", "Group/1/$export", `"type":"AllergyIntolerance",`, "").
		Replace(formatManifest(getDay(day), "_type=Patient,AllergyIntolerance", len(lines)))
	requireNoError(c.t, os.WriteFile(path, []byte(manifest), 0o600))
	next := c.newImport("north").refuseGaps()
	next.input.IsComplete = isComplete
	if !isComplete {
		next.Since = getDay(day - 1)
	}
	requireNoError(c.t, ApplyManifest(path, &next.input, &next.ImportOptions))
	return next
}

// s1client-7
func TestPatientWhoJoinsAGroupHasAGapUntilACompleteExport(t *testing.T) {
	t.Parallel()
	member, newMember, allergy := formatPatient(0, "A", 1940), formatPatient(1, "B", 1950), formatAllergy("b", 1, "penicillin")
	for _, wasMember := range []bool{false, true} {
		for writeCount, isKilled := 0, true; isKilled; writeCount++ {
			c := newMemoryCluster(t)
			if wasMember {
				c.checkConflicts(c.newGroupImport(1, true, member, newMember, allergy))
			}
			c.checkConflicts(c.newGroupImport(2, true, member))
			joining := c.newGroupImport(3, false, member, newMember)
			isKilled = c.killAfterWrites(joining, writeCount)
			if len(c.ListCodes(formatListKey(1, patientType))) > 0 {
				c.checkMark(formatKey(1), true)
			}
			c.checkConflicts(joining, merge.ReasonOutOfDate)
			c.checkMark(formatKey(0), false)
			c.checkMark(formatKey(1), true)
			c.checkConflicts(c.newGroupImport(4, true, member, newMember, allergy))
			c.checkMark(formatKey(1), false)
			c.CheckLists("", "penicillin")
		}
	}
}
