package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/provenance"
)

func TestWholeRestoreReplacesAStaleSourceStateThatHasAConflictOfARestore(t *testing.T) {
	for _, name := range []string{"survivor", "settled survivor", "absent", "absent after the suspension", "older backup", "foreign backup"} {
		t.Run(name, func(t *testing.T) {
			c, stateKey := newNamedCluster(t, "own"), formatSourceKey("north")
			c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "egg")).sharePatientIDs())
			older := c.beginBackupAt(getDay(1)).Finish()
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")).sharePatientIDs())
			survivor := c.Memory.Records[stateKey]
			c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "nut")).sharePatientIDs())
			latest := c.beginBackupAt(getDay(2)).Finish()
			first, options := latest, backup.RestoreOptions{Keys: []string{formatKey(0)}}
			switch source := survivor.Version; name {
			case "settled survivor":
				survivor.Version.Sequence = 1 << 62
				survivor.Provenance = provenance.EncodeSourceVersion(survivor.Version, source)
			case "absent", "absent after the suspension":
				survivor = records.Record{}
			case "older backup":
				first, options = older, backup.RestoreOptions{}
			case "foreign backup":
				first = newImportedCluster(t).beginBackupAt(getDay(1)).Finish()
			}
			c.Memory.Records[stateKey] = survivor
			for range 8 { // enough updates of the state to pass its slot in latest
				c.SetRecovery(records.Record{}, name != "absent after the suspension")
				c.restoreBackups(options, first)
			}
			c.restoreBackups(backup.RestoreOptions{}, latest)
			if actual, expected := provenance.Decode(bulk.GetPlaintext(c.Memory.Records[stateKey])).BackupTime, getDay(2).UnixMicro(); actual != expected {
				t.Errorf("BackupTime of the source's state = %d, expected %d", actual, expected)
			}
		})
	}
}
