package gateway

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"pickett.example/maskstore"
)

func TestChartNamesItsGapsAndIsNeverEmpty(t *testing.T) {
	f := newFixture(t)
	f.putRecord(medications7, "aspirin")
	f.putRecord(allergies70, "latex")
	checkChart := func(expected string) {
		t.Helper()
		if response := f.send(http.MethodGet, chartsPrefix+"7", nil); response.Code != http.StatusOK || response.Body.String() != expected+"\n" {
			t.Errorf("got %d %s, expected 200 %s", response.Code, response.Body, expected)
		}
	}
	const listed = `"records":[{"key":"Patient/7/MedicationRequest","version":"1-0-0000000000000000","writer":"gateway","size":7}]`
	checkChart(`{"complete":true,` + listed + `}`)
	requireProblem(t, f.send(http.MethodGet, chartsPrefix+"8", nil), http.StatusNotFound, "not_found")
	for _, patientID := range []string{"", "Patient/7", "7%2F", "%FF", strings.Repeat("7", maskstore.MaxKeyBytes)} {
		requireProblem(t, f.send(http.MethodGet, chartsPrefix+patientID, nil), http.StatusBadRequest, "invalid_key")
	}

	f.store.setInterceptor(func(_ context.Context, key string) error {
		if strings.HasSuffix(key, "/AllergyIntolerance") {
			return maskstore.ErrUnavailable
		}
		return nil
	})
	checkChart(`{"complete":false,` + listed + `,"gaps":[{"key":"` + allergies7 + `","status":503,"code":"unavailable","detail":"` +
		maskstore.ErrUnavailable.Error() + `"}]}`)
	requireProblem(t, f.send(http.MethodGet, chartsPrefix+"70", nil), http.StatusServiceUnavailable, "unavailable")
	requireProblem(t, f.send(http.MethodGet, chartsPrefix+"8", nil), http.StatusServiceUnavailable, "unavailable")

	f.breakAuditLog()
	requireProblem(t, f.send(http.MethodGet, chartsPrefix+"7", nil), http.StatusServiceUnavailable, "audit_log_unavailable")
}
