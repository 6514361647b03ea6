package fhirapi

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/util/rawjson"
)

const (
	newAllergy      = `{"resourceType":"AllergyIntolerance","patient":{"reference":"Patient/7"},"identifier":[{"value":"a"}]}`
	newPrescription = `{"resourceType":"MedicationRequest","subject":{"reference":"Patient/7"},"status":"active","intent":"order",` +
		`"medicationCodeableConcept":{"text":"warfarin"}}`
)

// applyWrite stores the result of write in record. Its clock stands still.
func applyWrite(t *testing.T, record *Record, write Write) (Result, error) {
	return applyWriteAt(t, record, write, time.Unix(1e9, 0))
}

func applyWriteAt(t *testing.T, record *Record, write Write, now time.Time) (Result, error) {
	value, result, err := write.Apply(parseList(t, write.ListName(), *record), now)
	if value != nil {
		record.Value = value
		record.Exists = true
	}
	return result, err
}

func createResource(t *testing.T, record *Record, body, requestID string, ifNoneExist ...string) (Result, error) {
	resourceType := allergies.Type
	if strings.Contains(body, prescriptions.Type) {
		resourceType = prescriptions.Type
	}
	write, err := ParseCreation(resourceType, []byte(body), ifNoneExist, Sender{RequestID: requestID})
	if err != nil {
		return Result{}, err
	}
	return applyWrite(t, record, write)
}

// updateResource sends served after replacing each old text of oldAndNew.
func updateResource(t *testing.T, record *Record, served []byte, oldAndNew ...string) (Result, error) {
	target, err := ParseTarget(collectStrings(served, "resourceType")[0], collectStrings(served, "id")[0])
	requireError(t, err, nil)
	write, err := ParseUpdate(target, []byte(strings.NewReplacer(oldAndNew...).Replace(string(served))), nil, Sender{})
	if err != nil {
		return Result{}, err
	}
	return applyWrite(t, record, write)
}

func getPrescription(t *testing.T, record Record, index int) []byte {
	return rawjson.SplitObject(runSearch(t, record, "MedicationRequest?patient=7")).CollectValues("entry.resource")[index]
}

func TestUpdateChangesOnlyWhatTheClientHasEdited(t *testing.T) {
	// The source's resource lacks its intent, and has an element that R4 does not define.
	entry := formatEntry("north", "MedicationRequest/1", `"meta":{"security":[{"code":"R"}]},"status":"active","local":1,`+
		`"subject":{"reference":"https://ehr.example/Patient/7"},"encounter":{"reference":"Encounter/1/_history/2"},`+
		`"dispenseRequest":{"quantity":{"value":0.50,"unit":"\u00b5g"}}`)
	record := newRecord(strings.Replace(entry, `"resource"`, `"extension":[1],"resource"`, 1), collidingEntries[1])
	original, served := string(record.Value), getPrescription(t, record, 0)
	reformatting := []string{"0.50", "0.5", `\u00b5`, "µ", `"security":[{"code":"R"}],`, "", ",", ",\r\n"}

	_, err := updateResource(t, &record, served, reformatting...)
	if err != nil || string(record.Value) != original {
		t.Fatalf("an update without an edit got %v and stored %s", err, record.Value)
	}
	result, err := updateResource(t, &record, served, append(reformatting, "active", "stopped")...)
	requireError(t, err, nil)
	expected := strings.Replace(original, `]},"status":"active"`, `],"lastUpdated":"2001-09-09T01:46:40.000Z"},"status":"stopped"`, 1)
	expected = strings.Replace(expected, `"entry"`, `"meta":{"extension":[{"url":"urn:maskstore:replaced-versions","valueString":"`+
		collectStrings(served, "meta.versionId")[0]+`"}]},"entry"`, 1)
	if string(record.Value) != expected {
		t.Fatalf("the list is %s, expected %s", record.Value, expected)
	}
	_, err = updateResource(t, &record, result.Resource.JSON, "0.50", "0.500", `"encounter":{`, `"encounter":{"display":"visit",`)
	requireError(t, err, nil)
	requireStrings(t, record.Value, "entry.resource.encounter.reference", "Encounter/1/_history/2")
	if !bytes.Contains(record.Value, []byte("0.500")) {
		t.Errorf("the list is %s, expected the precision 0.500", record.Value)
	}
}

func TestLateCopyOfAnUpdateUndoesNoLaterEdit(t *testing.T) {
	var record Record
	active, err := createResource(t, &record, newPrescription, "1")
	requireError(t, err, nil)
	held, err := updateResource(t, &record, active.Resource.JSON, "active", "on-hold")
	requireError(t, err, nil)
	_, err = updateResource(t, &record, held.Resource.JSON, "on-hold", "active")
	requireError(t, err, nil)
	_, err = updateResource(t, &record, active.Resource.JSON, "active", "on-hold")
	requireError(t, err, ErrVersionConflict)
}

