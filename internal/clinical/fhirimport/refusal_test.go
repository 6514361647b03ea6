package fhirimport

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// Version 4.0.0 of the Bulk Data guide lets a server report omitted resources as a warning.
func TestWarningAboutAFailureMakesAnExportPartial(t *testing.T) {
	c := newMemoryCluster(t)
	latex := formatAllergy("a", 0, "latex")
	c.checkConflicts(c.newImport("north", latex, formatAllergy("b", 1, "penicillin")).markComplete())
	const format = `{"resourceType":"OperationOutcome","issue":[{"severity":%q,"code":%q}]}`
	for _, code := range []string{"processing", "exception", "forbidden"} {
		c.checkRefusal(c.newImport("north", latex, fmt.Sprintf(format, "warning", code)).markComplete(), "the export is partial")
	}
	c.checkConflicts(c.newImport("north", latex, fmt.Sprintf(format, "information", "processing"), fmt.Sprintf(format, "warning", "not-supported")))
	c.CheckLists("latex", "penicillin")
}

func TestPartialExportIsRefused(t *testing.T) {
	c := newMemoryCluster(t)
	latex := formatAllergy("a", 0, "latex")
	c.checkConflicts(c.newImport("north", latex, formatAllergy("b", 1, "penicillin")).markComplete())
	c.checkRefusal(c.newImport("north", latex, partialOutcome).markComplete(), "the export is partial")
	c.checkRefusal(c.newImport("north", latex, partialOutcome), "the export is partial")
	for _, code := range []string{"incomplete", "timeout", "too-costly", "throttled", "suppressed", "invalid", "not-found", "business-rule", ""} {
		warning := fmt.Sprintf(`{"resourceType":"OperationOutcome","issue":[{"severity":"warning","code":%q}]}`, code)
		c.checkRefusal(c.newImport("north", latex, warning), "the export is partial")
	}
	c.checkRefusal(
		c.newImport("north", `{"meta":{"tag":[{"code":"SUBSETTED"}]},`+formatAllergy("a", 0, "")[1:]),
		"SUBSETTED",
	)
	c.checkRefusal(
		c.newImport("north", `{"resourceType":"Medication","id":"m","meta":{"security":[{"code":"SUBSETTED"}]}}`),
		"SUBSETTED",
	)
	incremental := c.newImport("north", formatAllergy("c", 0, "peanut")).markComplete().limitRemovals()
	c.checkRefusal(incremental, "lacks 2 of the source's 2 AllergyIntolerance entries")
	c.checkRefusal(incremental.omitExportTime(), "--max-removals 2")
	emptied := c.newImport("north").limitRemovals()
	emptied.input.EmptyTypes = []string{"AllergyIntolerance"}
	c.checkRefusal(emptied, "--max-removals 2")
	incremental.MaxRemovals = new(int64(1))
	c.checkRefusal(incremental, "removes 2 entries, and the limit is 1")
	c.checkConflicts(
		c.newImport("north", latex, `{"resourceType":"OperationOutcome","issue":[{"severity":"information"}]}`),
	)
	c.CheckLists("latex", "penicillin")
}

func TestDefaultLimitCoversOmissionsDeletionsAndMoves(t *testing.T) {
	c := newMemoryCluster(t)
	lines := formatAllergies("latex")
	c.checkConflicts(c.newImport("north", lines...))
	c.checkRefusal(c.newImport("north", lines[21:]...).markComplete().limitRemovals(), "lacks 21 of the source's 200")
	c.checkConflicts(c.newManifestImport(time.Now(), "", lines[20:]...))
	var moves []string
	for id := 20; id < 120; id++ {
		moves = append(moves, formatAllergy(fmt.Sprint(id), 0, "latex"))
	}
	next := c.newImport("north", moves...).limitRemovals()
	withDeletion := next
	c.addDeletions(&withDeletion, "199")
	c.checkRefusal(withDeletion, "removes 101 entries, and the limit is 100")
	c.checkConflicts(next)
}

func TestDryRunListsEveryChangeAndWritesNothing(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 0, "soy")))
	next := c.newImport(
		"north",
		formatAllergy("a", 0, "rubber"),
		formatRequest("r", 1, "m"),
		formatMedication("m", "warfarin"),
	)
	next = next.markComplete().limitRemovals()
	var changes []string
	next.IsDryRun, next.OnEntryChange = true, func(change merge.EntryChange) error {
		changes = append(changes, fmt.Sprint(change.Action, " ", change.Resource))
		return nil
	}
	c.Memory.InterceptWrite = func(key string, _ func() error) error { return fmt.Errorf("the dry run wrote %s", key) }
	_, conflicts, err := c.runImport(t.Context(), next)
	slices.Sort(changes)
	expected := []string{
		"add Medication/m",
		"add MedicationRequest/r",
		"remove AllergyIntolerance/b",
		"update AllergyIntolerance/a",
	}
	if !errors.Is(err, ErrTooManyRemovals) || len(conflicts) > 0 || !slices.Equal(changes, expected) {
		t.Errorf(
			"changes = %q, conflicts %v, error %v; expected %q and ErrTooManyRemovals",
			changes,
			conflicts,
			err,
			expected,
		)
	}
}

func TestInvalidDateAndResearchSubjectAreRefused(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkRefusal(c.newImport("north", `{"meta":{"lastUpdated":1700000000},`+formatAllergy("a", 0, "")[1:]), "meta.lastUpdated")
	c.checkRefusal(c.newImport("north", `{"resourceType":"ResearchSubject","individual":{"reference":"urn:uuid:1"}}`), "Patient/<id>")
	c.checkRefusal(c.newImport("north", `{"resourceType":"ResearchSubject"}`), "Patient/<id>")
}

func TestResourceBesideItsUndatedDeletionIsRefused(t *testing.T) {
	c := newMemoryCluster(t)
	next := c.newImport("north", formatAllergy("a", 0, "reused"))
	c.addDeletions(&next, "a")
	c.checkRefusal(next, "its id may be reused")
}

func TestFileThatLostALineRemovesNoEntry(t *testing.T) {
	c := newMemoryCluster(t)
	var lines []string
	for index := range 10 {
		lines = append(lines, formatAllergy(fmt.Sprint(index), 1, "dust"))
	}
	c.checkConflicts(c.newImport("north", append(lines, formatAllergy("last", 0, "latex"))...))
	c.checkRefusal(c.newImport("north", lines...).markComplete().limitRemovals(), "lost lines")
	c.CheckLists("latex")
}

func TestCompleteExportWithoutOneOfTheSourcesTypesIsRefused(t *testing.T) {
	c := newMemoryCluster(t)
	const patient = `{"resourceType":"Patient","id":"0"}`
	c.checkConflicts(c.newImport("north", patient, formatAllergy("a", 0, "latex")).markComplete())
	next := c.newImport("north", patient).markComplete().refuseGaps()
	c.checkRefusal(next, "--empty-type AllergyIntolerance")
	next.input.RequestedTypes = []string{"Patient"}
	c.checkConflicts(next)
	c.CheckLists("latex")
	next.input.RequestedTypes = []string{"Patient", "AllergyIntolerance"}
	c.checkConflicts(next)
	c.CheckLists("")
}
