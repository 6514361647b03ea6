package fhirimport

import (
	"cmp"
	"context"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// checkSourceReasons compares the reasons of the open conflicts of source, without an import.
func (c *testCluster) checkSourceReasons(source string, expected ...merge.Reason) {
	c.t.Helper()
	var reasons []merge.Reason
	requireNoError(c.t, c.VisitConflicts(c.t.Context(), bulk.Options{}, source, func(_ string, conflict merge.Conflict) error {
		reasons = append(reasons, getCause(conflict))
		return nil
	}))
	if slices.Sort(reasons); !slices.Equal(reasons, expected) {
		c.t.Fatalf("source %s has conflicts with the reasons %q, expected %q", source, reasons, expected)
	}
}

// restoreIntoNewCluster finishes export, and returns the cluster.
func restoreIntoNewCluster(t *testing.T, export *bulktest.Export[*backup.Backup]) *testCluster {
	target := newNamedCluster(t, "new")
	target.restoreBackups(backup.RestoreOptions{}, export.Finish())
	return target
}

// restoreRecord restores one record of another cluster as release 0.3.0 did, without a conflict of any source.
func (c *testCluster) restoreRecord(ctx context.Context, record envelope.Plaintext, backupTime int64) (wire.Version, error) {
	restored := provenance.Decode(record)
	restored.BackupTime = backupTime
	restored.DefaultWriteID = cmp.Or(restored.DefaultWriteID, backupTime)
	base := c.Memory.Records[record.Key].Version
	return c.Records.Replace(ctx, base, restored.AttachToSuccessor(record, base))
}
