package gateway

import (
	"context"
	"net/http"
	"testing"

	"pickett.example/maskstore"
)

// s3client-5
func TestFHIRResourceOfAnUnprovenListIsNotAbsent(t *testing.T) {
	const id = "7.0123456789abcdef"
	f := newFHIRFixture(t)
	checkOutcomes := func(expected problem) {
		t.Helper()
		requireOutcome(t, f.sendFHIR(http.MethodGet, "AllergyIntolerance/"+id, ""), expected.Status, expected.Code)
		body := `{"id":"` + id + `",` + peanutAllergy[1:]
		requireOutcome(t, f.sendFHIR(http.MethodPut, "AllergyIntolerance/"+id, body, "If-Match", `W/"1"`), expected.Status, expected.Code)
	}
	checkOutcomes(problemNotFound)
	for err, expected := range map[error]problem{
		maskstore.ErrIncomplete: problemIncompleteList, maskstore.ErrUnavailable: problemUnavailable, maskstore.ErrNotFound: problemNotFound,
	} {
		f.store.intercept = func(_ context.Context, key string) error {
			if key == "Patient/7/Patient" {
				return err
			}
			return nil
		}
		checkOutcomes(expected)
	}
}
