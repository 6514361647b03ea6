package fhirimport

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirapi"
)

// searchList returns the list that the FHIR API would use for an allergy search of the chart with chartID, or nil if that
// would fail or have a warning. query has further parameters.
func (c *testCluster) searchList(chartID int, query string) *fhirapi.List {
	readRecord := func(resourceType string) fhirapi.Record {
		record, err := c.Records.Read(c.t.Context(), formatListKey(chartID, resourceType))
		requireNoError(c.t, err)
		return fhirapi.NewRecord(record.Value, record.Exists(), record.Provenance)
	}
	request, err := fhirapi.ParseRequest("GET", allergyType, fmt.Sprintf("patient=%d&%s", chartID, query))
	requireNoError(c.t, err)
	list, err := fhirapi.ParseList(request.Search.List, readRecord(allergyType))
	if err == nil {
		err = list.CheckMarks(request.Search)
	}
	if err == nil && list.NeedsPatient(request.Search) {
		err = list.CheckPatient(fhirapi.ParsePatient(readRecord(patientType), allergyType))
	}
	if err != nil || list.IsIncomplete() {
		return nil
	}
	return list
}

// isServed reports whether the FHIR API would serve the allergies of the chart with chartID as complete.
func (c *testCluster) isServed(chartID int) bool {
	return c.searchList(chartID, "") != nil
}

// readsAsEmpty reports whether the FHIR API would answer that patient 0 has no allergies.
func (c *testCluster) readsAsEmpty() bool {
	return c.isServed(0) && len(c.ListCodes(formatKey(0))) == 0
}

// checkExported checks whether the allergy list of patient 0 is an answer.
func (c *testCluster) checkExported(expected bool) {
	c.t.Helper()
	if actual := c.isServed(0); actual != expected {
		c.t.Errorf("the list of patient 0 is served: %t, expected %t", actual, expected)
	}
}

// 0.6 user-16
func TestTypeThatNoSourceHasExportedIsNoAnswer(t *testing.T) {
	patient := formatPatient(0, "A", 1940)
	for name, cover := range map[string]func(*testCluster) testImport{
		"file": func(c *testCluster) testImport {
			return c.newImport("north", patient, formatAllergy("a", 1, "soy")).markComplete()
		},
		"type": func(c *testCluster) testImport {
			next := c.newImport("north", patient).markComplete()
			next.input.RequestedTypes = []string{patientType, allergyType}
			return next
		},
		"empty type": func(c *testCluster) testImport {
			next := c.newImport("north")
			next.input.EmptyTypes = []string{allergyType}
			return next
		},
		"other source": func(c *testCluster) testImport {
			return c.newImport("south", patient, formatAllergy("a", 1, "soy")).markComplete().sharePatientIDs()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("north", patient).markComplete())
			c.checkExported(false)
			c.checkConflicts(c.newImport("north", formatAllergy("b", 2, "egg")).omitRequest()) // a correction covers no period
			c.checkExported(false)
			next := cover(c)
			next.MaxRemovals = new(int64(1))
			c.checkConflicts(next)
			c.checkExported(true)
		})
	}
}

// 0.6 user-16
func TestUndoOfTheOnlyCompleteExportLeavesNoAnswer(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.setDay(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")), 1).markComplete())
	c.checkConflicts(c.newIncrement(1, 2, formatPatient(0, "A", 1940)))
	c.checkExported(true)
	c.checkUndo("north-1", 0)
	c.checkCodes(formatListKey(0, patientType), "A")
	c.checkExported(false)
}

func TestManifestWithoutATypeParameterCoversEveryType(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)).markComplete().addManifest())
	c.checkExported(true)
}

func TestMisdatedFirstExportCoversOnlyItsOwnTypes(t *testing.T) {
	c := newMemoryCluster(t)
	first := c.setDay(c.newImport("north", formatPatient(0, "A", 1940)), 1).markComplete()
	first.ExportedAt = getDay(20)
	c.checkConflicts(first)
	c.checkExported(false)
}

func TestInterruptedFirstExportOfATypeIsNoAnswer(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)).markComplete())
	next := c.newImport("north", formatAllergy("a", 0, "latex")).markComplete()
	c.killBeforeWrite(next, formatKey(0))
	c.checkExported(false)
	c.checkConflicts(next)
	c.checkExported(true)
}

// 0.6 listed-5
func TestFilesWithoutAManifestNeedAStatementOfTheirPeriod(t *testing.T) {
	c := newMemoryCluster(t)
	first := c.newImport("north", formatAllergy("a", 0, "latex")).omitExportTime().refuseGaps()
	c.checkRefusal(first, "--complete")
	c.killBeforeWrite(first.markComplete(), formatKey(0))
	c.checkConflicts(first.markComplete())
	c.CheckLists("latex")
}

// 0.6 listed-5: the first export has lost its file of allergies.
func TestLostFileOfAWholeTypeIsNoticed(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.setDay(c.newImport("north", formatPatient(0, "A", 1940)), 1).markComplete())
	c.checkRefusal(c.newIncrement(1, 2, formatAllergy("b", 0, "soy")), "no dated export of AllergyIntolerance")
	c.checkExported(false)
}

