package fhirimport

import (
	"testing"
)

// s4gap-2
func TestSharedResourceCoversNoPatientOutsideTheGroup(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	const request = "Group/1/$export?_type=AllergyIntolerance,Appointment"
	booked, cancelled := formatAppointment("booked", "Patient/0", "Patient/1"), formatAppointment("cancelled", "Patient/0", "Patient/1")
	soy, latex := formatAllergy("a", 1, "soy"), formatAllergy("b", 0, "latex")
	c.checkConflicts(c.newRequestImport(1, request, formatGroup(1), soy, booked))
	c.checkConflicts(c.newRequestImport(2, addSince(request, 1), cancelled, formatAllergy("c", 1, "egg")))
	c.checkConflicts(c.newRequestImport(3, addSince(request, 2), latex, booked))
	c.checkMark(formatKey(0), true)
	c.checkMark(formatKey(1), false)
	c.checkConflicts(c.newRequestImport(4, request, formatGroup(0, 1), soy, latex, booked))
	c.checkMark(formatKey(0), false)
}
