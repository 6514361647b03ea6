package fhirimport

import (
	"context"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// restoreLegacyList restores only patient 0's list, from a cluster in which release 0.1.0 imported it.
func (c *testCluster) restoreLegacyList(resources ...string) {
	old := newNamedCluster(c.t, "old")
	old.storeLegacyList(0, resources...)
	c.restoreBackups(backup.RestoreOptions{Keys: []string{formatKey(0)}}, old.beginBackup().Finish())
}

func TestEmptyListOfANewClusterTakesANewResource(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		c := newMemoryCluster(t)
		if c.PutText(`{"resourceType":"Bundle"}`); isDeleted {
			c.Memory.EditValue(formatKey(0), true, func([]byte) []byte { return nil })
		}
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
		c.CheckLists("latex")
	}
}

func TestLegacyHistoryOutlastsItsListsAndFurtherRestores(t *testing.T) {
	c, refuted := newMemoryCluster(t), formatAllergy("a", 0, "refuted")
	c.restoreLegacyList(refuted)
	c.PutText(string(encodeEntries([]clientEntry{newClientEntry("x", "latex")}, false)))
	for _, c := range []*testCluster{c, restoreIntoNewCluster(t, c.beginBackup())} {
		c.checkConflicts(c.newImport("north", refuted).sharePatientIDs(), unknownHistory)
		c.CheckLists("latex")
	}
}

// damagedMarkerStore cannot decrypt the record with bulk.LegacyMarkerKey.
type damagedMarkerStore struct{ *bulktest.MemoryStore }

func (s damagedMarkerStore) Update(ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error)) (records.Record, error) {
	if key == bulk.LegacyMarkerKey {
		return records.Record{}, records.ErrUndecryptable
	}
	return s.MemoryStore.Update(ctx, key, change)
}

func TestDamagedLegacyMarkerStopsNoRestore(t *testing.T) {
	c := newMemoryCluster(t)
	c.Records = damagedMarkerStore{c.Memory}
	c.restoreLegacyList(formatAllergy("a", 0, "latex"))
	c.CheckLists("latex")
}

func TestEmptyListTakesANewResourceAfterACompleteImport(t *testing.T) {
	c := newMemoryCluster(t)
	c.restoreLegacyList(formatAllergy("x", 0, "dust"))
	c.checkConflicts(c.newImport("north", formatAllergy("a", 1, "latex")).markComplete())
	c.PutText(`{"resourceType":"Bundle"}`)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "soy")))
	c.CheckLists("soy", "latex")
}

// checkBlindlyEditedLegacyList expects that the first import does not bring back what a blind write has removed.
func (c *testCluster) checkBlindlyEditedLegacyList(otherLines ...string) {
	refuted := formatAllergy("a", 0, "refuted")
	c.storeLegacyList(0, refuted)
	c.PutText(string(encodeEntries([]clientEntry{newClientEntry("x", "latex")}, false)))
	_, _, err := c.runImport(c.t.Context(), c.newImport("north", append(otherLines, refuted)...).markComplete())
	requireNoError(c.t, err)
	c.CheckLists("latex")
	c.checkSourceReasons("north", unknownHistory)
}

func TestFirstImportRevivesNoEntryThatABlindWriteRemoved(t *testing.T) {
	c := newMemoryCluster(t)
	c.storeLegacyList(1, formatAllergy("b", 1, "soy"))
	c.checkBlindlyEditedLegacyList(formatAllergy("b", 1, "soy"))
}

// KB15: the backup of a cluster whose lists of release 0.1.0 were all replaced blindly looks like this one.
func TestFirstImportAfterAMoveRevivesNoEntryOfABlindlyWrittenList(t *testing.T) {
	for _, hasLedger := range []bool{false, true} {
		c, refuted := newMemoryCluster(t), formatAllergy("a", 0, "refuted")
		if hasLedger {
			c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "soy")))
		}
		c.PutText(string(encodeEntries([]clientEntry{newClientEntry("x", "latex")}, false)))
		c = restoreIntoNewCluster(t, c.beginBackup())
		if hasLedger {
			c.checkConflicts(c.newImport("north", refuted))
		} else {
			c.checkConflicts(c.newImport("north", refuted), unknownHistory)
			c.CheckLists("latex")
			c.resolveAll(merge.TakeSource)
		}
		c.checkCodes(formatKey(0), "latex", "refuted")
	}
}
