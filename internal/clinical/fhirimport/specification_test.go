package fhirimport

import (
	"bytes"
	"fmt"
	"path"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// resolveReference applies R4's rule for a Bundle: a relative reference takes the base of its entry's fullUrl.
// The result keeps the reference's version.
func resolveReference(e clientEntry, member string) string {
	reference := e.Resource[member].(map[string]any)["reference"].(string)
	if strings.Contains(reference, "://") {
		return reference
	}
	return strings.TrimSuffix(e.FullURL, e.Resource["resourceType"].(string)+"/"+e.Resource["id"].(string)) + reference
}

func TestEveryFormOfMedicationReferenceResolves(t *testing.T) {
	for _, reference := range []string{
		"Medication/m", "https://north.example/Medication/m", "Medication/m/_history/2", "urn:uuid:m",
	} {
		c := newMemoryCluster(t)
		request := strings.Replace(formatRequest("r", 0, "m"), "Medication/m", reference, 1)
		next := c.newImport("north", request, formatMedicationVersion("warfarin", "2"))
		if strings.HasPrefix(reference, "https://") {
			next.input.BaseURL = "https://north.example"
		}
		c.checkConflicts(next)
		entries := parseEntries(c.Memory.Records["Patient/0/MedicationRequest"].Value)
		// FHIR matches a versioned reference with both the fullUrl and meta.versionId.
		meta, _ := entries[1].Resource["meta"].(map[string]any)
		versionedURL := fmt.Sprint(entries[1].FullURL, "/_history/", meta["versionId"])
		if actual := resolveReference(entries[0], "medicationReference"); actual != entries[1].FullURL && actual != versionedURL {
			t.Errorf("%s resolves to %s, expected %s, or that without its version", reference, actual, versionedURL)
		}
	}
}

func TestMappedPatientsHaveDistinctURLsThatEndInTheirIDs(t *testing.T) {
	c := newMemoryCluster(t)
	const allergy = `{"resourceType":"AllergyIntolerance","id":"a",` +
		`"patient":{"reference":"Patient/77"},"asserter":{"reference":"Patient/5"}}`
	for _, gender := range []string{"unknown", "female"} {
		c.checkConflicts(
			c.addPatientMap(
				c.newImport("south", `{"resourceType":"Patient","id":"77","gender":"`+gender+`"}`, allergy),
				"77,5",
			),
		)
		patients := parseEntries(c.Memory.Records["Patient/5/Patient"].Value)
		if len(patients) != 1 || path.Base(patients[0].FullURL) != "5" || patients[0].Resource["id"] != "5" ||
			patients[0].Resource["gender"] != gender {
			t.Errorf(
				"the entries are %v, expected one with the gender %s, whose id 5 ends its fullUrl",
				patients,
				gender,
			)
		}
	}
	if entry := parseEntries(c.Memory.Records[formatKey(5)].Value)[0]; resolveReference(entry, "patient") == resolveReference(entry, "asserter") {
		t.Errorf("patient and asserter both resolve to %s, expected two people", resolveReference(entry, "patient"))
	}
}

func TestDigitsOfANumberAreSignificant(t *testing.T) {
	c := newMemoryCluster(t)
	newExport := func(dose string) testImport {
		return c.newImport("north", strings.Replace(formatAllergy("a", 0, "latex"), "1.0", dose, 1))
	}
	for _, dose := range []string{"0.01", "0.010", "0.01", "9007199254740992", "9007199254740993", "0.01"} {
		c.checkConflicts(newExport(dose))
		if value := c.Memory.Records[formatKey(0)].Value; !bytes.Contains(value, []byte(`"dose":`+dose+"}")) {
			t.Errorf("the list is %s, expected the dose %s", value, dose)
		}
	}
	c.ReplaceCode("latex", "edit")
	c.checkConflicts(newExport("0.010"), merge.ReasonBothChanged)
}

func TestContainedSubjectsAndLeapSecondsAreValid(t *testing.T) {
	c := newMemoryCluster(t)
	const observation = `{"resourceType":"Observation","id":"o",` +
		`"contained":[{"resourceType":"Location","id":"room"}],"subject":{"reference":"#room"}}`
	formatDated := func(code, instant string) string {
		return `{"meta":{"lastUpdated":"` + instant + `"},` + formatAllergy("a", 0, code)[1:]
	}
	c.checkConflicts(
		c.newImport(
			"north",
			observation,
			formatDated("before", "2016-12-31T23:59:59Z"),
			formatDated("leap", "2016-12-31T23:59:60.5Z"),
		),
	)
	c.CheckLists("leap")
	c.checkConflicts(c.newImport("north", formatDated("after", "2017-01-01T00:00:00Z")).omitExportTime())
	c.CheckLists("after")
	c.checkRefusal(
		c.newImport("north", strings.Replace(observation, "#room", "#other", 1)),
		`subject.reference is "#other"`,
	)
}
