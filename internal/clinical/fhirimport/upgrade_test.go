package fhirimport

import (
	"bytes"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// TestImportContinuesFromStateOfTheFirstFormat uses the records that testdata/format-1/create.sh describes:
// byte for byte as in a cluster that is upgraded in place, and after a restore.
func TestImportContinuesFromStateOfTheFirstFormat(t *testing.T) {
	source := openReleasedBackup(t, "format-1/records.backup", "format-1/secrets.toml")
	c := newMemoryCluster(t)
	_, err := source.VisitRecords(func(record bulk.Record) error {
		if bulk.IsStateKey(record.Key) && record.Value[0] != bulk.FirstStateFormat && record.Value[0] != '{' {
			t.Errorf("%s has the format %d, expected %d", record.Key, record.Value[0], bulk.FirstStateFormat)
		}
		record.Value, record.Provenance = bytes.Clone(record.Value), bytes.Clone(record.Provenance)
		c.Memory.Records[record.Key] = records.Record{
			Version:   wire.Version{Counter: 1, Sequence: 2},
			Plaintext: record.Plaintext,
		}
		return nil
	})
	requireNoError(t, err)
	c.checkFirstFormatImports("north-5")

	c = startCluster(t, 1)
	c.checkRestore(source, bulk.Counts{Stored: 6})
	c.dismissRestoredLedgers("north", "south") // the format does not show that no import ran during the export
	c.checkFirstFormatImports("north-6")       // the resolution is one more run
}

func (c *testCluster) checkFirstFormatImports(expectedRunID string) {
	const changed = merge.ReasonBothChanged
	c.CheckLists("latex nuts penicillin", "egg-edit", "soy-edit", "", "")
	c.checkError(c.newImport("south", formatAllergy("a", 0, "penicillin")), ErrPatientIDs)

	// The removal of d is still open, and the order of exports and the Medication are still known.
	c.checkConflicts(c.newImport("north", formatRequest("r", 0, "1")), changed)
	c.checkRequests(0, "r warfarin")
	c.resolveAll(merge.KeepStored)
	older := c.newImport("north", formatAllergy("a", 0, "peanut"), formatAllergy("f", 4, "fish"))
	older.ExportedAt = getDay(2)
	c.checkConflicts(older, unordered, unordered)
	c.resolveAll(merge.KeepStored)

	// Both edits stay, and an update, a move and their undo work.
	next := c.newImport("north", formatAllergy("a", 0, "tree-nuts"), formatAllergy("b", 4, "latex"),
		formatAllergy("c", 1, "egg"), formatAllergy("e", 3, "milk")).
		markComplete()
	c.checkConflicts(next)
	c.CheckLists("penicillin tree-nuts", "egg-edit", "soy-edit", "", "latex")
	c.checkUndo(expectedRunID, 0)
	c.CheckLists("latex nuts penicillin", "egg-edit", "soy-edit", "", "")

	c.checkConflicts(
		c.addPatientMap(
			c.newImport("south", `{"resourceType":"Patient","id":"7","code":"second"}`).markComplete(),
			"7,0",
		),
	)
	if codes := c.ListCodes("Patient/0/Patient"); len(codes) != 1 || codes[0] != "second" {
		c.t.Errorf("the Patient list has %q, expected only the second version", codes)
	}
}
