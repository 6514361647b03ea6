package cluster

import (
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func newExchangeReply(signedMap, signedRevocations []byte) *wire.Reply {
	return &wire.Reply{Control: &wire.ControlReply{SignedMap: signedMap, SignedRevocations: signedRevocations}}
}

func (f storeFixture) expectEpoch(store *Store, expected uint64, situation string) {
	f.Helper()
	if epoch := store.Map().Epoch; epoch != expected {
		f.Errorf("the epoch is %d %s, expected %d", epoch, situation, expected)
	}
}

func TestEarlyMapIsInEffectBeforeItIsOnDisk(t *testing.T) {
	f := newStoreFixture(t)
	store, installCount := f.openStore(), 0
	for _, epoch := range []uint64{3, 3, 2} {
		f.check(store.InstallUpdatesEarly(newExchangeReply(signMap(t, newSpec(epoch)).Signed(), nil), func() {
			installCount++
			f.expectEpoch(store, 3, "in onInstall")
			f.expectEpoch(f.openStore(), 1, "on disk in onInstall")
		}))
	}
	f.expectEpoch(store, 3, "after an older map")
	f.expectEpoch(f.openStore(), 3, "after a restart")
	if installCount != 1 {
		t.Errorf("onInstall was called %d times, expected once", installCount)
	}
}

// After a crash, a confirmation of the new map must not vouch for the old one.
func TestConfirmationOfAnEarlyMapSavesThatMap(t *testing.T) {
	f := newStoreFixture(t)
	store := f.openStore()
	f.check(store.InstallUpdatesEarly(newExchangeReply(signMap(t, newSpec(2)).Signed(), nil), func() {
		f.check(store.MarkConfirmed(time.Now()))
		f.expectEpoch(f.openStore(), 2, "on disk after MarkConfirmed")
	}))
}

func TestEarlyMapReplacesNoMapOfAnotherProcess(t *testing.T) {
	forked := newSpec(2)
	forked.CreatedAt = time.Now()
	for _, spec := range []Map{forked, newSpec(3)} {
		f := newStoreFixture(t)
		store, saved := f.openStore(), signMap(t, spec)
		_, err := f.openStore().InstallMap(saved.Signed())
		f.check(err)
		err = store.InstallUpdatesEarly(newExchangeReply(signMap(t, newSpec(2)).Signed(), nil), func() {})
		if actual := f.openStore().Map(); actual.ID() != saved.ID() || (err != nil) != (spec.Epoch == 2) {
			t.Errorf("the saved map is %v and the error %v, expected %v and an error only for a fork", actual.ID(), err, saved.ID())
		}
	}
}

func TestInvalidListDoesNotDiscardAnEarlyMap(t *testing.T) {
	f := newStoreFixture(t)
	store := f.openStore()
	err := store.InstallUpdatesEarly(newExchangeReply(signMap(t, newSpec(2)).Signed(), []byte("forged")), func() {})
	if !errors.Is(err, ErrInvalidUpdate) || store.Revocations() != nil {
		t.Errorf("error is %v and the list %v, expected ErrInvalidUpdate and no list", err, store.Revocations())
	}
	f.expectEpoch(f.openStore(), 2, "after a restart")
}
