package bulk

import (
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/records"
)

func TestWholeRestoreReplacesAStaleSourceStateThatHasAConflictOfARestore(t *testing.T) {
	for _, name := range []string{"survivor", "settled survivor", "absent", "absent after the suspension", "older backup", "foreign backup"} {
		t.Run(name, func(t *testing.T) {
			c, stateKey := newNamedCluster(t, "own"), formatSourceKey("north")
			c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "egg")).sharePatientIDs())
			older := c.beginBackupAt(getDay(1), 1).finish()
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")).sharePatientIDs())
			survivor := c.memory.records[stateKey]
			c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "nut")).sharePatientIDs())
			latest := c.beginBackupAt(getDay(2), 1).finish()
			first, options := latest, RestoreOptions{Keys: []string{formatKey(0)}}
			switch source := survivor.Version; name {
			case "settled survivor":
				survivor.Version.Sequence = 1 << 62
				survivor.Provenance = merge.EncodeProvenance(survivor.Version, source)
			case "absent", "absent after the suspension":
				survivor = records.Record{}
			case "older backup":
				first, options = older, RestoreOptions{}
			case "foreign backup":
				first = newImportedCluster(t).beginBackupAt(getDay(1), 1).finish()
			}
			c.memory.records[stateKey] = survivor
			for range 8 { // enough updates of the state to pass its slot in latest
				c.setRecovery(records.Record{}, name != "absent after the suspension")
				c.restoreBackups(options, first)
			}
			c.restoreBackups(RestoreOptions{}, latest)
			if actual, expected := merge.DecodeProvenance(getPlaintext(c.memory.records[stateKey])).BackupTime, getDay(2).UnixMicro(); actual != expected {
				t.Errorf("BackupTime of the source's state = %d, expected %d", actual, expected)
			}
		})
	}
}
