package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// 0.6 archive-8
func TestRecoverRepeatsErasuresBeforeItAdmitsClients(t *testing.T) {
	c, _ := startArchivedCluster(t)
	keys, arguments := []string{}, []string{"erase", "--yes"}
	for index := range 8 {
		keys = append(keys, fmt.Sprint("notes/", index))
		arguments = append(arguments, "--key", keys[index])
		c.cli.putValue(keys[index], "erased")
	}
	copies := c.copyDisks()
	c.cli.requireExit(0, arguments...)
	c.recoverFromCopies(copies)

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var readers sync.WaitGroup
	for _, key := range keys {
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				record, err := c.client.Get(ctx, key)
				if err == nil {
					t.Errorf("%s reads as %q, expected ErrNotFound", key, record.Value)
				}
				if err == nil || errors.Is(err, maskstore.ErrNotFound) {
					return
				}
			}
		})
	}
	if recovered := c.cli.run(nil, "recover", "--accept-data-loss"); recovered.exitCode != 0 {
		t.Errorf("recover exited with %d: %s", recovered.exitCode, recovered.stderr)
		cancel()
	}
	readers.Wait()
	if _, err := c.client.Put(t.Context(), keys[0], []byte("new")); !errors.Is(err, maskstore.ErrErased) {
		t.Errorf("error = %v, expected ErrErased", err)
	}
	c.cli.requireExit(0, "recover")
}

// s1ops-3
func TestRecoverWithAnOlderLogOfErasuresDeletesNoNewValue(t *testing.T) {
	c, _ := startArchivedCluster(t)
	copies := c.copyDisks()
	for range 3 {
		c.cli.putValue("note", "erased")
	}
	c.cli.eraseWithoutSignature(erasure.Request{Keys: []string{"note"}})
	logPath := filepath.Join(c.Directory, "admin", "erasures.json")
	olderLog, err := os.ReadFile(logPath)
	requireNoError(t, err)
	c.recoverFromCopies(copies, "--accept-data-loss")
	c.cli.putValue("note", "new")
	requireNoError(t, os.WriteFile(logPath, olderLog, 0o600))
	requireSubstrings(t, c.cli.requireExit(1, "recover").stderr, `"note"`, "erasures.json")
	c.cli.requireValue("note", "new")
}

// suspended-list
func TestDamagedListOfErasuresIsReplacedDuringASuspension(t *testing.T) {
	c, archived := startArchivedCluster(t)
	f := newErasureFixture(archived, 1)
	c.cli.putValue("note", "kept")
	c.cli.requireExit(0, "erase", "--patient", "1", "--yes")
	_, err := f.admin.Records.Update(t.Context(), records.ErasuresKey, func(records.Record) (envelope.Plaintext, error) {
		return envelope.Plaintext{Value: []byte("junk")}, nil
	})
	requireNoError(t, err)
	c.recoverFromCopies(c.copyDisks())
	requireSubstrings(t, c.cli.requireExit(1, "recover", "--accept-data-loss").stderr, records.ErasuresKey)
	requireSubstrings(t, c.cli.requireExit(1, "erase", "repeat").stderr, "is intact now")
	c.cli.requireExit(0, "recover", "--accept-data-loss")
	c.cli.requireValue("note", "kept")
	requireSubstrings(t, c.cli.requireExit(0, "erase", "status").stdout, `"1"`)
}

func TestRestoreRepeatsAnErasureThatOnlyTheBackupHas(t *testing.T) {
	c, f := startArchivedCluster(t)
	const key = "Patient/1/note"
	f.putArchivedValue(key, "erased")
	c.cli.putValue("Patient/2/note", "kept") // A backup without a record ends no suspension.
	copies := c.copyDisks()
	c.cli.requireExit(0, "erase", "--patient", "1", "--yes")
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.cli.requireExit(0, "export", backupPath)
	logPaths, err := filepath.Glob(filepath.Join(c.Directory, "admin", "erasures.json*"))
	requireNoError(t, err)
	for _, path := range logPaths {
		requireNoError(t, os.Remove(path))
	}
	c.recoverFromCopies(copies)
	c.cli.requireExit(0, "restore", backupPath)
	c.cli.requireExit(3, "get", key)
	c.cli.requireExit(1, "delete", key)
	c.cli.requireExit(0, "erase", "status")
	if count := f.countEarlierValues(key); count != 0 {
		t.Errorf("the history has %d values, expected none", count)
	}
}
