package fhirimport

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// useCluster returns c with the connection of guarded.
func (c *testCluster) useCluster(guarded *Cluster) *testCluster {
	return &testCluster{guarded, c.Fixture, c.t}
}

// importUnderLock runs next as the command does.
func (c *testCluster) importUnderLock(next testImport) (conflicts []merge.Conflict, err error) {
	ctx := c.t.Context()
	_, err = c.RunImport(ctx, next.input.Source, next.ImportOptions, func(guarded *Cluster) (result ImportResult, err error) {
		result, conflicts, err = c.useCluster(guarded).runImport(ctx, next)
		return result, err
	})
	return conflicts, err
}

func (c *testCluster) unbindUnderLock() error {
	_, err := c.RunBindingCommand(c.t.Context(), "north", ImportOptions{}, func(guarded *Cluster) (ImportResult, error) {
		return c.useCluster(guarded).unbindPatientOfNorth("0")
	})
	return err
}

// reassignUnderLock gives chart 0 to the person B.
func (c *testCluster) reassignUnderLock() error {
	if err := c.unbindUnderLock(); err != nil {
		return err
	}
	next := c.newImport("north", formatPatient(0, "B", 1990), formatAllergy("b", 0, "soy"))
	conflicts, err := c.importUnderLock(next)
	if err == nil {
		conflicts = slices.DeleteFunc(conflicts, func(conflict merge.Conflict) bool { return conflict.Reason != identityReason })
		next.ReviewedChartIDs = []string{"0"}
		_, err = c.importUnderLock(next.resolveConflicts(merge.ConfirmIdentity, conflicts...))
	}
	return err
}

func (c *testCluster) eraseUnderLock() error {
	ctx := c.t.Context()
	return c.newEraser(filepath.Join(c.t.TempDir(), "erasures.json")).RunExclusively(ctx, func(eraser *erasure.Eraser) error {
		_, err := eraser.Erase(ctx, erasure.Request{PatientIDs: []string{"0"}})
		return err
	})
}

func (c *testCluster) abandonCommand() {
	_, _, err := commandlock.Abandon(c.t.Context(), &bulk.StateStore{Cluster: c.Connection})
	requireNoError(c.t, err)
}

// fencedStore records the keys whose writes in flight a fence has decided.
type fencedStore struct {
	*bulktest.MemoryStore
	fencedKeys chan string
}

func (s fencedStore) FenceRecord(ctx context.Context, key string) (wire.Version, error) {
	if !bulk.IsStateKey(key) {
		s.fencedKeys <- key
	}
	return s.MemoryStore.FenceRecord(ctx, key)
}

// pauseAtWrite calls duringPause after the guard of the write with index has passed. That write then
// takes effect, unless another write or a fence has decided it. The result reports whether there was a pause.
func (c *testCluster) pauseAtWrite(index int, duringPause func()) (hasPaused *bool) {
	hasPaused = new(bool)
	store := fencedStore{c.Memory, make(chan string, 4096)}
	c.Connection.Records = store
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if index--; key == commandlock.Key || index >= 0 || *hasPaused {
			return write()
		}
		*hasPaused = true
		duringPause()
		for range len(store.fencedKeys) {
			if <-store.fencedKeys == key {
				return records.ErrConflict
			}
		}
		return write()
	}
	return hasPaused
}

// A restore is paused at each of its writes. Every other command is refused until the restore
// is abandoned, and the restore then cannot undo it: 0.6 restore-2, 0.6 restore-4 and 0.6 restore-10.
func TestPausedRestoreUndoesNoOtherCommand(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		run                 func(*testCluster) error
		patients, allergies []string
	}{
		"erasure":      {run: (*testCluster).eraseUnderLock},
		"reassignment": {run: (*testCluster).reassignUnderLock, patients: []string{"B"}, allergies: []string{"soy"}},
		"import": {
			run: func(c *testCluster) error {
				_, err := c.importUnderLock(c.newImport("north", formatAllergy("c", 0, "egg")))
				return err
			},
			patients: []string{"A"}, allergies: []string{"egg", "latex"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for index, hasPaused := 0, new(true); *hasPaused; index++ {
				c := newNamedCluster(t, "own")
				c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
				saved := c.beginBackup().Finish()
				for _, key := range []string{patientKey, formatKey(0)} {
					c.Memory.EditValue(key, false, func(value []byte) []byte { return append(slices.Clone(value), ' ') })
				}
				hasPaused = c.pauseAtWrite(index, func() {
					if err := test.run(c); !errors.Is(err, commandlock.ErrHeld) {
						t.Errorf("error at write %d = %v, expected ErrHeld", index, err)
					}
					c.abandonCommand()
					if err := test.run(c); err != nil {
						t.Errorf("error at write %d after the abandonment = %v, expected none", index, err)
					}
				})
				_, err := c.Restore(t.Context(), saved, backup.RestoreOptions{Options: bulk.Options{Concurrency: 1}, Overwrite: true})
				if !*hasPaused && index > 1 {
					requireNoError(t, err)
					continue
				}
				c.checkCodes(patientKey, test.patients...)
				c.checkCodes(formatKey(0), test.allergies...)
			}
		})
	}
}

