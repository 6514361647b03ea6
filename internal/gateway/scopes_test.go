package gateway

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// The keys of TestNoRouteExceedsAScope. They differ in ways that a careless pattern or a normalized path would hide.
const (
	medications7  = "Patient/7/MedicationRequest"
	medications70 = "Patient/70/MedicationRequest"
	allergies7    = "Patient/7/AllergyIntolerance"
	allergies70   = "Patient/70/AllergyIntolerance"
	patient7      = "Patient/7"
	nestedKey     = "Patient/7/x/MedicationRequest"
	dottedKey     = "Patient/7/../70/AllergyIntolerance"
	suffixedKey   = "Patient/7/MedicationRequest/1"
	percentKey    = "Patient/7%2F70/MedicationRequest"
)

const lastKnownRule = "last-known:Patient/7/**"

var scopeTestKeys = []string{
	medications7, medications70, allergies7, allergies70, patient7, nestedKey, dottedKey, suffixedKey, percentKey,
	"Patient/70", "Patient/7/", "Patient//MedicationRequest", "patient/7/MedicationRequest", "/" + medications7,
	"Patient%2F7%2FMedicationRequest", "Patient/*/*", "**",
}

// scopeCase lists the expected keys itself, so that it does not depend on the matching of patterns.
type scopeCase struct {
	rules                      []string
	readableKeys, writableKeys []string
}

var (
	allMedications = []string{medications7, medications70, percentKey}
	chart7         = []string{medications7, allergies7, nestedKey, dottedKey, suffixedKey}

	scopeCases = []scopeCase{
		{[]string{"read:Patient/*/MedicationRequest"}, allMedications, nil},
		{[]string{"write:Patient/*/MedicationRequest"}, allMedications, allMedications},
		{[]string{"read:Patient/7/**"}, chart7, nil},
		{[]string{"write:Patient/7/**"}, chart7, chart7},
		{[]string{"write:Patient/7/*"}, []string{medications7, allergies7}, []string{medications7, allergies7}},
		{[]string{"write:Patient/7"}, []string{patient7}, []string{patient7}},
		{[]string{"read:Patient/7/**", "write:" + allergies70}, append([]string{allergies70}, chart7...), []string{allergies70}},
		{[]string{"read:**"}, scopeTestKeys, nil},
		{[]string{"write:**"}, scopeTestKeys, scopeTestKeys},
		{[]string{"write:unrelated"}, nil, nil},
		{[]string{lastKnownRule}, nil, nil},
	}
)

// routeCase makes the requests by which one method of one route reaches a key.
type routeCase struct {
	pattern, method string
	isWrite         bool
	listTargets     func(pattern, key string) []string // none if the route cannot name the key
	formatBody      func(key string) string            // nil for no body
	contentType     string
	checksPatient   bool     // the route may ask whether the key's chart has a Patient
	headers         []string // further names and values
}

// listEncodings returns the paths that name key: with plain slashes, with encoded ones, and with every byte encoded.
func listEncodings(pattern, key string) (paths []string) {
	escaped := url.PathEscape(key)
	for _, encoded := range []string{
		strings.ReplaceAll(escaped, "%2F", "/"), escaped, "%" + strings.ReplaceAll(fmt.Sprintf("% x", key), " ", "%"),
	} {
		paths = append(paths, strings.Replace(pattern, "{key}", encoded, 1))
	}
	return paths
}

// listHistoryTargets returns the paths of the list of versions, and of one version.
func listHistoryTargets(pattern, key string) (targets []string) {
	for _, path := range listEncodings(pattern, key) {
		targets = append(targets, path, path+"?version=1-1-0000000000000001")
	}
	return targets
}

