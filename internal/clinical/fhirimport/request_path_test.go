package fhirimport

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// newImportFrom returns north's complete export of one allergy of patient 0, whose request went to serverURL.
func (c *testCluster) newImportFrom(serverURL, baseURL string, day int, code string) testImport {
	path := filepath.Join(filepath.Dir(c.writeLines(formatAllergy("a", 0, code))[0]), "manifest.json")
	manifest := strings.Replace(formatManifest(getDay(day), "", 1), "https://ehr.example/fhir", serverURL, 1)
	requireNoError(c.t, os.WriteFile(path, []byte(manifest), 0o600))
	next := c.newImport("north").markComplete().refuseGaps()
	next.input.BaseURL = baseURL
	requireNoError(c.t, ApplyManifest(path, &next.input, &next.ImportOptions))
	return next
}

// s1fhir-11
func TestBaseURLMayHaveASegmentThatSpellsAResourceType(t *testing.T) {
	for serverURL, baseURL := range map[string]string{
		"https://ehr.example/patient/r4": "",
		"https://ehr.example/media/fhir": "",
		"https://ehr.example/Patient/r4": "https://ehr.example/Patient/r4",
		"https://ehr.example/patient/0":  "https://ehr.example/patient/0",
		"https://ehr.example/group/r4":   "https://ehr.example/group/r4",
	} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImportFrom("https://ehr.example/fhir", "", 1, "latex"))
		c.checkConflicts(c.newImportFrom(serverURL, baseURL, 2, "rubber"))
		c.CheckLists("rubber")
	}
}

func TestPathInLowerCaseThatNamesOneOfTheSourcesPatientsIsRefused(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkRefusal(c.newImportFrom("https://ehr.example/fhir/patient/0", "", 1, "latex"), "--base-url")
	c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "soy")))
	c.checkRefusal(c.newImportFrom("https://ehr.example/fhir/patient/1", "", 20, "latex"), "--base-url")
	c.CheckLists("", "soy")
}
