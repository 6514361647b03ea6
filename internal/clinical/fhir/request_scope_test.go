package fhir

import "testing"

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