func TestEntriesWithoutAnIdentityKeepTheirIDsInUpdates(t *testing.T) {
	duplicate := formatPrescription("", "", "#a")
	record := newRecord(duplicate, duplicate, formatPrescription("", "", "#b"))
	before := runSearch(t, record, "MedicationRequest?patient=7")
	for _, served := range rawjson.SplitObject(before).CollectValues("entry.resource")[1:] {
		_, err := updateResource(t, &record, served, "active", "stopped")
		requireError(t, err, nil)
	}
	after := runSearch(t, record, "MedicationRequest?patient=7")
	requireStrings(t, after, "entry.resource.status", "active", "stopped", "stopped")
	requireStrings(t, after, "entry.resource.id", collectStrings(before, "entry.resource.id")...)
}

func TestWrittenReferencesAreServedAsSent(t *testing.T) {
	record := newRecord(collidingEntries...)
	north := getPrescription(t, record, 0)
	result, err := updateResource(t, &record, north,
		`"intent"`, `"reasonReference":[{"reference":"Condition/1"},{"reference":"Condition/7.0123456789abcdef"}],"intent"`)
	requireError(t, err, nil)
	requireStrings(t, result.Resource.JSON, "reasonReference.reference", "Condition/1", "Condition/7.0123456789abcdef")
	if actual, expected := listDrugs(t, record), []string{"warfarin", "insulin"}; !slices.Equal(actual, expected) {
		t.Errorf("the drugs are %q, expected %q", actual, expected)
	}
	requireStrings(t, record.Value, "entry.resource.medicationReference.reference", "Medication/1", "Medication/1/_history/2")
}

func TestNewReferenceToAMedicationIsRefused(t *testing.T) {
	record := newRecord(collidingEntries...)
	storedValue := slices.Clone(record.Value)
	north, south := getPrescription(t, record, 0), getPrescription(t, record, 1)
	const path = "medicationReference.reference"
	northDrug, southDrug := collectStrings(north, path)[0], collectStrings(south, path)[0]
	_, err := createResource(t, &record, string(north), "1")
	requireError(t, err, ErrInvalidResource)
	_, err = createResource(t, &record, strings.Replace(string(north), northDrug, northDrug+`","display":"warfarin`, 1), "2")
	requireError(t, err, ErrInvalidResource)
	_, err = updateResource(t, &record, north, northDrug, southDrug)
	requireError(t, err, ErrInvalidResource)
	if !slices.Equal(record.Value, storedValue) {
		t.Errorf("the list is %s, expected no change", record.Value)
	}
	contained := strings.NewReplacer(northDrug, "#drug",
		`"intent"`, `"contained":[{"resourceType":"Medication","id":"drug","code":{"text":"warfarin"}}],"intent"`)
	created, err := createResource(t, &record, contained.Replace(string(north)), "3")
	requireError(t, err, nil)
	requireStrings(t, created.Resource.JSON, path, "#drug")
}

func TestInvalidUpdatesAreRefused(t *testing.T) {
	record := newRecord(collidingEntries...)
	served := getPrescription(t, record, 0)
	for _, c := range []struct {
		oldText, newText string
		expected         error
	}{
		{"Patient/7", "Patient/70", ErrInvalidResource},
		{`"status":"active",`, "", ErrInvalidResource},
		{"active", "halted", ErrInvalidResource},
		{collectStrings(served, "medicationReference.reference")[0], "Medication/1", ErrInvalidResource},
		{"versionId", "source", ErrVersionRequired},
		{`"id":"7`, `"id":"70`, ErrInvalidRequest},
	} {
		_, err := updateResource(t, &record, served, c.oldText, c.newText)
		requireError(t, err, c.expected)
	}
	_, err := updateResource(t, new(Record), served)
	requireError(t, err, ErrNotFound)
}

func TestConditionalCreate(t *testing.T) {
	record := newRecord()
	record.IsIncomplete = true
	_, err := createResource(t, &record, newAllergy, "1", "identifier=a")
	requireError(t, err, ErrIncompleteList)
	first, err := createResource(t, &record, newAllergy, "1")
	requireError(t, err, nil)
	record.IsIncomplete = false
	for _, condition := range []string{"identifier=a", "?identifier=a&patient=Patient/7", "http://gateway/fhir/AllergyIntolerance?identifier=a"} {
		result, err := createResource(t, &record, newAllergy, "2", condition)
		if err != nil || result.IsCreated || result.Resource.ID != first.Resource.ID {
			t.Errorf("%s: the result is %+v and %v, expected the first resource", condition, result, err)
		}
	}
	_, err = createResource(t, &record, newAllergy, "2")
	requireError(t, err, nil)
	for condition, expected := range map[string]error{
		"identifier=a": ErrMultipleMatches, "": ErrInvalidRequest, "patient=7": ErrInvalidRequest, "Condition?code=a": ErrInvalidRequest,
		"identifier=a&patient=70": ErrNotSupported, "note=a": ErrNotSupported,
	} {
		_, err := createResource(t, &record, newAllergy, "3", condition)
		requireError(t, err, expected)
	}
}

