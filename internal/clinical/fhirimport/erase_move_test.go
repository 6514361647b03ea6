package fhirimport

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/records/provenance"
)

// 0.6 restore-3
func TestRestoreAdoptsAnotherClustersErasureUnlessTheTargetHasAnEdit(t *testing.T) {
	for _, isEdited := range []bool{false, true} {
		f := newUnsignedErasureFixture(t)
		target := newNamedCluster(t, "second")
		eraser := target.newEraser(filepath.Join(t.TempDir(), "erasures.json"))
		restorer := backup.Cluster{
			Cluster: target.Connection, Ledgers: target.Cluster, ErasureLogPath: eraser.LogPath, SourceLogPath: f.eraser.LogPath,
		}
		first := f.beginBackup().Finish()
		_, err := restorer.Restore(t.Context(), first, backup.RestoreOptions{})
		requireNoError(t, err)
		if isEdited {
			target.Memory.EditValue("Patient/0/note", true, func([]byte) []byte { return []byte("edited") })
		}
		f.erasePatient()
		_, err = restorer.Restore(t.Context(), first, backup.RestoreOptions{})
		statuses, statusErr := eraser.ListStatuses(t.Context())
		requireNoError(t, statusErr)
		if isEdited {
			if !errors.Is(err, erasure.ErrUnadopted) || erasure.CheckFinished(statuses) == nil || !target.Memory.Records["Patient/0/note"].Exists() {
				t.Errorf("error = %v, and the statuses are %v; expected ErrUnadopted, an unfinished erasure and the edit", err, statuses)
			}
			continue
		}
		requireNoError(t, errors.Join(err, erasure.CheckFinished(statuses)))
		target.checkErased()

		f.Memory.EditValue("Patient/0/note", true, func([]byte) []byte { return []byte("written again") })
		time.Sleep(time.Millisecond) // The backups of this fixture are ordered by their times.
		_, err = restorer.Restore(t.Context(), f.beginBackup().Finish(), backup.RestoreOptions{})
		if value := target.Memory.Records["Patient/0/note"].Value; err != nil || string(value) != "written again" {
			t.Errorf("the note is %q, error %v; expected the value from after the erasure", value, err)
		}
	}
}

// 0.6 archive-14
func TestErasureEmptiesTheChartsDepartures(t *testing.T) {
	f := newErasureFixture(t) // It has moved a patient out of chart 2.
	countLists := func() int {
		store := &bulk.StateStore{Cluster: f.Connection}
		departures, _, err := bulk.ReadState[erasurelist.Departures](t.Context(), store, records.FormatDeparturesKey("2"))
		requireNoError(t, err)
		return len(departures.Lists)
	}
	countBefore := countLists()
	_, err := f.eraser.Erase(t.Context(), erasure.Request{PatientIDs: []string{"2"}})
	if countAfter := countLists(); err != nil || countBefore != 2 || countAfter != 0 {
		t.Errorf("the record has %d lists before the erasure and %d after it, error %v; expected 2 and 0", countBefore, countAfter, err)
	}
}

// s1ops-2
func TestErasureIsRepeatedForAValueThatSettleHasChosen(t *testing.T) {
	f := newUnsignedErasureFixture(t)
	const key = "Patient/0/note"
	chosen := f.Memory.Records[key]
	f.erasePatient()
	source := chosen.Version
	chosen.Version = wire.Version{Counter: 1 << 62}
	chosen.Provenance = provenance.AppendSourceVersion(chosen.Provenance, chosen.Version, source)
	f.Memory.Records[key] = chosen
	requireNoError(t, f.eraser.RepeatBeforeResumption(t.Context()))
	f.checkErased()
}

// s2ops-15
func TestUnrelatedClustersErasureBarsNoOwnPatient(t *testing.T) {
	for _, situation := range []string{"whole backup", "lost disks", "one key"} {
		t.Run(situation, func(t *testing.T) {
			f := newErasureFixture(t)
			f.erasePatient()
			target, restorer := f.newRestorer(t)
			options, expected := backup.RestoreOptions{}, erasure.ErrForeignErasures
			if situation == "lost disks" {
				target.LoseAllRecords()
			} else {
				target.importChartOfA()
			}
			if situation == "one key" {
				options.Keys = []string{formatKey(1)}
				expected = nil
			}
			if _, err := restorer.Restore(t.Context(), f.beginBackup().Finish(), options); !errors.Is(err, expected) {
				t.Errorf("error = %v, expected %v", err, expected)
			}
			_, err := target.importUnderLock(target.newImport("north", formatAllergy("b", 0, "egg")))
			if codes := target.ListCodes(formatKey(0)); err != nil || !slices.Contains(codes, "egg") {
				t.Errorf("the own chart has %q, error %v; expected the imported allergy", codes, err)
			}
		})
	}
}
