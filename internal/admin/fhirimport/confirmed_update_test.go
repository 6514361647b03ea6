package fhirimport

import (
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// newConfirmedChart returns a cluster in which south-2 has confirmed that south's B is north's A.
func newConfirmedChart(t *testing.T) *testCluster {
	c := newChartOfA(t)
	c.checkConflicts(c.newSouthImport(formatPatient(0, "B", 1990)), otherPerson)
	c.resolveSouthConflicts(merge.ConfirmIdentity)
	return c
}

func addActiveMember(patient string) string { return `{"active":true,` + patient[1:] }

func TestConfirmationOutlastsAnUpdateOfTheSamePersons(t *testing.T) {
	for name, updatePatient := range map[string]func(*testCluster){
		"source": func(c *testCluster) { c.checkConflicts(c.newSouthImport(addActiveMember(formatPatient(0, "B", 1990)))) },
		"meta": func(c *testCluster) {
			c.checkConflicts(c.newSouthImport(addLastUpdated(formatPatient(0, "B", 1990), 2)))
		},
		"client": func(c *testCluster) { c.editPatient(`"name"`, `"gender":"male","name"`) },
		"other source": func(c *testCluster) {
			c.checkError(c.newImport("north", addActiveMember(formatPatient(0, "A", 1940))), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newConfirmedChart(t)
			updatePatient(c)
			c.checkConflicts(c.newSouthImport(addLastUpdated(formatPatient(0, "B", 1990), 3), formatAllergy("b", 0, "latex")))
			c.CheckLists("latex penicillin")
			c.checkUndo("south-2", 1)
			c.checkConflicts(c.newSouthImport(formatAllergy("c", 0, "soy")), withheld, otherPerson)
		})
	}
}

func TestConfirmationEndsWhenEitherPersonChanges(t *testing.T) {
	for name, changePerson := range map[string]func(*testCluster){
		"source changes the name": func(c *testCluster) { c.checkError(c.newSouthImport(formatPatient(0, "C", 1990)), nil) },
		"source replaces the person": func(c *testCluster) {
			c.checkConflicts(c.newSouthImport(formatPatient(0, "C", 1950)), patientReplaced)
			c.resolveSouthConflicts(merge.TakeSource)
		},
		"other source changes the name": func(c *testCluster) { c.checkError(c.newImport("north", formatPatient(0, "C", 1940)), nil) },
		"client renames the source's":   func(c *testCluster) { c.editPatient(`"text":"B"`, `"text":"C"`) },
		"client renames the other":      func(c *testCluster) { c.editPatient(`"text":"A"`, `"text":"C"`) },
		"third source adds a person": func(c *testCluster) {
			c.checkError(c.newImport("west", formatPatient(0, "C", 1950)).sharePatientIDs(), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newConfirmedChart(t)
			changePerson(c)
			if len(c.listOpenConflicts("south")) == 0 { // only a visit of the list finds the others' changes
				c.checkConflicts(c.newSouthImport(formatPatient(0, "B", 1990)), otherPerson)
			}
			c.checkConflicts(c.newSouthImport(formatAllergy("b", 0, "latex")), withheld, otherPerson)
		})
	}
}

func TestKilledUpdateKeepsAConfirmationOnlyForTheSamePerson(t *testing.T) {
	for name, expected := range map[string]string{"B": "latex penicillin", "C": "penicillin"} {
		for writeCount, isKilled := 0, true; isKilled; writeCount++ {
			t.Run(fmt.Sprint(name, "/", writeCount), func(t *testing.T) {
				isKilled = false
				c := newConfirmedChart(t)
				next := c.newSouthImport(addActiveMember(formatPatient(0, name, 1990)), formatAllergy("b", 0, "latex"))
				next.Concurrency = 1
				isKilled = c.killAfterWrites(next, writeCount)
				c.checkError(next, nil)
				c.CheckLists(expected)
			})
		}
	}
}
