package fhirimport

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// In each test of checkUnservedList, the source has an allergy of chart 0 that its list lacks.

const (
	serverRequest    = "$export?_type=Patient,AllergyIntolerance"
	groupRequest     = "Group/1/" + serverRequest
	groupPatients    = "Group/1/$export?_type=Patient"
	groupAllergies   = "Group/1/$export?_type=AllergyIntolerance"
	servedListOutput = "the list is served as complete"
)

func addSince(request string, day int) string {
	return fmt.Sprintf("%s&_since=2026-01-%02dT00:00:00Z", request, day)
}

// requireImport accepts any conflicts.
func (c *testCluster) requireImport(next testImport) {
	c.t.Helper()
	_, _, err := c.runImport(c.t.Context(), next)
	requireNoError(c.t, err)
}

// omitPatientOfA imports chart 0 with an allergy on day 1, and omits both on day 2. mapRows may be empty.
func (c *testCluster) omitPatientOfA(mapRows ...string) {
	other := formatPatient(1, "B", 1950)
	for index, lines := range [][]string{{other, formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")}, {other}} {
		next := c.newRequestImport(index+1, serverRequest, lines...)
		if len(mapRows) > 0 {
			next = c.addPatientMap(next, mapRows...)
		}
		c.checkConflicts(next)
	}
}

// checkUnservedList runs importExports, after which a search of the allergies of chart 0 must fail.
func checkUnservedList(t *testing.T, importExports func(*testCluster)) {
	c := newMemoryCluster(t)
	importExports(c)
	if c.isServed(0) {
		t.Error(servedListOutput + ", expected an error")
	}
}

// s4client-1
func TestPatientWhoReturnsWithoutAManifestHasAGap(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		c.omitPatientOfA()
		returning := c.newImport("north", formatPatient(0, "A", 1940)).refuseGaps()
		returning.Since, returning.ExportedAt = getDay(2), getDay(3)
		c.requireImport(returning)
	})
}

// s4client-2
func TestDuplicateWhoRejoinsAGroupHasAGap(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		importDay := func(day int, request string, lines ...string) {
			c.requireImport(c.addPatientMap(c.newRequestImport(day, request, lines...), "8,0,", "7,0,8"))
		}
		original, duplicate := formatPatient(8, "A", 1940), formatPatient(7, "A", 1940)
		importDay(1, groupRequest, original, duplicate, formatAllergy("a", 7, "penicillin"))
		importDay(2, groupRequest, original)
		importDay(3, addSince(groupRequest, 2), duplicate)
	})
}

// s4client-3
func TestFlagOfAFilteredIncrementAcceptsNoSkippedExport(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	const request = "$export?_type=MedicationRequest&_typeFilter=MedicationRequest%3Fintent%3Dorder"
	c.checkConflicts(c.newRequestImport(1, request, formatOrder("a", "active")))
	regular := c.newRequestImport(2, addSince(request, 1), formatOrder("b", "active"))
	regular.HasConstantFilter = true
	c.checkConflicts(regular)
	following := c.newRequestImport(4, addSince(request, 3), formatOrder("c", "active")).stateMemberHistory()
	following.HasConstantFilter = true
	c.checkRefusal(following, "end at 2026-01-02")
}

// s4client-4
func TestAcceptedGapProvesNoHistoryOfANewMember(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		c.checkConflicts(c.newRequestImport(1, groupRequest, formatPatient(1, "B", 1950)))
		late := c.newRequestImport(2, addSince(groupRequest, 1), formatAllergy("b", 1, "soy"))
		following := c.newRequestImport(3, addSince(groupRequest, 2), formatPatient(0, "A", 1940))
		following.AllowsGap = true
		c.requireImport(following)
		c.requireImport(late)
	})
}

// s4client-5
func TestPatientWhoReturnsAfterAResolvedRedactionHasAGap(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		patient := formatPatient(0, "A", 1940)
		c.checkConflicts(c.newRequestImport(1, serverRequest, patient, formatAllergy("a", 0, "penicillin")))
		c.requireImport(c.newRequestImport(2, serverRequest, formatRedactedPatient(0)))
		c.resolveAll(merge.TakeSource)
		c.requireImport(c.newRequestImport(3, addSince(serverRequest, 2), patient))
	})
}

