package fhirimport

import (
	"fmt"
	"testing"
)

const familyCoverage = `{"resourceType":"Coverage","id":"family","subscriber":{"reference":"Patient/1"},"beneficiary":{"reference":"Patient/0"}}`

// shortListCases end with chart 0, whose patient is allergic to penicillin. Only the control's exports show that.
var shortListCases = map[string]func(c *testCluster, isControl bool){
	"a relative's resource precedes a join": func(c *testCluster, isControl bool) {
		member := []string{formatPatient(1, "B", 1950), formatAllergy("b", 1, "soy"), familyCoverage}
		c.checkConflicts(c.newRequestImport(1, "Group/1/$export", member...))
		changes := []string{formatGroup(0, 1), formatPatient(0, "A", 1940), formatAllergy("c", 0, "latex")}
		if isControl {
			c.checkConflicts(c.newExactImport(2, "Group/1/$export", append(append(changes, member...), penicillinOf0)...))
		} else {
			c.checkConflicts(c.newExactImport(2, addSince("Group/1/$export?_format=json", 1), changes...))
		}
	},
	"the first export has _until": func(c *testCluster, isControl bool) {
		request, lines := addUntil(serverRequest, 2)+"&_since=1970-01-01T00:00:00Z", []string{formatAllergy("c", 0, "latex")}
		if isControl {
			request, lines = serverRequest, append(lines, penicillinOf0)
		}
		c.checkConflicts(c.newRequestImport(3, request, append(lines, formatPatient(0, "A", 1940))...))
	},
	"a member's resource names a patient outside the Group": func(c *testCluster, isControl bool) {
		lines := []string{formatPatient(1, "B", 1950), formatAppointment("booked", "Patient/0", "Patient/1")}
		if isControl {
			lines = append(lines, formatGroup(0, 1), formatPatient(0, "A", 1940), penicillinOf0)
		}
		c.checkConflicts(c.newRequestImport(1, "Group/1/$export", lines...))
		c.checkMark(formatListKey(0, "Appointment"), !isControl)
	},
	"a duplicate leaves the Group": func(c *testCluster, isControl bool) {
		lines := []string{formatPatient(8, "A", 1940), formatPatient(7, "A", 1940), formatAllergy("a", 7, "penicillin")}
		c.checkConflicts(c.addPatientMap(c.newRequestImport(1, groupRequest, lines...), "8,0,", "7,0,8"))
		if !isControl {
			lines = lines[:1]
		}
		c.checkConflicts(c.addPatientMap(c.newRequestImport(2, groupRequest, lines...), "8,0,", "7,0,8"))
		c.CheckLists("penicillin")
	},
	"the export has a filter": func(c *testCluster, isControl bool) {
		request, lines := serverRequest+"&"+foodFilter, []string{formatPatient(0, "A", 1940), formatAllergy("c", 0, "peanut")}
		if isControl {
			request, lines = serverRequest, append(lines, penicillinOf0)
		}
		c.checkConflicts(c.newRequestImport(1, request, lines...))
		if c.searchList(0, "category=food") == nil {
			c.t.Error("the search for food allergies fails, expected a complete result")
		}
	},
	"the patient leaves and returns between increments": func(c *testCluster, isControl bool) {
		patient := formatPatient(0, "A", 1940)
		c.checkConflicts(c.newRequestImport(1, groupRequest, patient, formatPatient(1, "B", 1950)))
		c.checkRefusal(c.newExactImport(2, addSince(groupRequest, 1), formatAllergy("b", 1, "soy")), "does not list its members")
		lines := []string{formatGroup(1)}
		if isControl {
			lines = []string{formatGroup(0, 1), penicillinOf0}
		}
		c.checkConflicts(c.newExactImport(2, addSince(groupRequest, 1), lines...))
		c.checkConflicts(c.newExactImport(3, addSince(groupRequest, 2), formatGroup(0, 1), patient))
	},
	"the export has the Patient only as a reference": func(c *testCluster, isControl bool) {
		lines := []string{formatPatient(1, "B", 1950), formatAllergy("b", 1, "soy"), familyCoverage, formatPatient(0, "A", 1940)}
		if isControl {
			lines = append(lines, formatGroup(0, 1), penicillinOf0)
		}
		c.checkConflicts(c.newRequestImport(1, "Group/1/$export", lines...))
	},
	"only a log names the Group": func(c *testCluster, isControl bool) {
		newImport := func(day int, request string, lines ...string) testImport {
			kickoff := fmt.Sprintf(`{"eventId":"kickoff","eventDetail":{"exportUrl":"https://ehr.example/%s"}}`, request)
			return c.setDay(c.newImport("north", append(lines, kickoff)...), day).refuseGaps().omitRequest()
		}
		member, patient := formatPatient(1, "B", 1950), formatPatient(0, "A", 1940)
		c.checkConflicts(newImport(1, groupRequest, member, formatAllergy("b", 1, "soy")).markComplete())
		if isControl {
			c.checkConflicts(newImport(2, groupRequest, member, patient, formatAllergy("b", 1, "soy"), penicillinOf0).markComplete())
			return
		}
		c.checkRefusal(newImport(2, addSince(groupRequest, 1), patient), "does not list its members")
		c.checkRefusal(newImport(2, addSince(groupRequest, 1), patient).markComplete(), "omit --complete")
		c.checkConflicts(newImport(2, addSince(groupRequest, 1), formatGroup(0, 1), patient, formatAllergy("c", 0, "latex")))
	},
	"nothing names the request": func(c *testCluster, isControl bool) {
		first := c.setDay(c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("c", 0, "latex")), 1)
		c.checkConflicts(first.markComplete().omitRequest())
		next := c.newIncrement(1, 2, penicillinOf0)
		c.checkConflicts(next.omitRequest())
		if isControl { // The repetition states a whole server.
			c.checkConflicts(next)
		}
	},
	"the patient leaves the Group of one of two sources": func(c *testCluster, isControl bool) {
		patient, other := formatPatient(0, "A", 1940), formatPatient(1, "B", 1950)
		c.checkConflicts(c.newRequestImport(1, groupRequest, patient))
		for day, lines := range [][]string{{other, patient, penicillinOf0}, {other}} {
			if next := c.newRequestImport(day+1, groupRequest, lines...).sharePatientIDs(); day == 0 || !isControl {
				next.input.Source = "south"
				c.checkConflicts(next)
			}
		}
		c.CheckLists("penicillin")
	},
	"the request names a patient whom the server ignores": func(c *testCluster, isControl bool) {
		c.checkConflicts(c.newRequestImport(1, groupRequest, formatPatient(1, "B", 1950)))
		c.checkConflicts(c.newRequestImport(2, addSince(groupRequest, 1), formatPatient(0, "A", 1940)))
		lines := []string{formatGroup(0, 1)}
		if isControl {
			lines = []string{penicillinOf0}
		}
		c.checkConflicts(c.newRequestImport(2, groupRequest+"&patient=Patient/0", lines...))
	},
}

