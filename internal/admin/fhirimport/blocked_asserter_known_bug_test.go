package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

func TestBlockOfAnAsserterLeavesAnEditedListReadable(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "s4client-15", "IsIncomplete = true", func(t *testing.T) {
		c := newMemoryCluster(t)
		patient := formatPatient(0, "A", 1940)
		allergy := strings.Replace(formatAllergy("a", 0, "latex"), `"code"`, `"asserter":{"reference":"Patient/1"},"code"`, 1)
		c.checkConflicts(c.newImport("north", patient, formatPatient(1, "Bob", 1950), allergy))
		c.replaceText("latex", "edited")
		c.requireImport(c.newImport("north", patient, formatPatient(1, "Robert", 1950), allergy))
		c.checkMark(formatKey(0), false)
	})
}
