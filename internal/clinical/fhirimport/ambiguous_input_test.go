package fhirimport

import (
	"fmt"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// s1client-12
func TestParticipantWithoutALiteralReferenceKeepsItsEntry(t *testing.T) {
	t.Parallel()
	const format = `{"resourceType":"Appointment","id":"a","code":"booked","participant":[{"actor":{%s}}]}`
	for _, actor := range []string{
		`"type":"Patient","reference":"urn:uuid:0c3151bd"`,
		`"reference":"Patient?identifier=urn:mrn|0"`,
		`"reference":"https://ehr.example/Patient/a b"`,
	} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", fmt.Sprintf(format, `"reference":"Patient/0"`)))
		c.checkConflicts(c.newImport("north", fmt.Sprintf(format, actor)), merge.ReasonIncompleteResource)
		c.checkCodes("Patient/0/Appointment", "booked")
	}
}

// s1client-13
func TestResourceOfAnEmptyTypeIsRefused(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 1, "soy")))
	next := c.newImport("north", formatAllergy("a", 0, "rubber"))
	next.input.EmptyTypes = []string{allergyType}
	c.checkRefusal(next, "omit --empty-type")
	c.CheckLists("latex", "soy")
}

// s1client-14
func TestPatientsResourceOfATypeOutsideTheChartIsRefused(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkRefusal(c.newImport("north", `{"resourceType":"ProcedureRequest","id":"a","subject":{"reference":"Patient/0"}}`), "FHIR R4")
}

// s1client-15
func TestDepthOfALineIsLimited(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	formatNestedAllergy := func(depth int) string {
		return `{"extension":` + strings.Repeat("[", depth-1) + strings.Repeat("]", depth-1) + "," + formatAllergy("a", 0, "latex")[1:]
	}
	c.checkRefusal(c.newImport("north", formatNestedAllergy(9999)), "levels")
	c.checkConflicts(c.newImport("north", formatNestedAllergy(9000)))
	c.CheckLists("latex")
}

func formatAbsoluteAllergy(baseURL, code string) string {
	return strings.Replace(formatAllergy(code, 0, code), `"Patient/0"`, `"`+baseURL+`/Patient/0"`, 1)
}

// s1client-18
func TestNewBaseURLOfASourceNeedsEvidence(t *testing.T) {
	t.Parallel()
	const ownURL, otherURL = "https://ehr.example/fhir", "https://other.example/fhir"
	c := newMemoryCluster(t)
	c.checkConflicts(c.newManifestImport(getDay(1), "", formatAllergy("a", 0, "latex")))
	const since = "_since=2026-01-01T00:00:00Z"
	c.checkRefusal(c.newManifestImport(getDay(2), since, formatAbsoluteAllergy(otherURL, "soy")), "--base-url")
	deletion := c.newImport("north")
	deletion.input.DeletedPaths = c.writeLines(
		`{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"` + otherURL + `/AllergyIntolerance/a"}}]}`)
	c.checkRefusal(deletion, "--base-url")
	c.checkConflicts(c.newManifestImport(getDay(2), since, formatAbsoluteAllergy(ownURL, "peanut")))

	moved := c.newSharedImport(formatAbsoluteAllergy(otherURL, "soy"))
	c.checkRefusal(moved, "--base-url")
	c.CheckLists("latex peanut")
	moved.input.BaseURL = otherURL
	c.checkConflicts(moved)
	c.CheckLists("latex peanut soy")
}
