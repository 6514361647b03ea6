package fhirimport

import (
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// s3chart-1
func TestOmissionKeepsWhatADeletionHasProven(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergyVersion("active", `"versionId":"3"`)))
	deletion := c.newImport("north")
	c.addDeletions(&deletion, "a")
	c.checkConflicts(deletion)
	for _, code := range []string{"soy", "egg"} {
		c.checkConflicts(c.newImport("north", formatAllergy("b", 1, code)).markComplete())
	}
	c.checkConflicts(c.newImport("north", formatAllergyVersion("active", `"versionId":"3"`)), unordered)
	c.checkConflicts(c.newImport("north", formatAllergyVersion("returned", `"versionId":"4"`)))
	c.CheckLists("returned", "egg")
}

// s3chart-7
func TestOlderVersionEndsNoConflictOfARedactedOne(t *testing.T) {
	c := newMemoryCluster(t)
	active := formatAllergyVersion("active", `"versionId":"3"`)
	c.checkConflicts(c.newImport("north", active))
	redacted := formatAllergyVersion("stopped", `"versionId":"4","security":[{"code":"REDACTED"}]`)
	c.checkConflicts(c.newImport("north", redacted), merge.ReasonIncompleteResource)
	_, conflicts, err := c.runImport(t.Context(), c.newImport("north", active, formatAllergy("b", 1, "soy")))
	if requireNoError(t, err); len(conflicts) == 0 {
		t.Error("version 3 has ended the conflict of version 4")
	}
	c.checkMark(formatKey(0), true)
	c.checkConflicts(c.newImport("north", formatAllergyVersion("stopped", `"versionId":"4"`)))
	c.CheckLists("stopped", "soy")
}

// s3chart-6
func TestFirstIdentifierOfATextNameIsCompared(t *testing.T) {
	const identifier = `,"identifier":[{"system":"urn:ssn","value":%q}]`
	const textName = `"name":[{"text":"Ada Byron"}]`
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatTwin(0, `"name":[{"family":"Byron","given":["Ada"]}]`+fmt.Sprintf(identifier, "1"))))
	c.checkConflicts(c.addPatientMap(c.newImport("south", formatTwin(7, textName)), "7,0"))
	c.checkConflicts(c.addPatientMap(c.newImport("south", formatTwin(7, textName+fmt.Sprintf(identifier, "2"))), "7,0"), merge.ReasonIdentity)
}
