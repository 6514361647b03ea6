package bulktest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records/envelope"
)

// Export is a backup of a MemoryStore, in which the test decides when each record is read.
// B is the opened backup. It is a parameter so that the tests of package backup can import this package.
type Export[B io.Closer] struct {
	Writer  *archive.Writer
	IsAdded map[string]bool // by key
	// Markers are added to the idle sources, as archive.ReassignmentMarker is.
	Markers []string

	cluster         *Fixture
	file            *os.File
	keyring         *envelope.Keyring
	listIdleSources func() []string
	openBackup      OpenFunc[B]
}

// OpenFunc is the type of backup.OpenBackup.
type OpenFunc[B any] = func(context.Context, string, *envelope.Keyring, io.Writer) (B, error)

// BeginExport starts a backup of c with header.
func BeginExport[B io.Closer](c *Fixture, ledgers bulk.Ledgers, header archive.Header, open OpenFunc[B]) *Export[B] {
	keyring := cmp.Or(c.Connection.Keyring, GenerateKeyring(c.t))
	file, err := os.Create(filepath.Join(c.t.TempDir(), "backup"))
	RequireNoError(c.t, err)
	writer, err := archive.NewWriter(file, keyring, nil, header)
	RequireNoError(c.t, err)
	return &Export[B]{
		Writer: writer, IsAdded: map[string]bool{}, cluster: c, file: file, keyring: keyring,
		listIdleSources: ledgers.WatchSources(c.t.Context(), bulk.Options{}), openBackup: open,
	}
}

// AddRecords reads those of keys that the export has not read yet. It leaves out an absent record.
func (e *Export[B]) AddRecords(keys ...string) {
	for _, key := range keys {
		record, err := e.cluster.Connection.Records.Read(e.cluster.t.Context(), key)
		RequireNoError(e.cluster.t, err)
		if !e.IsAdded[key] && !record.Version.IsZero() {
			RequireNoError(e.cluster.t, e.Writer.WriteRecord(bulk.NewRecord(record)))
		}
		e.IsAdded[key] = true
	}
}

// Finish adds the remaining records, and opens the backup.
func (e *Export[B]) Finish() B {
	t := e.cluster.t
	e.AddRecords(slices.Sorted(maps.Keys(e.cluster.Memory.Records))...)
	RequireNoError(t, errors.Join(e.Writer.Finish(append(e.listIdleSources(), e.Markers...)...), e.file.Close()))
	source, err := e.openBackup(t.Context(), e.file.Name(), e.keyring, nil)
	RequireNoError(t, err)
	t.Cleanup(func() { RequireNoError(t, source.Close()) })
	return source
}
