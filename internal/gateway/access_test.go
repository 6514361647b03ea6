package gateway

import (
	"context"
	"go/ast"
	"go/parser"
	gotoken "go/token"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/gateway/token"
)

// addToken returns the value of the Authorization header for a new token.
func (f *fixture) addToken(name string, expiresAt time.Time, rules ...string) string {
	scope, err := token.ParseScope(rules)
	requireNoError(f.t, err)
	secret, err := token.Add(f.file.TokenFile, name, scope, expiresAt)
	requireNoError(f.t, err)
	f.reloadTokens()
	return "Bearer " + secret
}

func (f *fixture) revokeTestToken() {
	requireNoError(f.t, os.WriteFile(f.file.TokenFile, nil, 0o600))
	f.reloadTokens()
}

func (f *fixture) reloadTokens() {
	_, err := f.handler.tokens.Reload(time.Now())
	requireNoError(f.t, err)
}

// revokingReader revokes testToken when the handler reads the request's body.
type revokingReader struct {
	io.Reader
	fixture *fixture
}

func (r revokingReader) Read(buffer []byte) (int, error) {
	r.fixture.revokeTestToken()
	return r.Reader.Read(buffer)
}

func TestTokenRevokedBeforeTheBodyArrivesReadsAndWritesNothing(t *testing.T) {
	for _, test := range []struct{ method, target, body, contentType string }{
		{http.MethodPut, recordsPrefix + "key", "[2]", "application/json"},
		{http.MethodPatch, recordsPrefix + "key", `[{"op":"add","path":"/-","value":2}]`, "application/json-patch+json"},
		{http.MethodPost, batchReadPath, `{"keys":["key"]}`, "application/json"},
	} {
		f := newFixture(t)
		f.putRecord("key", "[1]")
		response := f.send(test.method, test.target, revokingReader{strings.NewReader(test.body), f}, "Content-Type", test.contentType)
		if body := response.Body.String(); !strings.Contains(body, problemUnauthorized.Code) || string(f.store.records["key"].Value) != "[1]" {
			t.Errorf("%s returned %d %q and the value is %s, expected a refusal and [1]", test.method, response.Code, body, f.store.records["key"].Value)
		}
	}
}

func TestTokenIsRefusedFromItsExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		authorization := f.addToken("locum", time.Now().Add(time.Hour), "read:**")
		time.Sleep(time.Hour - time.Nanosecond)
		lowercase := strings.Replace(authorization, "Bearer", "bearer ", 1)
		requireProblem(t, f.send(http.MethodGet, recordsPrefix+"key", nil, "Authorization", lowercase), http.StatusNotFound, "not_found")
		time.Sleep(time.Nanosecond)
		response := f.send(http.MethodGet, recordsPrefix+"key", nil, "Authorization", authorization)
		requireProblem(t, response, http.StatusUnauthorized, "unauthorized")
		if !strings.Contains(response.Body.String(), "expired at") {
			t.Errorf("the response is %s, expected the time of the expiry", response.Body)
		}
	})
}

func TestForbiddenWriteIsRefusedBeforeItsBodyIsRead(t *testing.T) {
	f := newFixture(t)
	authorization := f.addToken("reader", time.Time{}, "read:**")
	response := f.send(http.MethodPut, recordsPrefix+"key", iotest.ErrReader(io.ErrUnexpectedEOF), "Authorization", authorization)
	requireProblem(t, response, http.StatusForbidden, "forbidden")

	f.breakAuditLog()
	response = f.send(http.MethodDelete, recordsPrefix+"key", nil, "Authorization", authorization)
	requireProblem(t, response, http.StatusServiceUnavailable, "audit_log_unavailable")
}

// TestOnlyCheckedOperationsUseTheStore reads the package's source, so it also covers a route that has no other test yet.
func TestOnlyCheckedOperationsUseTheStore(t *testing.T) {
	paths, err := filepath.Glob("*.go")
	requireNoError(t, err)
	userCount := 0
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(gotoken.NewFileSet(), path, nil, 0)
		requireNoError(t, err)
		for _, declaration := range file.Decls {
			selectorCounts := map[string]int{}
			for node := range ast.Preorder(declaration) {
				if selector, isSelector := node.(*ast.SelectorExpr); isSelector {
					selectorCounts[selector.Sel.Name]++
				}
			}
			if selectorCounts["store"] == 0 {
				continue
			}
			userCount++
			if selectorCounts["runOperation"] == 0 {
				t.Errorf("%s uses the store at byte %d without runOperation, which checks the caller's scope", path, declaration.Pos())
			}
		}
	}
	if userCount < 2 {
		t.Errorf("found %d functions that use the store, expected at least the read and the write", userCount)
	}
}

// 0.6 fhir-21
func TestTokenRevokedDuringAnOutageReadsAndWritesNothing(t *testing.T) {
	for _, test := range []struct{ method, target, body, contentType string }{
		{http.MethodPut, recordsPrefix + allergies7, "[2]", "application/json"},
		{http.MethodPatch, recordsPrefix + allergies7, `[{"op":"add","path":"/a","value":2}]`, "application/json-patch+json"},
		{http.MethodDelete, recordsPrefix + allergies7, "", ""},
		{http.MethodPost, fhirPrefix + "AllergyIntolerance", peanutAllergy, "application/json"},
		{http.MethodGet, recordsPrefix + allergies7, "", ""},
	} {
		f := newFHIRFixture(t)
		f.putRecord(allergies7, formatBundle(peanutAllergy))
		version := f.store.records[allergies7].Version
		f.store.intercept = func(_ context.Context, key string) error {
			if key == allergies7 {
				f.revokeTestToken()
			}
			return nil
		}
		response := f.send(test.method, test.target, strings.NewReader(test.body), "Content-Type", test.contentType)
		if isWritten := f.store.records[allergies7].Version != version; response.Code != http.StatusUnauthorized || isWritten {
			t.Errorf("%s %s got %d, and isWritten is %t; expected 401 and no write", test.method, test.target, response.Code, isWritten)
		}
	}
}

// s1client-16
func TestWriteOfATokenWhoseNameIsNoActorIsRefused(t *testing.T) {
	for _, name := range []string{"phar\u00admacy", strings.Repeat("n", 300)} {
		f := newFixture(t)
		requireNoError(t, os.WriteFile(f.file.TokenFile, []byte(testToken+" "+name+"\n"), 0o600))
		f.reloadTokens()
		for _, headers := range [][]string{nil, {actorHeader, "nurse"}} {
			requireProblem(t, f.send(http.MethodPut, recordsPrefix+"key", strings.NewReader("1"), headers...), 400, "invalid_request")
		}
	}
}

func TestActorThatExceedsItsLimitWithTheTokensNameIsRefused(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, os.WriteFile(f.file.TokenFile, []byte(testToken+" "+strings.Repeat("n", 84)+"\n"), 0o600))
	f.reloadTokens()
	response := f.send(http.MethodPut, recordsPrefix+"key", strings.NewReader("1"), actorHeader, strings.Repeat("a", 110))
	requireProblem(t, response, 400, "invalid_request")
}
