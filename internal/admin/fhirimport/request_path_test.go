package fhirimport

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

func TestBaseURLMayHaveASegmentThatSpellsAResourceType(t *testing.T) {
	knownbug.ExpectFailure(t, "s1fhir-11", "selecting patients", func(t *testing.T) {
		const baseURL = "https://ehr.example/patient/r4"
		c := newMemoryCluster(t)
		path := filepath.Join(filepath.Dir(c.writeLines(formatAllergy("a", 0, "latex"))[0]), "manifest.json")
		manifest := regexp.MustCompile(`https://[^"]*\$export`).ReplaceAllLiteralString(formatManifest(getDay(1), "", 1), baseURL+"/$export")
		requireNoError(t, os.WriteFile(path, []byte(manifest), 0o600))
		next := c.newImport("north")
		next.input.BaseURL = baseURL
		requireNoError(t, ApplyManifest(path, &next.input, &next.ImportOptions))
		c.checkConflicts(next)
		c.CheckLists("latex")
	})
}
