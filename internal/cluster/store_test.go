package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/cluster/signing"
)

// storeFixture is a host whose map file has epoch 1.
type storeFixture struct {
	*testing.T
	mapFile, directory string
}

func newStoreFixture(t *testing.T) storeFixture {
	root, spec := t.TempDir(), newSpec(1)
	spec.CreatedAt = time.Now().Add(-time.Hour)
	fixture := storeFixture{t, filepath.Join(root, mapFileName), filepath.Join(root, "state")}
	fixture.check(os.WriteFile(fixture.mapFile, signMap(t, spec).Signed(), 0o444))
	return fixture
}

func (f storeFixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f storeFixture) openStore() *Store {
	f.Helper()
	store, err := OpenStore(f.mapFile, f.directory, testPublicKey)
	f.check(err)
	return store
}

func (f storeFixture) installEpoch(store *Store, epoch uint64, expectedChanged bool) {
	f.Helper()
	if changed, err := store.InstallMap(signMap(f.T, newSpec(epoch)).Signed()); err != nil || changed != expectedChanged {
		f.Errorf("InstallMap of epoch %d returned %t and %v, expected %t", epoch, changed, err, expectedChanged)
	}
}

func TestStoreNeverGoesBack(t *testing.T) {
	f := newStoreFixture(t)
	first, second := f.openStore(), f.openStore()
	f.installEpoch(first, 5, true)
	f.installEpoch(first, 5, false)
	f.installEpoch(first, 4, false)
	f.installEpoch(second, 3, true) // This store finds epoch 5 on disk.
	for _, version := range []uint64{2, 1} {
		if changed, err := first.InstallRevocations(signRevocations(t, revocation.List{Version: version}).Signed()); err != nil || changed != (version == 2) {
			t.Errorf("InstallRevocations of version %d returned %t and %v", version, changed, err)
		}
	}
	confirmedAt := time.Now()
	f.check(second.MarkConfirmed(confirmedAt))
	for _, store := range []*Store{second, f.openStore()} {
		if store.Map().Epoch != 5 || store.Revocations().GetVersion() != 2 || !store.ConfirmedAt().Equal(confirmedAt) {
			t.Errorf("state is %d, %d, %v, expected 5, 2, %v", store.Map().Epoch, store.Revocations().GetVersion(), store.ConfirmedAt(), confirmedAt)
		}
	}
}

func TestStoreRejectsForeignAndIncompatibleMaps(t *testing.T) {
	store := NewMemoryStore(signMap(t, newSpec(1)))
	foreign, err := SignMap(newSpec(2), foreignKey)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := store.InstallMap(foreign.Signed()); !errors.Is(err, signing.ErrSignature) || !errors.Is(store.PublishMap(foreign), signing.ErrSignature) {
		t.Errorf("error is %v, expected ErrSignature from InstallMap and PublishMap", err)
	}
	for expectedText, change := range map[string]func(*Map){
		"group size=11":         func(m *Map) { m.GroupSize = 11 },
		"partition count=8":     func(m *Map) { m.PartitionCount = 8 },
		"record ID check 02":    func(m *Map) { m.RecordIDCheck = []byte{2} },
		"two maps have epoch 1": func(m *Map) { m.Epoch, m.Servers = 1, m.Servers[1:] },
	} {
		spec := newSpec(2)
		change(&spec)
		_, err := store.InstallMap(signMap(t, spec).Signed())
		expectError(t, err, expectedText)
	}
	if store.Map().ID() != signMap(t, newSpec(1)).ID() {
		t.Errorf("map changed to %s", store.Map().Signed())
	}
}

func TestConcurrentPublishersShareOneHistory(t *testing.T) {
	const publisherCount = 8
	f := newStoreFixture(t)
	var publishers sync.WaitGroup
	var publishedCount atomic.Int32
	var versionsBySize [publisherCount + 1]atomic.Uint64
	for index := range publisherCount {
		store, spec := f.openStore(), newSpec(2)
		spec.Servers[0].Address = fmt.Sprint("moved:", index+1)
		next := signMap(t, spec)
		publishers.Go(func() {
			if err := store.PublishMap(next); err == nil {
				publishedCount.Add(1)
			} else if !errors.Is(err, ErrConflict) || store.Map().ID() == next.ID() {
				t.Errorf("error is %v, expected ErrConflict and no change", err)
			}
			if list, err := store.PublishRevocations([]string{fmt.Sprint(index)}, nil, testKey); err != nil {
				t.Error(err)
			} else {
				versionsBySize[len(list.Serials)].Store(list.Version)
			}
		})
	}
	publishers.Wait()
	for size := 1; size <= publisherCount; size++ {
		if previous, version := versionsBySize[size-1].Load(), versionsBySize[size].Load(); version <= previous {
			t.Errorf("the list with %d serials has version %d, expected more than %d", size, version, previous)
		}
	}
	if revocations := f.openStore().Revocations(); publishedCount.Load() != 1 || !revocations.IsSingleDocument() || len(revocations.Serials) != publisherCount {
		t.Errorf("%d maps were published and the list is %s, expected 1 map and %d serials", publishedCount.Load(), revocations.Signed(), publisherCount)
	}
}

