package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

func TestRunningImportKeepsTheAnswersOfEarlierPatients(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newRequestImport(1, "$export?_format=json", formatPatient(0, "A", 1940), formatAllergy("a", 2, "soy")))
	next := c.newRequestImport(2, "$export?_since=2026-01-01T00:00:00Z", formatPatient(1, "B", 1950), formatAllergy("b", 1, "egg"))
	c.killBeforeWrite(next, formatKey(1))
	c.checkExported(true)
}

func TestEmptyTypeHoldsForLaterPatients(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.setDay(c.newImport("north", formatPatient(1, "B", 1950)), 1).markComplete())
	statement := c.newImport("north").omitExportTime()
	statement.input.EmptyTypes = []string{allergyType}
	c.checkConflicts(statement)
	for day := 2; day < coverageDayCount; day++ {
		c.checkConflicts(c.newIncrement(day-1, day, formatPatient(0, "A", 1940)))
		c.checkExported(true)
	}
}

func TestBackupKeepsTheMarksOfAMerge(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatLinkedPatient(1, "replaced-by", 0)), patientMerged)
	saved := c.beginBackup().Finish()
	c.resolveAll(merge.KeepStored)
	c.checkSplitMarks(false)

	restored := newMemoryCluster(t)
	restored.restoreBackups(backup.RestoreOptions{}, saved)
	restored.checkSplitMarks(true)
}
