package fhirimport

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/records/provenance"
)

func TestRevertOpensAConflictOfEachSourceWhoseImportItTakesBack(t *testing.T) {
	t.Parallel()
	c := newNamedChartOfA(t)
	c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940), formatAllergy("b", 0, "soy")).sharePatientIDs())
	readProvenance := func() provenance.Provenance { return provenance.Decode(c.Memory.Records[formatKey(0)].Plaintext) }
	earlier, guard := readProvenance(), c.NewRevertGuard(bulk.Options{}, time.Now().Add(time.Hour))
	requireNoError(t, guard.PrepareWrite(t.Context(), formatKey(0), provenance.Provenance{}, earlier)) // a blind write
	c.checkSourceReasons("north")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "forged")))
	requireNoError(t, guard.PrepareWrite(t.Context(), formatKey(0), readProvenance(), earlier))
	c.checkSourceReasons("north", merge.Reason(problemRestoredLists))
	c.checkSourceReasons("south")
}

func TestRevertReturnsNoListOfAFormerPerson(t *testing.T) {
	t.Parallel()
	c := newNamedChartOfA(t)
	requireNoError(t, c.reassignUnderLock())
	before, after := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	for _, test := range []struct {
		since, writtenAt time.Time
		expected         bool
	}{{before, before, true}, {before, time.Time{}, true}, {before, after, false}, {after, before, false}} {
		isReassigned, err := c.NewRevertGuard(bulk.Options{}, test.since).IsReassigned(t.Context(), formatKey(0), test.writtenAt)
		if err != nil || isReassigned != test.expected {
			t.Errorf("with %+v, IsReassigned = %t, error %v", test, isReassigned, err)
		}
	}
}