func TestUnwritableDirectoryRequiresConfirmation(t *testing.T) {
	f := newStoreFixture(t)
	// Not even root can create a directory through a dangling link.
	if err := os.Symlink(filepath.Join(f.directory+"-absent", "state"), f.directory); err != nil {
		t.Skip("symbolic links are unavailable:", err)
	}
	store, next := f.openStore(), signMap(t, newSpec(2))
	if err := store.PublishMap(next); err == nil || store.Map().Epoch != 1 {
		t.Errorf("PublishMap returned %v and the epoch is %d, expected an error and 1", err, store.Map().Epoch)
	}
	if changed, err := store.InstallMap(next.Signed()); !changed || !errors.Is(err, ErrNotPersisted) || store.Map().Epoch != 2 {
		t.Errorf("InstallMap returned %t and %v, expected true and ErrNotPersisted", changed, err)
	}
	if err := store.MarkConfirmed(time.Now()); !errors.Is(err, ErrNotPersisted) || store.ConfirmedAt().IsZero() {
		t.Errorf("MarkConfirmed returned %v, expected ErrNotPersisted and a time in memory", err)
	}
	if confirmedAt := f.openStore().ConfirmedAt(); !confirmedAt.IsZero() {
		t.Errorf("the next process has ConfirmedAt %v, expected zero", confirmedAt)
	}
}

func TestSavedConfirmationInAnUnwritableDirectoryDoesNotCount(t *testing.T) {
	f := newStoreFixture(t)
	f.check(f.openStore().MarkConfirmed(time.Now()))
	for _, isWritable := range []bool{true, false} { // Root can write to any directory.
		store, err := openStore(f.mapFile, f.directory, testPublicKey, func(string) bool { return isWritable })
		f.check(err)
		if store.ConfirmedAt().IsZero() == isWritable {
			t.Errorf("ConfirmedAt is %v with isWritable %t, expected a time only for a writable directory", store.ConfirmedAt(), isWritable)
		}
	}
}

func TestDamagedStateIsNeverTrusted(t *testing.T) {
	f := newStoreFixture(t)
	store := f.openStore()
	f.installEpoch(store, 2, true)
	f.check(store.MarkConfirmed(time.Now()))
	statePath := filepath.Join(f.directory, mapFileName)
	f.check(os.Truncate(statePath, 300))
	if reopened := f.openStore(); reopened.Map().Epoch != 1 || !reopened.ConfirmedAt().IsZero() {
		t.Errorf("the epoch is %d and ConfirmedAt is %v, expected the unconfirmed epoch 1", reopened.Map().Epoch, reopened.ConfirmedAt())
	}

	if f.openStore().CheckFiles() == nil {
		t.Error("CheckFiles accepted the damaged map")
	}

	f.check(os.Remove(statePath))
	if confirmedAt := f.openStore().ConfirmedAt(); !confirmedAt.IsZero() {
		t.Errorf("ConfirmedAt is %v, expected zero: the confirmation was of the deleted map", confirmedAt)
	}
}

func TestDamagedDocumentIsReplaced(t *testing.T) {
	for _, name := range []string{mapFileName, RevocationsFileName} {
		f := newStoreFixture(t)
		installState := func(store *Store) {
			f.check(newUpdate(signMap(t, newSpec(2)).Signed(), signRevocations(t, revocation.List{Version: 1}).Signed())(store))
			f.check(store.MarkConfirmed(time.Now()))
		}
		installState(f.openStore())
		path := filepath.Join(f.directory, name)
		original, err := os.ReadFile(path)
		f.check(err)
		for _, damaged := range [][]byte{nil, original[1:], bytes.Replace(original, []byte("1"), []byte("3"), 2)} {
			f.check(os.WriteFile(path, damaged, 0o600))
			store := f.openStore()
			if !store.ConfirmedAt().IsZero() {
				t.Errorf("ConfirmedAt is %v with a damaged %s, expected zero", store.ConfirmedAt(), name)
			}
			installState(store)
			if repaired, err := os.ReadFile(path); !bytes.Equal(repaired, original) {
				t.Errorf("%s is %q with error %v, expected %q", name, repaired, err, original)
			}
		}
	}
}

func TestStateDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	f, spec := newStoreFixture(t), newSpec(2)
	f.installEpoch(f.openStore(), 2, true)
	spec.ClusterID, spec.RecordIDCheck = "other", []byte{2}
	foreign, err := SignMap(spec, foreignKey)
	f.check(err)
	path := filepath.Join(f.directory, mapFileName)
	f.check(os.WriteFile(path, foreign.Signed(), 0o600))
	_, err = OpenStore(f.mapFile, f.directory, testPublicKey)
	expectError(t, err, path)
}

func TestForkedMapWithAnExtensionIsNotTakenForDamage(t *testing.T) {
	f, spec := newStoreFixture(t), newSpec(1)
	spec.Recovery.MinGeneration = 1
	f.check(os.Mkdir(f.directory, 0o700))
	f.check(os.WriteFile(filepath.Join(f.directory, mapFileName), signMap(t, spec).Signed(), 0o600))
	if _, err := OpenStore(f.mapFile, f.directory, testPublicKey); !errors.Is(err, ErrConflict) {
		t.Errorf("OpenStore returned %v, expected ErrConflict", err)
	}
}

func TestFailedSaveIsRepeated(t *testing.T) {
	f := newStoreFixture(t)
	store := f.openStore()
	lockPath := filepath.Join(f.directory, lockFileName)
	if err := os.Mkdir(lockPath, 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := store.UpdateInMemory(newUpdate(signMap(t, newSpec(2)).Signed(), nil)); err != nil {
		t.Fatal(err)
	}
	if err := store.Save(); !errors.Is(err, ErrNotPersisted) {
		t.Fatalf("Save returned %v, expected ErrNotPersisted", err)
	}
	if err := errors.Join(os.Remove(lockPath), store.Save()); err != nil || f.openStore().Map().Epoch != 2 {
		t.Errorf("Save returned %v and the saved epoch is %d, expected 2", err, f.openStore().Map().Epoch)
	}
}
