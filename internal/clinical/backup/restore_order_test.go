package backup

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/records/provenance"
)

func TestOwnBackupKeepsALaterOverwrite(t *testing.T) {
	for _, isImported := range []bool{false, true} {
		c := newNamedCluster(t, "own")
		if isImported {
			c.importWithoutConflict(formatAllergy("a", 0, "penicillin"))
		} else {
			c.PutText(string(encodeEntries([]clientEntry{newClientEntry("a", "penicillin")}, false)))
		}
		correct := c.beginBackup().Finish()
		c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return []byte("wrong") })
		latest := c.beginBackup().Finish()
		c.restoreBackups(RestoreOptions{Overwrite: true, Keys: []string{formatKey(0)}}, correct)
		c.restoreBackups(RestoreOptions{}, latest)
		c.CheckLists("penicillin")
	}
}

func TestOwnBackupReplacesAnImportedListThatLostAnEdit(t *testing.T) {
	c := newNamedCluster(t, "own")
	c.importWithoutConflict(formatAllergy("a", 0, "latex"))
	stale := c.Memory.Records[formatKey(0)]
	c.ReplaceCode("latex", "rubber")
	latest := c.beginBackup().Finish()
	c.Memory.Records[formatKey(0)] = stale
	c.restoreBackups(RestoreOptions{}, latest)
	c.CheckLists("rubber")
}

func TestLatestBackupWinsInEveryOrder(t *testing.T) {
	for name, exportValue := range map[string]func(source *testCluster, index int, value string) *Backup{
		"one cluster": func(source *testCluster, index int, value string) *Backup {
			source.PutText(value)
			return source.beginBackupAt(getDay(1+index), 1).Finish()
		},
		"clock set back": func(source *testCluster, index int, value string) *Backup {
			source.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return []byte(value) })
			return source.beginBackupAt(getDay(9-index), 1).Finish()
		},
		"versions lost in recoveries": func(source *testCluster, index int, value string) *Backup {
			clear(source.Memory.Records)
			for range 9 - index {
				source.PutText(value)
			}
			return source.beginBackupAt(getDay(9-index), uint64(1+index)).Finish()
		},
		"different clusters": func(source *testCluster, index int, value string) *Backup {
			source.ClusterID += "-next"
			source.PutText(value)
			return source.beginBackupAt(getDay(1+index), uint64(9-index)).Finish()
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
					target.CheckText("none")
				}
			})
		}
	}
}

func TestValueThatTheSecondReleaseMayHaveRestoredIsAnError(t *testing.T) {
	source, target := newNamedCluster(t, "old"), newNamedCluster(t, "new")
	target.PutText("latex")
	record := target.Memory.Records[formatKey(0)]
	// Format 1 is format 2 without the sequence.
	encoded := provenance.Provenance{Origin: provenance.Origin{BackupTime: 1}}.AttachTo(record.Plaintext).Provenance
	record.Provenance, record.Version.Sequence = append([]byte{1}, encoded[1:len(encoded)-8]...), 2
	target.Memory.Records[formatKey(0)] = record

	source.PutText("latex, penicillin")
	third := source.beginBackup().Finish()
	if _, err := target.Restore(t.Context(), third, RestoreOptions{}); !errors.Is(err, ErrUnknownHistory) {
		t.Fatalf("error = %v, expected ErrUnknownHistory", err)
	}
	target.CheckText("latex")
	target.restoreBackups(RestoreOptions{Overwrite: true}, third)
	source.PutText("penicillin")
	target.restoreBackups(RestoreOptions{}, source.beginBackup().Finish())
	target.CheckText("penicillin")
}
