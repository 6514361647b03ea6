package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/admin/bulk/plan"
	"pickett.example/maskstore/internal/clustertest"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/wire"
)

const patientCount = 200

func TestMain(m *testing.M) { clustertest.Main(m) }

// testCluster is a bulk connection to real processes with a clinician's client, or to a memoryStore.
type testCluster struct {
	*Cluster
	t         *testing.T
	processes *devcluster.Cluster
	client    *maskstore.Client
	memory    *memoryStore
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T, faults int) *testCluster {
	t.Helper()
	c := &testCluster{t: t, processes: clustertest.Start(t, devcluster.Options{Faults: &faults, PartitionCount: 64})}
	adminConfig, err := config.LoadClient(c.processes.AdminConfigPath())
	requireNoError(t, err)
	credentials, store, err := adminConfig.Open()
	requireNoError(t, err)
	keyring, err := adminConfig.LoadKeyring(store.Map())
	requireNoError(t, err)
	connection, err := coordinator.Open(t.Context(), coordinator.Options{Credentials: credentials, Store: store, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	c.Cluster = NewCluster(store, keyring, credentials.Identity(), connection)
	clientConfig, err := maskstore.LoadConfig(c.processes.ClientConfigPath())
	requireNoError(t, err)
	c.client, err = maskstore.Open(t.Context(), clientConfig)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, errors.Join(c.Close(), c.client.Close())) })
	return c
}

func formatKey(patient int) string { return fmt.Sprintf("Patient/%d/AllergyIntolerance", patient) }

// formatAllergies returns an export in which every patient has the one allergy.
func formatAllergies(allergy string) (lines []string) {
	for patient := range patientCount {
		lines = append(lines, formatAllergy(fmt.Sprint(patient), patient, allergy))
	}
	return lines
}

func (c *testCluster) checkCounts(counts Counts, err error, expected Counts) {
	c.t.Helper()
	expected.Skipped = expected.SkippedIdentical + expected.SkippedEdited + expected.SkippedImported
	if err != nil || counts != expected {
		c.t.Fatalf("counts = %+v, error %v; expected %+v", counts, err, expected)
	}
}

func (c *testCluster) checkImport(allergy string, expected Counts) {
	c.t.Helper()
	result, _, err := c.runImport(c.t.Context(), c.newImport("north", formatAllergies(allergy)...))
	c.checkCounts(result.Counts, err, expected)
}

func (c *testCluster) checkRestore(source *Backup, options RestoreOptions, expected Counts) {
	c.t.Helper()
	counts, err := c.Restore(c.t.Context(), source, options)
	c.checkCounts(counts, err, expected)
}

// checkValue expects the patient's value to contain text, or to be absent if text is empty.
func (c *testCluster) checkValue(patient int, text string) {
	c.t.Helper()
	record, err := c.client.Get(c.t.Context(), formatKey(patient))
	if text == "" && errors.Is(err, maskstore.ErrNotFound) || text != "" && bytes.Contains(record.Value, []byte(text)) {
		return
	}
	c.t.Fatalf("patient %d has value %q, error %v; expected %q", patient, record.Value, err, text)
}

// editValue writes text, or deletes the record if text is empty.
func (c *testCluster) editValue(patient int, text string) {
	c.t.Helper()
	var err error
	if text == "" {
		_, err = c.client.Delete(c.t.Context(), formatKey(patient))
	} else {
		_, err = c.client.Put(c.t.Context(), formatKey(patient), []byte(text))
	}
	requireNoError(c.t, err)
}

func (c *testCluster) exportBackup() *Backup {
	c.t.Helper()
	var content bytes.Buffer
	summary, err := c.Export(c.t.Context(), &content, Options{})
	requireNoError(c.t, err)
	path := filepath.Join(c.t.TempDir(), "backup")
	requireNoError(c.t, os.WriteFile(path, content.Bytes(), 0o600))
	source, err := OpenBackup(c.t.Context(), path, c.keyring, nil)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { requireNoError(c.t, source.Close()) })
	if !source.Summary.StartedAt.Equal(summary.StartedAt) || source.Summary.Checksum != summary.Checksum {
		c.t.Fatalf("the verified summary is %+v, expected %+v", source.Summary, summary)
	}
	return source
}

func TestImportKeepsBlindWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.editValue(0, "edit before")
	c.checkImport("peanut", Counts{Stored: patientCount - 1, SkippedEdited: 1})
	c.editValue(1, "edit after")
	c.editValue(2, "")
	c.checkImport("peanut", Counts{SkippedIdentical: patientCount - 3, SkippedEdited: 3})
	c.checkImport("latex", Counts{Stored: patientCount - 3, SkippedEdited: 3})
	for patient, text := range []string{"edit before", "edit after", "", "latex"} {
		c.checkValue(patient, text)
	}
}

// killedStore fails every write of a list.
type killedStore struct{ recordStore }

func (killedStore) Replace(context.Context, wire.Version, envelope.Plaintext) (wire.Version, error) {
	return wire.Version{}, errKilled
}

func TestBlindWritesAfterAnUnsentWriteAreNoConflict(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	store, next := c.records, c.newImport("north", formatAllergy("a", 0, "latex"))
	c.records = killedStore{store}
	c.checkError(next, errKilled)
	c.records = store
	for range 2 {
		c.editValue(0, string(encodeEntries([]clientEntry{newClientEntry("x", "edit")}, false)))
	}
	c.checkConflicts(next)
	c.checkLists("edit latex")

	record, err := store.Read(t.Context(), formatKey(0))
	requireNoError(t, err)
	record.Version.Digest = [32]byte{}
	if isUnused, err := store.IsSlotUnused(t.Context(), formatKey(0), record.Version); isUnused || err != nil {
		t.Errorf("IsSlotUnused = %t, error %v; expected false for the import's write", isUnused, err)
	}
}

func TestRateIsLimited(t *testing.T) {
	startedAt := time.Now()
	requireNoError(t, runTasks(t.Context(), Options{RecordsPerSecond: 50}, func(_ context.Context, submit submitFunc) (err error) {
		for range 11 {
			err = errors.Join(err, submit(task{run: func(context.Context) error { return nil }}))
		}
		return err
	}))
	if elapsed := time.Since(startedAt); elapsed < 195*time.Millisecond {
		t.Errorf("11 tasks at 50 per second took %v, expected at least 200ms", elapsed)
	}
}

func TestRestoreIntoAnotherCluster(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 1), startCluster(t, 2)
	source.checkImport("peanut", Counts{Stored: patientCount})
	for range 5 {
		source.editValue(0, "old edit with a high counter")
	}
	source.editValue(1, "first edit")
	source.editValue(2, "")
	source.editValue(patientCount, strings.Repeat("\x00\xff", maskstore.MaxValueBytes/2))
	older := source.exportBackup()
	source.editValue(1, "second edit")
	newer := source.exportBackup()
	const recordCount = patientCount + 1
	if older.Summary.RecordCount != recordCount || older.Summary.TombstoneCount != 1 || older.Summary.Checksum == newer.Summary.Checksum {
		t.Fatalf("summaries are %+v and %+v, expected %d records, 1 tombstone and different checksums", older.Summary, newer.Summary, recordCount)
	}
	if _, err := OpenBackup(t.Context(), older.file.Name(), target.keyring, nil); !errors.Is(err, backup.ErrWrongSecrets) {
		t.Fatalf("with the target's secrets, error = %v, expected ErrWrongSecrets", err)
	}

	target.editValue(0, "live edit")
	target.checkRestore(older, RestoreOptions{}, Counts{Stored: recordCount - 1, SkippedEdited: 1})
	target.checkRestore(older, RestoreOptions{}, Counts{SkippedIdentical: recordCount - 1, SkippedEdited: 1})
	target.checkValue(1, "first edit")
	target.checkRestore(newer, RestoreOptions{}, Counts{Stored: 1, SkippedIdentical: recordCount - 2, SkippedEdited: 1})
	target.checkRestore(older, RestoreOptions{}, Counts{SkippedIdentical: recordCount - 2, SkippedEdited: 2})
	// Restored edits and tombstones are still edits, and restored imports are still imports.
	target.checkImport("latex", Counts{Stored: patientCount - 3, SkippedEdited: 3})
	for patient, text := range []string{"live edit", "second edit", "", "latex"} {
		target.checkValue(patient, text)
	}

	target.checkRestore(newer, RestoreOptions{Overwrite: true}, Counts{Stored: recordCount - 3, SkippedIdentical: 3})
	if restored := target.exportBackup().Summary; restored.Checksum != newer.Summary.Checksum {
		t.Errorf("the restored cluster's summary is %+v, expected the checksum of %+v", restored, newer.Summary)
	}
	record, err := target.client.Get(t.Context(), formatKey(3))
	if err != nil || record.Writer != source.identity.ID || record.Version.Sequence == 0 {
		t.Errorf("writer = %q, version %v, error %v; expected a conditional write by %q", record.Writer, record.Version, err, source.identity.ID)
	}
}

