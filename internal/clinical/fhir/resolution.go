package fhir

import (
	"cmp"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/util/rawjson"
)

// candidatesURL names the extension that has the result of ListCandidateURLs. It is part of the stored format.
const candidatesURL = "urn:maskstore:reference-candidates"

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

// ListCandidateURLs returns the fullUrls of imported entries, present or removed, that a relative reference in an entry
// without a base URL may mean. Such a reference must not resolve to another entry that has the name of one of them.
func (b *Bundle) ListCandidateURLs() []string { return b.GetExtensionValues(candidatesURL) }

// RecordCandidates updates ListCandidateURLs before the entries in isRemoved leave the Bundle.
// It records nothing for a reference whose only candidate stays.
func (b *Bundle) RecordCandidates(isRemoved map[*Entry]bool) {
	candidates := map[Name][]*Entry{}
	for _, entry := range b.Entries {
		if isRemoved[entry] || entry.HasSource() || entry.GetBaseURL() != "" {
			continue
		}
		rawjson.ReplaceMemberStrings(entry.GetResource(), "reference", func(text string) string {
			if target := ParseReference(text); ResolveReference("", text) == "" && !target.isPatient() {
				candidates[target.Name] = nil
			}
			return text
		})
	}
	if len(candidates) == 0 {
		return
	}
	for _, entry := range b.Entries {
		name := ParseReference(entry.GetSourceURL()).Name
		if entries, isReferenced := candidates[name]; isReferenced && name != "" {
			candidates[name] = append(entries, entry)
		}
	}
	urls := b.ListCandidateURLs()
	for _, name := range slices.Sorted(maps.Keys(candidates)) {
		for _, entry := range candidates[name] {
			if (isRemoved[entry] || len(candidates[name]) > 1) && !slices.Contains(urls, entry.GetFullURL()) {
				urls = append(urls, entry.GetFullURL())
			}
		}
	}
	if len(urls) > 0 {
		b.SetExtensionValues(candidatesURL, urls)
	}
}