// s4client-6
func TestGapOfAReturnedPatientOutlastsTheUndoAndRepetitionOfItsRun(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		c.omitPatientOfA()
		patient := formatPatient(0, "A", 1940)
		returning := c.newRequestImport(3, addSince(serverRequest, 2), patient)
		c.requireImport(returning)
		c.requireImport(c.newRequestImport(4, addSince(serverRequest, 3), patient))
		_, err := c.undoRun("north-3")
		requireNoError(c.t, err)
		c.requireImport(returning)
	})
}

// s4client-7. The allergy was edited after _until, so the export has no version of it.
func TestExportWithUntilProvesNoEmptyList(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		request := serverRequest + "&_until=2026-01-02T00:00:00Z&_since=1970-01-01T00:00:00Z"
		c.requireImport(c.newRequestImport(3, request, formatPatient(0, "A", 1940)))
	})
}

// s4client-8. The allergy has no clinicalStatus.
func TestFilterOnActiveAllergiesProvesNoEmptyList(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		request := serverRequest + "&_typeFilter=AllergyIntolerance%3Fclinical-status%3Dactive"
		c.requireImport(c.newRequestImport(1, request, formatPatient(0, "A", 1940)))
	})
}

// s4client-9
func TestPatientWhoReturnsToAnotherChartHasAGap(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		c.omitPatientOfA("0,2,", "1,1,")
		returning := c.newRequestImport(3, addSince(serverRequest, 2), formatPatient(0, "A", 1940))
		c.confirmIdentities(c.addPatientMap(returning, "0,0,", "1,1,"))
	})
}

// s4client-10
func TestConfirmedNewMemberHasAGap(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		c.checkConflicts(c.newImport("south", formatPatient(0, "Adah", 1940)))
		c.checkConflicts(c.newRequestImport(1, groupRequest, formatPatient(1, "B", 1950)).sharePatientIDs())
		joining := c.newRequestImport(2, addSince(groupRequest, 1), formatPatient(0, "Ada", 1940), formatAllergy("b", 0, "latex"))
		c.confirmIdentities(joining.sharePatientIDs())
	})
}

// s4client-11
func TestManifestWithoutARequestProvesNoHistoryOfANewPatient(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		for index, patient := range []string{formatPatient(1, "B", 1950), formatPatient(0, "A", 1940)} {
			path := filepath.Join(filepath.Dir(c.writeLines(patient)[0]), "manifest.json")
			manifest := fmt.Appendf(nil, `{"transactionTime":"2026-01-0%dT00:00:00Z","output":[{"url":"export.ndjson"}]}`, index+1)
			requireNoError(c.t, os.WriteFile(path, manifest, 0o600))
			next := c.newImport("north").refuseGaps()
			if next.input.IsComplete = index == 0; index > 0 {
				next.Since = getDay(index)
			}
			if index > 0 && ApplyManifest(path, &next.input, &next.ImportOptions) == nil {
				c.t.Fatal("an incremental manifest without a request was accepted, expected a refusal")
			}
			next.RequestURL = "https://ehr.example/fhir/" + groupRequest
			requireNoError(c.t, ApplyManifest(path, &next.input, &next.ImportOptions))
			if index > 0 {
				c.checkRefusal(next, "does not list its members")
				next.AllowsGap = true
			}
			c.requireImport(next)
		}
	})
}

// s4client-12
func TestMemberWhoJoinsInTheFirstExportOfPatientsHasAGap(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		const request = "Group/1/$export?_type="
		c.checkConflicts(c.newRequestImport(1, request+allergyType, formatAllergy("a", 1, "soy")))
		c.requireImport(c.newRequestImport(2, request+patientType, formatPatient(0, "A", 1940), formatPatient(1, "B", 1950)))
		c.requireImport(c.newRequestImport(3, addSince(request+allergyType, 1), formatAllergy("b", 0, "latex")))
	})
}

// s4client-13
func TestSecondFilterOfATypeOnlyWidensItsProof(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	const filter = "&_typeFilter=AllergyIntolerance%3Fclinical-status"
	request := serverRequest + filter + ":not%3Dinactive,resolved" + filter + "%3Dinactive"
	c.checkConflicts(c.newRequestImport(1, request, formatPatient(0, "A", 1940)))
	c.checkExported(true)
}
