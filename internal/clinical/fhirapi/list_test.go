package fhirapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/util/rawjson"
)

var (
	allergies     = ListName{"7", "AllergyIntolerance"}
	prescriptions = ListName{"7", "MedicationRequest"}
)

// formatEntry returns an entry as import stores it or, without a source, as a patch may add it.
func formatEntry(source, name, members string) string {
	resourceType, id, _ := strings.Cut(name, "/")
	resource := fmt.Sprintf(`"resource":{"resourceType":%q,"id":%q,%s}`, resourceType, id, members)
	if source == "" {
		return "{" + strings.Replace(resource, `"id":"",`, "", 1) + "}"
	}
	return fmt.Sprintf(`{"fullUrl":%q,%s}`, fhir.FormatFullURL(source, fhir.Name(name)), resource)
}

func formatPrescription(source, id, medication string) string {
	return formatEntry(source, "MedicationRequest/"+id,
		`"status":"active","intent":"order","subject":{"reference":"Patient/7"},"medicationReference":{"reference":"`+medication+`"}`)
}

func newRecord(entries ...string) Record {
	return Record{Value: []byte(`{"resourceType":"Bundle","type":"collection","entry":[` + strings.Join(entries, ",") + `]}`), Exists: true}
}

// collidingEntries has two sources that both use the id 1.
var collidingEntries = []string{
	formatPrescription("north", "1", "Medication/1"), formatPrescription("south", "1", "Medication/1/_history/2"),
	formatEntry("south", "Medication/1", `"code":{"text":"insulin"}`), formatEntry("north", "Medication/1", `"code":{"text":"warfarin"}`),
}

func parseList(t testing.TB, name ListName, record Record) *List {
	t.Helper()
	list, err := ParseList(name, record)
	requireError(t, err, nil)
	return list
}

func requireError(t testing.TB, err, expected error, expectedTexts ...string) {
	t.Helper()
	if !errors.Is(err, expected) || slices.ContainsFunc(expectedTexts, func(text string) bool { return !strings.Contains(err.Error(), text) }) {
		t.Fatalf("the error is %v, expected %v %q", err, expected, expectedTexts)
	}
}

// collectStrings returns the strings at path in a JSON object.
func collectStrings(text []byte, path string) (values []string) {
	for _, value := range rawjson.SplitObject(text).CollectValues(path) {
		values = append(values, rawjson.DecodeString(value))
	}
	return values
}

func requireStrings(t testing.TB, text []byte, path string, expected ...string) {
	t.Helper()
	if actual := collectStrings(text, path); !slices.Equal(actual, expected) || !json.Valid(text) {
		t.Fatalf("%s is %q, expected %q in %s", path, actual, expected, text)
	}
}

func runSearch(t testing.TB, record Record, relativeURL string) []byte {
	t.Helper()
	path, rawQuery, _ := strings.Cut(relativeURL, "?")
	request, err := ParseRequest("GET", path, rawQuery)
	requireError(t, err, nil)
	return parseList(t, request.Search.List, record).RunSearch(request.Search, "http://gateway/fhir")
}

func readReference(t *testing.T, record Record, reference string) (Resource, error) {
	t.Helper()
	request, err := ParseRequest("GET", reference, "")
	if err != nil {
		return Resource{}, err
	}
	return parseList(t, request.Target.List, record).ReadResource(request.Target)
}

// listDrugs follows the medicationReference of each prescription.
func listDrugs(t *testing.T, record Record) (drugs []string) {
	t.Helper()
	bundle := runSearch(t, record, "MedicationRequest?patient=7")
	for _, reference := range collectStrings(bundle, "entry.resource.medicationReference.reference") {
		if medication, err := readReference(t, record, reference); err != nil {
			drugs = append(drugs, "error")
		} else {
			drugs = append(drugs, collectStrings(medication.JSON, "code.text")...)
		}
	}
	return drugs
}

func TestServedIDsNeverChange(t *testing.T) {
	bundle := runSearch(t, newRecord(collidingEntries[0], collidingEntries[3]), "MedicationRequest?patient=7&_include=MedicationRequest:medication")
	requireStrings(t, bundle, "entry.resource.id", "7.bb9fdd91ffa2bd5c", "7.168281cfda5e9f2eb6d7")
	if len(listTypesByTag) != len(fhir.ListPatientTypes()) {
		t.Error("two types have the same tag, so the id of a Medication does not name its list")
	}
}

func TestReferenceResolvesToTheRightDrugOrToNone(t *testing.T) {
	insulin, warfarin := formatEntry("", "Medication/1", `"code":{"text":"insulin"}`), collidingEntries[3]
	withoutURL := formatPrescription("", "2", "Medication/1")
	for _, c := range []struct{ entries, expected []string }{
		{collidingEntries, []string{"warfarin", "insulin"}},
		{collidingEntries[:3], []string{"error", "insulin"}},
		{[]string{withoutURL, insulin}, []string{"insulin"}},
		{[]string{withoutURL, warfarin}, []string{"warfarin"}},
		{[]string{withoutURL, warfarin, insulin}, []string{"error"}},
		{[]string{collidingEntries[0], insulin}, []string{"error"}},
		{[]string{collidingEntries[0], warfarin, strings.Replace(warfarin, "warfarin", "insulin", 1)}, []string{"error"}},
		{[]string{formatPrescription("north", "1", "https://other.example/Medication/1"), warfarin}, []string{"error"}},
		{[]string{formatPrescription("", "1", "urn:uuid:a"), `{"fullUrl":"urn:uuid:a",` + insulin[1:]}, []string{"insulin"}},
	} {
		if actual := listDrugs(t, newRecord(c.entries...)); !slices.Equal(actual, c.expected) {
			t.Errorf("the drugs are %q, expected %q in %s", actual, c.expected, c.entries)
		}
	}
}

func TestReferenceResolvesInAnotherListOfTheSameSource(t *testing.T) {
	members := `"reasonReference":[{"reference":"Condition/1"}],"requester":{"reference":"Practitioner/1"}`
	bundle := runSearch(t, newRecord(formatEntry("south", "MedicationRequest/1", members)), "MedicationRequest?patient=7")
	requireStrings(t, bundle, "entry.resource.requester.reference", "Practitioner/1")
	conditions := newRecord(formatEntry("north", "Condition/1", `"language":"north"`), formatEntry("south", "Condition/1", `"language":"south"`))
	condition, err := readReference(t, conditions, collectStrings(bundle, "entry.resource.reasonReference.reference")[0])
	requireError(t, err, nil)
	requireStrings(t, condition.JSON, "language", "south")
}

func TestIncompleteListSaysSo(t *testing.T) {
	record := newRecord()
	_, err := readReference(t, record, "Condition/7.0123456789abcdef")
	requireError(t, err, ErrNotFound)
	record.IsIncomplete = true
	_, err = readReference(t, record, "Condition/7.0123456789abcdef")
	requireError(t, err, ErrIncompleteList)
	bundle := runSearch(t, record, "Condition?patient=7")
	requireStrings(t, bundle, "entry.resource.issue.code", "incomplete")
	requireStrings(t, bundle, "total")
}
