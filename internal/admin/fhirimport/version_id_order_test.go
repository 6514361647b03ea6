package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// formatAllergyVersion returns patient 0's allergy with the members of meta.
func formatAllergyVersion(code, metaMembers string) string {
	return strings.Replace(formatAllergy("a", 0, code), `"code"`, `"meta":{`+metaMembers+`},"code"`, 1)
}

// KB14
func TestLowerVersionIDOfALaterExportIsAConflict(t *testing.T) {
	for resolution, expected := range map[merge.Resolution]string{merge.KeepStored: "stopped", merge.TakeSource: "active"} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatAllergyVersion("stopped", `"versionId":"10"`)))
		older := c.newImport("north", formatAllergyVersion("active", `"versionId":"9"`))
		c.checkConflicts(older, unordered)
		c.checkConflicts(older, unordered)
		c.CheckLists("stopped")
		c.resolveAll(resolution)
		c.CheckLists(expected)
		c.checkConflicts(c.newImport("north", formatAllergyVersion("resolved", `"versionId":"11"`)))
		c.CheckLists("resolved")
	}
}

func TestLowerVersionIDOfAMedicationIsAConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedicationVersion("5mg", "2"), formatDosedRequest("r", "1", "m")))
	c.checkConflicts(c.newImport("north", formatMedicationVersion("1mg", "1")), unordered, unordered)
	c.checkOrders(true, "1 of 5mg")
	c.resolveAll(merge.TakeSource)
	c.checkOrders(false, "1 of 1mg")
}

func TestVersionIDOrdersNothingIfItIsNoCounterOrTheDateIsLater(t *testing.T) {
	for _, metaMembers := range [][2]string{
		{`"versionId":"b"`, `"versionId":"a"`},
		{`"versionId":"2"`, `"versionId":"2"`},
		{`"versionId":"2"`, `"source":"x"`},
		{`"versionId":"2","lastUpdated":"2020-01-01T00:00:00Z"`, `"versionId":"1","lastUpdated":"2020-01-02T00:00:00Z"`},
	} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatAllergyVersion("stopped", metaMembers[0])))
		c.checkConflicts(c.newImport("north", formatAllergyVersion("active", metaMembers[1])))
		c.CheckLists("active")
	}
}
