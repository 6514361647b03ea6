package fhirimport

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const patientCount = bulktest.PatientCount

type clientEntry = bulktest.ClientEntry

var (
	requireNoError  = bulktest.RequireNoError
	formatKey       = bulktest.FormatKey
	formatAllergy   = bulktest.FormatAllergy
	formatAllergies = bulktest.FormatAllergies
	parseEntries    = bulktest.ParseEntries
	encodeEntries   = bulktest.EncodeEntries
	newClientEntry  = bulktest.NewClientEntry
	getDay          = bulktest.GetDay
	errKilled       = bulktest.ErrKilled
)

type testCluster struct {
	*Cluster
	*bulktest.Fixture
	t *testing.T
}

func newTestCluster(t *testing.T, fixture *bulktest.Fixture) *testCluster {
	return &testCluster{&Cluster{fixture.Connection}, fixture, t}
}

func startCluster(t *testing.T, faults int) *testCluster {
	return newTestCluster(t, bulktest.StartCluster(t, faults))
}

func newNamedCluster(t *testing.T, clusterID string) *testCluster {
	return newTestCluster(t, bulktest.NewNamedCluster(t, clusterID))
}

func (c *testCluster) beginBackup() *bulktest.Export[*backup.Backup] {
	return c.beginBackupAt(time.Now())
}

func (c *testCluster) beginBackupAt(startedAt time.Time) *bulktest.Export[*backup.Backup] {
	header := archive.Header{ClusterID: c.ClusterID, StartedAt: startedAt, Epoch: 1}
	return bulktest.BeginExport(c.Fixture, c.Cluster, header, backup.OpenBackup)
}

func (c *testCluster) restoreBackups(options backup.RestoreOptions, sources ...*backup.Backup) {
	c.t.Helper()
	options.Concurrency = 1
	for _, source := range sources {
		_, err := c.Restore(c.t.Context(), source, options)
		requireNoError(c.t, err)
	}
}

func (c *testCluster) checkRestore(source *backup.Backup, expected bulk.Counts) {
	c.t.Helper()
	counts, err := c.Restore(c.t.Context(), source, backup.RestoreOptions{})
	c.CheckCounts(counts, err, expected)
}

func newMemoryCluster(t *testing.T) *testCluster {
	return newTestCluster(t, bulktest.NewMemoryCluster(t))
}

func (c *testCluster) Restore(ctx context.Context, source *backup.Backup, options backup.RestoreOptions) (bulk.Counts, error) {
	if c.Connection.Keyring == nil { // Restore compares the cluster's secrets with the backup's.
		c.Connection.Keyring = bulktest.GenerateKeyring(c.t)
	}
	return (&backup.Cluster{Cluster: c.Connection, Ledgers: c.Cluster}).Restore(ctx, source, options)
}

func (c *testCluster) Export(ctx context.Context, output io.Writer, options bulk.Options) (backup.ExportResult, error) {
	return (&backup.Cluster{Cluster: c.Connection, Ledgers: c.Cluster}).Export(ctx, output, options)
}

// exportSummary writes a backup, and returns the summary that the verification of its file gives.
func (c *testCluster) exportSummary() backup.Summary {
	c.t.Helper()
	file, err := os.Create(filepath.Join(c.t.TempDir(), "backup"))
	requireNoError(c.t, err)
	result, err := c.Export(c.t.Context(), file, bulk.Options{})
	requireNoError(c.t, errors.Join(err, file.Close()))
	verified, err := backup.OpenBackup(c.t.Context(), file.Name(), c.Keyring, nil)
	requireNoError(c.t, err)
	requireNoError(c.t, verified.Close())
	if verified.Summary.Checksum != result.Checksum {
		c.t.Fatalf("the verified summary is %+v, expected %+v", verified.Summary, result.Summary)
	}
	return verified.Summary
}
