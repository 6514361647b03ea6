package gateway

import (
	"context"
	"net/http"
	"testing"

	"pickett.example/maskstore"
)

// An erased chart has no Patient either.
func TestSharedResourceOfAnUnknownPatientIsAbsent(t *testing.T) {
	f := newFHIRFixture(t)
	f.store.intercept = func(context.Context, string) error { return maskstore.ErrNotFound }
	if status := f.sendFHIR(http.MethodGet, "Encounter/7.0123456789abcdef", "").Code; status != http.StatusNotFound {
		t.Errorf("the status is %d, expected 404", status)
	}
}
