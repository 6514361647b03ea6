package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// s4client-14
func TestTakingAllConflictsStoresAnUnorderedResourceInOneChart(t *testing.T) {
	t.Parallel()
	for _, lastLines := range [][]string{{formatOrderVersion("stopped", "3", "1")}, nil} {
		c := newMemoryCluster(t)
		const request = "$export?_type=MedicationRequest"
		c.checkConflicts(c.newRequestImport(1, request, formatOrderVersion("active", "", "0")))
		c.checkConflicts(c.newRequestImport(2, request))
		c.requireImport(c.newRequestImport(3, request, formatOrderVersion("active", "2", "0")))
		c.requireImport(c.newRequestImport(4, request, lastLines...))
		c.resolveAll(merge.TakeSource)
		if codes := c.ListCodes(formatListKey(0, "MedicationRequest")); len(codes) > 0 {
			t.Errorf("the codes are %q, expected no order of chart 0", codes)
		}
		if codes := c.ListCodes(formatListKey(1, "MedicationRequest")); len(codes) != len(lastLines) {
			t.Errorf("the codes of chart 1 are %q, expected %d", codes, len(lastLines))
		}
	}
}