// newRequestImport returns the import of a manifest whose request ends in request. It is complete without a _since.
// The increment of a Group gets a roster with the patients 0 to 9.
func (c *testCluster) newRequestImport(day int, request string, lines ...string) testImport {
	if strings.HasPrefix(request, "Group/") && strings.Contains(request, "_since") {
		lines = append(slices.Clip(lines), formatGroup(0, 1, 2, 3, 4, 5, 6, 7, 8, 9))
	}
	return c.newExactImport(day, request, lines...)
}

func formatGroup(memberIDs ...int) string {
	var members []string
	for _, id := range memberIDs {
		members = append(members, fmt.Sprintf(`{"entity":{"reference":"Patient/%d"}}`, id))
	}
	return `{"resourceType":"Group","id":"1","member":[` + strings.Join(members, ",") + `]}`
}

// newExactImport is newRequestImport with only lines.
func (c *testCluster) newExactImport(day int, request string, lines ...string) testImport {
	operation, query, _ := strings.Cut(request, "?")
	path := filepath.Join(filepath.Dir(c.writeLines(lines...)[0]), "manifest.json")
	manifest := strings.NewReplacer("$export", operation, `"type":"AllergyIntolerance",`, "").
		Replace(formatManifest(getDay(day), query, len(lines)))
	requireNoError(c.t, os.WriteFile(path, []byte(manifest), 0o600))
	next := c.newImport("north").refuseGaps()
	next.input.IsComplete = !strings.Contains(query, "_since") && !strings.Contains(query, "patient=")
	requireNoError(c.t, ApplyManifest(path, &next.input, &next.ImportOptions))
	return next
}

func formatUnsupportedWarning(diagnostics string) string {
	const format = `{"resourceType":"OperationOutcome","issue":[{"severity":"warning","code":"not-supported","diagnostics":%q}]}`
	return fmt.Sprintf(format, diagnostics)
}

// s2chart-11
func TestTypeThatTheServerMayNotSupportIsNoAnswer(t *testing.T) {
	for _, request := range []string{"$export?_type=Patient,AllergyIntolerance", "$export?_format=json"} {
		c := newMemoryCluster(t)
		lines := []string{formatPatient(0, "A", 1940), formatUnsupportedWarning("a type was left out")}
		c.checkConflicts(c.newRequestImport(1, request, lines...))
		c.checkExported(false)
		c.checkConflicts(c.newRequestImport(2, request+"&_since=2026-01-01T00:00:00Z", lines...))
		c.checkExported(false)
		c.checkConflicts(c.newRequestImport(3, request, append(lines, formatAllergy("a", 1, "soy"))...))
		c.checkExported(true)
	}
}

// s2chart-11
func TestTypeThatTheServerMayNotSupportKeepsItsEntriesAndItsPeriod(t *testing.T) {
	const request = "$export?_type=Patient,AllergyIntolerance"
	patient, warning := formatPatient(0, "A", 1940), formatUnsupportedWarning("_pretty was ignored")
	for _, test := range []struct {
		query, warning string
		isCovered      bool
	}{
		{"", warning, false},
		{"&_since=2026-01-01T00:00:00Z", formatUnsupportedWarning("AllergyIntolerance was left out"), false},
		{"&_since=2026-01-01T00:00:00Z", warning, true},
	} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(1, request, patient, formatAllergy("a", 0, "latex")))
		warned := c.newRequestImport(2, request+test.query, patient, test.warning)
		if test.query == "" { // s2import-6: the source may have removed its last allergy.
			c.checkRefusal(warned, "--empty-type AllergyIntolerance")
			warned.AllowsGap = true
		}
		c.checkConflicts(warned)
		c.CheckLists("latex")
		next := c.newRequestImport(3, request+"&_since=2026-01-02T00:00:00Z", formatAllergy("b", 0, "soy"))
		if test.isCovered {
			c.checkConflicts(next)
		} else {
			c.checkRefusal(next, "end at 2026-01-01")
		}
	}
}

// s2chart-4
func TestExportOfATypeIsAnAnswerOnlyForThePatientsThatItSelects(t *testing.T) {
	for _, test := range []struct {
		patientOperation, allergyRequest string
		expected                         bool
	}{
		{"$export", "Group/1/$export?", false},
		{"Group/2/$export", "Group/1/$export?", false},
		{"$export", "$export?_typeFilter=AllergyIntolerance%3Fcategory%3Dfood&", false},
		{"Group/1/$export", "Group/1/$export?", false}, // s3client-12: the patient may have left between the exports.
		{"Group/1/$export", "$export?", true},
		{"$export", "$export?_typeFilter=AllergyIntolerance%3Fclinical-status%3Dactive&", false},
		// inactive-filter
		{"$export", "$export?_typeFilter=AllergyIntolerance%3Fverification-status:not%3Drefuted,entered-in-error&", true},
		{"$export", "$export?_typeFilter=AllergyIntolerance%3Fclinical-status%3Dinactive&", false},
		{"$export", "$export?_typeFilter=AllergyIntolerance%3Fclinical-status:not%3Dactive&", false},
		{"$export", "$export?_typeFilter=AllergyIntolerance%3Fverification-status%3Dconfirmed&", false},
	} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(1, test.patientOperation+"?_type=Patient", formatPatient(0, "A", 1940)))
		c.checkConflicts(c.newRequestImport(2, test.allergyRequest+"_type=AllergyIntolerance", formatAllergy("a", 1, "soy")))
		c.checkExported(test.expected)
	}
}

