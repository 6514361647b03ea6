package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// installDuringSave installs update in memory while save is blocked in the read of a FIFO, and returns the error of save.
func (f storeFixture) installDuringSave(store *Store, update func(*Store) error, save func() error) error {
	f.Helper()
	path := filepath.Join(f.directory, confirmedFileName)
	f.check(syscall.Mkfifo(path, 0o600))
	result := make(chan error, 1)
	go func() { result <- save() }()
	fifo, err := os.OpenFile(path, os.O_WRONLY, 0) // It returns once save has opened the FIFO.
	f.check(err)
	f.check(os.Remove(path))
	timeout := time.AfterFunc(10*time.Second, func() { _ = fifo.Close() })
	_, err = store.UpdateInMemory(update)
	if !timeout.Stop() {
		f.Fatal("UpdateInMemory waited for the directory, expected no wait")
	}
	f.check(errors.Join(err, fifo.Close()))
	return <-result
}

func TestBlockedDirectoryDelaysNoUpdateInMemory(t *testing.T) {
	for _, save := range []func(*Store) error{(*Store).Save, func(store *Store) error { return store.MarkConfirmed(time.Now()) }} {
		f := newStoreFixture(t)
		store := f.openStore()
		f.installInMemory(store, 2, true)
		_, err := f.openStore().InstallRevocations(signRevocations(t, revocation.List{Version: 1, Serials: []string{"a"}}).Signed())
		f.check(err)
		update := newUpdate(signMap(t, newSpec(3)).Signed(), signRevocations(t, revocation.List{Version: 2, Serials: []string{"b"}}).Signed())
		f.check(f.installDuringSave(store, update, func() error { return save(store) }))
		f.expectEpoch(store, 3, "in memory after the blocked save")
		f.check(store.Save())
		f.expectEpoch(f.openStore(), 3, "on disk after the next Save")
		if entryCount := f.openStore().Revocations().CountMissing(nil); entryCount != 2 {
			t.Errorf("the saved list has %d entries, expected 2", entryCount)
		}
	}
}

func TestBlockedSaveMergesTheMapOfAnotherProcess(t *testing.T) {
	forked := newSpec(3)
	forked.CreatedAt = time.Now()
	for _, spec := range []Map{forked, newSpec(4)} {
		f := newStoreFixture(t)
		store, saved, received := f.openStore(), signMap(t, spec), signMap(t, newSpec(3))
		_, err := f.openStore().InstallMap(saved.Signed())
		f.check(err)
		f.installInMemory(store, 2, true)
		err = f.installDuringSave(store, newUpdate(received.Signed(), nil), store.Save)
		expected, isFork := saved, saved.Epoch == received.Epoch
		if isFork {
			expected = received
		}
		if store.Map().ID() != expected.ID() || errors.Is(err, ErrConflict) != isFork {
			t.Errorf("the map is %v and the error %v, expected %v and ErrConflict only for a fork", store.Map().ID(), err, expected.ID())
		}
	}
}

// A write to a frozen file system keeps the process from exiting. Freezing one needs root, so this test only detects the write.
func TestOpenStoreWritesNothing(t *testing.T) {
	knownbug.ExpectFailure(t, "transport8-6", "OpenStore modified its directory", func(t *testing.T) {
		f, modifiedAt := newStoreFixture(t), time.Unix(1e9, 0)
		f.openStore()
		f.check(os.Chtimes(f.directory, modifiedAt, modifiedAt))
		f.openStore()
		info, err := os.Stat(f.directory)
		if f.check(err); !info.ModTime().Equal(modifiedAt) {
			t.Error("OpenStore modified its directory")
		}
	})
}
