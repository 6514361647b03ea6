package bulk

import (
	"context"
	"testing"

	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/records"
)

// restoreLegacyList restores only patient 0's list, from a cluster in which release 0.1.0 imported it.
func (c *testCluster) restoreLegacyList(resources ...string) {
	old := newNamedCluster(c.t, "old")
	old.storeLegacyList(0, resources...)
	c.restoreBackups(RestoreOptions{Keys: []string{formatKey(0)}}, old.beginBackup().finish())
}

func TestEmptyListOfANewClusterTakesANewResource(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		c := newMemoryCluster(t)
		if c.putText(`{"resourceType":"Bundle"}`); isDeleted {
			c.memory.editValue(formatKey(0), true, func([]byte) []byte { return nil })
		}
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
		c.checkLists("latex")
	}
}

func TestLegacyHistoryOutlastsItsListsAndFurtherRestores(t *testing.T) {
	c, refuted := newMemoryCluster(t), formatAllergy("a", 0, "refuted")
	c.restoreLegacyList(refuted)
	c.putText(string(encodeEntries([]clientEntry{newClientEntry("x", "latex")}, false)))
	for _, c := range []*testCluster{c, c.beginBackup().restoreIntoNewCluster()} {
		c.checkConflicts(c.newImport("north", refuted).sharePatientIDs(), unknownHistory)
		c.checkLists("latex")
	}
}

// damagedMarkerStore cannot decrypt the record with legacyMarkerKey.
type damagedMarkerStore struct{ *memoryStore }

func (s damagedMarkerStore) Update(ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error)) (records.Record, error) {
	if key == legacyMarkerKey {
		return records.Record{}, records.ErrUndecryptable
	}
	return s.memoryStore.Update(ctx, key, change)
}

func TestDamagedLegacyMarkerStopsNoRestore(t *testing.T) {
	c := newMemoryCluster(t)
	c.records = damagedMarkerStore{c.memory}
	c.restoreLegacyList(formatAllergy("a", 0, "latex"))
	c.checkLists("latex")
}

func TestEmptyListTakesANewResourceAfterACompleteImport(t *testing.T) {
	c := newMemoryCluster(t)
	c.restoreLegacyList(formatAllergy("x", 0, "dust"))
	c.checkConflicts(c.newImport("north", formatAllergy("a", 1, "latex")).markComplete())
	c.putText(`{"resourceType":"Bundle"}`)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "soy")))
	c.checkLists("soy", "latex")
}

// checkBlindlyEditedLegacyList expects that the first import does not bring back what a blind write has removed.
func (c *testCluster) checkBlindlyEditedLegacyList(otherLines ...string) {
	refuted := formatAllergy("a", 0, "refuted")
	c.storeLegacyList(0, refuted)
	c.putText(string(encodeEntries([]clientEntry{newClientEntry("x", "latex")}, false)))
	_, _, err := c.runImport(c.t.Context(), c.newImport("north", append(otherLines, refuted)...).markComplete())
	requireNoError(c.t, err)
	c.checkLists("latex")
	c.checkSourceReasons("north", unknownHistory)
}

func TestFirstImportRevivesNoEntryThatABlindWriteRemoved(t *testing.T) {
	c := newMemoryCluster(t)
	c.storeLegacyList(1, formatAllergy("b", 1, "soy"))
	c.checkBlindlyEditedLegacyList(formatAllergy("b", 1, "soy"))
}
