package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// checkEditBesideAsserter edits an allergy between two exports, of which the second changes the name of its asserter.
func checkEditBesideAsserter(t *testing.T, isFirstBlocked bool) {
	c := newMemoryCluster(t)
	patient, bob, robert := formatPatient(0, "A", 1940), formatPatient(1, "Bob", 1950), formatPatient(1, "Robert", 1950)
	allergy := strings.Replace(formatAllergy("a", 0, "latex"), `"code"`, `"asserter":{"reference":"Patient/1"},"code"`, 1)
	var next testImport
	if isFirstBlocked {
		c.checkConflicts(c.newImport("north", patient, bob))
		next = c.newImport("north", patient, robert, allergy)
		next = next.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(next, identityReason)...)
	} else {
		c.checkConflicts(c.newImport("north", patient, bob, allergy))
		next = c.newImport("north", patient, robert, allergy)
	}
	c.replaceText("latex", "edited")
	c.requireImport(next)
	c.checkMark(formatKey(0), false)
}

// s4client-15
func TestBlockOfAnAsserterLeavesAnEditedListReadable(t *testing.T) {
	t.Parallel()
	checkEditBesideAsserter(t, false)
}

func TestConfirmationOfAnAsserterLeavesAnEditedListReadable(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "s4client-15", "IsIncomplete = true", func(t *testing.T) { checkEditBesideAsserter(t, true) })
}
