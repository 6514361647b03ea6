package fhirimport

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/knownbug"
)

// checkExported checks whether an empty allergy list is an answer for patient 0.
func (c *testCluster) checkExported(expected bool) {
	c.t.Helper()
	readValue := func(key string) ([]byte, error) {
		record, err := c.Records.Read(c.t.Context(), key)
		return record.Value, err
	}
	patient, err := c.Records.Read(c.t.Context(), formatListKey(0, patientType))
	requireNoError(c.t, err)
	sources, err := ListSourcesWithoutType(patient.Plaintext, allergyType, readValue)
	if err != nil || (len(sources) == 0) != expected {
		c.t.Errorf("the sources without allergies are %q, error %v; expected an exported type: %t", sources, err, expected)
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
			c.checkConflicts(c.newImport("north", formatAllergy("b", 2, "egg"))) // a correction covers no period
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

// 0.6 user-16: release 0.6.0 has not recorded whether an export had a _type.
func TestKnownBugSourceOfAnEarlierReleaseCountsAsExportingEveryType(t *testing.T) {
	knownbug.ExpectFailure(t, "0.6 user-16", "expected an exported type: false", func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)).markComplete())
		store := &bulk.StateStore{Cluster: c.Connection}
		requireNoError(t, bulk.UpdateState(t.Context(), store, formatSourceKey("north"), func(state *sourceState) error {
			delete(state.Runs[0].Coverage, otherTypes)
			return nil
		}))
		c.checkExported(false)
	})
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
func (c *testCluster) newRequestImport(day int, request string, lines ...string) testImport {
	operation, query, _ := strings.Cut(request, "?")
	path := filepath.Join(filepath.Dir(c.writeLines(lines...)[0]), "manifest.json")
	manifest := strings.NewReplacer("$export", operation, `"type":"AllergyIntolerance",`, "").
		Replace(formatManifest(getDay(day), query, len(lines)))
	requireNoError(c.t, os.WriteFile(path, []byte(manifest), 0o600))
	next := c.newImport("north").refuseGaps()
	next.input.IsComplete = !strings.Contains(query, "_since")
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
		{"Group/1/$export", "Group/1/$export?", true},
		{"Group/1/$export", "$export?", true},
		{"$export", "$export?_typeFilter=AllergyIntolerance%3Fclinical-status%3Dactive&", true},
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
