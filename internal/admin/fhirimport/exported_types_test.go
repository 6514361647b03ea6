package fhirimport

import (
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
	patient, err := readValue(formatListKey(0, patientType))
	requireNoError(c.t, err)
	sources, err := ListSourcesWithoutType(patient, allergyType, readValue)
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