var routeCases = []routeCase{
	{pattern: lastKnownPrefix + "{key}", method: http.MethodGet, listTargets: listEncodings},
	{pattern: historyPrefix + "{key}", method: http.MethodGet, listTargets: listHistoryTargets},
	{pattern: recordsPrefix + "{key}", method: http.MethodGet, listTargets: listEncodings},
	{pattern: recordsPrefix + "{key}", method: http.MethodHead, listTargets: listEncodings},
	{pattern: watchPrefix + "{key}", method: http.MethodGet, listTargets: listEncodings},
	{pattern: watchPrefix + "{key}", method: http.MethodGet, listTargets: listEncodings, headers: []string{"If-None-Match", `"0-0-0000000000000001"`}},
	{pattern: recordsPrefix + "{key}", method: http.MethodDelete, isWrite: true, listTargets: listEncodings},
	{
		pattern: recordsPrefix + "{key}", method: http.MethodPut, isWrite: true, listTargets: listEncodings,
		formatBody: func(string) string { return "{}" },
	},
	{
		pattern: recordsPrefix + "{key}", method: http.MethodPatch, isWrite: true, listTargets: listEncodings,
		formatBody: func(string) string { return `[{"op":"add","path":"/a","value":1}]` }, contentType: patchMediaType,
	},
	{
		pattern: batchReadPath, method: http.MethodPost, listTargets: func(path, _ string) []string { return []string{path} },
		formatBody: func(key string) string { // A second spelling must not escape the check of the first.
			return fmt.Sprintf(`{"keys":["%s","%s"]}`, key, strings.ReplaceAll(key, "/", `\u002f`))
		},
	},
	{pattern: fhirPattern, method: http.MethodGet, listTargets: listFHIRReadPaths, checksPatient: true},
	{pattern: fhirPattern, method: http.MethodHead, listTargets: listFHIRReadPaths, checksPatient: true},
	newFHIRWriteCase(http.MethodPost),
	newFHIRWriteCase(http.MethodPut),
}

func TestNoRouteExceedsAScope(t *testing.T) {
	for _, r := range routes {
		for _, method := range r.methods {
			hasCase := slices.ContainsFunc(routeCases, func(c routeCase) bool { return c.pattern == r.pattern && c.method == method })
			if !hasCase && r.pattern != openAPIPath && r.pattern != changesPath && r.pattern != chartsPrefix+"{id}" {
				t.Errorf("routeCases has no case for %s %s", method, r.pattern)
			}
		}
	}
	for _, scope := range scopeCases {
		t.Run(fmt.Sprint(scope.rules, "charts"), func(t *testing.T) { checkChartsWithScope(t, scope) })
		t.Run(fmt.Sprint(scope.rules, "changes"), func(t *testing.T) { checkChangesWithScope(t, scope) })
		for _, route := range routeCases {
			t.Run(fmt.Sprint(scope.rules, route.method, route.pattern), func(t *testing.T) { checkRouteWithScope(t, route, scope) })
		}
	}
}

// secretValue is the value of every record.
const secretValue = `{"resourceType":"Bundle","type":"collection","entry":[` +
	`{"resource":{"resourceType":"AllergyIntolerance","id":"1","note":[{"text":"secret"}]}},` +
	`{"resource":{"resourceType":"MedicationRequest","id":"1","note":[{"text":"secret"}]}}]}`

func checkRouteWithScope(t *testing.T, route routeCase, scope scopeCase) {
	f := newFixture(t)
	f.replaceAuditSync(func() error { return nil })
	authorization := f.addToken("scoped", time.Time{}, scope.rules...)
	allowedKeys := scope.readableKeys
	if route.isWrite {
		allowedKeys = scope.writableKeys
	}
	// A last-known rule allows only its own route, and no other rule allows that.
	if strings.HasPrefix(route.pattern, lastKnownPrefix) {
		allowedKeys = nil
		if scope.rules[0] == lastKnownRule {
			allowedKeys = chart7
		}
	}
	var expectedRefusals []string
	for _, key := range scopeTestKeys {
		for _, target := range route.listTargets(route.pattern, key) {
			response, accessedKeys := f.sendAndListAccesses(route, target, key, authorization)
			if slices.Contains(allowedKeys, key) {
				if !slices.Contains(accessedKeys, key) || response.Code >= http.StatusBadRequest {
					t.Errorf("%s got %d %s, expected access", target, response.Code, response.Body)
				}
			} else {
				checkRefusal(t, target, key, response)
				expectedRefusals = append(expectedRefusals, key)
			}
			for _, accessedKey := range accessedKeys {
				isPatientCheck := route.checksPatient && slices.Contains(allowedKeys, key) && accessedKey == path.Dir(key)+"/Patient"
				if !slices.Contains(allowedKeys, accessedKey) && !isPatientCheck {
					t.Errorf("%s reached the key %q in the store", target, accessedKey)
				}
			}
		}
	}
	entries := f.readAuditLog()
	for _, key := range expectedRefusals {
		index := slices.IndexFunc(entries, func(entry string) bool {
			isOfKey := strings.Contains(entry, f.handler.getRecordID(key).String())
			return isOfKey && strings.HasPrefix(entry, "scoped,") && strings.HasSuffix(entry, ",forbidden")
		})
		if index < 0 {
			t.Fatalf("the audit log lacks a refusal of %q: %q", key, entries)
		}
		entries = slices.Delete(entries, index, index+1)
	}
}