// s2chart-12
func TestInterruptedExportOfATypeIsNoAnswerAfterItsRunHasExpired(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	const patients, allergies = "$export?_type=Patient", "$export?_type=AllergyIntolerance"
	c.checkConflicts(c.newRequestImport(1, patients, formatPatient(0, "A", 1940)))
	c.killBeforeWrite(c.newRequestImport(2, allergies, formatAllergy("a", 0, "latex")), formatKey(0))
	for day := 3; day < 15; day++ {
		_, _, err := c.runImport(t.Context(), c.newRequestImport(day, patients, formatPatient(0, "A", 1940)))
		requireNoError(t, err)
		c.checkExported(false)
	}
	c.checkConflicts(c.newRequestImport(15, allergies, formatAllergy("a", 0, "latex")))
	c.checkExported(true)
}

// s2chart-4
func TestExportOfATypeIsNoAnswerForALaterPatient(t *testing.T) {
	const both, patients = "$export?_type=Patient,AllergyIntolerance", "$export?_type=Patient&_since=2026-01-02T00:00:00Z"
	for _, isDated := range []bool{false, true} {
		formatPatientOfDay := func(id, day int) string {
			if isDated {
				return addLastUpdated(formatPatient(id, "A", 1940), day)
			}
			return formatPatient(id, "A", 1940)
		}
		for earlierID := range 2 {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newRequestImport(2, both, formatPatientOfDay(earlierID, 1), formatAllergy("a", 2, "soy")))
			c.checkConflicts(c.newRequestImport(4, patients, formatPatientOfDay(1-earlierID, 3)))
			c.checkExported(earlierID == 0)
			next := c.newRequestImport(5, "$export?_type=AllergyIntolerance&_since=2026-01-02T00:00:00Z")
			if isDated {
				next = c.newImport("north").omitExportTime()
				next.input.EmptyTypes = []string{allergyType}
			}
			_, _, err := c.runImport(t.Context(), next)
			requireNoError(t, err)
			c.checkExported(true)
		}
	}
}

// s2import-2
func TestMemberWhoJoinsInACompleteExportOfPatientsHasNoEmptyList(t *testing.T) {
	c := newMemoryCluster(t)
	first, second := addLastUpdated(formatPatient(1, "B", 1950), 1), addLastUpdated(formatPatient(0, "A", 1940), 1)
	c.checkConflicts(c.newRequestImport(2, "Group/1/$export?_type=Patient,AllergyIntolerance", first, formatAllergy("a", 1, "soy")))
	c.checkConflicts(c.newRequestImport(3, "Group/1/$export?_type=Patient", first, second))
	c.checkMark(formatKey(0), true)
	c.checkExported(false)
}

// s2import-7
func TestGapOfATypeWithoutAFileLeavesNoAnswer(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newRequestImport(1, "$export?_format=json", formatPatient(1, "B", 1950)))
	c.checkConflicts(c.newRequestImport(2, "$export?_since=2026-01-01T00:00:00Z",
		formatPatient(0, "A", 1940), formatUnsupportedWarning("AllergyIntolerance was left out")))
	c.checkConflicts(c.newRequestImport(3, "$export?_since=2026-01-02T00:00:00Z", formatPatient(2, "C", 1960)))
	c.checkExported(false)
}

// s2import-8
func TestFilteredTypeWithoutAFileIsNoAnswer(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newRequestImport(1, "$export?_typeFilter=AllergyIntolerance%3Fcategory%3Dfood", formatPatient(0, "A", 1940)))
	c.checkExported(false)
}

// s2import-9
func TestPatientFromOutsideTheRegularExportsHasNoEmptyList(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newRequestImport(1, "$export?_type=Patient,AllergyIntolerance", formatPatient(1, "B", 1950), formatAllergy("a", 1, "soy")))
	next := c.newRequestImport(3, "$export?_type=Patient", addLastUpdated(formatPatient(0, "A", 1940), 2))
	next.input.IsComplete, next.AllowsGap = false, true
	c.checkConflicts(next)
	c.checkExported(false)
}

// s2chart-4
func TestOlderExportCoversNoPatientThatWasImportedBeforeIt(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newRequestImport(4, "$export?_type=Patient", formatPatient(0, "A", 1940)))
	c.checkConflicts(c.newRequestImport(2, "$export?_type=AllergyIntolerance", formatAllergy("a", 1, "soy")))
	c.checkExported(false)
}
