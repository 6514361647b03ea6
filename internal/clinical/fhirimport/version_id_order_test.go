package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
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

// formatOrderVersion returns the order a of a patient, with a meta.versionId.
func formatOrderVersion(status, versionID, patientID string) string {
	return strings.NewReplacer(`"status"`, `"meta":{"versionId":"`+versionID+`"},"status"`, "Patient/0", "Patient/"+patientID).
		Replace(formatOrder("a", status))
}

// s2chart-6
func TestLowerVersionIDIsAConflictIfNoEntryHasTheHigherOne(t *testing.T) {
	const key = "Patient/0/MedicationRequest"
	stopped := formatOrderVersion("stopped", "3", "0")
	addNote := func(c *testCluster) {
		c.checkConflicts(c.newImport("north", stopped))
		c.Memory.EditValue(key, false, func(value []byte) []byte {
			return []byte(strings.Replace(string(value), `"meta":{"versionId":"3"}`, `"note":[`+clinicianNote+`]`, 1))
		})
	}
	for name, importStopped := range map[string]func(*testCluster){
		"note": addNote,
		"note before the upgrade": func(c *testCluster) {
			addNote(c)
			c.updateRows(key, func(row *merge.Row) { row.State.VersionNumber = 0 })
		},
		"excluded": func(c *testCluster) { c.checkConflicts(c.newImport("north", stopped).excludeStoppedOrders()) },
		"moved":    func(c *testCluster) { c.checkConflicts(c.newImport("north", formatOrderVersion("stopped", "3", "1"))) },
		"equal": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", stopped))
			c.checkConflicts(c.newImport("north", formatOrderVersion("stopped", "1", "0")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			importStopped(c)
			older := c.newImport("north", formatOrderVersion("active", "2", "0"))
			for range 2 {
				_, conflicts, err := c.runImport(t.Context(), older)
				if err != nil || len(conflicts) == 0 || conflicts[0].Reason != unordered {
					t.Fatalf("conflicts = %v, error %v; expected %s", conflicts, err, unordered)
				}
				c.checkMark(key, true)
			}
			c.resolveAll(merge.TakeSource)
			c.checkConflicts(older)
			c.checkConflicts(c.newImport("north", formatOrderVersion("on-hold", "3", "0")))
			c.checkRequests(0, "a-on-hold")
		})
	}
}

// s2import-10
func TestHighestVersionIDIsRememberedUntilAHigherOne(t *testing.T) {
	t.Parallel()
	importDeletion := func(c *testCluster) {
		deletion := c.newImport("north")
		c.addDeletions(&deletion, "a")
		c.checkConflicts(deletion)
	}
	for name, test := range map[string]struct {
		replaceVersion func(*testCluster)
		olderMeta      string
	}{
		"deletion":            {importDeletion, `"versionId":"2"`},
		"the deleted version": {importDeletion, `"versionId":"3"`},
		"deletion by release 0.6.0": {func(c *testCluster) {
			importDeletion(c)
			c.updateRows(formatKey(0), func(row *merge.Row) { row.State.VersionNumber = 0 })
		}, `"versionId":"2"`},
		"omission": {func(c *testCluster) {
			c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "soy")).markComplete())
		}, `"versionId":"2","lastUpdated":"2020-01-01T00:00:00Z"`},
		"version without an ID": {func(c *testCluster) {
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "resolved")))
		}, `"versionId":"2"`},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("north", formatAllergyVersion("stopped", `"versionId":"3"`)))
			test.replaceVersion(c)
			c.checkConflicts(c.newImport("north", formatAllergyVersion("active", test.olderMeta)), unordered)
			c.resolveAll(merge.TakeSource)
			c.CheckLists("active")
			c.checkConflicts(c.newImport("north", formatAllergyVersion("resolved", `"versionId":"4"`)))
			importDeletion(c)
			c.checkConflicts(c.newImport("north", formatAllergyVersion("returned", `"versionId":"6"`)))
			c.CheckLists("returned")
		})
	}
}

// s2import-10
func TestLowerVersionIDReturnsNoDeletedMedication(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMedicationVersion("5mg", "2"), formatDosedRequest("r", "1", "m")))
	c.checkConflicts(c.newMedicationDeletion(), missingMedication)
	c.checkConflicts(c.newImport("north", formatMedicationVersion("1mg", "1")), missingMedication, unordered)
	c.checkConflicts(c.newImport("north", formatMedicationVersion("10mg", "4")))
	c.checkOrders(false, "1 of 10mg")
}

// s2chart-6
func TestVersionIDReturnsNoEntryThatAnEarlierReleaseHasExcluded(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatOrderVersion("active", "1", "0")))
	c.checkConflicts(c.newImport("north", formatOrderVersion("stopped", "3", "0")).excludeStoppedOrders())
	c.updateRows(requestKey, func(row *merge.Row) {
		row.State.VersionNumber = 0 // Release 0.6.0 stores none.
	})
	c.checkConflicts(c.newImport("north", formatOrderVersion("stopped", "3", "0")).excludeStoppedOrders())
	c.updateRows(requestKey, func(row *merge.Row) { row.State.VersionNumber = 0 })
	c.checkConflicts(c.newImport("north", formatOrderVersion("active", "2", "0")).excludeStoppedOrders(), unordered)
	c.checkRequests(0, "")
	c.checkMark(requestKey, true)
}
