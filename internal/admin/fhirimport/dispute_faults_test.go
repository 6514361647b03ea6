package fhirimport

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/backup"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// disputeCase gives chart 0 to A through firstSource. The source north then has B for it.
type disputeCase struct {
	firstSource string
	resolution  merge.Resolution
}

var disputeCases = []disputeCase{{"north", merge.TakeSource}, {"north", merge.ConfirmIdentity}, {"south", merge.ConfirmIdentity}}

func (d disputeCase) newCluster(t *testing.T) *testCluster {
	c := newNamedCluster(t, "first")
	c.checkConflicts(c.newImport(d.firstSource, formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")))
	return c
}

// openDispute returns the command that confirms B, and the ID that its run will have.
func (d disputeCase) openDispute(c *testCluster) (confirmation testImport, runID string) {
	result, conflicts, err := c.runImport(c.t.Context(), c.newSharedImport(formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")))
	requireNoError(c.t, err)
	source, number, err := ParseRunID(result.RunID)
	requireNoError(c.t, err)
	confirmation = c.newImport("north").resolveConflicts(d.resolution, conflicts[1])
	confirmation.Concurrency = 1
	return confirmation, formatRunID(source, number+1)
}

// killAfterWrites runs next for writeCount writes, and reports whether it needed more.
func (c *testCluster) killAfterWrites(next testImport, writeCount int) bool {
	c.Memory.InterceptWrite = func(_ string, write func() error) error {
		if writeCount--; writeCount < 0 {
			return errKilled
		}
		return write()
	}
	_, _, err := c.runImport(c.t.Context(), next)
	c.Memory.InterceptWrite = nil
	return errors.Is(err, errKilled)
}

// checkChartIsWithheld expects that chart 0 takes no further allergy of north.
func (c *testCluster) checkChartIsWithheld() {
	c.t.Helper()
	c.checkError(c.newSharedImport(formatAllergy("c", 0, "soy")), nil)
	c.checkError(c.newImport("north").resolveConflicts(merge.KeepStored, c.listOpenConflicts("north")...), nil)
	c.checkError(c.newSharedImport(formatAllergy("d", 0, "egg")), nil)
	c.CheckLists("penicillin")
}

func TestKilledConfirmationCanBeRepeatedOrUndone(t *testing.T) {
	for _, dispute := range disputeCases {
		for _, isRepeated := range []bool{false, true} {
			// The second write records the run.
			for writeCount, isKilled := 2, true; isKilled && !t.Failed(); writeCount++ {
				t.Run(fmt.Sprint(dispute, isRepeated, writeCount), func(t *testing.T) {
					c := dispute.newCluster(t)
					confirmation, runID := dispute.openDispute(c)
					patients := c.ListCodes(patientKey)
					if isKilled = c.killAfterWrites(confirmation, writeCount); isRepeated {
						c.checkConflicts(confirmation)
						c.CheckLists("latex penicillin")
					}
					c.checkUndo(runID, 2)
					c.checkCodes(patientKey, patients...)
					c.checkChartIsWithheld()
				})
			}
		}
	}
}

func TestKilledConfirmationAdmitsNoThirdPerson(t *testing.T) {
	for _, dispute := range disputeCases {
		for writeCount, isKilled := 2, true; isKilled && !t.Failed(); writeCount++ {
			t.Run(fmt.Sprint(dispute, writeCount), func(t *testing.T) {
				c := dispute.newCluster(t)
				confirmation, _ := dispute.openDispute(c)
				isKilled = c.killAfterWrites(confirmation, writeCount)
				c.checkError(c.newSharedImport(formatPatient(0, "C", 1950), formatAllergy("c", 0, "soy")), nil)
				c.checkError(confirmation, nil)
				if codes := c.ListCodes(formatKey(0)); slices.Contains(codes, "soy") {
					t.Fatalf("the chart has %q, expected no allergy of C", codes)
				}
			})
		}
	}
}

func TestDisputeOutlastsARestore(t *testing.T) {
	for _, dispute := range disputeCases {
		for name, restore := range map[string]func(c *testCluster) *testCluster{
			"into a new cluster": func(c *testCluster) *testCluster {
				dispute.openDispute(c)
				target := newNamedCluster(c.t, "second")
				target.restoreBackups(backup.RestoreOptions{}, c.beginBackup().Finish())
				return target
			},
			"of the lists from before the dispute": func(c *testCluster) *testCluster {
				saved := c.beginBackup().Finish()
				dispute.openDispute(c)
				c.restoreBackups(backup.RestoreOptions{Overwrite: true}, saved)
				return c
			},
			"of a Patient whose confirmation was undone": func(c *testCluster) *testCluster {
				confirmation, runID := dispute.openDispute(c)
				c.checkConflicts(confirmation)
				saved := c.beginBackup().Finish()
				c.checkUndo(runID, 2)
				c.restoreBackups(backup.RestoreOptions{Overwrite: true, Keys: []string{patientKey}}, saved)
				return c
			},
			"that precedes the undo of a confirmation": func(c *testCluster) *testCluster {
				confirmation, runID := dispute.openDispute(c)
				saved := c.beginBackup().Finish()
				c.checkConflicts(confirmation)
				c.restoreBackups(backup.RestoreOptions{Overwrite: true}, saved)
				_, err := c.undoRun(runID)
				requireNoError(c.t, err)
				return c
			},
		} {
			t.Run(fmt.Sprint(dispute, name), func(t *testing.T) { restore(dispute.newCluster(t)).checkChartIsWithheld() })
		}
	}
}

func TestUnorderedPatientIsComparedWithAFormerOne(t *testing.T) {
	c := newChartOfA(t)
	c.checkConflicts(c.newImport("north", formatPatient(1, "C", 1950)).markComplete())
	c.checkConflicts(c.newImport("north", formatPatient(0, "B", 1990)).omitExportTime(), unordered)
	c.checkChartIsWithheld()
}

func TestUnparsablePatientListEndsNoDisputeWhoseTextWasDropped(t *testing.T) {
	c := newChartOfA(t)
	other := `{"photo":"` + strings.Repeat("x", maxConflictTextBytes) + `",` + formatPatient(0, "B", 1990)[1:]
	c.checkConflicts(c.newImport("north", other), patientReplaced)
	c.editPatient("{", "#")
	c.checkChartIsWithheld()
}

func TestUndoneConfirmationDisputesAnUnparsablePatientList(t *testing.T) {
	dispute := disputeCase{"south", merge.ConfirmIdentity}
	c := dispute.newCluster(t)
	confirmation, runID := dispute.openDispute(c)
	c.checkConflicts(confirmation)
	c.editPatient("{", "#")
	c.checkUndo(runID, 2)
	c.checkChartIsWithheld()
}

func TestStaleWriteOfAClientRepeatsNoUndoneConfirmation(t *testing.T) {
	dispute := disputeCase{"north", merge.TakeSource}
	c := dispute.newCluster(t)
	confirmation, runID := dispute.openDispute(c)
	c.checkConflicts(confirmation)
	stale := c.Memory.Records[patientKey].Value
	c.checkUndo(runID, 2)
	c.Memory.EditValue(patientKey, true, func([]byte) []byte { return stale })
	c.checkChartIsWithheld()
	c.resolveAll(merge.ConfirmIdentity)
}
