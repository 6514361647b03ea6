package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/knownbug"
)

// s2chart-6: TestLowerVersionIDIsAConflictIfNoEntryHasTheHigherOne has the same imports with this release's rows.
func TestKnownBugLowerVersionIDReturnsAnEntryThatAnEarlierReleaseRemoved(t *testing.T) {
	knownbug.ExpectFailure(t, "s2chart-6", `patient 0 has "a-active", expected ""`, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatOrderVersion("active", "1", "0")))
		c.checkConflicts(c.newImport("north", formatOrderVersion("stopped", "3", "0")).excludeStoppedOrders())
		c.checkRequests(0, "")
		c.updateRows("Patient/0/MedicationRequest", func(row *merge.Row) {
			row.State.VersionNumber = 0 // Release 0.6.0 stores none.
		})
		older := c.newImport("north", formatOrderVersion("active", "2", "0")).excludeStoppedOrders()
		_, conflicts, err := c.runImport(t.Context(), older)
		requireNoError(t, err)
		if len(conflicts) == 0 {
			c.checkRequests(0, "")
		}
	})
}