// 0.6 restore-2
func TestAbandonedRestoreCreatesNoKeyInAnErasedChart(t *testing.T) {
	t.Parallel()
	const noteKey = "Patient/0/note"
	for pausedWrite := 1; pausedWrite <= 2; pausedWrite++ {
		c := newNamedChartOfA(t)
		c.Memory.EditValue(noteKey, true, func([]byte) []byte { return []byte("text") })
		saved := c.beginBackup().Finish()
		delete(c.Memory.Records, noteKey)
		writeCount := 0
		c.Memory.InterceptWrite = func(key string, write func() error) error {
			if key == noteKey {
				writeCount++
			}
			if writeCount == pausedWrite {
				c.Memory.InterceptWrite = nil
				c.abandonCommand()
				requireNoError(t, c.eraseUnderLock())
			}
			return write()
		}
		_, _ = c.Restore(t.Context(), saved, backup.RestoreOptions{Keys: []string{noteKey}}) // It has lost the lock.
		if c.Memory.Records[noteKey].Exists() {
			t.Errorf("after a pause at write %d, the erased chart has %s, expected no record", pausedWrite, noteKey)
		}
	}
}

func TestImportThatClosesARestoredConflictDecidesTheWriteInFlight(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	saved := c.beginBackup().Finish()
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "penicillin")))
	c.pauseAtWrite(2, func() { // It follows those of the lock and of the conflict.
		c.checkSourceReasons("north", merge.Reason(problemRestoredLists))
		c.abandonCommand()
		_, err := c.importUnderLock(c.newImport("north", formatAllergy("c", 1, "egg")))
		requireNoError(t, err)
	})
	if _, err := c.Restore(t.Context(), saved, overwriteKeys(formatKey(0))); !errors.Is(err, commandlock.ErrLost) {
		t.Errorf("error = %v, expected ErrLost", err)
	}
	c.checkSourceReasons("north")
	c.CheckLists("latex penicillin")
}

func TestInterruptedUnbindingHoldsTheLockUntilItIsFinished(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if key == formatKey(0) {
			return errKilled
		}
		return write()
	}
	checkRefusal(t, c.unbindUnderLock(), errKilled.Error())
	c.Memory.InterceptWrite = nil
	checkRefusal(t, c.eraseUnderLock(), `confirmation of source "north"`)
	_, err := c.importUnderLock(c.newImport("south", formatAllergy("b", 1, "soy")).sharePatientIDs())
	requireNoError(t, err)
	requireNoError(t, c.unbindUnderLock())
	requireNoError(t, c.eraseUnderLock())
}

func TestImportReleasesTheLockOfItsSourcesKilledCommand(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "own")
	command := commandlock.Command{Kind: commandlock.KindBindings, Source: "north"}
	_, err := commandlock.Acquire(t.Context(), &bulk.StateStore{Cluster: c.Connection}, command)
	requireNoError(t, err)
	_, err = c.importUnderLock(c.newImport("north", formatAllergy("a", 0, "latex")))
	requireNoError(t, err)
	requireNoError(t, c.eraseUnderLock())
}

func TestBackupThatOverlapsARestoreOpensConflicts(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	saved, export := c.beginBackup().Finish(), c.beginBackup()
	c.restoreBackups(backup.RestoreOptions{}, saved)
	restoreIntoNewCluster(t, export).checkSourceReasons("north", merge.Reason(problemRestoredLedger))
}
