package fhirimport

import (
	"fmt"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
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
