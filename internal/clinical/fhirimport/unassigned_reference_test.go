package fhirimport

import (
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// formatReferrer returns a resource with a contained Patient p and Practitioner d. format has one %s for its reference.
func formatReferrer(resourceType, code, format, reference string) string {
	const contained = `[{"resourceType":"Patient","id":"p"},{"resourceType":"Practitioner","id":"d"}]`
	return fmt.Sprintf(`{"resourceType":%q,"id":"a","code":%q,"contained":%s,`+format+`}`, resourceType, code, contained, reference)
}

// contained-patient
func TestReferenceThatNamesNoChartRemovesNoEntry(t *testing.T) {
	t.Parallel()
	const participant = `"participant":[{"actor":%s}]`
	for _, test := range []struct {
		resourceType, format, reference string
		isKept                          bool
	}{
		{allergyType, `"patient":%s`, `{"reference":"#p"}`, true},
		{allergyType, `"patient":%s`, `{"reference":"#d"}`, true},
		{"ResearchSubject", `"individual":%s`, `{"reference":"#p"}`, true},
		{"Observation", `"subject":%s`, `{"reference":"#p"}`, true},
		{"Observation", `"subject":%s`, `{"type":"patient","display":"A"}`, true},
		{"Observation", `"subject":%s`, `{"reference":"Location/1"}`, false},
		{"Appointment", participant, `{"reference":"#p"}`, true},
		{"Appointment", participant, `{"reference":"0"}`, true},
		{"Appointment", participant, `{"reference":"patient/0"}`, true},
		{"Appointment", participant, `{"reference":"https://other.example/Patient/0"}`, true},
		{"Appointment", participant, `{"reference":"#d"}`, false},
		{"Appointment", participant, `{"reference":"Practitioner?identifier=9"}`, false},
		{"Appointment", participant, `{"type":"Practitioner","display":"B"}`, false},
	} {
		t.Run(test.resourceType+test.reference, func(t *testing.T) {
			c := newMemoryCluster(t)
			key := formatListKey(0, test.resourceType)
			newImport := func(code, reference string) testImport {
				next := c.newImport("north", formatReferrer(test.resourceType, code, test.format, reference))
				next.input.BaseURL = "https://north.example"
				return next
			}
			c.checkConflicts(newImport("first", `{"reference":"Patient/0"}`))
			if !test.isKept {
				c.checkConflicts(newImport("second", test.reference))
				c.checkCodes(key)
				return
			}
			for range 2 {
				c.checkConflicts(newImport("second", test.reference), merge.ReasonIncompleteResource)
				c.checkCodes(key, "first")
				c.checkMark(key, true)
			}
			c.checkConflicts(newImport("third", `{"reference":"Patient/0"}`))
			c.checkCodes(key, "third")
			c.checkMark(key, false)
		})
	}
}

// contained-patient
func TestOperatorRemovesAnAllergyWithAContainedPatient(t *testing.T) {
	t.Parallel()
	for writeCount, isKilled := 0, true; isKilled; writeCount++ {
		c := newMemoryCluster(t)
		contained := formatReferrer(allergyType, "latex", `"patient":%s`, `{"reference":"#p"}`)
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
		next := c.newImport("north", contained).markComplete()
		isKilled = c.killAfterWrites(next, writeCount)
		c.CheckLists("latex")
		c.checkConflicts(next, merge.ReasonIncompleteResource)
		c.resolveAll(merge.TakeSource)
		c.checkConflicts(c.newImport("north", contained))
		c.CheckLists("")
	}
}
