package fhir

import (
	"errors"
	"fmt"
	"slices"
	"testing"
)

func TestRequestThatMaySelectAPartOfTheServerIsRefused(t *testing.T) {
	for operation, isAccepted := range map[string]bool{
		"Organization/5/$export":              false,
		"Practitioner/5/$export":              false,
		"FHIR/R4/$export":                     true,
		"$export?allowPartialManifests=true":  false,
		"$export?allowPartialManifests=false": true,
	} {
		if _, err := parseRequest("https://ehr.example/"+operation, ""); (err == nil) != isAccepted {
			t.Errorf("%s gives the error %v; expected acceptance: %t", operation, err, isAccepted)
		}
	}
	if _, err := parseRequest("https://ehr.example/Organization/5/$export", "https://ehr.example/Organization/5"); err != nil {
		t.Errorf("a base URL that ends in an Organization gives the error %v", err)
	}
}

func TestOutputMayBeOrganizedOnlyByPatient(t *testing.T) {
	for _, format := range []string{`"request":"$export?organizeOutputBy=%s"`, `"outputOrganizedBy":"%s"`} {
		for resourceType, isRefused := range map[string]bool{"Patient": false, "Encounter": true} {
			members := fmt.Sprintf(format, resourceType)
			if _, err := readManifestExport(t, members+`,"output":[]`, nil); (err != nil) != isRefused {
				t.Errorf("%s: error %v, expected a refusal: %t", members, err, isRefused)
			}
		}
	}
}

func TestTypeMayBeAnAbsoluteURI(t *testing.T) {
	request, err := parseRequest("$export?_type=Patient,"+coreDefinitionPrefix+"Condition", "")
	if expected := []string{"Patient", "Condition"}; err != nil || !slices.Equal(request.Types, expected) {
		t.Errorf("Types = %q, error %v; expected %q", request.Types, err, expected)
	}
}

func TestSetURLSuppliesTheParametersOfAPOSTRequest(t *testing.T) {
	const filter = "?_typeFilter=Condition%3Fcategory%3Da"
	for stored, isAccepted := range map[string]bool{"": true, "$export": true, "$export?_type=Flag": false, "Group/1/$export": false} {
		request, err := parseRequest(stored, "")
		err = errors.Join(err, request.SetURL("$export"+filter, ""))
		if (err == nil) != isAccepted || request.HasFilter() != isAccepted {
			t.Errorf("%q: HasFilter = %t, error %v; expected acceptance: %t", stored, request.HasFilter(), err, isAccepted)
		}
	}
}
