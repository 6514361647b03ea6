package fhir

import "cmp"

// GetBaseURL returns the URL against which the entry's relative references resolve, or "".
func (e *Entry) GetBaseURL() string {
	// A mapped Patient has further segments in its fullUrl, but not in its source's URL.
	return ParseReference(cmp.Or(e.GetSourceURL(), e.GetFullURL())).BaseURL
}

// ResolveReference returns the fullUrl that the reference text names in an entry with baseURL. Import and the FHIR API
// both use it, so that they agree on every target. It returns "" if text is relative and baseURL is empty.
func ResolveReference(baseURL, text string) (fullURL string) {
	target := ParseReference(text)
	if target.Name == "" { // such as urn:uuid:
		return text
	}
	if baseURL = cmp.Or(target.BaseURL, baseURL); baseURL == "" {
		return ""
	}
	return baseURL + "/" + string(target.Name)
}
