package fhirimport

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// formatManifest returns a manifest with one file of count allergies, or without a file if count is 0.
func formatManifest(exportedAt time.Time, query string, count int) string {
	var output string
	if count > 0 {
		output = fmt.Sprintf(`{"type":"AllergyIntolerance","url":"https://ehr.example/7/export.ndjson","count":%d}`, count)
	}
	return fmt.Sprintf(`{"transactionTime":%q,"request":"https://ehr.example/fhir/$export?%s","output":[%s]}`,
		exportedAt.Format(time.RFC3339Nano), query, output)
}

// newManifestImport returns an import of north with the default limits. It is complete unless query has _since.
func (c *testCluster) newManifestImport(exportedAt time.Time, query string, allergies ...string) testImport {
	path := filepath.Join(filepath.Dir(c.writeLines(allergies...)[0]), "manifest.json")
	requireNoError(c.t, os.WriteFile(path, []byte(formatManifest(exportedAt, query, len(allergies))), 0o600))
	next := c.newImport("north").limitRemovals().refuseGaps()
	next.input.IsComplete = !strings.Contains(query, "_since")
	requireNoError(c.t, ApplyManifest(path, &next.input, &next.ImportOptions))
	return next
}

func TestManifestWithoutFilesContinuesTheExports(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newManifestImport(getDay(1), "", formatAllergy("a", 0, "latex")))
	last := c.newManifestImport(getDay(4), "_since=2026-01-03T00:00:00Z", formatAllergy("a", 0, "rubber"))
	c.checkConflicts(c.newManifestImport(getDay(2), "_since=2026-01-01T00:00:00Z"))
	c.checkRefusal(last, "end at 2026-01-02")
	c.checkConflicts(c.newManifestImport(getDay(3), "_since=2026-01-02T00:00:00Z"))
	c.checkConflicts(last)
	c.CheckLists("rubber")
}

func TestUntilEndsThePeriodOfAnExport(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newManifestImport(getDay(1), "", formatAllergy("a", 0, "latex")))
	c.checkConflicts(c.newManifestImport(getDay(3), "_since=2026-01-01T00:00:00Z&_until=2026-01-02T00:00:00Z"))
	c.checkRefusal(c.newManifestImport(getDay(4), "_since=2026-01-03T00:00:00Z"), "end at 2026-01-02")
}

func TestRequestedTypeWithoutAFileLosesItsEntries(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newManifestImport(getDay(1), "", formatAllergy("a", 0, "latex")))
	emptied := c.newManifestImport(getDay(2), "_type=AllergyIntolerance")
	c.checkRefusal(emptied, "--max-removals 1")
	emptied.MaxRemovals = new(int64(1))
	c.checkConflicts(emptied)
	c.CheckLists("")
}

func TestManifestMustAgreeWithTheFlags(t *testing.T) {
	const since = "_since=2026-01-01T00:00:00Z"
	for _, test := range []struct {
		query, expected string
		input           plan.Options
		options         ImportOptions
	}{
		{query: "", expected: "pass --complete, or --since"},
		{query: since, input: plan.Options{IsComplete: true}, expected: "omit --complete"},
		{query: "_until=2026-01-01T00:00:00Z", input: plan.Options{IsComplete: true}, expected: "omit --complete"},
		{query: since, options: ImportOptions{Since: getDay(1)}, expected: "omit --since"},
		{query: "_type=Goal", input: plan.Options{RequestedTypes: []string{"Flag"}}, expected: "omit --type"},
		{query: "_since=2026-01-03T00:00:00Z", expected: "transactionTime is 2026-01-02"},
		{query: since + "&_typeFilter=MedicationRequest%3Fstatus%3Dactive", expected: "--exclude-status"},
		// s3client-3
		{query: since + "&_typeFilter=MedicationRequest%3Fstatus%253Anot%3Dstopped", expected: "--exclude-status"},
		{query: since + "&_typeFilter=MedicationRequest%3F_filter%3Dstatus%20eq%20active", expected: "--exclude-status"},
		{query: since + "&_typeFilter=Goal%3Fcategory%3Da,Patient%3Fcategory%3Da%26active%3Dtrue", expected: "--exclude-status"},
	} {
		path := filepath.Join(t.TempDir(), "manifest.json")
		requireNoError(t, os.WriteFile(path, []byte(formatManifest(getDay(2), test.query, 0)), 0o600))
		if err := ApplyManifest(path, &test.input, &test.options); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("query %q: error = %v, expected it to contain %q", test.query, err, test.expected)
		}
	}
}

func TestCommandImportsTheExampleExports(t *testing.T) {
	t.Parallel()
	r := startCluster(t, 1).NewCommandRunner()
	requireNoError(t, os.CopyFS(r.Directory, os.DirFS("../../../examples/exports")))
	const command = "import --source north --exclude-status MedicationRequest=stopped --manifest "
	r.CheckCommand(command+"incremental/manifest.json", 1, "first import the missing export")
	r.CheckCommand(command+"complete/manifest.json --complete extra.ndjson", 2, "omit the argument")
	r.CheckCommand(command+"complete/manifest.json --complete", 0, "entries: 6 added, 0 updated, 0 removed")
	r.CheckCommand("get Patient/42/MedicationRequest", 0, "warfarin")
	r.CheckCommand(command+"incremental/manifest.json", 0, "entries: 1 added, 0 updated, 2 removed")
	if list, err := r.NewCommand("get Patient/42/MedicationRequest").Output(); err != nil || bytes.Contains(list, []byte("warfarin")) {
		t.Errorf("the list is %s, error %v; expected no stopped order", list, err)
	}
	r.WriteFile("incremental/deletions.ndjson")
	r.CheckCommand(command+"incremental/manifest.json", 1, "has 0 resources, and its count in the manifest is 1")
}
