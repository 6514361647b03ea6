package fhirimport

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/ledger"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

func TestFirstSourceCannotRenumberItsPatients(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatPatient(1, "B", 1941)))
	c.checkError(c.newImport("north", formatPatient(0, "C", 1990), formatPatient(1, "D", 1991)), ErrPatientIDs)
	c.checkConflicts(c.newImport("north", formatPatient(0, "A-C", 1940), formatPatient(1, "B", 1942)), identityReason, identityReason)
}

func TestDeletionsFromAnotherBaseURLAreRefused(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", strings.Replace(formatAllergy("a", 0, "latex"), "Patient/", "https://a.example/Patient/", 1)))
	deletion := c.newImport("north")
	deletion.input.DeletedPaths = c.writeLines(
		`{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"https://b.example/AllergyIntolerance/a"}}]}`)
	c.checkError(deletion, ErrPatientIDs)
	c.CheckLists("latex")
}

func TestReferenceToAnotherServerIsNotFollowed(t *testing.T) {
	c := newMemoryCluster(t)
	const url = "https://formulary.example/Medication/5"
	next := c.newImport("north", strings.Replace(formatRequest("r", 0, "5"), "Medication/5", url, 1), formatMedication("5", "warfarin"))
	c.checkRefusal(next, "--base-url")
	next.input.BaseURL = "https://north.example"
	if conflicts := c.checkConflicts(next, causeMissingMedication); conflicts[0].Resource != url {
		t.Errorf("the missing Medication is %s, expected %s", conflicts[0].Resource, url)
	}
	c.checkRequests(0, "r")
	next.input.Paths = c.writeLines(strings.Replace(formatAllergy("a", 0, "latex"), "Patient/", "https://b.example/Patient/", 1))
	c.checkRefusal(next, "another server")
}

func TestCorrectedMapReportsAResourceOfSeveralPatients(t *testing.T) {
	const format = `{"resourceType":"Appointment","id":"p","participant":` +
		`[{"actor":{"reference":"Patient/%d"}},{"actor":{"reference":"Patient/7"}}]}`
	for _, first := range []int{7, 8} {
		c := newMemoryCluster(t)
		line := fmt.Sprintf(format, first)
		c.checkConflicts(c.addPatientMap(c.newImport("north", line, line), "7,0", "8,2"))
		next := c.addPatientMap(c.newImport("north", formatAllergy("a", 7, "latex")), "7,1", "8,2")
		if resource := c.checkConflicts(next, identityReason)[0].Resource; resource != "Patient/7" {
			t.Errorf("the conflict is about %s, expected Patient/7", resource)
		}
		result, err := c.Unbind(t.Context(), "north", []string{"7"}, "", ImportOptions{})
		if err != nil || result.Entries != (EntryCounts{Removed: 1}) {
			t.Errorf("unbinding changed %+v, error %v; expected the removal of one entry", result.Entries, err)
		}
		c.checkCodes("Patient/0/Appointment")
	}
}

func TestRefusedOrUndoneImportLeavesTheBaseURL(t *testing.T) {
	c := newMemoryCluster(t)
	newExport := func(host string) testImport {
		return c.newImport("north", strings.Replace(formatAllergy(host, 0, host), "Patient/", "https://"+host+"/Patient/", 1))
	}
	c.checkConflicts(newExport("a.example"))
	c.checkError(newExport("b.example").sharePatientIDs().markComplete().limitRemovals(), ErrTooManyRemovals)
	c.checkError(newExport("b.example"), ErrPatientIDs)
	moved := newExport("b.example").sharePatientIDs()
	moved.input.BaseURL = "https://b.example"
	c.checkConflicts(moved)
	c.checkUndo("north-2", 0)
	c.checkError(newExport("b.example"), ErrPatientIDs)
	c.checkConflicts(newExport("a.example"))
}

func TestUndoneFirstSourceNoLongerDefinesThePatientIDs(t *testing.T) {
	c := newMemoryCluster(t)
	south := c.newImport("south", formatAllergy("a", 0, "latex"))
	for _, runID := range []string{"south-1", "south-2"} {
		c.checkConflicts(south)
		c.checkUndo(runID, 0)
	}
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "penicillin")).sharePatientIDs())
	c.checkError(c.newImport("south", formatMedication("m", "warfarin")), ErrPatientIDs)
	c.checkError(south, ErrPatientIDs)
}

