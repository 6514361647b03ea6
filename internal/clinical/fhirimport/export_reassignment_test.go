package fhirimport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/util/atomicfile"
)

// scannedStore calls afterRead when a scan has read a record.
type scannedStore struct {
	bulk.RecordStore
	afterRead func(key string)
}

func (s scannedStore) ReadByID(ctx context.Context, id wire.RecordID) (records.Record, error) {
	record, err := s.RecordStore.ReadByID(ctx, id)
	s.afterRead(record.Key)
	return record, err
}

// 0.6 restore-17
func TestExportStartsAgainIfAChartChangesItsPerson(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
	reassignOnce := sync.OnceValue(c.reassignUnderLock)
	scanned := *c.Connection
	scanned.Records = scannedStore{c.Records, func(key string) {
		if key == formatKey(0) {
			_ = reassignOnce() // checked below
		}
	}}
	result, err := (&backup.Cluster{Cluster: &scanned, Ledgers: c.Cluster}).ExportFile(t.Context(), backup.FileOptions{
		Destination: atomicfile.Destination{Path: filepath.Join(t.TempDir(), "backup")}, StateDirectory: t.TempDir(),
	})
	requireNoError(t, err)
	requireNoError(t, reassignOnce())
	saved, err := backup.OpenBackup(t.Context(), result.Path, c.Keyring, nil)
	requireNoError(t, err)
	defer saved.Close()
	target := newNamedCluster(t, "new")
	target.restoreBackups(backup.RestoreOptions{}, saved)
	target.checkCodes(patientKey, "B")
	target.CheckLists("soy")
}

// 0.6 listed-11
func TestExportNoticesAChangeOfPersonByASlowClock(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
	reassignOnce := sync.OnceValue(c.reassignUnderLock)
	scanned := *c.Connection
	scanned.Records = scannedStore{c.Records, func(key string) {
		if key == formatKey(0) {
			_ = reassignOnce() // checked below
		}
	}}
	exporter := &backup.Cluster{Cluster: &scanned, Ledgers: undatedLedgers{c.Cluster}}
	var output bytes.Buffer
	result, err := exporter.Export(t.Context(), &output, bulk.Options{})
	requireNoError(t, errors.Join(err, reassignOnce()))
	if !result.HasReassignment {
		t.Error("HasReassignment = false, expected true")
	}
	reader, err := archive.NewReader(&output, c.Keyring)
	requireNoError(t, err)
	for err == nil {
		_, err = reader.ReadRecord()
	}
	if !errors.Is(err, io.EOF) || !slices.Contains(reader.IdleSources, archive.ReassignmentMarker) {
		t.Errorf("the idle sources are %q, error %v; expected the marker of a reassignment", reader.IdleSources, err)
	}
}

// undatedLedgers dates every change of person before every export.
type undatedLedgers struct{ bulk.Ledgers }

func (l undatedLedgers) FindLastReassignment(record envelope.Plaintext) (reassignedAt int64, isDeferred bool) {
	_, isDeferred = l.Ledgers.FindLastReassignment(record)
	return 0, isDeferred
}