func TestByzantineServersChangeNoCountOrBackup(t *testing.T) {
	for _, behavior := range []string{"forge", "stale", "not-found", "false-commit"} {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 2)
			for _, server := range c.processes.Servers[:2] {
				requireNoError(t, server.Stop())
				requireNoError(t, server.StartCommand(clustertest.BuildBinary(t, "maskstore-harness"),
					"server", "--config", server.ConfigPath, "--secrets", c.processes.ClientConfigPath(), "--behavior", behavior))
			}
			c.checkImport("peanut", Counts{Stored: patientCount})
			c.checkImport("latex", Counts{Stored: patientCount})
			c.checkImport("latex", Counts{SkippedIdentical: patientCount})
			source, err := plan.Load(t.Context(), c.newImport("north", formatAllergies("latex")...).input)
			requireNoError(t, err)
			defer source.Close()
			expected, err := ComputeChecksum(t.Context(), source)
			requireNoError(t, err)
			if summary := c.exportBackup().Summary; summary.Checksum != *expected || summary.RecordCount != patientCount || summary.ValueBytes != source.Summary.ValueBytes {
				t.Errorf("summary = %+v, expected %d records with checksum %s", summary, patientCount, expected)
			}
		})
	}
}

func TestOutageFailsImportAndExport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for _, server := range c.processes.Servers[:3] {
		requireNoError(t, server.Kill())
	}
	options := Options{Timeout: 300 * time.Millisecond}
	next := c.newImport("north", formatAllergies("peanut")...)
	next.Options = options
	result, _, err := c.runImport(t.Context(), next)
	if err == nil || result.Counts != (Counts{}) {
		t.Errorf("counts = %+v, error %v; expected an error and no record", result.Counts, err)
	}
	if summary, err := c.Export(t.Context(), &bytes.Buffer{}, options); !errors.Is(errors.Join(err, summary.UnavailableErr), maskstore.ErrUnavailable) {
		t.Errorf("summary = %+v, error %v; expected ErrUnavailable", summary, err)
	}
	r := c.newCommandRunner()
	r.checkCommand("export --timeout 300ms backup", 4, "unavailable")
	if r.readFile("backup") != "" {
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
		c.editValue(patient, "edit")
	}
	importers.Wait()
	for patient := range patientCount {
		c.checkValue(patient, "edit")
	}
}

func TestRestoreKeepsAnEditThatWasRetracted(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 1), startCluster(t, 1)
	source.editValue(0, "latex")
	source.editValue(1, "")
	source.checkConflicts(source.newImport("north", formatAllergy("a", 2, "soy")))
	older := source.exportBackup()
	for patient := range 3 {
		source.editValue(patient, "penicillin")
	}
	newer := source.exportBackup()
	target.checkRestore(older, RestoreOptions{}, Counts{Stored: 3})
	for patient := range 3 {
		restored, _ := target.client.Get(t.Context(), formatKey(patient)) // patient 1 is not found
		version, err := target.client.PutIf(t.Context(), formatKey(patient), restored.Version, []byte("penicillin, retracted"))
		if err == nil && restored.Value == nil {
			_, err = target.client.DeleteIf(t.Context(), formatKey(patient), version)
		} else if err == nil {
			_, err = target.client.PutIf(t.Context(), formatKey(patient), version, restored.Value)
		}
		requireNoError(t, err)
	}
	target.checkRestore(newer, RestoreOptions{}, Counts{SkippedEdited: 3})
	for patient, text := range []string{"latex", "", "soy"} {
		target.checkValue(patient, text)
	}
}
