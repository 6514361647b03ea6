package fhirimport

import (
	"testing"
)

func TestUnsupportedTypeDoesNotRefuseATypeWithinItsName(t *testing.T) {
	c := newMemoryCluster(t)
	const immunization = `{"resourceType":"Immunization","id":"i","patient":{"reference":"Patient/0"}}`
	c.checkConflicts(c.newRequestImport(1, "$export", immunization, formatUnsupportedWarning("ImmunizationRecommendation is not supported")))
}
