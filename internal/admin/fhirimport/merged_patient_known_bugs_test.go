package fhirimport

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

const unmarkedListSymptom = "AllergyIntolerance: IsIncomplete = false, error <nil>; expected true"

// s2chart-3: the duplicate's chart belongs to another source's person.
func TestKnownBugSurvivorOfADuplicateThatWasNeverBoundReadsAsEmpty(t *testing.T) {
	knownbug.ExpectFailure(t, "s2chart-3", unmarkedListSymptom, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("south", formatPatient(1, "B", 1990)))
		next := c.newImport("north",
			formatPatient(0, "A", 1940), formatLinkedPatient(1, "replaced-by", 0), formatAllergy("a", 1, "latex"))
		_, _, err := c.runImport(t.Context(), next.markComplete().sharePatientIDs())
		requireNoError(t, err)
		c.checkCodes(formatListKey(0, patientType), "A")
		c.checkExported(true)
		c.checkMark(formatKey(0), true)
	})
}

// s2chart-16: the undo returns the survivor's Patient before it reaches the link.
func TestKnownBugSurvivorReadsAsEmptyDuringAnUndo(t *testing.T) {
	knownbug.ExpectFailure(t, "s2chart-16", unmarkedListSymptom, func(t *testing.T) {
		c := newMemoryCluster(t)
		allergy := formatAllergy("a", 1, "latex")
		merged := c.newImport("north", formatPatient(0, "A", 1940), formatLinkedPatient(1, "replaced-by", 0), allergy)
		c.checkConflicts(merged.markComplete(), patientMerged)
		c.checkConflicts(c.newImport("north", formatPatient(1, "A", 1940), allergy).markComplete())
		survivorKey := formatListKey(0, patientType)
		c.checkCodes(survivorKey)
		c.Memory.InterceptWrite = func(key string, write func() error) error {
			if err := write(); err != nil || key != survivorKey {
				return err
			}
			c.limitWrites(0)
			return errKilled
		}
		if _, err := c.undoRun("north-2"); !errors.Is(err, errKilled) {
			t.Fatalf("error = %v, expected %v", err, errKilled)
		}
		c.checkCodes(survivorKey, "A")
		c.checkExported(true)
		c.checkMark(formatKey(0), true)
	})
}
