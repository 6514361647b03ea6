package fhirimport

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
)

// patientRemovals each take the Patient and the allergy of newNamedChartOfA out of chart 0.
var patientRemovals = map[string]func(*testCluster){
	"undo":   func(c *testCluster) { c.checkUndo("north-1", 0) },
	"unbind": func(c *testCluster) { requireNoError(c.t, c.unbindUnderLock()) },
	"deletion": func(c *testCluster) {
		c.checkConflicts((&historyRunner{testCluster: c}).parseImport("north", []string{"delete=Patient/0,AllergyIntolerance/a"}))
	},
}

func (c *testCluster) importChartOfA() {
	_, err := c.importUnderLock(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")).markComplete())
	requireNoError(c.t, err)
}

func (c *testCluster) overwriteUnlessOtherPerson(saved *backup.Backup, keys ...string) {
	c.t.Helper()
	if _, err := c.Restore(c.t.Context(), saved, backup.RestoreOptions{Overwrite: true, Keys: keys}); !errors.Is(err, backup.ErrOtherPerson) {
		requireNoError(c.t, err)
	}
}

// s2ops-14
func TestRestoreAddsNoPatientBesideAListThatItsRemovalHasEmptied(t *testing.T) {
	t.Parallel()
	for name, removePatient := range patientRemovals {
		t.Run(name+" during the export", func(t *testing.T) {
			c, target := newNamedChartOfA(t), newNamedCluster(t, "new")
			export := c.beginBackup()
			export.AddRecords(patientKey)
			removePatient(c)
			target.restoreUnlessOtherPerson(export.Finish())
			target.checkAllergyIsNotEmpty()
		})
		t.Run(name+" before lost disks", func(t *testing.T) {
			c := newNamedChartOfA(t)
			saved := c.beginBackup().Finish()
			removePatient(c)
			c.loseRecords(patientKey)
			c.restoreUnlessOtherPerson(saved)
			c.checkAllergyIsNotEmpty()
		})
	}
}

// s2ops-7
func TestRestorePutsNoVacatedListBesideAPatientThatHasReturned(t *testing.T) {
	t.Parallel()
	for name, removePatient := range patientRemovals {
		for _, fate := range []string{"lost", "stale", "lost without a departure time"} {
			t.Run(name+"/"+fate, func(t *testing.T) {
				c := newNamedChartOfA(t)
				removePatient(c)
				if fate == "lost without a departure time" {
					c.removeDepartureTime(formatKey(0))
				}
				saved, vacated := c.beginBackup().Finish(), c.Memory.Records[formatKey(0)]
				c.importChartOfA()
				c.checkCodes(patientKey, "A")
				if fate != "stale" {
					c.loseRecords(formatKey(0))
				} else {
					c.Memory.Records[formatKey(0)] = vacated
					c.loseRecords()
				}
				c.restoreUnlessOtherPerson(saved)
				c.checkAllergyIsNotEmpty()
				c.importChartOfA()
				c.checkAllergyIsNotEmpty()
			})
		}
	}
}

func TestRestorePutsNoVacatedListBesideAChartsFirstPatient(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t, "own")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	requireNoError(t, c.unbindUnderLock())
	saved := c.beginBackup().Finish()
	c.importChartOfA()
	c.checkCodes(patientKey, "A")
	c.loseRecords(formatKey(0))
	c.restoreUnlessOtherPerson(saved)
	c.checkAllergyIsNotEmpty()
}

// s2ops-1
func TestOverwriteReturnsAPatientsListOnlyToItsChart(t *testing.T) {
	t.Parallel()
	for _, hasReturned := range []bool{false, true} {
		c := newNamedChartOfA(t)
		saved := c.beginBackup().Finish()
		requireNoError(t, c.unbindUnderLock())
		if hasReturned {
			c.importChartOfA()
		} else {
			c.putPatientOfB()
		}
		c.Memory.EditValue(formatKey(0), true, func([]byte) []byte { return []byte(`{"resourceType":"Bundle"}`) })
		c.overwriteUnlessOtherPerson(saved, formatKey(0))
		if isRestored := slices.Contains(c.ListCodes(formatKey(0)), "latex"); isRestored != hasReturned {
			t.Errorf("isRestored = %t, expected %t", isRestored, hasReturned)
		}
	}
}

// erasure-model-1
func TestUndoReturnsNoPatientToAChartInWhichAClientHasStoredAnother(t *testing.T) {
	t.Parallel()
	c := newNamedChartOfA(t)
	requireNoError(t, c.unbindUnderLock())
	c.putPatientOfB()
	if _, err := c.undoRun("north-2"); !strings.Contains(fmt.Sprint(err), "a client has stored another person") {
		t.Errorf("error = %v, expected a refusal", err)
	}
	c.checkCodes(formatKey(0))
}

func (c *testCluster) putPatientOfB() {
	c.Memory.EditValue(patientKey, true, func([]byte) []byte {
		return []byte(`{"resourceType":"Bundle","entry":[{"resource":` + formatPatient(0, "B", 1990) + `}]}`)
	})
}

// erasure-model-3
func TestRestoredBindingGivesNoAnswerWithAnotherPersonsEntries(t *testing.T) {
	t.Parallel()
	r := &historyRunner{testCluster: newNamedChartOfA(t), imports: map[string]testImport{}}
	saved := r.beginBackup().Finish()
	requireNoError(t, r.unbindUnderLock())
	_, err := r.importUnderLock(r.parseImport("south", strings.Fields("map=9:0 9=C 9:egg complete confirm=dry-run")))
	requireNoError(t, err)
	r.losePersonRecords()
	r.restoreUnlessOtherPerson(saved)
	r.dropAbsentShards()
	r.importChartOfA()
	if codes := r.ListCodes(formatKey(0)); hasAny(codes, "latex") && hasAny(codes, "egg") && !r.Memory.Records[formatKey(0)].IsIncomplete() {
		t.Errorf("the chart has %q, expected one person", codes)
	}
}

// erasure-model-4
func TestImportAfterAnInterruptedUndoEmptiesNoListOfAKeptPatient(t *testing.T) {
	t.Parallel()
	for writeCount, isKilled := 0, true; isKilled; writeCount++ {
		c := newNamedChartOfA(t)
		c.limitWrites(writeCount)
		_, err := c.Undo(t.Context(), "north-1", "", ImportOptions{Options: bulk.Options{Concurrency: 1}})
		isKilled = errors.Is(err, errKilled)
		c.Memory.InterceptWrite = nil
		_, _, err = c.runImport(t.Context(), c.newImport("north", formatPatient(1, "B", 1990), formatAllergy("b", 1, "egg")).markComplete())
		requireNoError(t, err)
		c.checkAllergyIsNotEmpty()
	}
}
