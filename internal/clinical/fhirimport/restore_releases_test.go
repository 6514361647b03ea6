package fhirimport

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

func openReleasedBackup(t *testing.T, path, secretsPath string) *backup.Backup {
	keyring, err := envelope.LoadKeyring("testdata/" + secretsPath)
	requireNoError(t, err)
	source, err := backup.OpenBackup(t.Context(), "testdata/"+path, keyring, nil)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, source.Close()) })
	return source
}

// newUpgradedCluster returns the cluster that wrote source, with its records unchanged.
func newUpgradedCluster(t *testing.T, source *backup.Backup) *testCluster {
	c := newNamedCluster(t, source.Summary.ClusterID)
	_, err := source.VisitRecords(func(record bulk.Record) error {
		version := record.Slot
		version.Sequence = provenance.Decode(record.Plaintext).GetSequence()
		c.Memory.Records[record.Key] = records.Record{Version: version, Plaintext: record.Plaintext}
		return nil
	})
	requireNoError(t, err)
	return c
}

// testdata/format-2/create.sh describes the records.
func TestImportContinuesFromStateOfTheSecondFormat(t *testing.T) {
	source := openReleasedBackup(t, "format-2/records.backup", "format-2/secrets.toml")
	restored := newNamedCluster(t, "new")
	restored.checkRestore(source, bulk.Counts{Stored: 3})
	restored.checkSourceReasons("north", merge.ReasonBothChanged, causeRestoredLedger)
	restored.dismissRestoredLedgers("north", "south")

	for _, c := range []*testCluster{newUpgradedCluster(t, source), restored} {
		if summary := c.beginBackup().Finish().Summary; summary.Checksum != source.Summary.Checksum {
			t.Errorf("summary = %+v, expected the checksum of %+v", summary, source.Summary)
		}
		c.CheckLists("nuts penicillin", "egg-edit", "")
		c.checkSourceReasons("north", merge.ReasonBothChanged)
		c.checkUndo("north-2", 0)
		c.CheckLists("peanut penicillin", "egg-edit", "soy")

		c.checkConflicts(c.newImport("north", formatRequest("r", 0, "1"), formatAllergy("c", 0, "soy")))
		c.checkRequests(0, "r warfarin")
		c.checkError(c.newImport("south", formatAllergy("a", 7, "sulfa")), ErrPatientIDs)
		c.checkConflicts(c.addPatientMap(c.newImport("south", formatAllergy("a", 7, "sulfa")), "7,0"))
		c.CheckLists("peanut soy sulfa", "egg-edit", "")
	}
}

func (c *testCluster) dismissRestoredLedgers(sources ...string) {
	for _, source := range sources {
		conflict := sourceProblem{Kind: problemRestoredLedger}.getConflict(source)
		if open := c.listOpenConflicts(source); !slices.Contains(open, conflict) {
			c.t.Fatalf("the open conflicts of %s are %v, expected %s", source, open, causeRestoredLedger)
		}
		_, remaining, err := c.runImport(c.t.Context(), c.newImport(source).resolveConflicts(merge.KeepStored, conflict))
		requireNoError(c.t, err)
		if slices.ContainsFunc(remaining, func(other merge.Conflict) bool { return getCause(other) != merge.ReasonBothChanged }) {
			c.t.Fatalf("the conflicts of %s are %v, expected only those of clients' edits", source, remaining)
		}
	}
}

// testdata/format-3/create.sh describes the records, and testdata/bindings/upgrades.txt continues their imports.
func TestStateOfTheThirdFormatOpensWhole(t *testing.T) {
	source := openReleasedBackup(t, "format-3/records.backup", "format-3/secrets.toml")
	restored := newNamedCluster(t, "new")
	restored.checkRestore(source, bulk.Counts{Stored: 15})

	for _, c := range []*testCluster{newUpgradedCluster(t, source), restored} {
		if summary := c.beginBackup().Finish().Summary; summary.Checksum != source.Summary.Checksum {
			t.Errorf("summary = %+v, expected the checksum of %+v", summary, source.Summary)
		}
		c.CheckLists("aspirin nuts penicillin", "egg", "iodine soy", "milk", "codeine fish", "wheat", "latex", "nickel", "")
		c.checkSourceReasons("south", identityReason, identityReason, identityReason, identityReason)
	}
}
