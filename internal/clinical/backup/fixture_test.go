package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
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
	ledgers := &fhirimport.Cluster{Cluster: fixture.Connection}
	return &testCluster{&Cluster{Cluster: fixture.Connection, Ledgers: ledgers}, fixture, t}
}

func startCluster(t *testing.T, faults int) *testCluster {
	return newTestCluster(t, bulktest.StartCluster(t, faults))
}

func newNamedCluster(t *testing.T, clusterID string) *testCluster {
	return newTestCluster(t, bulktest.NewNamedCluster(t, clusterID))
}

func (c *testCluster) beginBackup() *bulktest.Export[*Backup] { return c.beginBackupAt(time.Now(), 1) }

func (c *testCluster) beginBackupAt(startedAt time.Time, epoch uint64) *bulktest.Export[*Backup] {
	header := archive.Header{ClusterID: c.ClusterID, StartedAt: startedAt, Epoch: epoch}
	return bulktest.BeginExport(c.Fixture, c.Ledgers, header, OpenBackup)
}

func (c *testCluster) restoreBackups(options RestoreOptions, sources ...*Backup) {
	c.t.Helper()
	options.Concurrency = 1
	for _, source := range sources {
		_, err := c.Restore(c.t.Context(), source, options)
		requireNoError(c.t, err)
	}
}

func (c *testCluster) checkRestore(source *Backup, options RestoreOptions, expected bulk.Counts) {
	c.t.Helper()
	counts, err := c.Restore(c.t.Context(), source, options)
	c.CheckCounts(counts, err, expected)
}

func (c *testCluster) exportBackup() *Backup {
	c.t.Helper()
	var content bytes.Buffer
	summary, err := c.Export(c.t.Context(), &content, bulk.Options{})
	requireNoError(c.t, err)
	path := filepath.Join(c.t.TempDir(), "backup")
	requireNoError(c.t, os.WriteFile(path, content.Bytes(), 0o600))
	source, err := OpenBackup(c.t.Context(), path, c.Keyring, nil)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { requireNoError(c.t, source.Close()) })
	if !source.Summary.StartedAt.Equal(summary.StartedAt) || source.Summary.Checksum != summary.Checksum {
		c.t.Fatalf("the verified summary is %+v, expected %+v", source.Summary, summary)
	}
	return source
}

// importLines imports an export of the source north.
func (c *testCluster) importLines(lines ...string) fhirimport.ImportResult {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "export.ndjson")
	requireNoError(c.t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	source, err := plan.Load(c.t.Context(), plan.Options{Options: fhir.Options{Source: "north", Paths: []string{path}}})
	requireNoError(c.t, err)
	defer source.Close()
	importer := fhirimport.Cluster{Cluster: c.Connection}
	options := fhirimport.ImportOptions{Options: bulk.Options{Concurrency: 16}, ExportedAt: time.Now(), AllowsGap: true}
	options.Request, options.Since = &fhir.Request{}, time.Unix(0, 0) // An export of a whole server covers its lists.
	requireNoError(c.t, options.Request.SetURL("$export", ""))
	result, err := importer.Import(c.t.Context(), source, options)
	requireNoError(c.t, err)
	return result
}

// importWithoutConflict is importLines for an import that must leave no conflict open.
func (c *testCluster) importWithoutConflict(lines ...string) {
	c.t.Helper()
	if count := c.importLines(lines...).ConflictCount; count > 0 {
		c.t.Fatalf("the import has %d conflicts, expected 0", count)
	}
}

func (c *testCluster) checkImport(allergy string, expected bulk.Counts) {
	c.t.Helper()
	c.CheckCounts(c.importLines(formatAllergies(allergy)...).Counts, nil, expected)
}
