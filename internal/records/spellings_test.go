package records

import (
	"context"
	"testing"
)

// 0.6 promises-1, promises-5, reports-11 and fhir-9
func testSpellingsOfARequestApplyOnce(ctx context.Context, t *testing.T, openStore func() *Store) {
	store := openStore()
	inGo := RequireVersion(NeverWritten)
	overHTTP := inGo
	overHTTP.IfMatch = []string{`"` + AbsencePrefix + NeverWritten.String() + `"`}
	for key, copies := range map[string][2]WriteRequest{
		"quoted first": {{RequestID: `"edit"`}, {RequestID: "edit"}},
		"bare first":   {{RequestID: "edit"}, {RequestID: `"edit"`}},
		"HTTP first":   {{RequestID: `"edit"`, Condition: overHTTP}, {RequestID: "edit", Condition: inGo}},
		"Go first":     {{RequestID: "edit", Condition: inGo}, {RequestID: "edit", Condition: overHTTP}},
	} {
		var versions []string
		for _, request := range copies {
			request.Key = key
			request.Change = Put{[]byte("value")}
			record, err := store.Write(ctx, request)
			if err != nil {
				t.Errorf("%s: Write returned %v, expected a success", key, err)
			}
			versions = append(versions, record.Version.String())
		}
		if versions[0] != versions[1] {
			t.Errorf("%s: the copies have the versions %q, expected one", key, versions)
		}
	}
}
