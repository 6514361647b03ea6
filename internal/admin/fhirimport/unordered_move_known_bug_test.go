package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/knownbug"
)

func TestTakingAllConflictsStoresAnUnorderedResourceInOneChart(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "s4client-14", "expected no order of chart 0", func(t *testing.T) {
		c := newMemoryCluster(t)
		const request = "$export?_type=MedicationRequest"
		c.checkConflicts(c.newRequestImport(1, request, formatOrderVersion("active", "", "0")))
		c.checkConflicts(c.newRequestImport(2, request))
		c.requireImport(c.newRequestImport(3, request, formatOrderVersion("active", "2", "0")))
		c.requireImport(c.newRequestImport(4, request, formatOrderVersion("stopped", "3", "1")))
		c.resolveAll(merge.TakeSource)
		if codes := c.ListCodes(formatListKey(0, "MedicationRequest")); len(codes) > 0 {
			t.Errorf("the codes are %q, expected no order of chart 0", codes)
		}
	})
}
