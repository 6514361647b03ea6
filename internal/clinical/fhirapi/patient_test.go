package fhirapi

import "testing"

// s1fhir-8
func TestCombinedPatientKeepsEachSourcesContainedResources(t *testing.T) {
	formatPatient := func(source string) string {
		return formatEntry(source, "Patient/7", `"generalPractitioner":[{"reference":"#1"}],"contained":[`+
			`{"resourceType":"Practitioner","id":"1","name":[{"text":"`+source+`"}]},`+
			`{"resourceType":"RelatedPerson","id":"2","patient":{"reference":"#"}}]`)
	}
	served, err := readReference(t, newRecord(formatPatient("north"), formatPatient("south")), "Patient/7")
	requireError(t, err, nil)
	requireStrings(t, served.JSON, "contained.contained.id")
	requireStrings(t, served.JSON, "contained.id", "1", "2", "maskstore-patient-1", "maskstore-patient-1-1", "maskstore-patient-1-2")
	requireStrings(t, served.JSON, "contained.name.text", "north", "south")
	requireStrings(t, served.JSON, "generalPractitioner.reference", "#1")
	requireStrings(t, served.JSON, "contained.generalPractitioner.reference", "#maskstore-patient-1-1")
	requireStrings(t, served.JSON, "contained.patient.reference", "#", "#maskstore-patient-1")
}

// s2client-13: north has exported the Patient that the API served.
func TestCombinedPatientHasNoContainedIDTwice(t *testing.T) {
	north := formatEntry("north", "Patient/7", `"contained":[{"resourceType":"Patient","id":"maskstore-patient-1"},`+
		`{"resourceType":"Practitioner","id":"maskstore-patient-2-1"}]`)
	south := formatEntry("south", "Patient/7", `"contained":[{"resourceType":"Practitioner","id":"1"}]`)
	served, err := readReference(t, newRecord(north, south), "Patient/7")
	requireError(t, err, nil)
	requireStrings(t, served.JSON, "contained.id", "maskstore-patient-1", "maskstore-patient-2-1", "maskstore-patient-3", "maskstore-patient-3-1")
	requireStrings(t, served.JSON, "link.other.reference", "#maskstore-patient-3")
}