func TestMapWithoutAMergedPatientContradictsNothing(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.addPatientMap(c.newImport("north", formatAllergy("a", 7, "latex")), "8,0", "7,0,8"))
	next := c.newImport("north", formatAllergy("b", 8, "soy"))
	c.checkConflicts(c.addPatientMap(next, "8,0"))
	c.checkConflicts(c.addPatientMap(next, "8,1"), merge.ReasonOutOfDate, identityReason)
}

func TestClientsCorrectionOfAPatientIsAnOrdinaryEdit(t *testing.T) {
	c := newMemoryCluster(t)
	line := formatPatient(0, "Unidentified", 1900)
	c.checkConflicts(c.newImport("north", line))
	c.identifyPatient(line)
	c.checkConflicts(c.newImport("north", `{"gender":"female",`+line[1:], formatAllergy("a", 0, "latex")), bothChanged)
	c.resolveAll(merge.KeepStored)
	c.CheckLists("latex")
	c.checkCodes("Patient/0/Patient", "A")
}

// identifyPatient is a client's correction of the Patient line of chart 0.
func (c *testCluster) identifyPatient(line string) {
	c.Memory.EditValue("Patient/0/Patient", false, func(value []byte) []byte {
		return []byte(strings.Replace(string(value), line, formatPatient(0, "A", 1970), 1))
	})
}

func TestCorrectionOfAPatientFromAnUnorderedExportIsAnOrdinaryEdit(t *testing.T) {
	c := newMemoryCluster(t)
	line := formatPatient(0, "Unidentified", 1900)
	c.checkConflicts(c.newImport("north", formatPatient(0, "Unknown", 1900)))
	c.checkConflicts(c.newImport("north", line).omitExportTime(), unordered)
	c.resolveAll(merge.TakeSource)
	c.identifyPatient(line)
	c.checkConflicts(c.newImport("north", `{"gender":"female",`+line[1:]), bothChanged)
}

