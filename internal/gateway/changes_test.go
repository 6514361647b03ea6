package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/records"
)

// ReadChanges reports every key of scopeTestKeys as changed, unless the cursor names another outcome.
func (s *memoryStore) ReadChanges(_ context.Context, request records.ChangesRequest) (records.Changes, error) {
	cursor, selectedKeys := request.Cursor, request.SelectedKeys
	changes := records.Changes{Cursor: "next", Keys: slices.DeleteFunc(slices.Clone(scopeTestKeys), func(key string) bool {
		return len(selectedKeys) > 0 && !slices.Contains(selectedKeys, key)
	})}
	if cursor == "gap" {
		changes.Gaps = []history.Interval{{}}
	}
	return changes, map[string]error{
		"gap": maskstore.ErrIncomplete, "expired": maskstore.ErrCursorExpired, "invalid": maskstore.ErrInvalidCursor,
	}[cursor]
}

func (f *fixture) readChanges(query string, headers ...string) (report records.ChangesReport) {
	f.t.Helper()
	response := f.send(http.MethodGet, changesPath+query, nil, headers...)
	if err := json.Unmarshal(response.Body.Bytes(), &report); err != nil || response.Code != http.StatusOK || report.Cursor != "next" {
		f.t.Fatalf("%s got %d %s, expected a page", query, response.Code, response.Body)
	}
	return report
}

func checkChangesWithScope(t *testing.T, scope scopeCase) {
	f := newFixture(t)
	f.replaceAuditSync(func() error { return nil })
	authorization := f.addToken("scoped", time.Time{}, scope.rules...)
	keys, expected := f.readChanges("?cursor=c", "Authorization", authorization).Keys, slices.Sorted(slices.Values(scope.readableKeys))
	if slices.Sort(keys); !slices.Equal(keys, expected) || len(f.readAuditLog()) != len(expected) {
		t.Errorf("the feed has the keys %q and the audit entries %q, expected %q and one entry for each", keys, f.readAuditLog(), expected)
	}
	expected = slices.DeleteFunc([]string{medications7, allergies7}, func(key string) bool { return !slices.Contains(expected, key) })
	if len(expected) == 0 {
		requireProblem(t, f.send(http.MethodGet, changesPath+"?patient=7", nil, "Authorization", authorization), http.StatusForbidden, "forbidden")
	} else if keys := f.readChanges("?cursor=c&patient=7", "Authorization", authorization).Keys; !slices.Equal(keys, expected) {
		t.Errorf("the feed of patient 7 has the keys %q, expected %q", keys, expected)
	}
}

func TestChangeFeedNamesGapsAndRefusesBadCursors(t *testing.T) {
	f := newFixture(t)
	if report := f.readChanges("?cursor=gap"); report.IsComplete || len(report.Gaps) != 1 || !f.readChanges("").IsComplete {
		t.Errorf("the page is %+v, expected that only it is incomplete", report)
	}
	requireProblem(t, f.send(http.MethodGet, changesPath+"?cursor=expired", nil), http.StatusGone, "cursor_expired")
	for query, code := range map[string]string{
		"?cursor=invalid": "invalid_cursor", "?cursor=": "invalid_request", "?cursor=a&cursor=b": "invalid_request",
		"?since=a": "invalid_request", "?patient=": "invalid_key", "?patient=Patient/7": "invalid_key",
	} {
		requireProblem(t, f.send(http.MethodGet, changesPath+query, nil), http.StatusBadRequest, code)
	}
	f.replaceAuditSync(func() error { return errors.New("injected failure") })
	requireProblem(t, f.send(http.MethodGet, changesPath+"?cursor=c", nil), http.StatusServiceUnavailable, problemAuditUnavailable.Code)
}
