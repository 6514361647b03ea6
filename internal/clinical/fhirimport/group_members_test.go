package fhirimport

import (
	"testing"
)

// newGroupImport returns north's export of a Group on day. Unless isComplete, it has the changes since the day before.
func (c *testCluster) newGroupImport(day int, isComplete bool, lines ...string) testImport {
	if isComplete {
		return c.newRequestImport(day, groupRequest, lines...)
	}
	return c.newRequestImport(day, addSince(groupRequest, day-1), lines...)
}

// s1client-7
func TestPatientWhoJoinsAGroupHasAGapUntilACompleteExport(t *testing.T) {
	t.Parallel()
	member, newMember, allergy := formatPatient(0, "A", 1940), formatPatient(1, "B", 1950), formatAllergy("b", 1, "penicillin")
	for _, wasMember := range []bool{false, true} {
		for writeCount, isKilled := 0, true; isKilled; writeCount++ {
			c := newMemoryCluster(t)
			if wasMember {
				c.checkConflicts(c.newGroupImport(1, true, member, newMember, allergy))
			}
			c.checkConflicts(c.newGroupImport(2, true, member))
			joining := c.newGroupImport(3, false, member, newMember)
			isKilled = c.killAfterWrites(joining, writeCount)
			if len(c.ListCodes(formatListKey(1, patientType))) > 0 {
				c.checkMark(formatKey(1), true)
			}
			c.checkConflicts(joining)
			c.checkMark(formatKey(0), false)
			c.checkMark(formatKey(1), true)
			c.checkConflicts(c.newGroupImport(4, true, member, newMember, allergy))
			c.checkMark(formatKey(1), false)
			c.CheckLists("", "penicillin")
		}
	}
}

// import-gaps: the source exports no Patient, so only its entries show who is in the Group.
func TestPatientWhoReturnsToAGroupWithoutPatientsHasAGap(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	newImport := func(day int, isComplete bool, lines ...string) testImport {
		next := c.newGroupImport(day, isComplete, lines...)
		next.input.RequestedTypes = []string{allergyType}
		return next
	}
	latex, penicillin := formatAllergy("a", 0, "latex"), formatAllergy("b", 1, "penicillin")
	egg, soy := formatAllergy("c", 0, "egg"), formatAllergy("d", 1, "soy")
	c.checkConflicts(newImport(1, true, latex, penicillin))
	c.checkConflicts(newImport(2, true, latex))
	c.checkConflicts(newImport(3, false, egg, soy))
	c.checkMark(formatKey(0), false)
	c.checkMark(formatKey(1), true)
	c.checkConflicts(newImport(4, true, latex, penicillin, egg, soy))
	c.checkMark(formatKey(1), false)
}

// s4gap-6
func TestMemberHistoryClosesNoGapOfAnEarlierPeriod(t *testing.T) {
	t.Parallel()
	const request = "Group/1/$export?_type="
	for _, sinceDay := range []int{2, 3} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(1, groupRequest, formatPatient(1, "B", 1950)))
		c.checkConflicts(c.newRequestImport(3, addSince(request+allergyType, 1), formatAllergy("a", 1, "soy")))
		c.requireImport(c.newRequestImport(4, addSince(request+patientType, 1), formatPatient(0, "A", 1940)))
		next := c.newRequestImport(5, addSince(request+allergyType, sinceDay), formatAllergy("b", 0, "latex")).stateMemberHistory()
		for range 2 {
			c.checkConflicts(next)
			c.checkMark(formatKey(0), true)
		}
	}
}

// s4gap-9 and s4gap-10
func TestDeletedPatientReturnsAfterARepeatedExportAndAReference(t *testing.T) {
	t.Parallel()
	patient, other := formatPatient(0, "A", 1940), formatPatient(1, "B", 1950)
	for _, returning := range []string{patient, formatAllergy("b", 0, "soy")} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(1, appointmentRequest, patient, other, formatAllergy("a", 0, "latex")))
		earlier := c.newRequestImport(2, appointmentRequest, patient, other)
		c.checkConflicts(earlier)
		c.checkConflicts(c.addPatientDeletion(c.newRequestImport(3, addSince(appointmentRequest, 2), other)))
		c.checkConflicts(earlier)
		c.checkConflicts(c.newRequestImport(4, addSince(appointmentRequest, 3), formatAppointment("booked", "Patient/0", "Patient/1")))
		c.checkConflicts(c.newRequestImport(5, addSince(appointmentRequest, 4), returning))
		c.checkMark(formatKey(0), true)
	}
}
