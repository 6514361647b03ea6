package fhirimport

import (
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// newIncrement returns north's export of the changes between two days.
func (c *testCluster) newIncrement(sinceDay, day int, lines ...string) testImport {
	next := c.setDay(c.newImport("north", lines...), day).refuseGaps()
	next.Since = getDay(sinceDay)
	return next
}

// addManifest gives i the request of a manifest that has no parameters.
func (i testImport) addManifest() testImport {
	i.input.ManifestFiles = map[string]fhir.ManifestFile{}
	return i.addServerRequest()
}

func (i testImport) addServerRequest() testImport {
	i.Request = &fhir.Request{}
	_ = i.Request.SetURL("$export", "") // The URL is valid.
	return i
}

func TestExportAfterASkippedOneIsRefused(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "active")), 1))
	// The export of day 2, which is never imported, has the code stopped.
	next := c.setDay(c.newImport("north", formatAllergy("b", 1, "soy")), 3).refuseGaps()
	c.checkRefusal(next, "nothing shows that no export was skipped")
	next.Since = getDay(2)
	c.checkRefusal(next, "exports of AllergyIntolerance end at 2026-01-01T00:00:00Z")
	c.checkConflicts(c.newIncrement(1, 2, formatAllergy("a", 0, "stopped")))
	c.checkConflicts(next)
	c.CheckLists("stopped", "soy")
}

func TestFirstExportOfASourceMustNotBeIncremental(t *testing.T) {
	c := newMemoryCluster(t)
	first := c.newIncrement(1, 2, formatAllergy("a", 0, "latex"))
	c.checkRefusal(first, "no dated export of the source was imported")
	first.AllowsGap = true
	c.checkConflicts(first)
	c.checkConflicts(c.newIncrement(2, 3, formatAllergy("b", 0, "soy")))
	c.CheckLists("latex soy")
}

func TestFilesOutsideTheRegularExportsCloseNoGap(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "latex")), 1))
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("b", 1, "egg")), 2).omitRequest()) // with AllowsGap
	c.checkRefusal(c.newIncrement(2, 3, formatAllergy("c", 0, "soy")), "end at 2026-01-01")
}

func TestExportWithAFutureDateClosesNoGap(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "latex")), 1))
	misdated := c.newIncrement(1, 2, formatAllergy("b", 1, "egg"))
	misdated.ExportedAt = getDay(20)
	c.checkConflicts(misdated)
	c.checkRefusal(c.newIncrement(5, 6, formatAllergy("c", 0, "soy")), "end at 2026-01-01")
}

func TestEachTypeHasItsOwnCoverage(t *testing.T) {
	c := newMemoryCluster(t)
	const condition = `{"resourceType":"Condition","id":"c","subject":{"reference":"Patient/0"}}`
	const goal = `{"resourceType":"Goal","id":"g","subject":{"reference":"Patient/0"}}`
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "latex"), condition), 1).addManifest())
	allergies := c.newIncrement(1, 2, formatAllergy("b", 0, "soy"))
	allergies.input.RequestedTypes = []string{"AllergyIntolerance"}
	c.checkConflicts(allergies)
	c.checkRefusal(c.newIncrement(2, 3, formatAllergy("c", 0, "egg")), "exports of Condition end at 2026-01-01")
	goals := c.newIncrement(1, 3, goal)
	goals.input.RequestedTypes = []string{"Goal"}
	c.checkRefusal(goals, "no dated export of Goal")

	// An export of all types covers those without a change, and may have the first resource of another.
	c.checkConflicts(c.newIncrement(1, 3, goal).addManifest())
	c.checkConflicts(c.newIncrement(3, 4, condition))
}

func TestUndoOpensAGapUntilItsExportIsImportedAgain(t *testing.T) {
	c := newMemoryCluster(t)
	newDay := func(day int) testImport { return c.newIncrement(day-1, day, formatAllergy(fmt.Sprint(day), 0, "soy")) }
	c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "latex")), 1))
	c.checkConflicts(newDay(2))
	c.checkConflicts(newDay(3))
	c.checkUndo("north-2", 0)
	c.checkRefusal(newDay(4), "end at 2026-01-01")
	c.checkConflicts(newDay(2))
	const lastDay = 4 + 2*maxRunCount // each earlier run expires
	for day := 4; day <= lastDay; day++ {
		c.checkConflicts(newDay(day))
	}
	c.checkRefusal(newDay(lastDay+2), "end at 2026-01-24")
}

// The last export in the fixture is that of day 3.
func TestSourceOfAnEarlierFormatContinuesAfterItsLastExport(t *testing.T) {
	c := newUpgradedCluster(t, openReleasedBackup(t, "format-2/records.backup", "format-2/secrets.toml"))
	c.resolveAll(merge.KeepStored)
	for _, sinceDay := range []int{3, 5} {
		next := c.newImport("north", formatAllergy(fmt.Sprint("new-", sinceDay), 2, "fish")).refuseGaps()
		next.ExportedAt = getDay(sinceDay + 2)
		next.Since = getDay(sinceDay + 1)
		c.checkRefusal(next, fmt.Sprint("end at 2026-01-0", sinceDay))
		next.Since = getDay(sinceDay)
		c.checkConflicts(next)
	}
}

