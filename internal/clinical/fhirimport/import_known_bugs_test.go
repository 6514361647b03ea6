package fhirimport

import (
	"encoding/base64"
	"math/rand/v2"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/testutil/knownbug"
)

// measureUndoLog returns the stored bytes of north's undo log.
func (c *testCluster) measureUndoLog() (logBytes int) {
	for key, record := range c.Memory.Records {
		if strings.Contains(key, "/north/undo/") {
			logBytes += len(record.Value)
		}
	}
	return logBytes
}

func TestRepeatedImportAddsNothingToTheUndoLog(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	next := c.newImport("north", formatAllergy("a", 0, "rubber"), formatAllergy("b", 0, "soy")).omitExportTime()
	c.checkConflicts(next, unordered)
	expected := c.measureUndoLog()
	if c.checkConflicts(next, unordered); c.measureUndoLog() != expected {
		t.Errorf("the undo log has %d bytes, expected %d", c.measureUndoLog(), expected)
	}
}

func TestKnownBugUndoLogHasNoLimitInBytes(t *testing.T) {
	knownbug.ExpectFailure(t, "KB34", `the undo log has \d+ bytes`, func(t *testing.T) {
		c := newMemoryCluster(t)
		random, code := rand.NewChaCha8([32]byte{}), make([]byte, 75_000)
		for range maxRunCount {
			_, _ = random.Read(code) // it never fails
			c.checkConflicts(c.newImport("north", formatAllergy("a", 0, base64.StdEncoding.EncodeToString(code))))
		}
		if logBytes, listBytes := c.measureUndoLog(), len(c.Memory.Records[formatKey(0)].Value); 2*logBytes > 5*listBytes {
			t.Errorf("the undo log has %d bytes, expected at most 2.5 times the list's %d", logBytes, listBytes)
		}
	})
}

func TestKnownBugRemovedPrecisionIsNoEdit(t *testing.T) {
	knownbug.ExpectFailure(t, "KB12", `conflicts = \[\], error <nil>`, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", strings.Replace(formatAllergy("a", 0, "latex"), "1.0", "0.50", 1)))
		c.replaceText("0.50", "0.5")
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "rubber")), bothChanged)
	})
}

func TestKnownBugLateAndMisdatedExportLooksNew(t *testing.T) {
	knownbug.ExpectFailure(t, "KB14", `patient 0 has "active", expected "stopped"`, func(t *testing.T) {
		c := newMemoryCluster(t)
		older := c.newImport("north", formatAllergy("a", 0, "active"))
		c.checkConflicts(c.setDay(c.newImport("north", formatAllergy("a", 0, "stopped")), 2))
		c.checkListsUnlessReported(c.setDay(older, 3), "stopped")
	})
}

func TestKnownBugOnlyListOfTheFirstReleaseGetsARemovedEntryBack(t *testing.T) {
	knownbug.ExpectFailure(t, "KB15", `patient 0 has "latex refuted", expected "latex"`, func(t *testing.T) {
		newMemoryCluster(t).checkBlindlyEditedLegacyList()
	})
}

// checkListsUnlessReported accepts a refusal or a conflict in place of the expected list of patient 0.
func (c *testCluster) checkListsUnlessReported(next testImport, expected string) {
	if _, conflicts, err := c.runImport(c.t.Context(), next); err == nil && len(conflicts) == 0 {
		c.CheckLists(expected)
	}
}

// 0.6 listed-5: the source may as well have had only the first allergy.
func TestKnownBugLostLineOfAnUncountedFileIsNotNoticed(t *testing.T) {
	knownbug.ExpectFailure(t, "0.6 listed-5", `patient 0 has "latex", expected "latex soy"`, func(t *testing.T) {
		c := newMemoryCluster(t)
		lines := []string{formatAllergy("a", 0, "latex"), formatAllergy("b", 0, "soy")}
		c.checkListsUnlessReported(c.newImport("north", lines[:1]...).markComplete(), "latex soy")
	})
}

// 0.6 listed-2: south's patient 7 is not north's patient 0, but a correct map would look the same.
func TestKnownBugWrongMapIsUnnoticedForEqualDescriptions(t *testing.T) {
	knownbug.ExpectFailure(t, "0.6 listed-2", `patient 0 has "latex soy", expected "latex"`, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex")))
		south := c.newImport("south", formatPatient(7, "A", 1940), formatAllergy("b", 7, "soy"))
		c.checkListsUnlessReported(c.addPatientMap(south, "7,0"), "latex")
	})
}

// 0.6 listed-26: the rename precedes bindings, so its undo has no revision of the binding to return to.
func TestKnownBugUndoneRenameOfAnEarlierReleaseNeedsAConfirmation(t *testing.T) {
	knownbug.ExpectFailure(t, "0.6 listed-26", `the conflicts are \["changed-person"\]`, func(t *testing.T) {
		runner := &historyRunner{
			testCluster: newNamedCluster(t, "first"),
			setups:      readHistories(t, "testdata/bindings/setups.txt"),
			imports:     map[string]testImport{},
		}
		runner.runLines([]string{
			"use chart of A", "north 0=B confirm=dry-run", "drop-bindings", "north 0:soy", "north undo 3", "north undo 2",
			"north 0=A 0:latex",
		})
	})
}

// import-gaps: earlier releases imported resources of every type that has a subject.
func TestKnownBugListingOmitsAnEarlierListOfATypeOutsideR4(t *testing.T) {
	knownbug.ExpectFailure(t, "import-gaps", `the listing lacks`, func(t *testing.T) {
		const key = "Patient/0/ProcedureRequest"
		c := startCluster(t, 1)
		c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)))
		_, err := c.Client.Put(t.Context(), key, []byte(`{"resourceType":"Bundle","type":"collection","entry":[`+
			`{"fullUrl":"https://maskstore.invalid/north/ProcedureRequest/a",`+
			`"resource":{"resourceType":"ProcedureRequest","id":"a","subject":{"reference":"Patient/0"}}}]}`))
		requireNoError(t, err)
		if listing, err := c.Client.ListChart(t.Context(), "0"); err == nil && len(listing.Records) < 2 {
			t.Errorf("the listing lacks %s, expected that record or an error", key)
		}
	})
}

// unseen-medication: release 0.6.0 left this list and ledger if a client set the dose before north-2, or after it.
func TestKnownBugPairThatAnEarlierReleaseHasSeparatedIsNotFound(t *testing.T) {
	knownbug.ExpectFailure(t, "unseen-medication", `conflicts = \[\], error <nil>`, func(t *testing.T) {
		c := newClusterWithOrder(t, "5", "1mg")
		c.checkConflicts(c.newImport("north", formatMedication("m", "10mg")))
		c.editRequestList(0, "4")
		c.dropFirstVersionedRun()
		c.checkConflicts(c.newImport("north", formatMedication("m", "10mg"), formatDosedRequest("r", "5", "m")), bothChanged)
	})
}