var penicillinOf0 = formatAllergy("a", 0, "penicillin")

func TestShortListIsCompleteOnNoInterface(t *testing.T) {
	t.Parallel()
	for name, importExports := range shortListCases {
		for _, isControl := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/control=", isControl), func(t *testing.T) {
				t.Parallel()
				c := newMemoryCluster(t)
				importExports(c, isControl)
				c.checkExported(isControl)
				c.checkMark(formatKey(0), !isControl)
				c.checkText(formatKey(0), "resourceType", true)
			})
		}
	}
}

func TestSeparateRosterSelectsThePatientsOfTheNextExports(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	staying, leaving := formatPatient(0, "A", 1940), formatPatient(1, "B", 1950)
	c.checkConflicts(c.newRequestImport(1, groupPatients, staying, leaving))
	c.checkConflicts(c.newRequestImport(1, groupAllergies, formatAllergy("b", 1, "soy")))
	c.checkConflicts(c.newRequestImport(2, groupPatients, staying))
	c.checkConflicts(c.newExactImport(2, addSince(groupAllergies, 1), penicillinOf0))
	c.checkExported(true)
	c.checkMark(formatKey(1), true)
	c.CheckLists("penicillin", "soy")
	c.checkRefusal(c.newExactImport(3, addSince(groupAllergies, 2)), "does not list its members")
}

func TestNoWriteOfAClientChangesCoverage(t *testing.T) {
	t.Parallel()
	for _, isBlind := range []bool{false, true} {
		c := newMemoryCluster(t)
		c.Memory.KeepsMarks = true
		c.checkConflicts(c.newRequestImport(1, groupRequest, formatPatient(0, "A", 1940)))
		c.checkConflicts(c.newRequestImport(2, addSince(groupRequest, 1), formatPatient(1, "B", 1950)))
		for chartID, isCovered := range []bool{true, false} {
			c.Memory.EditValue(formatKey(chartID), isBlind, func([]byte) []byte { return []byte(`{"resourceType":"Bundle"}`) })
			if actual := c.isServed(chartID); actual != isCovered {
				t.Errorf("chart %d is served: %t, expected %t; isBlind = %t", chartID, actual, isCovered, isBlind)
			}
		}
	}
}
