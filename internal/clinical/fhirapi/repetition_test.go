package fhirapi

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// 0.6 user-12
func TestCreateWithoutARequestIDIsRecognizedFor15Minutes(t *testing.T) {
	firstTime := time.Unix(1e9, 0)
	for _, c := range []struct {
		sender        Sender
		delay         time.Duration
		expectedCount int
	}{
		{Sender{TokenName: "ward"}, 0, 1},
		{Sender{TokenName: "ward"}, 15 * time.Minute, 1},
		{Sender{TokenName: "ward"}, -15 * time.Minute, 1},
		{Sender{TokenName: "ward"}, 16 * time.Minute, 2},
		{Sender{TokenName: "pharmacy"}, 0, 2},
		{Sender{TokenName: "ward", RequestID: "1"}, 0, 2},
	} {
		var record Record
		first, err := createAt(t, &record, Sender{TokenName: "ward"}, firstTime)
		requireError(t, err, nil)
		second, err := createAt(t, &record, c.sender, firstTime.Add(c.delay))
		requireError(t, err, nil)
		ids := collectStrings(runSearch(t, record, "MedicationRequest?patient=7"), "entry.resource.id")
		if len(ids) != c.expectedCount || !second.IsCreated || !slices.Equal(ids, slices.Compact([]string{first.Resource.ID, second.Resource.ID})) {
			t.Errorf("%+v: the list has %q, and the second result is %+v", c, ids, second)
		}
	}
}

func createAt(t *testing.T, record *Record, sender Sender, now time.Time) (Result, error) {
	write, err := ParseCreation(prescriptions.Type, []byte(newPrescription), nil, sender)
	requireError(t, err, nil)
	return applyWriteAt(t, record, write, now)
}

// A success would tell a clinician who orders the drug again that the stopped order is the new one.
func TestEqualCreateAfterAnEditIsRefusedFor15Minutes(t *testing.T) {
	var record Record
	now := time.Unix(1e9, 0)
	created, err := createAt(t, &record, Sender{}, now)
	requireError(t, err, nil)
	_, err = updateResource(t, &record, created.Resource.JSON, "active", "stopped")
	requireError(t, err, nil)
	_, err = createAt(t, &record, Sender{}, now)
	requireError(t, err, ErrRepeatedCreation, created.Resource.ID, "Idempotency-Key")
	_, err = createAt(t, &record, Sender{}, now.Add(16*time.Minute))
	requireError(t, err, nil)
	requireStrings(t, record.Value, "entry.resource.status", "stopped", "active")
}

// 0.6 reports-4
func TestConditionalCreateMustMatchItsOwnSearch(t *testing.T) {
	for _, c := range []struct {
		value, condition string
		expected         error
	}{
		{"a+b", "identifier=urn:o|a+b", ErrInvalidRequest},
		{"a+b", "identifier=urn:o|a%2Bb", nil},
		{"Süd", "identifier=urn:o|S\xfcd", ErrInvalidRequest},
		{"Süd", "identifier=urn:o|Süd", nil},
		{"4711,2", "identifier=urn:o|4711,2", ErrInvalidRequest},
		{"4711,2", `identifier=urn:o|4711\,2`, nil},
		{"a", "identifier=urn:o|", ErrInvalidRequest},
		{"a", "identifier=urn:o|a&_id=7.0123456789abcdef", ErrInvalidRequest},
	} {
		body := strings.Replace(newAllergy, `"value":"a"`, `"system":"urn:o","value":"`+c.value+`"`, 1)
		_, err := createResource(t, new(Record), body, "1", c.condition)
		requireError(t, err, c.expected)
	}
}

// 0.6 fhir-11
func TestVersionDoesNotReturnWithAnEarlierResource(t *testing.T) {
	record := newRecord(collidingEntries[0])
	original := fhir.ParseBundle(record.Value).Entries
	var earlierReads [][]byte
	for range 3 {
		served := getPrescription(t, record, 0)
		_, err := updateResource(t, &record, served, "active", "on-hold")
		requireError(t, err, nil)
		bundle := fhir.ParseBundle(record.Value)
		bundle.Entries = original
		record.Value = bundle.Encode()
		earlierReads = append(earlierReads, served)
		for _, earlier := range earlierReads {
			_, err = updateResource(t, &record, earlier, "active", "on-hold")
			requireError(t, err, ErrVersionConflict)
		}
	}
}

func TestReplacedVersionsAreBoundedAndKeepTheBundlesMeta(t *testing.T) {
	const clientMembers = `{"meta":{"source":"ward","extension":[{"url":"urn:ward"}]},`
	record := newRecord(formatEntry("north", "MedicationRequest/1", `"language":"a"`))
	record.Value = append([]byte(clientMembers), record.Value[1:]...)
	for range maxReplacedVersionCount + 1 {
		_, err := updateResource(t, &record, getPrescription(t, record, 0), `"language":"`, `"language":"a`)
		requireError(t, err, nil)
	}
	requireStrings(t, record.Value, "meta.source", "ward")
	requireStrings(t, record.Value, "meta.extension.url", "urn:ward", replacedVersionsURL)
	if count := len(strings.Fields(collectStrings(record.Value, "meta.extension.valueString")[0])); count != maxReplacedVersionCount {
		t.Errorf("the list has %d replaced versions, expected %d", count, maxReplacedVersionCount)
	}
}

// 0.6 fhir-8
func TestReformattingAListChangesNoVersion(t *testing.T) {
	record := newRecord(formatEntry("north", "MedicationRequest/1", `"status":"active","note":[{"text":"\u00b5g"}]`))
	served := getPrescription(t, record, 0)
	var bundle map[string]any
	requireError(t, json.Unmarshal(record.Value, &bundle), nil)
	value, err := json.MarshalIndent(bundle, "", " ")
	requireError(t, err, nil)
	record.Value = value
	_, err = updateResource(t, &record, served, "active", "stopped")
	requireError(t, err, nil)
	if !bytes.Contains(record.Value, []byte("stopped")) {
		t.Errorf("the list is %s, expected the edit", record.Value)
	}
}
