package fhirimport

import (
	"fmt"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

func formatAppointment(code, firstActor, secondActor string) string {
	const format = `{"resourceType":"Appointment","id":"a","code":%q,` +
		`"participant":[{"actor":{"reference":%q}},{"actor":{"reference":%q}}]}`
	return fmt.Sprintf(format, code, firstActor, secondActor)
}

// import-gaps
func TestParticipantOfAnUnknownTypeRemovesNoEntry(t *testing.T) {
	for _, otherActor := range []string{"Practitioner/9", "Patient/1"} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatAppointment("booked", "Patient/0", otherActor)))
		for range 2 {
			_, conflicts, err := c.runImport(t.Context(), c.newImport("north", formatAppointment("moved", "urn:uuid:0c31", otherActor)))
			if err != nil || len(conflicts) == 0 || conflicts[0].Reason != merge.ReasonIncompleteResource {
				t.Fatalf("conflicts = %v, error %v; expected %s", conflicts, err, merge.ReasonIncompleteResource)
			}
			c.checkCodes("Patient/0/Appointment", "booked")
		}
		c.checkConflicts(c.newImport("north", formatAppointment("moved", "Patient/0", otherActor)))
		c.checkCodes("Patient/0/Appointment", "moved")
	}
}

func TestParticipantWithOnlyAnIdentifierRemovesNoEntry(t *testing.T) {
	c := newMemoryCluster(t)
	booked := formatAppointment("booked", "Patient/0", "Practitioner/9")
	c.checkConflicts(c.newImport("north", booked))
	next := strings.Replace(booked, `"reference":"Patient/0"`, `"identifier":{"value":"0"}`, 1)
	c.checkConflicts(c.newImport("north", next), merge.ReasonIncompleteResource)
	c.checkCodes("Patient/0/Appointment", "booked")
	c.resolveAll(merge.TakeSource)
	c.checkConflicts(c.newImport("north", next))
	c.checkCodes("Patient/0/Appointment")
}

func TestParticipantOfAnUnknownTypeWithholdsNoOtherChange(t *testing.T) {
	c := newMemoryCluster(t)
	for _, code := range []string{"booked", "moved"} {
		c.checkConflicts(c.newImport("north", formatAppointment(code, "Patient/0", "urn:uuid:0c31")))
		c.checkCodes("Patient/0/Appointment", code)
	}
}

func TestSubjectMovesAResourceWhateverItsParticipants(t *testing.T) {
	const format = `{"resourceType":"Communication","id":"a","code":"note","subject":{"reference":"Patient/%d"},"sender":{"display":"Ward 7"}}`
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", fmt.Sprintf(format, 0)))
	c.checkConflicts(c.newImport("north", fmt.Sprintf(format, 1)))
	c.checkCodes("Patient/0/Communication")
	c.checkCodes("Patient/1/Communication", "note")
}

// s2chart-7
func TestParticipantOfAnUnknownTypeWithholdsOnlyTheRemoval(t *testing.T) {
	t.Parallel()
	for writeCount, isKilled := 0, true; isKilled; writeCount++ {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatAppointment("booked", "Patient/0", "urn:uuid:0c31")))
		rebooked := c.newImport("north", formatAppointment("rebooked", "Patient/1", "urn:uuid:0c31"))
		isKilled = c.killAfterWrites(rebooked, writeCount)
		c.checkConflicts(rebooked, merge.ReasonIncompleteResource)
		c.checkCodes("Patient/0/Appointment", "booked")
		c.checkMark("Patient/0/Appointment", true)
		c.checkMark("Patient/1/Appointment", false)
		c.resolveAll(merge.TakeSource)
		c.checkCodes("Patient/0/Appointment")
		c.checkCodes("Patient/1/Appointment", "rebooked")
	}
}

// s2chart-7
func TestResourceWithAParticipantOfAnUnknownTypeMovesWithItsPatient(t *testing.T) {
	c := newMemoryCluster(t)
	lines := []string{formatPatient(7, "A", 1940), formatAppointment("booked", "Patient/7", "urn:uuid:0c31")}
	c.checkConflicts(c.addPatientMap(c.newImport("north", lines...), "7,0"))
	moved := c.addPatientMap(c.newImport("north", lines...).markComplete(), "7,1")
	c.checkConflicts(moved.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(moved, merge.ReasonIdentity)...))
	c.checkCodes("Patient/0/Appointment")
	c.checkCodes("Patient/1/Appointment", "booked")
}