func TestCorrectionAfterAnUpgradeClosesNoGap(t *testing.T) {
	c := newUpgradedCluster(t, openReleasedBackup(t, "format-2/records.backup", "format-2/secrets.toml"))
	correction := c.newImport("north", formatAllergy("new", 2, "fish")).omitRequest()
	correction.ExportedAt = getDay(5)
	c.checkConflicts(correction, merge.ReasonBothChanged)
	c.checkRefusal(c.newIncrement(4, 6, formatAllergy("newer", 2, "egg")), "end at 2026-01-03")
}

func TestExportOfAnotherSelectionClosesNoGap(t *testing.T) {
	c := newMemoryCluster(t)
	const filter = "&_typeFilter=AllergyIntolerance%3Fcategory%3Dfood"
	egg := formatAllergy("b", 0, "egg")
	c.checkConflicts(c.newManifestImport(getDay(1), "", formatAllergy("a", 0, "latex"), egg))
	filtered := c.newManifestImport(getDay(2), "_since=2026-01-01T00:00:00Z"+filter, egg)
	c.checkRefusal(filtered, "Group or _typeFilter")
	filtered.AllowsGap, filtered.HasConstantFilter = true, true
	c.checkConflicts(filtered)
	c.checkRefusal(c.newManifestImport(getDay(3), "_since=2026-01-02T00:00:00Z"), "end at 2026-01-01")

	// A complete export can change the source's selection.
	complete := c.newManifestImport(getDay(4), filter, egg)
	complete.MaxRemovals = new(int64(1))
	c.checkRefusal(complete, "Group or _typeFilter")
	complete.AllowsGap = true
	c.checkConflicts(complete)
	increment := c.newManifestImport(getDay(5), "_since=2026-01-04T00:00:00Z"+filter)
	c.checkRefusal(increment, "has left the filter") // That check follows the one of the selection.
	c.CheckLists("egg")
}

func TestCompleteExportChangesTheSelectionOfLaterIncrements(t *testing.T) {
	c := newMemoryCluster(t)
	patient := formatPatient(0, "A", 1940)
	c.checkConflicts(c.newRequestImport(1, "$export?_format=json", patient, formatAllergy("a", 0, "egg")))
	complete := c.newRequestImport(2, "Group/1/$export?_format=json", patient, formatAllergy("a", 0, "egg"))
	c.checkRefusal(complete, "Group or _typeFilter")
	complete.AllowsGap = true
	c.checkConflicts(complete)
	c.checkConflicts(c.newRequestImport(3, "Group/1/$export?_since=2026-01-02T00:00:00Z", formatAllergy("b", 0, "soy")))
	c.CheckLists("egg soy")
}

// 0.6 restore-11
func TestNewTypeNeedsEarlierExportsOfAllTypes(t *testing.T) {
	for _, hadAllTypes := range []bool{true, false} {
		c := newMemoryCluster(t)
		first := c.setDay(c.newImport("north", formatAllergy("a", 0, "latex")), 1).markComplete().addManifest()
		if !hadAllTypes {
			first.input.RequestedTypes = []string{allergyType}
		}
		c.checkConflicts(first)
		c.checkConflicts(c.newIncrement(1, 2, formatAllergy("b", 0, "soy")).addManifest())
		lines := []string{formatRequest("r", 0, "m"), formatMedication("m", "warfarin")}
		if !hadAllTypes {
			c.checkRefusal(c.newIncrement(2, 3, lines...), "no dated export of Medication was imported")
			complete := c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 0, "soy"))
			c.checkConflicts(c.setDay(complete, 3).markComplete().addManifest())
		}
		c.checkConflicts(c.newIncrement(2, 4, lines...))
		c.checkRequests(0, "r warfarin")
	}
}

// s2client-5, s2client-16
func TestExportAfterAnInterruptedOneIsRefused(t *testing.T) {
	for _, remedy := range []string{"repetition", "complete export"} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "latex")), 1))
		killed, next := c.newIncrement(1, 2, formatAllergy("b", 1, "egg")), c.newIncrement(2, 3, formatAllergy("c", 0, "soy"))
		c.killBeforeWrite(killed, getLedgerKey(formatKey(1)))
		c.checkRefusal(next, "run north-2 was interrupted")
		if remedy == "complete export" {
			killed = c.setDay(c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 1, "egg")), 2).markComplete()
		}
		c.checkConflicts(killed)
		c.checkConflicts(next)
		c.CheckLists("latex soy", "egg")
	}
}
