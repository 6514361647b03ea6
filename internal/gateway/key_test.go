package gateway

import (
	"net/http"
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
