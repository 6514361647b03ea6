package cluster

import (
	"fmt"
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
)

func TestConfirmationFromBeforeARebootDoesNotCount(t *testing.T) {
	f := newStoreFixture(t)
	store, confirmedAt := f.openStore(), time.Now().Add(-time.Minute)
	f.check(store.MarkConfirmed(confirmedAt))
	earlierBoot := getBootTime().Add(-time.Hour)
	f.check(store.writeFile(confirmedFileName, fmt.Appendf(nil, "%s\nboot %s\n", confirmedAt.Format(time.RFC3339Nano), earlierBoot.Format(time.RFC3339))))
	if store = f.openStore(); !store.ConfirmedAt().IsZero() {
		t.Errorf("ConfirmedAt is %v after a reboot, expected zero", store.ConfirmedAt())
	}
	f.check(store.MarkConfirmed(confirmedAt))
	if actual := f.openStore().ConfirmedAt(); !actual.Equal(confirmedAt) {
		t.Errorf("ConfirmedAt is %v in the next process, expected %v", actual, confirmedAt)
	}
}

func TestConfirmationWithoutABootTimeDoesNotCount(t *testing.T) {
	knownbug.ExpectFailure(t, "tools1-9", "expected zero", func(t *testing.T) {
		f := newStoreFixture(t)
		store, confirmedAt := f.openStore(), time.Now().Add(-time.Minute)
		f.check(store.MarkConfirmed(confirmedAt))
		f.check(store.writeFile(confirmedFileName, []byte(confirmedAt.Format(time.RFC3339Nano))))
		if actual := f.openStore().ConfirmedAt(); !actual.IsZero() {
			t.Errorf("ConfirmedAt is %v for a file of release 0.3.0, expected zero", actual)
		}
	})
}
