package cluster

import (
	"errors"
	"testing"
	"time"
)

func (f storeFixture) expectEpoch(store *Store, expected uint64, situation string) {
	f.Helper()
	if epoch := store.Map().Epoch; epoch != expected {
		f.Errorf("the epoch is %d %s, expected %d", epoch, situation, expected)
	}
}

func (f storeFixture) installInMemory(store *Store, epoch uint64, expected bool) {
	f.Helper()
	hasChanged, err := store.UpdateInMemory(newUpdate(signMap(f.T, newSpec(epoch)).Signed(), nil))
	if err != nil || hasChanged != expected {
		f.Errorf("UpdateInMemory of epoch %d returned %t and %v, expected %t", epoch, hasChanged, err, expected)
	}
}

func TestUnsavedMapIsInEffectBeforeItIsOnDisk(t *testing.T) {
	f := newStoreFixture(t)
	store := f.openStore()
	f.installInMemory(store, 3, true)
	f.installInMemory(store, 3, false)
	f.installInMemory(store, 2, false)
	f.expectEpoch(store, 3, "in memory")
	f.expectEpoch(f.openStore(), 1, "on disk before Save")
	f.check(store.Save())
	f.expectEpoch(f.openStore(), 3, "on disk after Save")
}

// After a crash, a confirmation of the new map must not vouch for the old one.
func TestConfirmationOfAnUnsavedMapSavesThatMap(t *testing.T) {
	f := newStoreFixture(t)
	store := f.openStore()
	f.installInMemory(store, 2, true)
	f.check(store.MarkConfirmed(time.Now()))
	f.expectEpoch(f.openStore(), 2, "on disk after MarkConfirmed")
}

func TestSaveReplacesNoMapOfAnotherProcess(t *testing.T) {
	forked := newSpec(2)
	forked.CreatedAt = time.Now()
	for _, spec := range []Map{forked, newSpec(3)} {
		f := newStoreFixture(t)
		store, saved := f.openStore(), signMap(t, spec)
		_, err := f.openStore().InstallMap(saved.Signed())
		f.check(err)
		f.installInMemory(store, 2, true)
		err = store.Save()
		if actual := f.openStore().Map().ID(); actual != saved.ID() || errors.Is(err, ErrConflict) != (spec.Epoch == 2) {
			t.Errorf("the saved map is %v and the error %v, expected %v and ErrConflict only for a fork", actual, err, saved.ID())
		}
	}
}

// newUpdate returns a function that installs signedMap, and signedList unless it is nil.
func newUpdate(signedMap, signedList []byte) func(*Store) error {
	return func(store *Store) error {
		_, err := store.InstallMap(signedMap)
		if err == nil && signedList != nil {
			_, err = store.InstallRevocations(signedList)
		}
		return err
	}
}
