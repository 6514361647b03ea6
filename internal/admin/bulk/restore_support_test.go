package bulk

import (
	"cmp"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/wire"
)

// IsSlotPromised returns false, because a memoryStore has no auxiliary registers.
func (s *memoryStore) IsSlotPromised(context.Context, string, wire.Version) (bool, error) {
	return false, nil
}

func newNamedCluster(t *testing.T, clusterID string) *testCluster {
	c := newMemoryCluster(t)
	c.clusterID, c.keyring = clusterID, generateKeyring(t)
	return c
}

func generateKeyring(t *testing.T) *envelope.Keyring {
	keyring, err := envelope.NewKeyring(envelope.GenerateSecrets())
	requireNoError(t, err)
	return keyring
}

// memoryExport is an export of a memoryStore, in which the test decides when each record is read.
type memoryExport struct {
	cluster        *testCluster
	file           *os.File
	keyring        *envelope.Keyring
	writer         *backup.Writer
	sourceVersions map[string]wire.Version
	isAdded        map[string]bool // by key
}

func (c *testCluster) beginBackup() *memoryExport { return c.beginBackupAt(time.Now(), 1) }

func (c *testCluster) beginBackupAt(startedAt time.Time, epoch uint64) *memoryExport {
	keyring := cmp.Or(c.keyring, generateKeyring(c.t))
	file, err := os.Create(filepath.Join(c.t.TempDir(), "backup"))
	requireNoError(c.t, err)
	writer, err := backup.NewWriter(file, keyring, nil, backup.Header{ClusterID: c.clusterID, StartedAt: startedAt, Epoch: epoch})
	requireNoError(c.t, err)
	return &memoryExport{c, file, keyring, writer, c.readSourceVersions(c.t.Context(), Options{}), map[string]bool{}}
}

// addRecords reads those of keys that the export has not read yet. It leaves out an absent record.
func (e *memoryExport) addRecords(keys ...string) {
	for _, key := range keys {
		record, err := e.cluster.records.Read(e.cluster.t.Context(), key)
		requireNoError(e.cluster.t, err)
		if !e.isAdded[key] && !record.Version.IsZero() {
			requireNoError(e.cluster.t, e.writer.WriteRecord(newBackupRecord(record)))
		}
		e.isAdded[key] = true
	}
}

// finish adds the remaining records, and opens the backup.
func (e *memoryExport) finish() *Backup {
	t := e.cluster.t
	e.addRecords(slices.Sorted(maps.Keys(e.cluster.memory.records))...)
	requireNoError(t, e.cluster.finishBackup(t.Context(), Options{}, e.writer, e.sourceVersions))
	requireNoError(t, e.file.Close())
	source, err := OpenBackup(t.Context(), e.file.Name(), e.keyring, nil)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, source.Close()) })
	return source
}

func (c *testCluster) restoreBackups(options RestoreOptions, sources ...*Backup) {
	c.t.Helper()
	options.Concurrency = 1
	for _, source := range sources {
		_, err := c.Restore(c.t.Context(), source, options)
		requireNoError(c.t, err)
	}
}

// putText is a blind write of patient 0's record in a memoryStore.
func (c *testCluster) putText(text string) {
	c.memory.editValue(formatKey(0), true, func([]byte) []byte { return []byte(text) })
}

// checkText compares the value of patient 0's record.
func (c *testCluster) checkText(expected string) {
	c.t.Helper()
	if record, err := c.records.Read(c.t.Context(), formatKey(0)); err != nil || string(record.Value) != expected {
		c.t.Fatalf("value = %q, error %v; expected %q", record.Value, err, expected)
	}
}

// checkSourceReasons compares the reasons of the open conflicts of source, without an import.
func (c *testCluster) checkSourceReasons(source string, expected ...merge.Reason) {
	c.t.Helper()
	var reasons []merge.Reason
	requireNoError(c.t, c.VisitConflicts(c.t.Context(), Options{}, source, func(_ string, conflict merge.Conflict) error {
		reasons = append(reasons, conflict.Reason)
		return nil
	}))
	if slices.Sort(reasons); !slices.Equal(reasons, expected) {
		c.t.Fatalf("source %s has conflicts with the reasons %q, expected %q", source, reasons, expected)
	}
}

// restoreRecord restores one record of another cluster as release 0.3.0 did, without a conflict of any source.
func (c *testCluster) restoreRecord(ctx context.Context, record envelope.Plaintext, backupTime int64) (Difference, error) {
	restorer := recordRestorer{
		Cluster: c.Cluster, header: backup.Header{ClusterID: "other", StartedAt: time.UnixMicro(backupTime)},
		prepareWrite: func(context.Context, envelope.Plaintext, comparison) ([]byte, error) { return record.Value, nil },
	}
	return restorer.restoreRecord(ctx, backup.Record{Plaintext: record}, true)
}
