package gateway

import (
	"context"
	"net/http"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/knownbug"
)

// An erased chart has no Patient either.
func TestKnownBugSharedResourceOfAnUnknownPatientIsNotAbsent(t *testing.T) {
	knownbug.ExpectFailure(t, "s4gap-12", "status is 409, expected 404", func(t *testing.T) {
		f := newFHIRFixture(t)
		f.store.intercept = func(context.Context, string) error { return maskstore.ErrNotFound }
		if status := f.sendFHIR(http.MethodGet, "Encounter/7.0123456789abcdef", "").Code; status != http.StatusNotFound {
			t.Errorf("the status is %d, expected 404", status)
		}
	})
}
