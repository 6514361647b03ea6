package fhirimport

import "testing"

const foodFilter = "_typeFilter=AllergyIntolerance%3Fcategory%3Dfood"

// s3chart-10: a resource whose category changes is in no later increment.
func TestFilteredIncrementNeedsTheOperatorsStatement(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newRequestImport(1, "$export?"+foodFilter, formatAllergy("a", 0, "egg")))
	increment := c.newRequestImport(2, "$export?_since=2026-01-01T00:00:00Z&"+foodFilter, formatAllergy("b", 0, "soy"))
	c.checkRefusal(increment, "has left the filter")
	increment.AllowsGap = true
	c.checkRefusal(increment, "--constant-filter")
	increment.AllowsGap, increment.HasConstantFilter = false, true
	c.checkConflicts(increment)
	c.CheckLists("egg soy")
}

// s3chart-11
func TestFilterAfterASpaceProvesNoEmptyList(t *testing.T) {
	c := newMemoryCluster(t)
	request := "$export?_type=Patient,AllergyIntolerance&_typeFilter=%20AllergyIntolerance%3Fcategory%3Dfood"
	c.checkConflicts(c.newRequestImport(1, request, formatPatient(0, "A", 1940)))
	c.checkExported(false)
}

// s3chart-8
func TestUnsupportedResourceOfAnExportedTypeIsNotRemoved(t *testing.T) {
	c := newMemoryCluster(t)
	egg := formatAllergy("a", 0, "egg")
	c.checkConflicts(c.newRequestImport(1, "$export", egg, formatAllergy("b", 1, "soy")))
	partial := c.newRequestImport(2, "$export", egg, formatUnsupportedWarning("AllergyIntolerance/b was skipped"))
	partial.MaxRemovals = new(int64(1))
	c.checkRefusal(partial, "the export is partial")
}
