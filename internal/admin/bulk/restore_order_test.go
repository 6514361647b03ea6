package bulk

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/merge"
)

func TestOwnBackupKeepsALaterOverwrite(t *testing.T) {
	for _, isImported := range []bool{false, true} {
		c := newNamedCluster(t, "own")
		if isImported {
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "penicillin")))
		} else {
			c.putText(string(encodeEntries([]clientEntry{newClientEntry("a", "penicillin")}, false)))
		}
		correct := c.beginBackup().finish()
		c.memory.editValue(formatKey(0), false, func([]byte) []byte { return []byte("wrong") })
		latest := c.beginBackup().finish()
		c.restoreBackups(RestoreOptions{Overwrite: true, Keys: []string{formatKey(0)}}, correct)
		c.restoreBackups(RestoreOptions{}, latest)
		c.checkLists("penicillin")
	}
}

func TestOwnBackupKeepsAListThatReplacedAnInvalidValue(t *testing.T) {
	c := newNamedCluster(t, "own")
	c.putText("no known allergies")
	latest := c.beginBackup().finish()
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "penicillin")), merge.ReasonNotBundle)
	c.resolveAll(merge.TakeSource)
	c.restoreBackups(RestoreOptions{}, latest)
	c.checkLists("penicillin")
}

func TestOwnBackupReplacesAnImportedListThatLostAnEdit(t *testing.T) {
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	stale := c.memory.records[formatKey(0)]
	c.replaceCode("latex", "rubber")
	latest := c.beginBackup().finish()
	c.memory.records[formatKey(0)] = stale
	c.restoreBackups(RestoreOptions{}, latest)
	c.checkLists("rubber")
}

func TestLatestBackupWinsInEveryOrder(t *testing.T) {
	for name, exportValue := range map[string]func(source *testCluster, index int, value string) *Backup{
		"one cluster": func(source *testCluster, index int, value string) *Backup {
			source.putText(value)
			return source.beginBackupAt(getDay(1+index), 1).finish()
		},
		"clock set back": func(source *testCluster, index int, value string) *Backup {
			source.memory.editValue(formatKey(0), false, func([]byte) []byte { return []byte(value) })
			return source.beginBackupAt(getDay(9-index), 1).finish()
		},
		"versions lost in recoveries": func(source *testCluster, index int, value string) *Backup {
			clear(source.memory.records)
			for range 9 - index {
				source.putText(value)
			}
			return source.beginBackupAt(getDay(9-index), uint64(1+index)).finish()
		},
		"different clusters": func(source *testCluster, index int, value string) *Backup {
			source.clusterID += "-next"
			source.putText(value)
			return source.beginBackupAt(getDay(1+index), uint64(9-index)).finish()
		},
	} {
		for _, firstValue := range []string{"none", "aspirin"} {
			t.Run(name+"/"+firstValue, func(t *testing.T) {
				source := newNamedCluster(t, "old")
				var backups []*Backup
				for index, value := range []string{firstValue, "warfarin", "none"} {
					backups = append(backups, exportValue(source, index, value))
				}
				for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
					target := newNamedCluster(t, "new")
					target.restoreBackups(RestoreOptions{}, backups[order[0]], backups[order[1]], backups[order[2]])
					target.checkText("none")
				}
			})
		}
	}
}

func TestValueThatTheSecondReleaseMayHaveRestoredIsAnError(t *testing.T) {
	source, target := newNamedCluster(t, "old"), newNamedCluster(t, "new")
	target.putText("latex")
	record := target.memory.records[formatKey(0)]
	// Format 1 is format 2 without the sequence.
	encoded := merge.Provenance{Origin: merge.Origin{BackupTime: 1}}.AttachTo(record.Plaintext).Provenance
	record.Provenance, record.Version.Sequence = append([]byte{1}, encoded[1:len(encoded)-8]...), 2
	target.memory.records[formatKey(0)] = record

	source.putText("latex, penicillin")
	third := source.beginBackup().finish()
	if _, err := target.Restore(t.Context(), third, RestoreOptions{}); !errors.Is(err, ErrUnknownHistory) {
		t.Fatalf("error = %v, expected ErrUnknownHistory", err)
	}
	target.checkText("latex")
	target.restoreBackups(RestoreOptions{Overwrite: true}, third)
	source.putText("penicillin")
	target.restoreBackups(RestoreOptions{}, source.beginBackup().finish())
	target.checkText("penicillin")
}