// invalidMembers has, for members of an allergy, a text of the error.
var invalidMembers = map[string]string{
	`"clinicalStatus":"active"`:                                `clinicalStatus is "active", expected a non-empty object`,
	`"clinicalStatus":{"text":"active"}`:                       "expected one of the codes active, inactive, resolved of",
	`"category":"food"`:                                        "expected a non-empty array",
	`"category":[null]`:                                        "category[0] is null",
	`"criticalty":"high"`:                                      `"criticalty", which R4 does not define`,
	`"code":{"coding":[{"code":227493005}]}`:                   "code.coding[0].code is 227493005",
	`"code":{}`:                                                "expected a non-empty object",
	`"reaction":[{"severity":"mild"}]`:                         "lacks the required element manifestation",
	`"recordedDate":"2027-02-30"`:                              "expected a date",
	`"recordedDate":"2027-02-01T10:00:00"`:                     "expected a date",
	`"recordedDate":"0000"`:                                    "expected a date",
	`"recordedDate":"2027-02-01T10:00:00+23:00"`:               "expected a date",
	`"onsetString":"2020","onsetDateTime":"2020"`:              "expected one of them",
	`"onsetAge":{"value":"3"}`:                                 "expected a number",
	`"meta":{"tag":[{"code":"SUBSETTED"}]}`:                    "SUBSETTED",
	`"extension":[{"url":"u","valueDecimal":1e999}]`:           "out of range",
	`"x":` + strings.Repeat("[", 40) + strings.Repeat("]", 40): "levels of nesting",
}

func TestInvalidCreatesAreRefused(t *testing.T) {
	for members, expectedText := range invalidMembers {
		_, err := createResource(t, new(Record), "{"+members+","+newAllergy[1:], "1")
		requireError(t, err, ErrInvalidResource, expectedText)
	}
	for _, reference := range []string{"7", "Group/7", "Patient/7/x", "Patient?identifier=7", "https://other.example/Patient/7"} {
		_, err := createResource(t, new(Record), strings.Replace(newPrescription, "Patient/7", reference, 1), "1")
		requireError(t, err, ErrInvalidResource, "subject.reference")
	}
	for _, body := range []string{"", "[]", newAllergy + "{}", `{"language":"` + "\xff" + `",` + newAllergy[1:], `{"patient":{},` + newAllergy[1:]} {
		_, err := createResource(t, new(Record), body, "1")
		requireError(t, err, ErrInvalidRequest)
	}
}

func TestTimingOfADosageIsValidated(t *testing.T) {
	for members, expected := range map[string]error{
		`"periodUnit":"d","frequency":1,"timeOfDay":["08:00:00"],"dayOfWeek":["mon"]`: nil,
		`"periodUnit":"day"`:    ErrInvalidResource,
		`"frequency":0`:         ErrInvalidResource,
		`"timeOfDay":["25:99"]`: ErrInvalidResource,
	} {
		_, err := createResource(t, new(Record), `{"id":null,"dosageInstruction":[{"timing":{"repeat":{`+members+"}}}],"+newPrescription[1:], "1")
		requireError(t, err, expected)
	}
}

func FuzzCreatedResourceIsServedAsSent(f *testing.F) {
	f.Add("\uFEFF" + newPrescription + "\r\n")
	f.Add(`{"id":"x","recordedDate":"2016-12-31T23:59:60.5+01:00","category":["food",null],"_category":[null,{"id":"a"}],` +
		`"encounter":{"reference":"Encounter/1/_history/2"},"extension":[{"url":"u","valueDecimal":0.50}],` + newAllergy[1:])
	for members := range invalidMembers {
		f.Add("{" + members + "," + newAllergy[1:])
	}
	f.Fuzz(func(t *testing.T, body string) {
		record := newRecord(collidingEntries...)
		result, err := createResource(t, &record, body, "1")
		if err != nil {
			return
		}
		read, err := readReference(t, record, result.Resource.Type+"/"+result.Resource.ID)
		requireError(t, err, nil)
		sent := getContent(rawjson.SplitObject([]byte(strings.TrimPrefix(body, "\uFEFF")))).Append(nil)
		served := getContent(rawjson.SplitObject(read.JSON)).Append(nil)
		if !json.Valid(read.JSON) || !describeValue(sent).HasSameContent(describeValue(served)) {
			t.Errorf("the resource is served as %s", read.JSON)
		}
	})
}

func describeValue(text []byte) fhir.Digest { return fhir.ParseDescription(text).Digest }
