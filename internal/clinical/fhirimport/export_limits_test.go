package fhirimport

import (
	"fmt"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/protocol/wire"
)

func addUntil(request string, day int) string {
	return fmt.Sprintf("%s&_until=2026-01-%02dT00:00:00Z", request, day)
}

// s4client-7
func TestExportsWithUntilProveNewPatientsOnlyAfterOneWithoutIt(t *testing.T) {
	t.Parallel()
	for _, untilCount := range []int{1, maxRunCount + 2} { // The second expires runs.
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(1, serverRequest, formatPatient(1, "B", 1950)))
		for day := 1; day <= untilCount; day++ {
			c.checkConflicts(c.newRequestImport(day+2, addUntil(addSince(serverRequest, day), day+1), formatPatient(0, "A", 1940)))
		}
		c.checkExported(false)
		if !c.isServed(1) {
			t.Error("the list of the complete export's patient is not served")
		}
		c.checkConflicts(c.newRequestImport(untilCount+3, addSince(serverRequest, untilCount+1)))
		c.checkExported(true)
	}
}

func TestGapThatAnExportWithUntilFillsNeedsALaterExport(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newRequestImport(1, serverRequest, formatPatient(1, "B", 1950)))
	afterGap := c.newRequestImport(5, addSince(serverRequest, 3))
	afterGap.AllowsGap = true
	c.checkConflicts(afterGap)
	c.checkConflicts(c.newRequestImport(7, addUntil(addSince(serverRequest, 1), 3), formatPatient(0, "A", 1940)))
	c.checkExported(false)
	c.checkConflicts(c.newRequestImport(8, addSince(serverRequest, 5)))
	c.checkExported(true)
}

// s4client-8, s4client-13
func TestLastCompleteExportDecidesWhetherOnlyActiveResourcesAreProven(t *testing.T) {
	t.Parallel()
	const filter = "&_typeFilter=AllergyIntolerance%3Fclinical-status"
	c := newMemoryCluster(t)
	for index, test := range []struct {
		filters      string
		isActiveOnly bool
	}{
		{"", false},
		{filter + "%3Dactive", true},
		{filter + "%3Dactive" + filter + ":not%3Dresolved", false},
		{filter + "%3Dactive" + filter + "%3Dinactive", true},
		{"", false},
	} {
		next := c.newRequestImport(index+1, serverRequest+test.filters, formatPatient(0, "A", 1940))
		next.AllowsGap = true
		c.checkConflicts(next)
		c.checkExported(!test.isActiveOnly)
		c.checkMark(formatKey(0), test.isActiveOnly)
		if c.searchList(0, "clinical-status=active") == nil {
			t.Errorf("the search for active allergies fails after %q", test.filters)
		}
	}
}

func TestIrregularResourceEndsTheStatementOfAnEmptyType(t *testing.T) {
	t.Parallel()
	for _, hasAllergy := range []bool{false, true} {
		c := newMemoryCluster(t)
		const request = "$export?_type=Patient"
		first := c.newRequestImport(1, request, formatPatient(1, "B", 1950))
		first.input.EmptyTypes = []string{allergyType}
		c.checkConflicts(first)
		if hasAllergy {
			irregular := c.newRequestImport(2, "$export?_type=AllergyIntolerance", formatAllergy("a", 1, "soy"))
			irregular.input.IsComplete, irregular.AllowsGap = false, true
			c.checkConflicts(irregular)
		}
		c.checkConflicts(c.newRequestImport(3, addSince(request, 1), formatPatient(0, "A", 1940)))
		c.checkExported(!hasAllergy)
	}
}

func TestLongLineAffectsOnlyItsOwnLists(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	memberIDs := make([]int, wire.MaxValueBytes/30)
	for index := range memberIDs {
		memberIDs[index] = index
	}
	next := c.newRequestImport(1, groupRequest, formatGroup(memberIDs...),
		formatAllergy("a", 0, "latex"), formatAllergy("b", 1, strings.Repeat("x", wire.MaxValueBytes)))
	next.input.OmitOversized = true
	c.checkConflicts(next, causeTooLarge)
	c.checkExported(true)
	c.checkMark(formatKey(1), true)
}

func TestOversizedListKeepsOnlyTheChangesThatItsLedgerTakes(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	var lines []string
	for index := range 2 * merge.MaxUnmergedRowCount {
		lines = append(lines, formatAllergy(fmt.Sprint(index), 0, strings.Repeat("x", 400)))
	}
	next := c.newImport("north", lines...)
	next.input.OmitOversized = true
	source, err := plan.Load(t.Context(), next.input)
	requireNoError(t, err)
	defer source.Close()
	requireNoError(t, source.VisitLists(t.Context(), func(list plan.List) error {
		if len(list.Changes) != merge.MaxUnmergedRowCount+1 {
			t.Errorf("%s has %d changes, expected %d", list.Key, len(list.Changes), merge.MaxUnmergedRowCount+1)
		}
		return nil
	}))
}
