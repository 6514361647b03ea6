package fhirapi

import (
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/util/rawjson"
)

// 0.6 fhir-17
func TestIDOfADuplicateNeverPassesToAnotherResource(t *testing.T) {
	substances := []string{"latex", "penicillin", "peanut"}
	var entries []string
	for _, substance := range substances {
		entries = append(entries, formatEntry("", "AllergyIntolerance/1", `"code":{"text":"`+substance+`"}`))
	}
	record := newRecord(entries...)
	served := rawjson.SplitObject(runSearch(t, record, "AllergyIntolerance?patient=7")).CollectValues("entry.resource")
	_, err := updateResource(t, &record, served[2], `"code"`, `"criticality":"high","code"`)
	requireError(t, err, nil)
	bundle := fhir.ParseBundle(record.Value)
	bundle.Entries = bundle.Entries[1:]
	slices.Reverse(bundle.Entries)
	record.Value = bundle.Encode()
	for index, substance := range substances {
		resource, err := readReference(t, record, "AllergyIntolerance/"+collectStrings(served[index], "id")[0])
		if index == 0 {
			requireError(t, err, ErrNotFound)
		} else {
			requireStrings(t, resource.JSON, "code.text", substance)
		}
	}
}

// 0.6 fhir-10, 0.6 user-10
func TestPatientShowsEverySourcesDescription(t *testing.T) {
	const older, newer = `"meta":{"lastUpdated":"2020-01-01T00:00:00Z"},`, `"meta":{"lastUpdated":"2025-01-01T00:00:00Z"},`
	for _, c := range []struct{ north, south, expected string }{
		{``, ``, "north"},
		{older, newer, "south"},
		{newer + `"deceasedBoolean":false,`, older + `"deceasedBoolean":true,`, "south"},
		{newer, `"deceasedDateTime":"2019",`, "south"},
	} {
		record := newRecord(
			formatEntry("north", "Patient/7", c.north+`"language":"north"`), formatEntry("south", "Patient/7", c.south+`"language":"south"`))
		patient, err := readReference(t, record, "Patient/7")
		requireError(t, err, nil)
		requireStrings(t, patient.JSON, "language", c.expected)
		requireStrings(t, patient.JSON, "contained.language", map[string]string{"north": "south", "south": "north"}[c.expected])
		requireStrings(t, patient.JSON, "link.other.reference", "#"+collectStrings(patient.JSON, "contained.id")[0])
		requireStrings(t, runSearch(t, record, "Patient?_id=7"), "entry.resource.language", c.expected)

		record.Value = []byte(strings.Replace(string(record.Value), `"language":"north"`, `"language":"other"`, 1))
		if changed, _ := readReference(t, record, "Patient/7"); changed.VersionID == patient.VersionID {
			t.Errorf("the version is still %s after a change of north's Patient", changed.VersionID)
		}
	}
}

func TestCombinedPatientKeepsLabelsAndReferences(t *testing.T) {
	const reference = `"extension":[{"valueReference":{"reference":"Condition/1"}}]`
	south := formatEntry("south", "Patient/7", `"meta":{"security":[{"code":"R"}]},"gender":"other",`+reference)
	alone, err := readReference(t, newRecord(south), "Patient/7")
	requireError(t, err, nil)
	record := newRecord(formatEntry("north", "Patient/7", reference), formatEntry("west", "Patient/7", reference), south)
	patient, err := readReference(t, record, "Patient/7")
	requireError(t, err, nil)
	requireStrings(t, patient.JSON, "meta.security.code", "R")
	const path = "extension.valueReference.reference"
	if references := collectStrings(patient.JSON, "contained."+path); references[len(references)-1] != collectStrings(alone.JSON, path)[0] {
		t.Errorf("the Patient is %s, expected the reference of %s", patient.JSON, alone.JSON)
	}

	record = newRecord(formatEntry("north", "Patient/7", `"gender":"other"`), formatEntry("south", "Patient/7", `"gender":"other"`))
	patient, err = readReference(t, record, "Patient/7")
	requireError(t, err, nil)
	requireStrings(t, patient.JSON, "contained.id")
}

// 0.6 fhir-7, 0.6 reports-10
func TestReferenceToAnEntryThatTheListLacksKeepsItsSourcesURL(t *testing.T) {
	birth := formatEntry("north", "Encounter/birth", `"partOf":{"reference":"Encounter/delivery"}`)
	requireStrings(t, runSearch(t, newRecord(birth), "Encounter?patient=7"),
		"entry.resource.partOf.reference", fhir.FormatFullURL("north", "Encounter/delivery"))
}
