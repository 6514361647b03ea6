package fhirimport

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func (c *testCluster) checkImport(allergy string, expected bulk.Counts) {
	c.t.Helper()
	result, _, err := c.runImport(c.t.Context(), c.newImport("north", formatAllergies(allergy)...))
	c.CheckCounts(result.Counts, err, expected)
}

func TestImportKeepsBlindWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.EditValue(0, "edit before")
	c.checkImport("peanut", bulk.Counts{Stored: patientCount - 1, SkippedEdited: 1})
	c.EditValue(1, "edit after")
	c.EditValue(2, "")
	c.checkImport("peanut", bulk.Counts{SkippedIdentical: patientCount - 3, SkippedEdited: 3})
	c.checkImport("latex", bulk.Counts{Stored: patientCount - 3, SkippedEdited: 3})
	for patient, text := range map[int]string{0: "edit before", 1: "edit after", 3: "latex"} {
		c.CheckValue(patient, text)
	}
	c.CheckMarkedDeletion(2)
}

// killedStore fails every write of a list.
type killedStore struct{ bulk.RecordStore }

func (killedStore) Replace(context.Context, wire.Version, envelope.Plaintext) (wire.Version, error) {
	return wire.Version{}, errKilled
}

func TestBlindWritesAfterAnUnsentWriteAreNoConflict(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	store, next := c.Records, c.newImport("north", formatAllergy("a", 0, "latex"))
	c.Records = killedStore{store}
	c.checkError(next, errKilled)
	c.Records = store
	for range 2 {
		c.EditValue(0, string(encodeEntries([]clientEntry{newClientEntry("x", "edit")}, false)))
	}
	c.checkConflicts(next)
	c.CheckLists("edit latex")

	record, err := store.Read(t.Context(), formatKey(0))
	requireNoError(t, err)
	record.Version.Digest = [32]byte{}
	if isUnused, err := store.IsSlotUnused(t.Context(), formatKey(0), record.Version); isUnused || err != nil {
		t.Errorf("IsSlotUnused = %t, error %v; expected false for the import's write", isUnused, err)
	}
}

func TestByzantineServersChangeNoCountOrBackup(t *testing.T) {
	for _, behavior := range []string{"forge", "stale", "not-found", "false-commit"} {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 2)
			for _, server := range c.Processes.Servers[:2] {
				requireNoError(t, server.Stop())
				requireNoError(t, server.StartCommand(clustertest.BuildBinary(t, "maskstore-harness"),
					"server", "--config", server.ConfigPath, "--secrets", c.Processes.ClientConfigPath(), "--behavior", behavior))
			}
			c.checkImport("peanut", bulk.Counts{Stored: patientCount})
			c.checkImport("latex", bulk.Counts{Stored: patientCount})
			c.checkImport("latex", bulk.Counts{SkippedIdentical: patientCount})
			source, err := plan.Load(t.Context(), c.newImport("north", formatAllergies("latex")...).input)
			requireNoError(t, err)
			defer source.Close()
			expected, err := ComputeChecksum(t.Context(), source)
			requireNoError(t, err)
			if summary := c.exportSummary(); summary.Checksum != *expected || summary.RecordCount != patientCount || summary.ValueBytes != source.Summary.ValueBytes {
				t.Errorf("summary = %+v, expected %d records with checksum %s", summary, patientCount, expected)
			}
		})
	}
}

func TestOutageFailsImportAndExport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for _, server := range c.Processes.Servers[:3] {
		requireNoError(t, server.Kill())
	}
	options := bulk.Options{Timeout: 300 * time.Millisecond}
	next := c.newImport("north", formatAllergies("peanut")...)
	next.Options = options
	result, _, err := c.runImport(t.Context(), next)
	if err == nil || result.Counts != (bulk.Counts{}) {
		t.Errorf("counts = %+v, error %v; expected an error and no record", result.Counts, err)
	}
	if summary, err := c.Export(t.Context(), &bytes.Buffer{}, options); !errors.Is(errors.Join(err, summary.UnavailableErr), maskstore.ErrUnavailable) {
		t.Errorf("summary = %+v, error %v; expected ErrUnavailable", summary, err)
	}
	r := c.NewCommandRunner()
	r.CheckCommand("export --timeout 300ms backup", 4, "unavailable")
	if r.ReadFile("backup") != "" {
		t.Error("the export created the backup, expected at most backup.incomplete")
	}
}

func TestConcurrentBlindWritesSurviveImports(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	var importers sync.WaitGroup
	for _, source := range []string{"north", "south"} {
		next := c.newImport(source, formatAllergies(source)...).sharePatientIDs()
		importers.Go(func() {
			if _, _, err := c.runImport(t.Context(), next); err != nil {
				t.Error(err)
			}
		})
	}
	defer importers.Wait()
	for patient := range patientCount {
		c.EditValue(patient, "edit")
	}
	importers.Wait()
	for patient := range patientCount {
		c.CheckValue(patient, "edit")
	}
}

func TestDryRunAfterAKilledImportAddsNoRecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	store, next := c.Records, c.newImport("north", formatAllergy("a", 0, "latex"))
	dryRun := next
	dryRun.IsDryRun = true
	c.checkConflicts(dryRun)
	c.Records = killedStore{store}
	c.checkError(next, errKilled)
	c.Records = store
	expected := c.exportSummary()
	c.checkConflicts(dryRun)
	if actual := c.exportSummary(); actual.RecordCount != expected.RecordCount || actual.Checksum != expected.Checksum {
		t.Errorf("the backup after the dry run has %+v, expected %+v", actual, expected)
	}
	if record, err := store.Read(t.Context(), formatKey(0)); err != nil || !record.Version.IsZero() {
		t.Errorf("the list has version %v, error %v; expected none", record.Version, err)
	}
	c.checkConflicts(next)
	c.CheckLists("latex")
}
