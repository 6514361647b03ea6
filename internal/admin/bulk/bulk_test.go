package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/admin/bulk/fhir"
	"pickett.example/maskstore/internal/clustertest"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

const patientCount = 200

func TestMain(m *testing.M) { clustertest.Main(m) }

// testCluster is a cluster of real processes, with a bulk connection and a clinician's client.
type testCluster struct {
	*Cluster
	t         *testing.T
	processes *devcluster.Cluster
	client    *maskstore.Client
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
	c.Cluster = NewCluster(connection, store, keyring, credentials.Identity())
	clientConfig, err := maskstore.LoadConfig(c.processes.ClientConfigPath())
	requireNoError(t, err)
	c.client, err = maskstore.Open(t.Context(), clientConfig)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, errors.Join(c.Close(), c.client.Close())) })
	return c
}

func formatKey(patient int) string { return fmt.Sprintf("Patient/%d/AllergyIntolerance", patient) }

// loadAllergies returns a dataset in which every patient has the one allergy.
func loadAllergies(t *testing.T, allergy string) *fhir.Dataset {
	t.Helper()
	var lines []byte
	for patient := range patientCount {
		lines = fmt.Appendf(lines, `{"resourceType":"AllergyIntolerance","patient":{"reference":"Patient/%d"},"code":{"text":%q}}`+"\n", patient, allergy)
	}
	path := filepath.Join(t.TempDir(), "allergies.ndjson")
	requireNoError(t, os.WriteFile(path, lines, 0o600))
	dataset, err := fhir.Load(t.Context(), []string{path}, fhir.Options{})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, dataset.Close()) })
	return dataset
}

func (c *testCluster) checkCounts(counts Counts, err error, expected Counts) {
	c.t.Helper()
	expected.Skipped = expected.SkippedIdentical + expected.SkippedEdited + expected.SkippedImported
	if err != nil || counts != expected {
		c.t.Fatalf("counts = %+v, error %v; expected %+v", counts, err, expected)
	}
}

func (c *testCluster) checkImport(allergy string, options ImportOptions, expected Counts) {
	c.t.Helper()
	counts, err := c.Import(c.t.Context(), loadAllergies(c.t, allergy), options)
	c.checkCounts(counts, err, expected)
}

func (c *testCluster) checkRestore(source *Backup, options WriteOptions, expected Counts) {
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
	summary, err := c.Export(c.t.Context(), &content, ExportOptions{})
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

func TestImportPrecedence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.editValue(0, "edit before")
	c.checkImport("peanut", ImportOptions{}, Counts{Stored: patientCount - 1, SkippedEdited: 1})
	c.editValue(1, "edit after")
	c.editValue(2, "")
	const uneditedCount = patientCount - 3
	c.checkImport("peanut", ImportOptions{}, Counts{SkippedIdentical: uneditedCount, SkippedEdited: 3})
	c.checkImport("latex", ImportOptions{}, Counts{SkippedImported: uneditedCount, SkippedEdited: 3})
	c.checkValue(3, "peanut")

	conflicts := map[string]Outcome{}
	options := ImportOptions{ReplaceImported: true}
	options.OnConflict = func(key string, outcome Outcome) error {
		conflicts[key] = outcome
		return nil
	}
	c.checkImport("latex", options, Counts{Stored: uneditedCount, SkippedEdited: 3})
	c.checkImport("latex", options, Counts{SkippedIdentical: uneditedCount, SkippedEdited: 3})
	if expected := map[string]Outcome{formatKey(0): OutcomeEdited, formatKey(1): OutcomeEdited, formatKey(2): OutcomeEdited}; !maps.Equal(conflicts, expected) {
		t.Errorf("conflicts = %v, expected %v", conflicts, expected)
	}
	for patient, text := range []string{"edit before", "edit after", "", "latex"} {
		c.checkValue(patient, text)
	}

	c.checkImport("pollen", ImportOptions{WriteOptions: WriteOptions{Overwrite: true}}, Counts{Stored: patientCount})
	for patient := range 4 {
		c.checkValue(patient, "pollen")
	}
}

func TestConcurrentEditsSurviveImports(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	var importers sync.WaitGroup
	for _, dataset := range []*fhir.Dataset{loadAllergies(t, "peanut"), loadAllergies(t, "latex")} {
		importers.Go(func() {
			options := ImportOptions{ReplaceImported: true, WriteOptions: WriteOptions{Options: Options{Concurrency: 1}}}
			if _, err := c.Import(t.Context(), dataset, options); err != nil {
				t.Error(err)
			}
		})
	}
	err := loadAllergies(t, "").VisitRecords(t.Context(), func(key string, _ []byte) error {
		_, err := c.client.Put(t.Context(), key, []byte("edit"))
		return err
	})
	importers.Wait()
	requireNoError(t, err)
	for patient := range patientCount {
		c.checkValue(patient, "edit")
	}
}

