package gateway

import (
	"net/http"
	"net/url"
	"regexp"

	"pickett.example/maskstore"
)

// keyHeader repeats the percent-encoded key of the path. A proxy that normalizes the path leaves it unchanged.
const keyHeader = "Maskstore-Key"

// mergedSlashPattern matches what normalization leaves of a URL in a key, such as a FHIR identifier's system.
var mergedSlashPattern = regexp.MustCompile(`https?:/[^/]`)

// checkKey refuses the key in the path of request if it is invalid, or if a proxy has evidently changed it.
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
	return nil
}
