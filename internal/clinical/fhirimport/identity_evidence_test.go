package fhirimport

import (
	"fmt"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// s1fhir-10 and 0.6 listed-2: both patients have one birth date, and the map gives them one chart.
func TestSecondSourceJoinsAChartOnlyOnAgreeingEvidence(t *testing.T) {
	t.Parallel()
	const (
		fullName   = `"name":[{"family":"García López","given":["Ana"]}]`
		textName   = `"name":[{"text":"García López"}]`
		withTitle  = `"name":[{"family":"Byron","text":"Capt Byron"}]`
		twoNames   = `"name":[{"text":"García López"},{"family":"García López","given":[%q]}]`
		identifier = `,"identifier":[{"system":%q,"value":%q}]`
	)
	firstID, secondID := fmt.Sprintf(identifier, "urn:a", "1-2"), fmt.Sprintf(identifier, "urn:a", "3")
	for _, test := range []struct {
		north, south string
		isMatch      bool
	}{
		{textName, textName, false},
		{`"name":[{"text":"García López, Twin"}]`, `"name":[{"text":"García López, Twin"}]`, false},
		{withTitle, withTitle, false},
		{fmt.Sprintf(twoNames, "Ana"), fmt.Sprintf(twoNames, "Eva"), false},
		{fullName + `,"gender":"female"`, fullName + `,"gender":"male"`, false},
		{fullName + `,"multipleBirthBoolean":false`, fullName + `,"multipleBirthInteger":2`, false},
		{fullName + firstID, fullName + secondID, false},
		{fullName, `"name":[{"text":"Ana García López"}]`, true},
		{`"name":[{"text":"García López, Ana"}]`, `"name":[{"text":"Ana García López"}]`, true},
		{textName + firstID, textName + fmt.Sprintf(identifier, "urn:a", "12"), true},
		{fullName + firstID, fullName + fmt.Sprintf(identifier, "urn:b", "3"), true},
		{fullName + `,"gender":"female"`, fullName + `,"gender":"unknown"`, true},
	} {
		t.Run(test.north+" "+test.south, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("north", formatTwin(0, test.north), formatAllergy("a", 0, "latex")))
			south := c.addPatientMap(c.newImport("south", formatTwin(7, test.south), formatAllergy("b", 7, "soy")), "7,0")
			if !test.isMatch {
				conflicts := c.checkConflicts(south, merge.ReasonIdentity)
				c.CheckLists("latex")
				south = south.resolveConflicts(merge.ConfirmIdentity, conflicts...)
			}
			c.checkConflicts(south)
			c.CheckLists("latex soy")
		})
	}
}

func formatTwin(id int, members string) string {
	return fmt.Sprintf(`{"resourceType":"Patient","id":"%d","birthDate":"2026-05-06",%s}`, id, members)
}

func TestFirstPatientOfABoundSourceIsCompared(t *testing.T) {
	const format = `"name":[{"given":["Sam"],"family":"Lee"}],"gender":%q`
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatAllergy("b", 0, "soy")))
	c.checkConflicts(c.newSharedImport(formatTwin(0, fmt.Sprintf(format, "male"))))
	c.checkConflicts(c.newImport("south", formatTwin(0, fmt.Sprintf(format, "female"))), merge.ReasonIdentity)
}

func TestSourceMayCorrectTheGenderAndIdentifiersOfItsBoundPatient(t *testing.T) {
	const format = `"name":[{"text":"Ada Byron"}],"gender":%q,"identifier":[{"system":"urn:a","value":%[1]q}]`
	c := newMemoryCluster(t)
	for _, gender := range []string{"male", "female"} {
		c.checkConflicts(c.newImport("north", formatTwin(0, fmt.Sprintf(format, gender)), formatAllergy("a", 0, gender)))
		c.CheckLists(gender)
	}
}

// 0.6 listed-2
func TestMappedPatientJoinsNoChartWithoutAPerson(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	south := c.addPatientMap(c.newImport("south", formatPatient(7, "A", 1940), formatAllergy("b", 7, "soy")), "7,0")
	c.checkConflicts(south, merge.ReasonIdentity)
	c.CheckLists("latex")
	c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940)))
	c.checkConflicts(south)
	c.CheckLists("latex soy")
}

func formatNamedTwin(givenNames ...string) string {
	var names []string
	for _, given := range givenNames {
		names = append(names, fmt.Sprintf(`{"family":"Byron","given":["%s"]}`, strings.ReplaceAll(given, " ", `","`)))
	}
	return formatTwin(0, `"name":[`+strings.Join(names, ",")+"]")
}

