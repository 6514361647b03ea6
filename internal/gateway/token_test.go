package gateway

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestTokenFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	first, second := strings.Repeat("a", 16), strings.Repeat("b", 40)
	requireNoError(t, os.WriteFile(path, []byte(byteOrderMark+first+"\r\n\r\n# comment\r\n  "+second+"\tward 7\r\n"), 0o600))
	tokens, err := loadTokens(path)
	requireNoError(t, err)
	requireClient := func(authorization, expectedClient string) {
		t.Helper()
		if client, ok := tokens.authenticate(authorization); client != expectedClient || ok != (expectedClient != "") {
			t.Errorf("%q authenticates as %q, %t; expected %q", authorization, client, ok, expectedClient)
		}
	}
	requireClient("Bearer "+first, defaultClientName)
	requireClient("bearer  "+second, "ward 7")

	requireNoError(t, os.WriteFile(path, []byte("secret1\n"+first+"\n"), 0o600))
	if _, err := tokens.reload(time.Now()); err == nil || !strings.Contains(err.Error(), "line 1") || strings.Contains(err.Error(), "secret1") {
		t.Errorf("a short token gives the error %v, expected one that names the line but not the token", err)
	}
	requireClient("Bearer "+second, "")
	requireClient("Bearer "+first, defaultClientName)

	requireNoError(t, os.WriteFile(path, nil, 0o600))
	if changed, err := tokens.reload(time.Now()); !changed || err != nil {
		t.Errorf("reload of an emptied file returns %t, %v; expected a change", changed, err)
	}
	requireClient("Bearer "+first, "")
	if _, err := loadTokens(path); err == nil {
		t.Error("an empty file is accepted at start")
	}
}

// revokingReader revokes every token when the handler reads the request's body.
type revokingReader struct {
	io.Reader
	tokens *tokenSet
}

func (r revokingReader) Read(buffer []byte) (int, error) {
	r.tokens.tokens.Store(&[]token{})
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
		response := f.send(test.method, test.target, revokingReader{strings.NewReader(test.body), f.handler.tokens}, "Content-Type", test.contentType)
		if body := response.Body.String(); !strings.Contains(body, problemUnauthorized.Code) || string(f.store.records["key"].Value) != "[1]" {
			t.Errorf("%s returned %d %q and the value is %s, expected a refusal and [1]", test.method, response.Code, body, f.store.records["key"].Value)
		}
	}
}
