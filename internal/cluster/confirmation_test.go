package cluster

import (
	"fmt"
	"testing"
	"time"
)

func expectConfirmationIgnored(t *testing.T, bootLine string) {
	f := newStoreFixture(t)
	store, confirmedAt := f.openStore(), time.Now().Add(-time.Minute)
	f.check(store.MarkConfirmed(confirmedAt))
	f.check(store.writeFile(confirmedFileName, fmt.Appendf(nil, "%s\n%s", confirmedAt.Format(time.RFC3339Nano), bootLine)))
	if store = f.openStore(); !store.ConfirmedAt().IsZero() {
		t.Errorf("ConfirmedAt is %v with the second line %q, expected zero", store.ConfirmedAt(), bootLine)
	}
	f.check(store.MarkConfirmed(confirmedAt))
	if actual := f.openStore().ConfirmedAt(); !actual.Equal(confirmedAt) {
		t.Errorf("ConfirmedAt is %v in the next process, expected %v", actual, confirmedAt)
	}
}

func TestConfirmationFromBeforeARebootDoesNotCount(t *testing.T) {
	expectConfirmationIgnored(t, fmt.Sprintln("boot", getBootTime().Add(-time.Hour).Format(time.RFC3339), getBootID()))
	expectConfirmationIgnored(t, fmt.Sprintln("boot", getBootTime().Format(time.RFC3339), "another-boot-id"))
}

func TestConfirmationWithoutABootTimeDoesNotCount(t *testing.T) { expectConfirmationIgnored(t, "") }

func TestCreationTimeOfAMapIsNoConfirmation(t *testing.T) {
	if actual := newStoreFixture(t).openStore().ConfirmedAt(); !actual.IsZero() {
		t.Errorf("ConfirmedAt is %v for a map that was created an hour ago by the wall clock, expected zero", actual)
	}
}
