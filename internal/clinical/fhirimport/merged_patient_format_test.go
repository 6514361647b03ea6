package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// old-import-clears-marks: release 0.6.0 refuses a format above 4, and otherwise clears each mark that has no gap.
func TestBindingsWithTheMarksOfAMergeHaveAFormatThatEarlierReleasesRefuse(t *testing.T) {
	t.Parallel()
	const lastEarlierFormat = 4
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatLinkedPatient(1, "replaced-by", 0)), patientMerged)
	for _, sourceID := range []string{"0", "1"} {
		key := formatShardKey("north", plan.GetPatientShard(fhir.HashPatientID(sourceID)))
		if format := c.Memory.Records[key].Value[0]; format <= lastEarlierFormat {
			t.Errorf("%s has the format %d during the merge, expected more than %d", key, format, lastEarlierFormat)
		}
	}
	saved := c.beginBackup().Finish()
	c.resolveAll(merge.KeepStored)
	c.checkSplitMarks(false)
	for key, record := range c.Memory.Records {
		if bulk.IsStateKey(key) && len(record.Value) > 0 && record.Value[0] > lastEarlierFormat && record.Value[0] != '{' {
			t.Errorf("%s has the format %d after the resolution, expected %d", key, record.Value[0], lastEarlierFormat)
		}
	}

	restored := newMemoryCluster(t)
	restored.restoreBackups(backup.RestoreOptions{}, saved)
	restored.checkSplitMarks(true)
}
