package gateway

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"strings"
	"testing"
)

func TestKeyHeaderRevealsANormalizedPath(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"a//b", "a/../b", "a/./b+c"} {
		encodedKey := url.PathEscape(key)
		for _, method := range []string{http.MethodPut, http.MethodGet, http.MethodDelete} {
			requireProblem(t, f.send(method, path.Clean(recordsPrefix+key), strings.NewReader("value"), keyHeader, encodedKey), 400, "invalid_key")
			if status := f.send(method, recordsPrefix+encodedKey, strings.NewReader("value"), keyHeader, encodedKey).Code; status >= 300 {
				t.Errorf("%s of the unchanged key %q has status %d, expected success", method, key, status)
			}
		}
	}
}

// gateway-13
func TestProxiedRequestNeedsEvidenceThatItsKeyIsUnchanged(t *testing.T) {
	f := newFixture(t)
	f.putRecord("a%2F%2Fb", "first")
	f.putRecord("a%2Fb", "second")
	for _, header := range []string{"Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP"} {
		for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
			requireProblem(t, f.send(method, path.Clean(recordsPrefix+"a//b"), strings.NewReader("value"), header, "proxy"), 400, "invalid_key")
		}
		if body := f.send(http.MethodGet, recordsPrefix+"a%2F%2Fb", nil, header, "proxy").Body.String(); body != "first" {
			t.Errorf("the encoded key with %s has the response %q, expected its value", header, body)
		}
		if body := f.send(http.MethodGet, recordsPrefix+"a/b", nil, header, "proxy", keyHeader, "a%2Fb").Body.String(); body != "second" {
			t.Errorf("the repeated key with %s has the response %q, expected its value", header, body)
		}
	}
	request := httptest.NewRequest(http.MethodGet, recordsPrefix+"a/b", nil)
	if request.ProtoMinor = 0; checkKey(request, "a/b") == nil {
		t.Error("the unencoded key of an HTTP/1.0 request was accepted, expected a refusal")
	}
}
