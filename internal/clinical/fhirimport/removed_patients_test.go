package fhirimport

import (
	"bytes"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/records/provenance"
)

// newChartWithEditedPatient returns a cluster in which a client has edited the Patient that north-1 has imported.
func newChartWithEditedPatient(t *testing.T) *testCluster {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")).markComplete())
	c.Memory.EditValue(patientKey, false, func(value []byte) []byte {
		return bytes.Replace(value, []byte(`"birthDate"`), []byte(`"gender":"female","birthDate"`), 1)
	})
	return c
}

func (c *testCluster) newExportWithoutPatient() testImport {
	return c.newImport("north", formatPatient(1, "B", 1950), formatAllergy("b", 1, "soy")).markComplete()
}

// s1client-4
func TestEditedPatientNeverOutlastsItsAllergiesUnmarked(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"unbind", "undo", "omission"} {
		for writeCount, isKilled := 0, true; isKilled; writeCount++ {
			c := newChartWithEditedPatient(t)
			omission := c.newExportWithoutPatient()
			omission.Concurrency = 1
			runCommand := func() (err error) {
				switch command {
				case "unbind":
					_, err = c.unbindPatientOfNorth("0")
				case "undo":
					_, err = c.undoRun("north-1")
				default:
					_, _, err = c.runImport(t.Context(), omission)
				}
				if slices.Contains(c.listEmptyLists(), formatKey(0)) {
					t.Fatalf("the allergies read as empty after %s with a kill at write %d, expected a mark", command, writeCount)
				}
				return err
			}
			c.limitWrites(writeCount)
			isKilled = runCommand() != nil
			c.Memory.InterceptWrite = nil
			if isKilled {
				requireNoError(t, runCommand())
			}
			c.CheckLists("")
		}
	}
}

// s1client-4
func TestMarkOfARemovedPatientsListEnds(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"return", "removal", "acceptance"} {
		c := newChartWithEditedPatient(t)
		dryRun := c.newExportWithoutPatient()
		dryRun.IsDryRun = true
		c.checkConflicts(dryRun, merge.ReasonOutOfDate, bothChanged)
		conflicts := c.checkConflicts(c.newExportWithoutPatient(), merge.ReasonOutOfDate, bothChanged)
		switch ending {
		case "return":
			c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")).stateMemberHistory())
		case "removal":
			c.checkConflicts(c.newImport("north").resolveConflicts(merge.TakeSource, conflicts[1]))
		default:
			c.checkConflicts(c.newImport("north").resolveConflicts(merge.KeepStored, conflicts[1]), merge.ReasonOutOfDate)
			c.checkMark(formatKey(0), true)
			c.checkConflicts(c.newImport("north").resolveConflicts(merge.KeepStored, conflicts[0]))
		}
		if c.checkMark(formatKey(0), ending != "return"); ending != "return" { // The source may still have the allergy.
			_, err := c.unbindPatientOfNorth("0")
			requireNoError(t, err)
			c.checkMark(formatKey(0), false)
		}
	}
}

// s1client-19
func TestUndoAcceptsAConflictThatItsRunHadEnded(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	conflicts := c.checkConflicts(c.newImport("north", formatRedactedAllergy()), merge.ReasonIncompleteResource)
	c.checkConflicts(c.newImport("north").resolveConflicts(merge.KeepStored, conflicts...))
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	c.checkUndo("north-3", 0)
	c.checkMark(formatKey(0), false)
	c.checkUndo("north-2", 1)
	c.checkMark(formatKey(0), true)
}

// A client's own Patient entry keeps the record from showing that the source's entry is gone.
func TestRepeatedRemovalOfAnEditedPatientEndsTheMark(t *testing.T) {
	t.Parallel()
	for writeCount, isKilled := 0, true; isKilled; writeCount++ {
		c := newChartWithEditedPatient(t)
		c.Memory.EditValue(patientKey, false, func(value []byte) []byte {
			entry := newClientEntry("other", "client")
			entry.Resource["resourceType"] = patientType
			return encodeEntries(append(parseEntries(value), entry), false)
		})
		conflicts := c.checkConflicts(c.newExportWithoutPatient(), merge.ReasonOutOfDate, bothChanged)
		removal := c.newImport("north").resolveConflicts(merge.TakeSource, conflicts[1])
		isKilled = c.killAfterWrites(removal, writeCount)
		c.checkConflicts(removal)
		if provenance.Decode(c.Memory.Records[formatKey(0)].Plaintext).IsIncomplete("north") {
			t.Fatalf("the list has the conflict's mark after a kill at write %d, expected only unknown coverage", writeCount)
		}
	}
}
