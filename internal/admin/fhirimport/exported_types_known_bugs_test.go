package fhirimport

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/knownbug"
)

const exportedTypeSymptom = "expected an exported type: false"

// updatePeriods applies change to each period of each run of the source north.
func (c *testCluster) updatePeriods(change func(*period)) {
	store := &bulk.StateStore{Cluster: c.Connection}
	requireNoError(c.t, bulk.UpdateState(c.t.Context(), store, formatSourceKey("north"), func(state *sourceState) error {
		for _, imported := range state.Runs {
			for _, periods := range imported.Coverage {
				for index := range periods {
					change(&periods[index])
				}
			}
		}
		return nil
	}))
}

// s2chart-4: this release imports the Patients, and release 0.6.0 has imported the allergies.
func TestKnownBugManifestOfAnEarlierReleaseCoversEveryPatient(t *testing.T) {
	for name, test := range map[string]struct {
		allergyOperation string
		patientDay       int
	}{
		"other Group":  {"Group/1/$export", 1},
		"older export": {"$export", 3},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newRequestImport(2, test.allergyOperation+"?_type=AllergyIntolerance", formatAllergy("a", 1, "soy")))
			patient := addLastUpdated(formatPatient(0, "A", 1940), test.patientDay)
			c.checkConflicts(c.newRequestImport(4, "$export?_type=Patient", patient))
			c.checkExported(false)
			knownbug.ExpectFailure(t, "s2chart-4", exportedTypeSymptom, func(*testing.T) {
				c.updatePeriods(func(stored *period) {
					if stored.Until == getDay(2).UnixMicro() {
						stored.ScopeHash, stored.ImportedAt = 0, 0 // Release 0.6.0 stores neither.
					}
				})
				c.checkExported(false)
			})
		})
	}
}

// s2chart-4: the Patient has no meta.lastUpdated.
func TestKnownBugOlderExportCoversAPatientThatWasImportedBeforeIt(t *testing.T) {
	knownbug.ExpectFailure(t, "s2chart-4", exportedTypeSymptom, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(4, "$export?_type=Patient", formatPatient(0, "A", 1940)))
		c.checkConflicts(c.newRequestImport(2, "$export?_type=AllergyIntolerance", formatAllergy("a", 1, "soy")))
		c.checkExported(false)
	})
}

// s2chart-4: the Patient has no meta.lastUpdated, and the host that imports the allergies has a clock that is a day ahead.
func TestKnownBugOlderExportCoversALaterPatientAfterClockSkew(t *testing.T) {
	knownbug.ExpectFailure(t, "s2chart-4", exportedTypeSymptom, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(2, "$export?_type=AllergyIntolerance", formatAllergy("a", 1, "soy")))
		c.updatePeriods(func(stored *period) { stored.ImportedAt += (24 * time.Hour).Microseconds() })
		c.checkConflicts(c.newRequestImport(4, "$export?_type=Patient", formatPatient(0, "A", 1940)))
		c.checkExported(false)
	})
}
