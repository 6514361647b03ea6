package fhirapi

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"

	"pickett.example/maskstore/internal/util/rawjson"
)

// 0.6 fhir-1
func TestStoredReferenceDoesNotDependOnOtherEntries(t *testing.T) {
	for _, targetSource := range []string{"north", ""} {
		own := `{"fullUrl":"urn:uuid:a",` + formatPrescription("", "own", "#a")[1:]
		record := newRecord(own, formatPrescription(targetSource, "1", "#a"))
		target := "MedicationRequest/" + collectStrings(getPrescription(t, record, 1), "id")[0]
		_, err := updateResource(t, &record, getPrescription(t, record, 0),
			`"intent"`, `"priorPrescription":{"reference":"`+target+`"},"intent"`)
		requireError(t, err, nil)

		bundle := fhir.ParseBundle(record.Value)
		bundle.Entries[1] = fhir.ParseBundle(newRecord(collidingEntries[1]).Value).Entries[0]
		record.Value = bundle.Encode()
		reference := collectStrings(getPrescription(t, record, 0), "priorPrescription.reference")[0]
		if resource, err := readReference(t, record, reference); err == nil {
			t.Errorf("the reference to the prescription of %q now resolves to south's %s", targetSource, resource.JSON)
		}
	}
}

// s1client-2
func TestUpdateFailsAfterAChangeOfItsMedication(t *testing.T) {
	compound := formatEntry("north", "Medication/1", `"ingredient":[{"itemReference":{"reference":"Medication/2"}}]`)
	ingredient := formatEntry("north", "Medication/2", `"meta":{"versionId":"a"},"code":{"text":"1 mg"}`)
	for change, expected := range map[[2]string]error{
		{"1 mg", "5 mg"}: ErrVersionConflict,
		{`"ingredient"`, `"amount":{},"ingredient"`}: ErrVersionConflict,
		{`"versionId":"a"`, `"versionId":"b"`}:       nil,
		{"insulin", "heparin"}:                       nil,
	} {
		record := newRecord(collidingEntries[0], collidingEntries[2], compound, ingredient)
		served := getPrescription(t, record, 0)
		record.Value = []byte(strings.Replace(string(record.Value), change[0], change[1], 1))
		_, err := updateResource(t, &record, served, `"intent"`, `"dosageInstruction":[{"text":"4 tablets"}],"intent"`)
		requireError(t, err, expected)
	}
}

// 0.6 fhir-1, s1client-3
func TestNewAbsoluteReferenceToAMedicationIsRefused(t *testing.T) {
	const clientURL = "https://clinic.example/Medication/1"
	record := newRecord(collidingEntries[3], `{"fullUrl":"`+clientURL+`",`+formatEntry("", "Medication/1", `"code":{"text":"a"}`)[1:])
	servedID := prescriptions.formatID(medicationType, fhir.FormatFullURL("north", "Medication/1"))
	for url, expected := range map[string]error{
		"https://gateway.example/fhir/Medication/" + servedID: ErrInvalidResource,
		fhir.FormatFullURL("north", "Medication/1"):           ErrInvalidResource,
		fhir.FormatFullURL("south", "Medication/1"):           ErrInvalidResource,
		ownBaseURL + "/Medication/1":                          ErrInvalidResource,
		clientURL:                                             ErrInvalidResource,
		"https://formulary.example/Medication/1":              nil,
	} {
		body := strings.Replace(newPrescription, `CodeableConcept":{"text"`, `Reference":{"reference":"`+url+`","display"`, 1)
		_, err := createResource(t, &record, body, url)
		requireError(t, err, expected)
	}
}

// 0.6 reports-9
func TestWriteLeavesNoReferenceToAMissingContainedMedication(t *testing.T) {
	const contained = `"contained":[{"resourceType":"Medication","id":"drug","code":{"text":"warfarin"}}],`
	defective := formatPrescription("north", "1", "#drug")
	record := newRecord(strings.Replace(defective, `"status"`, contained+`"status"`, 1))
	served := getPrescription(t, record, 0)
	for _, edit := range [][]string{{contained, ""}, {`"id":"drug"`, `"id":"other"`}, {"#drug", "#other"}, {`"Medication"`, `"Device"`}} {
		_, err := updateResource(t, &record, served, edit...)
		requireError(t, err, ErrInvalidResource, "contained")
		_, err = createResource(t, &record, strings.Replace(string(served), edit[0], edit[1], 1), "1")
		requireError(t, err, ErrInvalidResource, "contained")
	}
	record = newRecord(defective)
	_, err := updateResource(t, &record, getPrescription(t, record, 0), "active", "stopped")
	requireError(t, err, nil)
}

// s1fhir-7
func TestUpdateKeepsAReferenceWhoseTargetIsRemovedOrAddedAfterTheRead(t *testing.T) {
	const reference = "MedicationRequest/earlier"
	order := strings.Replace(formatPrescription("north", "order", "#a"), `"intent"`, `"priorPrescription":{"reference":"`+reference+`"},"intent"`, 1)
	withTarget, withoutTarget := newRecord(order, formatPrescription("north", "earlier", "#a")), newRecord(order)
	for _, records := range [][2]Record{{withTarget, withoutTarget}, {withoutTarget, withTarget}} {
		_, err := updateResource(t, &records[1], getPrescription(t, records[0], 0), `"intent"`, `"note":[{"text":"seen"}],"intent"`)
		requireError(t, err, nil)
		requireStrings(t, records[1].Value, "entry.resource.priorPrescription.reference", reference)
		requireStrings(t, records[1].Value, "entry.resource.note.text", "seen")
	}
}

// s2client-12
func TestRepeatedUpdateSucceedsAfterTheRemovalOfAReferencesTarget(t *testing.T) {
	order := strings.Replace(formatPrescription("north", "order", "#a"), `"intent"`, `"priorPrescription":{"reference":"MedicationRequest/earlier"},"intent"`, 1)
	record := newRecord(order, formatPrescription("north", "earlier", "#a"))
	served, edit := getPrescription(t, record, 0), []string{`"intent"`, `"note":[{"text":"seen"}],"intent"`}
	first, err := updateResource(t, &record, served, edit...)
	requireError(t, err, nil)
	withoutTarget := newRecord(string(rawjson.SplitObject(record.Value).CollectValues("entry")[0]))
	repeated, err := updateResource(t, &withoutTarget, served, edit...)
	requireError(t, err, nil)
	if repeated.Resource.VersionID != first.Resource.VersionID {
		t.Errorf("the version is %s, expected %s", repeated.Resource.VersionID, first.Resource.VersionID)
	}
}