func TestOfTwoSourcesThatRaceForAChartOneIsBlocked(t *testing.T) {
	c := newMemoryCluster(t)
	c.runBeforeWrite(formatChartShardKey(plan.GetShard("0")), func(func() error) error {
		c.checkConflicts(c.newSharedImport(formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")))
		return nil
	})
	next := c.newImport("south", formatPatient(7, "B", 1990), formatAllergy("b", 7, "latex"), formatAllergy("c", 8, "soy"))
	next.Concurrency = 1
	c.checkConflicts(c.addPatientMap(next, "7,0", "8,1"), identityReason)
	c.CheckLists("penicillin", "soy")
	c.checkConflicts(c.addPatientMap(next, "7,2", "8,1"))
	c.CheckLists("penicillin", "soy", "latex")
}

func TestKilledImportHoldsNoChartThatAnotherSourceThenTakes(t *testing.T) {
	for writeCount, isKilled := 0, true; isKilled; writeCount++ {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("south", formatAllergy("z", 1, "dust")))
		first := c.newImport("south", formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex")).sharePatientIDs()
		isKilled = c.killAfterWrites(first, writeCount)
		c.checkError(c.newSharedImport(formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")), nil)
		c.checkError(first, nil)
		if codes := c.ListCodes(formatKey(0)); len(codes) != 1 {
			t.Fatalf("after a kill at write %d the chart has %q, expected one person's allergy", writeCount, codes)
		}
	}
}

// importUnlessInterrupted accepts only success, or the refusal of an export that follows an interrupted run.
func (c *testCluster) importUnlessInterrupted(next testImport) {
	c.t.Helper()
	if _, _, err := c.runImport(c.t.Context(), next); err != nil && !strings.Contains(err.Error(), "was interrupted") {
		c.t.Fatalf("error = %v, expected nil or a refusal that names the interrupted run", err)
	}
}

func TestKilledConfirmationCanBeUndoneAndAdmitsNoThirdPerson(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, firstSource := range []string{"north", "south"} {
		for _, isUndone := range []bool{false, true} {
			// The second write records the run.
			for writeCount, isKilled := 2, true; isKilled; writeCount++ {
				c := newMemoryCluster(t)
				c.checkConflicts(c.newImport(firstSource, formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")))
				c.checkConflicts(c.newImport(otherSource[firstSource], formatAllergy("z", 1, "dust")).sharePatientIDs())
				next := c.newSharedImport(formatPatient(0, "B", 1990), formatAllergy("b", 0, "latex"))
				conflicts := c.checkConflicts(c.newSharedImport(formatPatient(0, "B", 1990)), identityReason)
				confirmation := next.resolveConflicts(merge.ConfirmIdentity, conflicts...)
				isKilled = c.killAfterWrites(confirmation, writeCount)
				if isUndone {
					c.checkUndo("north-3", 1)
					c.checkCodes(patientKey, "A")
					c.checkConflicts(c.newSharedImport(formatAllergy("c", 0, "soy")), identityReason)
					c.CheckLists("penicillin")
					continue
				}
				c.importUnlessInterrupted(c.newSharedImport(formatPatient(0, "C", 1950), formatAllergy("c", 0, "soy")))
				complete := c.newSharedImport(formatPatient(0, "C", 1950), formatAllergy("c", 0, "soy")).markComplete()
				c.checkError(c.dismissUnfinishedRuns(complete), nil)
				c.checkError(confirmation, nil)
				if codes := c.ListCodes(formatKey(0)); slices.Contains(codes, "soy") {
					t.Fatalf("the chart has %q, expected no allergy of C", codes)
				}
			}
		}
	}
}

var otherSource = map[string]string{"north": "south", "south": "north"}

func TestLateExportOfAFormerPersonIsAGap(t *testing.T) {
	c := newMemoryCluster(t)
	late := c.setDay(c.newImport("north", formatAllergy("a", 7, "penicillin")), 2)
	c.checkConflicts(c.addPatientMap(c.setDay(c.newImport("north", formatPatient(7, "A", 1940)), 1), "7,0"))
	reused := c.addPatientMap(c.setDay(c.newImport("north", formatPatient(7, "B", 1990)), 3), "7,1").markComplete()
	c.checkConflicts(reused.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(reused, identityReason)...))
	c.checkConflicts(c.addPatientMap(late, "7,1"), merge.ReasonOutOfDate)
	c.CheckLists("", "")
}

func TestManySkippedExportsNeedACompleteOne(t *testing.T) {
	c := newChartOfA(t)
	var imports []testImport
	var lines []string
	for index := range 12 {
		lines = append(lines, formatAllergy(fmt.Sprint(index), 0, "latex"))
		imports = append(imports, c.newImport("south", lines[index]).sharePatientIDs())
		c.checkConflicts(imports[index], identityReason)
	}
	c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940)).sharePatientIDs(), merge.ReasonOutOfDate)
	for _, next := range imports[1:] {
		c.checkConflicts(next, merge.ReasonOutOfDate)
	}
	c.checkConflicts(c.newImport("south", lines...).sharePatientIDs().markComplete())
	c.CheckLists(strings.Repeat("latex ", len(lines)) + "penicillin")
}

func TestNothingAfterAKilledSwapMixesTwoPersons(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	lines := []string{formatPatient(7, "A", 1940), formatPatient(8, "B", 1990), formatAllergy("a", 7, "penicillin")}
	latex := formatAllergy("b", 8, "latex")
	restoreBackup := func(c *testCluster, saved *backup.Backup) {
		options := backup.RestoreOptions{Options: bulk.Options{Concurrency: 1}, Overwrite: true}
		_, err := c.Restore(t.Context(), saved, options)
		if !errors.Is(err, backup.ErrOtherPerson) && !errors.Is(err, errRestoreOverlaps) {
			requireNoError(t, err)
		}
	}
	for name, runSteps := range map[string]func(*testCluster, *backup.Backup){
		"a restore": func(c *testCluster, saved *backup.Backup) {
			restoreBackup(c, saved)
			complete := c.addPatientMap(c.newImport("north", lines[1], latex).markComplete(), "7,1", "8,0")
			c.checkError(c.dismissUnfinishedRuns(complete), nil)
		},
		"a restore and an incremental export": func(c *testCluster, saved *backup.Backup) {
			restoreBackup(c, saved)
			c.importUnlessInterrupted(c.addPatientMap(c.newImport("north", latex), "7,1", "8,0"))
		},
		"the former map and an incremental export": func(c *testCluster, _ *backup.Backup) {
			c.importUnlessInterrupted(c.addPatientMap(c.newImport("north", latex), "7,0", "8,1"))
		},
		"another source": func(c *testCluster, _ *backup.Backup) {
			c.importUnlessInterrupted(c.newImport("north"))
			c.checkError(c.addPatientMap(c.newImport("south", slices.Concat(lines, []string{latex})...), "7,1", "8,0"), nil)
		},
		"the former map": func(c *testCluster, _ *backup.Backup) {
			runner := &historyRunner{testCluster: c, imports: map[string]testImport{}, mayFinishUnbinding: true}
			runner.runAfterDryRun(runner.parseCommand("north", []string{"map=7:0,8:1", "complete", "8=B", "8:latex", "dismiss"}), c.readAllEntries())
		},
	} {
		for writeCount, isKilled := 0, true; isKilled; writeCount++ {
			c := newNamedCluster(t, "first")
			c.checkConflicts(c.addPatientMap(c.newImport("north", lines...), "7,0", "8,1"))
			saved := c.beginBackup().Finish()
			swap := c.addPatientMap(c.newImport("north", lines...).markComplete(), "7,1", "8,0")
			c.checkConflicts(swap, identityReason, identityReason)
			isKilled = c.killSwap(swap, writeCount)
			runSteps(c, saved)
			for chart := range 2 {
				codes := fmt.Sprint(c.ListCodes(formatKey(chart)), c.ListCodes(formatListKey(chart, patientType)))
				persons := strings.NewReplacer("penicillin", "A", "latex", "B").Replace(codes)
				if strings.Contains(persons, "A") && strings.Contains(persons, "B") {
					t.Fatalf("after %d writes and %s chart %d has %s, expected one person's entries", writeCount, name, chart, codes)
				}
			}
		}
	}
}

func TestKilledImportHidesNoReusedID(t *testing.T) {
	// The second write records the run. Before it, the next export is refused because one is missing.
	for writeCount, isKilled := 2, true; isKilled; writeCount++ {
		c := newChartOfA(t)
		killed := c.newImport("north", formatPatient(0, "B", 1990))
		next := c.newImport("north", formatAllergy("b", 0, "latex"))
		if isKilled = c.killAfterWrites(killed, writeCount); isKilled {
			if _, _, err := c.runImport(t.Context(), next); !strings.Contains(fmt.Sprint(err), "north-2 was interrupted") {
				t.Fatalf("error = %v after %d writes, expected a refusal that names north-2", err, writeCount)
			}
		}
		c.checkConflicts(killed, identityReason)
		c.checkConflicts(next, identityReason)
		c.CheckLists("penicillin")
	}
}

func TestUndoOfAMoveFromBeforeBindingsFillsNoOtherPersonsChart(t *testing.T) {
	c := newMemoryCluster(t)
	next := c.newImport("south", formatPatient(7, "B", 1990), formatAllergy("b", 7, "latex"))
	c.checkConflicts(c.addPatientMap(next, "7,0"))
	moved := c.addPatientMap(next, "7,1")
	c.checkConflicts(moved.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(moved, identityReason)...))
	c.dropBindings()
	for key, record := range c.Memory.Records {
		if strings.Contains(key, "/south/undo/") {
			record.Value[0] = ledger.BindingsFormat - 1
		}
	}
	other := c.newSharedImport(formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin"))
	c.checkConflicts(other.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(other, identityReason)...))
	c.checkUndoRefusal("south-2", "only other patients are bound")
	c.CheckLists("penicillin", "latex")
}

// killSwap unbinds the patients 7 and 8 and confirms swap, until writeCount writes. It reports whether that needed more.
func (c *testCluster) killSwap(swap testImport, writeCount int) bool {
	c.limitWrites(writeCount)
	defer func() { c.Memory.InterceptWrite = nil }()
	swap.Concurrency = 1
	_, err := c.Unbind(c.t.Context(), "north", []string{"7", "8"}, "", ImportOptions{Options: swap.Options})
	if err == nil {
		dryRun := swap
		dryRun.IsDryRun = true
		conflicts := c.checkConflicts(dryRun, identityReason, identityReason)
		_, _, err = c.runImport(c.t.Context(), swap.resolveConflicts(merge.ConfirmIdentity, conflicts...))
	}
	if !errors.Is(err, errKilled) {
		requireNoError(c.t, err)
	}
	return err != nil
}
