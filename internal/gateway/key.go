package gateway

import (
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"pickett.example/maskstore"
)

// keyHeader repeats the percent-encoded key of the path. A proxy that normalizes the path leaves it unchanged.
const keyHeader = "Maskstore-Key"

// mergedSlashPattern matches what normalization leaves of a URL in a key, such as a FHIR identifier's system.
var mergedSlashPattern = regexp.MustCompile(`https?:/[^/]`)

// checkKey refuses the key in the path of request if it is invalid, or if a proxy may have changed it.
func checkKey(request *http.Request, key string) *problem {
	if err := maskstore.ValidateKey(key); err != nil {
		return convertError(err)
	}
	for _, encodedKey := range request.Header[keyHeader] {
		if expected, err := url.PathUnescape(encodedKey); err != nil || expected != key {
			return problemInvalidKey.withDetail("the path has the key %q, but %s is %q; a proxy must forward the path unchanged", key, keyHeader, encodedKey)
		}
	}
	if request.Header[keyHeader] == nil && mergedSlashPattern.MatchString(request.RequestURI) {
		return problemInvalidKey.withDetail("the key has a URL with one slash after its scheme, so a proxy has probably normalized the path; " +
			"forward it unchanged, or write that slash as %%2F")
	}
	if request.Header[keyHeader] == nil && isProxied(request) && hasUnencodedSlash(request, key) {
		return problemInvalidKey.withDetail("the key %q has an unencoded slash and came through a proxy, which may have normalized it; "+
			"write each slash as %%2F and have the proxy forward the path unchanged, or repeat the key in %s", key, keyHeader)
	}
	return nil
}

var proxyHeaders = []string{"Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

// isProxied reports whether request shows that it has passed a proxy. By default, nginx adds no header, but uses HTTP/1.0.
func isProxied(request *http.Request) bool {
	return !request.ProtoAtLeast(1, 1) || slices.ContainsFunc(proxyHeaders, func(name string) bool { return request.Header[name] != nil })
}

// hasUnencodedSlash reports whether key has a slash, and the path no %2F. A proxy that normalizes a path decodes every %2F.
func hasUnencodedSlash(request *http.Request, key string) bool {
	path, _, _ := strings.Cut(request.RequestURI, "?")
	return strings.Contains(key, "/") && !strings.Contains(strings.ToUpper(path), "%2F")
}
