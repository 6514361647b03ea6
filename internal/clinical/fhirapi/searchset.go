package fhirapi

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"slices"

	"pickett.example/maskstore/internal/util/rawjson"
)

// entryOverheadBytes is about what a search result adds to a stored resource, apart from the base URL.
const entryOverheadBytes = 320

const subsetMember = `"meta":{"tag":[{"system":"http://terminology.hl7.org/CodeSystem/v3-ObservationValue","code":"SUBSETTED"}]},`

// RunSearch returns the Bundle of the matches of s, whose list is l. baseURL is that of the API, and needs no escapes in JSON.
func (l *List) RunSearch(s *Search, baseURL string) []byte {
	matches := l.findMatches(s)
	matchCount := len(matches)
	page, hasNextPage := s.selectPage(matches)
	var included []*entry
	if s.includesMedications {
		included = l.listMedications(page)
	}

	capacity := 2 * (entryOverheadBytes + len(baseURL))
	for _, e := range slices.Concat(page, included) {
		capacity += entryOverheadBytes + len(baseURL) + len(e.stored.GetResource())
	}
	text := append(make([]byte, 0, capacity), `{"resourceType":"Bundle","type":"searchset",`...)
	warning := l.findWarning(s)
	if warning == nil {
		text = fmt.Appendf(text, `"total":%d,`, matchCount)
	} else {
		text = append(text, subsetMember...)
	}
	text = s.appendLink(append(text, `"link":[`...), "self", baseURL, s.query)
	if hasNextPage {
		query := maps.Clone(s.query)
		query.Set(afterParameter, page[len(page)-1].id)
		text = s.appendLink(append(text, ','), "next", baseURL, query)
	}
	if len(page) == 0 && warning == nil { // FHIR has no empty arrays.
		return append(text, "]}"...)
	}

	text = append(text, `],"entry":[`...)
	text = l.appendEntries(text, page, "match", baseURL)
	text = l.appendEntries(text, included, "include", baseURL)
	if warning != nil {
		text = fmt.Appendf(text, `{"resource":%s,"search":{"mode":"outcome"}},`, warning.EncodeOutcome())
	}
	return append(text[:len(text)-len(",")], "]}"...)
}

// findWarning returns the reason why the matches of s may be incomplete, or nil.
func (l *List) findWarning(s *Search) *Issue {
	switch {
	case l.isIncomplete:
		return &Issue{Severity: "warning", Type: "incomplete", Code: "incomplete_list", Diagnostics: ErrIncompleteList.Error()}
	case l.hasUncomparedDrug(s):
		return &Issue{
			Severity: "warning", Type: "incomplete", Code: "incomplete_search",
			Diagnostics: "code does not cover a drug in a medicationReference; search without code, with _include=MedicationRequest:medication",
		}
	}
	return nil
}

// hasUncomparedDrug reports whether s selects by a drug's code, and a resource that meets its other criteria references its drug.
func (l *List) hasUncomparedDrug(s *Search) bool {
	isDrugCode := func(c criterion) bool { return slices.Contains(c.paths, "medicationCodeableConcept") }
	if !slices.ContainsFunc(s.criteria, isDrugCode) {
		return false
	}
	wider := *s
	wider.criteria = slices.DeleteFunc(slices.Clone(s.criteria), isDrugCode)
	return slices.ContainsFunc(l.findMatches(&wider), func(e *entry) bool { return e.members.FindMember("medicationReference") >= 0 })
}

// selectPage overwrites matches. Pages are in the order of the ids, so that a change of the list between
// two pages neither skips nor repeats another resource.
func (s *Search) selectPage(matches []*entry) (page []*entry, hasNextPage bool) {
	matches = slices.DeleteFunc(matches, func(e *entry) bool { return e.id <= s.afterID })
	if s.pageSize == unlimitedPageSize || len(matches) <= s.pageSize {
		return matches, false
	}
	slices.SortFunc(matches, func(a, b *entry) int { return cmp.Compare(a.id, b.id) })
	return matches[:s.pageSize], s.pageSize > 0
}

// listMedications returns the targets of the medicationReference of each of entries.
func (l *List) listMedications(entries []*entry) (medications []*entry) {
	isReferenced := map[string]bool{}
	for _, e := range entries {
		for _, reference := range e.members.CollectValues("medicationReference.reference") {
			isReferenced[l.convertToServed(e, rawjson.DecodeString(reference))] = true
		}
	}
	for _, e := range l.entries {
		if e.resourceType == medicationType && isReferenced[medicationType+"/"+e.id] {
			medications = append(medications, e)
		}
	}
	return medications
}

func (s *Search) appendLink(text []byte, relation, baseURL string, query url.Values) []byte {
	return fmt.Appendf(text, `{"relation":"%s","url":"%s/%s?%s"}`, relation, baseURL, s.List.Type, query.Encode())
}

// appendEntries ends each entry with a comma.
func (l *List) appendEntries(text []byte, entries []*entry, mode, baseURL string) []byte {
	for _, e := range entries {
		text = appendStrings(text, `{"fullUrl":"`, baseURL, "/", e.resourceType, "/", e.id, `","resource":`)
		text = l.appendResource(text, e)
		text = appendStrings(text, `,"search":{"mode":"`, mode, `"}},`)
	}
	return text
}