// s2client-3
func TestIncompleteDescriptionJoinsNoTwins(t *testing.T) {
	for _, source := range []string{"south", "east"} {
		c := newMemoryCluster(t)
		north := c.newImport("north", formatNamedTwin("Maria Elena"), formatAllergy("a", 0, "latex"))
		c.checkConflicts(north)
		c.checkConflicts(c.newImport(source, formatNamedTwin("Maria")).sharePatientIDs())
		east := c.newImport("east", formatNamedTwin("Maria Luisa"), formatAllergy("b", 0, "soy")).sharePatientIDs()
		conflicts := c.checkConflicts(east, merge.ReasonIdentity)
		c.CheckLists("latex")

		c.checkConflicts(east.resolveConflicts(merge.ConfirmIdentity, conflicts...))
		c.checkConflicts(c.newImport("north", formatNamedTwin("Maria Elena", "Mary Elena")))
		c.checkConflicts(c.newImport("east", formatNamedTwin("Maria Luisa", "Marie Luisa")).sharePatientIDs())
		c.CheckLists("latex soy")
	}
}

// s2client-8
func TestUndoneNameAdmitsNoTwin(t *testing.T) {
	for _, laterNames := range [][]string{{"Ada"}, {"Ada", "Adeline"}} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatNamedTwin("Ada"), formatAllergy("a", 0, "latex")))
		c.checkConflicts(c.newImport("north", formatNamedTwin("Ada", "Bea")))
		c.checkConflicts(c.newImport("north", formatNamedTwin(laterNames...)))
		c.checkUndo("north-2", 0)
		c.checkConflicts(c.newImport("south", formatNamedTwin("Bea"), formatAllergy("b", 0, "soy")).sharePatientIDs(), merge.ReasonIdentity)
		c.checkConflicts(c.newImport("east", formatNamedTwin(laterNames[len(laterNames)-1])).sharePatientIDs())
		c.CheckLists("latex")
	}
}

func TestUndoOfTheNameThatHasAdmittedATwinIsAConflict(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatNamedTwin("Ada"), formatAllergy("a", 0, "latex")))
	c.checkConflicts(c.newImport("north", formatNamedTwin("Ada", "Bea")))
	c.checkConflicts(c.newImport("south", formatNamedTwin("Bea")).sharePatientIDs())
	c.checkUndo("north-2", 1)
}

// s2client-9
func TestPlaceholderAsTheGivenNameJoinsNoTwins(t *testing.T) {
	for _, patient := range []string{
		formatNamedTwin("N/A"), formatNamedTwin("None"), formatNamedTwin("null"), formatTwin(0, `"name":[{"text":"Byron, N/A"}]`),
	} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", patient))
		c.checkConflicts(c.newImport("south", patient).sharePatientIDs(), merge.ReasonIdentity)
	}
}

// s2client-4
func TestPatientMayGainANameBesideAPartialOne(t *testing.T) {
	const girl = `{"family":"Byron","given":["Girl"]}`
	for _, names := range [][3]string{
		{girl, `{"family":"Byron","given":["Ada"]}`, `{"family":"Byron","given":["Bea"]}`},
		{`{"family":"Byron"}`, `{"family":"Byron","given":["Ada"]}`, `{"family":"Byron","given":["Bea"]}`},
		{`{"text":"Al Smith"}`, `{"text":"Albert Smith"}`, `{"text":"Smith, Alfred"}`},
	} {
		formatNames := func(names ...string) string { return formatTwin(0, `"name":[`+strings.Join(names, ",")+"]") }
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatNames(names[0]), formatAllergy("a", 0, "latex")))
		c.checkConflicts(c.newImport("north", formatNames(names[1], names[0])))
		c.checkConflicts(c.newImport("south", formatNames(names[2], names[0])).sharePatientIDs(), merge.ReasonIdentity)
		c.checkConflicts(c.newImport("north", formatNames(names[2], names[0])), merge.ReasonIdentity)
	}
}

// s2chart-1 and s2chart-2
func TestNamesakeMustNotDifferFromAnyDescriptionOfTheChart(t *testing.T) {
	const name = `"name":[{"given":["Alex"],"family":"Lee"}]`
	const female, male = name + `,"gender":"female"`, name + `,"gender":"male"`
	for testName, describeChart := range map[string]func(*testCluster){
		"third source": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", formatTwin(0, female)))
			c.checkConflicts(c.addPatientMap(c.newImport("east", formatTwin(5, name)), "5,0"))
		},
		"correction": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", formatTwin(0, male)))
			c.checkConflicts(c.newImport("north", formatTwin(0, female)))
		},
		"details only in the record, as after release 0.6.0": func(c *testCluster) {
			c.checkConflicts(c.newImport("north", formatTwin(0, name)))
			c.Memory.EditValue(formatListKey(0, patientType), false, func(value []byte) []byte {
				return []byte(strings.Replace(string(value), name, female, 1))
			})
		},
	} {
		t.Run(testName, func(t *testing.T) {
			c := newMemoryCluster(t)
			describeChart(c)
			south := c.addPatientMap(c.newImport("south", formatTwin(7, male), formatAllergy("b", 7, "soy")), "7,0")
			c.checkConflicts(south, merge.ReasonIdentity)
			c.checkConflicts(c.addPatientMap(c.newImport("west", formatTwin(8, female), formatAllergy("c", 8, "egg")), "8,0"))
			c.CheckLists("egg")
		})
	}
}
