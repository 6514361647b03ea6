package gateway

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// ReadLastKnown returns the current version, as if three servers had answered.
func (s *memoryStore) ReadLastKnown(
	ctx context.Context, key string, limit *records.MemoryLimit,
) (records.Record, records.Freshness, error) {
	record, err := s.Get(ctx, key, limit)
	if errors.Is(err, maskstore.ErrNotFound) {
		err = coordinator.ErrNoLastKnownValue
	}
	freshness := records.Freshness{ConfirmingServers: 3, DisputingServers: 1, WrittenAt: time.Unix(60, 0).UTC()}
	return records.Record{Version: record.Version, Plaintext: envelope.Plaintext{Value: record.Value}}, freshness, err
}

func TestLastKnownStatesItsAgeAndNeedsItsOwnPermission(t *testing.T) {
	f := newFixture(t)
	route := routeCase{method: http.MethodGet}
	authorization := f.addToken("downtime", time.Time{}, "last-known:Patient/7/*")
	response, _ := f.sendAndListAccesses(route, lastKnownPrefix+allergies7, allergies7, authorization)
	if response.Code != http.StatusOK || response.Body.String() != secretValue {
		t.Fatalf("the response is %d %s, expected the value", response.Code, response.Body)
	}
	for name, expected := range map[string]string{
		"Maskstore-Freshness": "may-be-stale", "Maskstore-Written-At": "1970-01-01T00:01:00Z",
		"Maskstore-Confirming-Servers": "3", "Maskstore-Disputing-Servers": "1", "ETag": "",
	} {
		if actual := response.Header().Get(name); actual != expected {
			t.Errorf("%s is %q, expected %q", name, actual, expected)
		}
	}
	if entries := f.readAuditLog(); len(entries) != 1 || !strings.Contains(entries[0], operationLastKnown) {
		t.Errorf("the audit log has %q, expected one %s", entries, operationLastKnown)
	}
	response, _ = f.sendAndListAccesses(route, lastKnownPrefix+"Patient/7/absent", "", authorization)
	requireProblem(t, response, http.StatusServiceUnavailable, "unavailable")
}
