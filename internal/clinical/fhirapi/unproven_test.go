package fhirapi

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
)

const drugCondition = "status=active&code=urn:drugs|1"

var codedPrescription = strings.Replace(newPrescription, `{"text":"warfarin"}`, `{"coding":[{"system":"urn:drugs","code":"1"}]}`, 1)

// s3client-2: the source may have stopped the matching order.
func TestConditionalCreateOnAnIncompleteListRecognizesOnlyItsOwnCopy(t *testing.T) {
	for _, requestID := range []string{"", "1"} {
		var record Record
		_, err := createResource(t, &record, codedPrescription, requestID, drugCondition)
		requireError(t, err, nil)
		record.IsIncomplete = true
		_, err = createResource(t, &record, codedPrescription, requestID, drugCondition)
		requireError(t, err, nil)
		_, err = createResource(t, &record, codedPrescription, "2", drugCondition)
		requireError(t, err, ErrIncompleteList)
		requireStrings(t, record.Value, "entry.resource.status", "active")
	}
}

// s3client-6
func TestConditionalCreateAddsNothingBesideADrugThatItCannotCompare(t *testing.T) {
	record := newRecord(collidingEntries...)
	_, err := createResource(t, &record, codedPrescription, "1", drugCondition)
	requireError(t, err, ErrInvalidRequest, "medicationReference")
}

// s3client-15
func TestListWithAnEntryThatMayHideAResourceIsRefused(t *testing.T) {
	for resourceType, expected := range map[string]error{
		"Allergyintolerance": ErrInvalidList, "Bundle": ErrInvalidList, "OperationOutcome": ErrInvalidList,
		"Observation": nil, "Practitioner": nil, "Provenance": nil,
	} {
		_, err := ParseList(allergies, newRecord(formatEntry("", resourceType+"/1", `"language":"en"`)))
		requireError(t, err, expected)
	}
}

// s3client-8
func TestEditsOfAnotherResourceChangeNoVersion(t *testing.T) {
	record := newRecord(formatEntry("north", "MedicationRequest/1", `"language":"a"`), formatEntry("north", "MedicationRequest/2", `"language":"a"`))
	editPrescription := func(index int) {
		_, err := updateResource(t, &record, getPrescription(t, record, index), `"language":"`, `"language":"a`)
		requireError(t, err, nil)
	}
	original := fhir.ParseBundle(record.Value).Entries[0]
	editPrescription(0)
	bundle := fhir.ParseBundle(record.Value)
	bundle.Entries[0] = original
	record.Value = bundle.Encode()
	versionIDs := collectStrings(getPrescription(t, record, 0), "meta.versionId")
	for range maxReplacedVersionCount {
		editPrescription(1)
	}
	requireStrings(t, getPrescription(t, record, 0), "meta.versionId", versionIDs...)
}
