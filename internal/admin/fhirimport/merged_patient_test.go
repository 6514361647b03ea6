package fhirimport

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/knownbug"
)

func TestSurvivorOfAnOpenPatientMergeHasNoEmptyList(t *testing.T) {
	knownbug.ExpectFailure(t, "s1client-merge", "reads as empty", func(t *testing.T) {
		c := newMemoryCluster(t)
		survivor := formatPatient(0, "A", 1940)
		c.checkConflicts(c.newImport("north", survivor, formatPatient(1, "A", 1940), formatAllergy("a", 1, "latex")))
		survivor = `{"link":[{"type":"replaces","other":{"reference":"Patient/1"}}],` + survivor[1:]
		c.checkConflicts(c.newImport("north", survivor), merge.ReasonPatientMerged)
		if slices.Contains(c.listEmptyLists(), formatKey(0)) {
			t.Error("the survivor's allergy list reads as empty, expected a mark")
		}
	})
}