func TestInterruptedImportResumes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	dataset := loadAllergies(t, "peanut")
	c.editValue(150, "edit")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := ImportOptions{WriteOptions: WriteOptions{Options: Options{Concurrency: 1}, OnConflict: func(string, Outcome) error {
		cancel()
		return nil
	}}}
	first, err := c.Import(ctx, dataset, options)
	if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), fmt.Sprint(first.Stored, " stored")) {
		t.Fatalf("error = %v, expected a cancellation with the stored count %d", err, first.Stored)
	}
	second, err := c.Import(t.Context(), dataset, ImportOptions{})
	if err != nil || second.SkippedIdentical < first.Stored || second.Stored == 0 || second.Stored+second.SkippedIdentical != patientCount-1 {
		t.Fatalf("counts = %+v after %+v, error %v; expected the remaining records to be stored", second, first, err)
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
	source.checkImport("peanut", ImportOptions{}, Counts{Stored: patientCount})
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
	target.checkRestore(older, WriteOptions{}, Counts{Stored: recordCount - 1, SkippedEdited: 1})
	target.checkRestore(older, WriteOptions{}, Counts{SkippedIdentical: recordCount - 1, SkippedEdited: 1})
	target.checkValue(1, "first edit")
	target.checkRestore(newer, WriteOptions{}, Counts{Stored: 3, SkippedIdentical: recordCount - 4, SkippedEdited: 1})
	target.checkRestore(older, WriteOptions{}, Counts{SkippedIdentical: recordCount - 2, SkippedEdited: 2})
	// Restored edits and tombstones are still edits, and restored imports are still imports.
	target.checkImport("latex", ImportOptions{ReplaceImported: true}, Counts{Stored: patientCount - 3, SkippedEdited: 3})
	for patient, text := range []string{"live edit", "second edit", "", "latex"} {
		target.checkValue(patient, text)
	}

	target.checkRestore(newer, WriteOptions{Overwrite: true}, Counts{Stored: recordCount})
	if restored := target.exportBackup().Summary; restored.Checksum != newer.Summary.Checksum {
		t.Errorf("the restored cluster's summary is %+v, expected the checksum of %+v", restored, newer.Summary)
	}
	record, err := target.client.Get(t.Context(), formatKey(3))
	if err != nil || record.Writer != source.identity.ID {
		t.Errorf("writer = %q, error %v; expected %q", record.Writer, err, source.identity.ID)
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
			c.checkImport("peanut", ImportOptions{}, Counts{Stored: patientCount})
			c.checkImport("latex", ImportOptions{}, Counts{SkippedImported: patientCount})
			expected, err := ComputeChecksum(t.Context(), loadAllergies(t, "peanut"))
			requireNoError(t, err)
			if summary := c.exportBackup().Summary; summary.Checksum != expected || summary.RecordCount != patientCount {
				t.Errorf("summary = %+v, expected %d records with checksum %s", summary, patientCount, expected)
			}
		})
	}
}

func TestExportOmitsUndecryptableRecordsOnlyOnRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.editValue(0, "peanut")
	expected := c.exportBackup().Summary
	id := c.keyring.GetRecordID("unknown key")
	_, err := c.coordinator.Write(t.Context(), id, register.WriteOptions{Seal: func(counter uint64) (wire.Version, []byte) {
		// An envelope of another record does not decrypt under id.
		return c.keyring.Seal(wire.RecordID{}, counter, 1, envelope.Plaintext{Key: "another key"})
	}})
	requireNoError(t, err)

	if _, err := c.Export(t.Context(), io.Discard, ExportOptions{}); !errors.Is(err, envelope.ErrInvalid) {
		t.Errorf("the default export returned %v, expected %v", err, envelope.ErrInvalid)
	}
	summary, err := c.Export(t.Context(), io.Discard, ExportOptions{OmitUndecryptable: true})
	if err != nil || summary.Checksum != expected.Checksum || !slices.Equal(summary.OmittedRecordIDs, []string{id.String()}) {
		t.Errorf("the export returned %+v and %v, expected checksum %s and the omitted record %s", summary, err, expected.Checksum, id)
	}
}

func TestOutageFailsImportAndExport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for _, server := range c.processes.Servers[:3] {
		requireNoError(t, server.Kill())
	}
	options := Options{Timeout: 300 * time.Millisecond}
	counts, err := c.Import(t.Context(), loadAllergies(t, "peanut"), ImportOptions{WriteOptions: WriteOptions{Options: options}})
	if err == nil || counts != (Counts{}) {
		t.Errorf("counts = %+v, error %v; expected an error and no record", counts, err)
	}
	if summary, err := c.Export(t.Context(), &bytes.Buffer{}, ExportOptions{Options: options}); !errors.Is(err, maskstore.ErrUnavailable) {
		t.Errorf("summary = %+v, error %v; expected ErrUnavailable", summary, err)
	}
}