// checkChartsWithScope relies on scopeCases: each that allows both tested lists of a patient allows all of that patient's lists.
func checkChartsWithScope(t *testing.T, scope scopeCase) {
	f := newFixture(t)
	f.replaceAuditSync(func() error { return nil })
	authorization := f.addToken("scoped", time.Time{}, scope.rules...)
	for _, patientID := range []string{"7", "70", "7%2F70"} {
		prefix := "Patient/" + patientID + "/"
		isAllowed := slices.Contains(scope.readableKeys, "**") ||
			(slices.Contains(scope.readableKeys, prefix+"MedicationRequest") && slices.Contains(scope.readableKeys, prefix+"AllergyIntolerance"))
		for _, target := range listEncodings(chartsPrefix+"{key}", patientID) {
			entryCount := len(f.readAuditLog())
			response, accessedKeys := f.sendAndListAccesses(routeCase{method: http.MethodGet}, target, "", authorization)
			if isAllowed {
				if response.Code != http.StatusOK || slices.ContainsFunc(accessedKeys, func(key string) bool { return !strings.HasPrefix(key, prefix) }) {
					t.Errorf("%s got %d and read %q, expected 200 and only keys under %s", target, response.Code, accessedKeys, prefix)
				}
				continue
			}
			requireProblem(t, response, http.StatusForbidden, "forbidden")
			if entries := f.readAuditLog()[entryCount:]; len(accessedKeys) > 0 || len(entries) != 1 || !strings.HasSuffix(entries[0], ",forbidden") {
				t.Errorf("%s read %q and audited %q, expected no read and one refusal", target, accessedKeys, entries)
			}
		}
	}
}

// sendAndListAccesses gives every key secretValue, sends one request, and returns the keys with which it called the store.
func (f *fixture) sendAndListAccesses(route routeCase, target, key, authorization string) (*httptest.ResponseRecorder, []string) {
	f.store.intercept = nil
	for _, key := range scopeTestKeys {
		_, err := f.store.Put(f.t.Context(), key, []byte(secretValue))
		requireNoError(f.t, err)
	}
	var mutex sync.Mutex
	var accessedKeys []string
	f.store.intercept = func(_ context.Context, key string) error {
		mutex.Lock()
		defer mutex.Unlock()
		accessedKeys = append(accessedKeys, key)
		return nil
	}
	body := ""
	if route.formatBody != nil {
		body = route.formatBody(key)
	}
	headers := append([]string{"Authorization", authorization, "Content-Type", route.contentType}, route.headers...)
	response := f.send(route.method, target, strings.NewReader(body), headers...)
	return response, accessedKeys
}

// checkRefusal requires the status 403 for the whole request, or else in each result for key.
func checkRefusal(t *testing.T, target, key string, response *httptest.ResponseRecorder) {
	t.Helper()
	body := response.Body.String()
	disclosesValue := strings.Contains(body, "secret") || strings.Contains(body, base64.StdEncoding.EncodeToString([]byte(secretValue)))
	if disclosesValue || response.Header().Get("ETag") != "" {
		t.Errorf("%s disclosed the record: %v %s", target, response.Header(), body)
	}
	if response.Code == http.StatusForbidden {
		return
	}
	var parsed struct{ Records []batchResult }
	requireNoError(t, json.Unmarshal(response.Body.Bytes(), &parsed))
	results := slices.DeleteFunc(parsed.Records, func(result batchResult) bool { return result.Key != key })
	isServed := func(result batchResult) bool { return result.Status != http.StatusForbidden || result.Version != "" }
	if len(results) == 0 || slices.ContainsFunc(results, isServed) {
		t.Errorf("%s got %d %s, expected 403 for %q", target, response.Code, body, key)
	}
}

func TestBatchReturnsTheAllowedKeysBesideTheForbiddenOnes(t *testing.T) {
	f := newFixture(t)
	f.putRecord(medications7, "a")
	f.putRecord(medications70, "b")
	body, err := json.Marshal(map[string]any{"keys": []string{medications70, medications7, allergies70, allergies7}})
	requireNoError(t, err)
	authorization := f.addToken("portal", time.Time{}, "read:Patient/7/**")
	response := f.send(http.MethodPost, batchReadPath, strings.NewReader(string(body)), "Authorization", authorization)
	var parsed struct{ Records []batchResult }
	requireNoError(t, json.Unmarshal(response.Body.Bytes(), &parsed))
	var actual []string
	for _, result := range parsed.Records {
		actual = append(actual, fmt.Sprintf("%d %s", result.Status, result.Value))
	}
	if expected := []string{"403 ", "200 a", "403 ", "404 "}; !slices.Equal(actual, expected) {
		t.Errorf("the results are %q, expected %q", actual, expected)
	}
}
