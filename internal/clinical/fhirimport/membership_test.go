package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

const (
	appointmentRequest      = serverRequest + ",Appointment"
	groupAppointmentRequest = "Group/1/" + appointmentRequest
)

func (c *testCluster) addPatientDeletion(next testImport) testImport {
	next.input.DeletedPaths = c.writeLines(
		`{"resourceType":"Bundle","type":"transaction","entry":[{"request":{"method":"DELETE","url":"Patient/0"}}]}`)
	return next
}

// The source records an allergy while it omits the patient.
func TestSharedResourceHidesNoReturn(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		patient, other := formatPatient(0, "A", 1940), formatPatient(1, "B", 1950)
		appointment := formatAppointment("booked", "Patient/0", "Patient/1")
		c.requireImport(c.newRequestImport(1, appointmentRequest, patient, other, appointment))
		c.requireImport(c.newRequestImport(2, appointmentRequest, other, appointment))
		c.requireImport(c.newRequestImport(3, addSince(appointmentRequest, 2), patient))
	})
}

// The patient has an allergy from before it joins.
func TestSharedResourceHidesNoJoin(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		appointment := formatAppointment("booked", "Patient/0", "Patient/1")
		c.requireImport(c.newRequestImport(1, groupAppointmentRequest, formatPatient(1, "B", 1950), appointment))
		c.requireImport(c.newRequestImport(2, addSince(groupAppointmentRequest, 1), formatPatient(0, "A", 1940), formatAllergy("b", 0, "latex")))
	})
}

func TestSharedResourceHidesNoReturnOfADuplicate(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		importDay := func(day int, request string, lines ...string) {
			c.requireImport(c.addPatientMap(c.newRequestImport(day, request, lines...), "8,0,", "7,0,8", "1,1,"))
		}
		original, duplicate, other := formatPatient(8, "A", 1940), formatPatient(7, "A", 1940), formatPatient(1, "B", 1950)
		appointment := formatAppointment("booked", "Patient/7", "Patient/1")
		importDay(1, groupAppointmentRequest, original, other, appointment, duplicate, formatAllergy("a", 7, "penicillin"))
		importDay(2, groupAppointmentRequest, original, other, appointment)
		importDay(3, addSince(groupAppointmentRequest, 2), duplicate)
	})
}

// The patient's other allergy was edited after _until.
func TestExportWithUntilServesNoPartialList(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		request := addUntil(serverRequest, 2) + "&_since=1970-01-01T00:00:00Z"
		c.requireImport(c.newRequestImport(3, request, formatPatient(0, "A", 1940), formatAllergy("b", 0, "latex")))
	})
}

func TestRepeatedExportsCloseTheGapsOfABlockedMember(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("south", formatPatient(0, "Adah", 1940)))
	complete := c.newRequestImport(1, groupRequest, formatPatient(0, "Ada", 1940)).sharePatientIDs()
	increment := c.newRequestImport(2, addSince(groupRequest, 1), formatAllergy("b", 0, "latex")).sharePatientIDs()
	conflicts := c.checkConflicts(complete, merge.ReasonIdentity)
	c.requireImport(increment)
	c.requireImport(complete.resolveConflicts(merge.ConfirmIdentity, conflicts...))
	c.checkConflicts(increment)
	c.checkExported(true)
}

func TestMemberHistoryClosesTheGapOfAnotherTypesExport(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	const request = "Group/1/$export?_type="
	c.requireImport(c.newRequestImport(1, groupRequest, formatPatient(1, "B", 1950)))
	c.requireImport(c.newRequestImport(2, addSince(request+patientType, 1), formatPatient(0, "A", 1940)).stateMemberHistory())
	c.checkConflicts(c.newRequestImport(3, addSince(request+allergyType, 1), formatAllergy("b", 0, "latex")).stateMemberHistory())
	c.checkExported(true)
}

func TestMemberWhoJoinsInAnExportWithUntilIsCoveredByTheNextOne(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	other := formatPatient(1, "B", 1950)
	c.checkConflicts(c.newRequestImport(1, groupRequest, other))
	c.checkConflicts(c.newRequestImport(3, addUntil(addSince(groupRequest, 1), 2), formatPatient(0, "A", 1940)).stateMemberHistory())
	c.checkConflicts(c.newRequestImport(4, addSince(groupRequest, 2), other).stateMemberHistory())
	c.checkExported(true)
}

func TestDuplicateWithoutAPatientHasNoConflict(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	newImport := func(day int, resourceType, line string) testImport {
		return c.addPatientMap(c.newRequestImport(day, "$export?_type="+resourceType, line), "8,0,", "0,0,8")
	}
	for day := 1; day <= 4; day += 3 {
		c.requireImport(newImport(day, patientType, formatPatient(8, "A", 1940)))
		c.requireImport(newImport(day+1, allergyType, formatAllergy("a", 8, "latex")))
		c.checkConflicts(newImport(day+2, "MedicationRequest", formatOrder("r", "active")))
		c.checkExported(day > 1) // The first export of allergies precedes the duplicate.
	}
}

func TestRepeatedExportReturnsNoDeletedPatient(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	other := formatPatient(1, "B", 1950)
	c.requireImport(c.newRequestImport(1, serverRequest, other))
	earlier := c.newRequestImport(2, addSince(serverRequest, 1), formatPatient(0, "A", 1940))
	c.requireImport(earlier)
	c.requireImport(c.addPatientDeletion(c.newRequestImport(3, addSince(serverRequest, 2), other)))
	c.checkConflicts(earlier)
}

func TestReferenceReturnsNoDeletedPatient(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	patient, other := formatPatient(0, "A", 1940), formatPatient(1, "B", 1950)
	c.requireImport(c.newRequestImport(1, appointmentRequest, patient, other, formatAllergy("a", 0, "latex")))
	c.requireImport(c.newRequestImport(2, appointmentRequest, patient, other))
	c.requireImport(c.addPatientDeletion(c.newRequestImport(3, addSince(appointmentRequest, 2), other)))
	c.checkConflicts(c.newRequestImport(4, addSince(appointmentRequest, 3), formatAppointment("cancelled", "Patient/0", "Patient/1")))
}

func TestFilterIsNoGroupWithoutAManifest(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	const request = "$export?_type=AllergyIntolerance,MedicationRequest&_typeFilter=MedicationRequest%3Fintent%3Dorder"
	c.requireImport(c.newRequestImport(1, request, formatAllergy("a", 1, "soy")))
	next := c.newImport("north", formatAllergy("b", 0, "latex")).refuseGaps().omitRequest()
	next.Since, next.ExportedAt = getDay(1), getDay(2)
	c.checkConflicts(next)
	c.checkExported(true)
}

func TestCompleteExportCoversATypeWithoutAFile(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	const request = "Group/1/$export?_format=json"
	patient, other := formatPatient(0, "A", 1940), formatPatient(1, "B", 1950)
	c.requireImport(c.newRequestImport(1, groupRequest, other))
	c.requireImport(c.newRequestImport(2, addSince(request, 1), patient))
	c.checkConflicts(c.newRequestImport(3, request, patient, other))
	c.checkExported(true)
}
