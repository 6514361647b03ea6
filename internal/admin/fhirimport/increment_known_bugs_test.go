package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

func TestUnsupportedTypeDoesNotRefuseATypeWithinItsName(t *testing.T) {
	c := newMemoryCluster(t)
	const immunization = `{"resourceType":"Immunization","id":"i","patient":{"reference":"Patient/0"}}`
	c.checkConflicts(c.newRequestImport(1, "$export", immunization, formatUnsupportedWarning("ImmunizationRecommendation is not supported")))
}

func TestIncrementWithOnlyAMedicationComparesTheClientsPatient(t *testing.T) {
	knownbug.ExpectFailure(t, "s3late-3", "the import has succeeded", func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatPatient(0, "A", 1940), formatRequest("r", 0, "m"), formatMedication("m", "warfarin-1")))
		c.putPatientOfB()
		c.checkReported(c.newImport("north", formatMedication("m", "warfarin-5")))
	})
}
