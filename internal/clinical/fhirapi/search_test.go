package fhirapi

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/util/rawjson"
)

func TestSearchSelectsByTokens(t *testing.T) {
	formatStatus := func(code string) string {
		return fmt.Sprintf(`"clinicalStatus":{"coding":[{"system":%q,"code":%q}]}`, allergyClinicalStatuses.system, code)
	}
	record := newRecord(
		formatEntry("north", "AllergyIntolerance/1", formatStatus("active")+`,"language":"a","category":["food","biologic"],`+
			`"code":{"coding":[{"system":"s","code":"1"},{"code":"2"}]},"identifier":[{"system":"s","value":"x,|y"}]`),
		formatEntry("north", "AllergyIntolerance/2", formatStatus("resolved")+`,"language":"b",`+
			`"reaction":[{"substance":{"coding":[{"system":"t","code":"1"}]}}]`),
		formatEntry("", "AllergyIntolerance/", `"language":"c"`),
		formatEntry("north", "Medication/1", `"language":"d","code":{"coding":[{"code":"1"}]}`),
	)
	for query, expected := range map[string]string{
		"": "a b c", "_format=application/fhir+json&_pretty=true&_total=accurate": "a b c", "_count=0": "",
		"clinical-status=active": "a", "clinical-status=active,resolved": "a b", "clinical-status:not=inactive,resolved": "a c",
		"clinical-status=" + allergyClinicalStatuses.system + "|resolved": "b", "category=biologic": "a",
		"code=1": "a b", "code=t|1": "b", "code=|1": "", "code=|2": "a", "code=s|": "a", "code=1&code=2": "a",
		`identifier=s|x\,\|y`: "a", "identifier=x": "",
	} {
		t.Run(query, func(t *testing.T) {
			requireStrings(t, runSearch(t, record, "AllergyIntolerance?patient=7&"+query), "entry.resource.language", strings.Fields(expected)...)
		})
	}
}

func TestPagesHaveEachResourceOnceWhileTheListChanges(t *testing.T) {
	var entries, expected, actual []string
	for index := range 20 {
		expected = append(expected, fmt.Sprintf("%02d", index))
		entries = append(entries, formatEntry("north", "Condition/"+expected[index], `"language":"`+expected[index]+`"`))
	}
	for links := []string{"", "Condition?patient=7&_count=3"}; len(links) > 1; {
		slices.Reverse(entries)
		temporary := formatEntry("south", fmt.Sprint("Condition/", len(actual)), `"onsetString":"x"`)
		bundle := runSearch(t, newRecord(append([]string{temporary}, entries...)...), strings.TrimPrefix(links[1], "http://gateway/fhir/"))
		if matchCount := len(collectStrings(bundle, "entry.fullUrl")); matchCount > 3 || !strings.Contains(string(bundle), `"total":21,`) {
			t.Fatalf("the page is %s, expected at most 3 of 21 matches", bundle)
		}
		actual = append(actual, collectStrings(bundle, "entry.resource.language")...)
		links = collectStrings(bundle, "link.url")
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		t.Errorf("the pages have %q, expected %q", actual, expected)
	}
}

func TestUnsupportedAndMalformedRequestsAreRefused(t *testing.T) {
	const id = "7.0123456789abcdef"
	for expected, requests := range map[error][]string{
		ErrNotSupported: {
			"GET ", "POST ", "GET Condition", "GET Patient?name=x", "GET Condition?patient=7&_sort=date", "GET Practitioner/1",
			"GET Condition?patient=7&patient=70", "GET Condition?patient=70&_id=" + id, "GET Patient/7/Condition?patient=70",
			"GET Condition?patient=7&status=active", "GET Condition?patient=7&code:text=x", "GET Condition?patient=7&_format=xml",
			"GET Condition?patient=7&_include=Condition:subject", "GET Patient/7/$everything", "GET Patient/7/_history/1",
			"GET Patient/7?_summary=true", "GET Medication?patient=7", "GET condition?patient=7", "GET Patient/7/../70/Condition",
			"POST Patient", "POST Condition/_search", "PUT Condition?identifier=1", "PUT Patient/7", "DELETE Condition/" + id,
		},
		ErrInvalidRequest: {
			"GET Condition/1", "GET Condition/7.0123456789abcdeg", "GET Medication/" + id, "GET Condition?patient=",
			"GET Condition?patient=7,70", "GET Condition?patient=7/Patient", "GET Condition?subject=Group/7", "GET Condition?patient=%",
			"GET Condition?patient=7&code=", "GET Condition?patient=7&_count=-1", "GET MedicationRequest?patient=7&status=Active",
			"GET Condition?patient=7&clinical-status=other|active", "GET Condition?patient=7" + strings.Repeat("&code=1", maxParameterCount),
		},
	} {
		for _, request := range requests {
			t.Run(request, func(t *testing.T) {
				method, relativeURL, _ := strings.Cut(request, " ")
				path, rawQuery, _ := strings.Cut(relativeURL, "?")
				_, err := ParseRequest(method, path, rawQuery)
				requireError(t, err, expected)
			})
		}
	}
}

func TestCapabilitiesListExactlyTheSupportedInteractions(t *testing.T) {
	resources := rawjson.SplitObject(EncodeCapabilities("http://gateway/fhir")).CollectValues("rest.resource")
	for _, resource := range resources {
		resourceType, interactions := collectStrings(resource, "type")[0], collectStrings(resource, "interaction.code")
		_, createErr := ParseRequest("POST", resourceType, "")
		_, searchErr := ParseRequest("GET", resourceType, "_id=7.0123456789abcdef")
		if slices.Contains(interactions, "create") != (createErr == nil) || slices.Contains(interactions, "search-type") != (searchErr == nil) {
			t.Errorf("%s has the interactions %q, but a create gets %v and a search gets %v", resourceType, interactions, createErr, searchErr)
		}
	}
	if len(resources) != len(listTypesByTag)+1 {
		t.Errorf("the statement has %d types, expected Medication and the %d of the lists", len(resources), len(listTypesByTag))
	}
}
