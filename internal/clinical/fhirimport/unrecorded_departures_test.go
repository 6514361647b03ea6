package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// s1erase-4: clients read every archived value of a list that the chart's departures do not name.
func TestHistoryWithholdsAPatientWhomAnEarlierReleaseMoved(t *testing.T) {
	f := newMisfiledFixture(t)
	f.movePatient()
	departuresKey := records.FormatDeparturesKey("2")
	delete(f.Memory.Records, departuresKey) // Release 0.6.0 wrote none.
	f.checkConflicts(f.addPatientMap(f.newImport("north", misfiledLines...).markComplete(), "7,0"))

	store := &bulk.StateStore{Cluster: f.Connection}
	departures, _, err := bulk.ReadState[erasurelist.Departures](t.Context(), store, departuresKey)
	requireNoError(t, err)
	if _, isWithheld := departures.Lists[formatKey(2)]; !isWithheld {
		t.Errorf("no departure withholds the history of %s after an import by this release", formatKey(2))
	}
}

// s1erase-4: an undo leaves no trace of the former chart in the binding.
func TestErasureFindsTheChartThatAnEarlierReleasesUndoHasVacated(t *testing.T) {
	f := newMisfiledFixture(t)
	_, err := f.undoRun("north-1")
	requireNoError(t, err)
	delete(f.Memory.Records, records.FormatDeparturesKey("2")) // Release 0.6.0 wrote none.
	f.checkConflicts(f.addPatientMap(f.newImport("north", misfiledLines...), "7,0"))
	f.erasePatient()
	checkFormerList(t, f.eraser.LogPath)
}

func TestImportRecordsNoDepartureTwice(t *testing.T) {
	f := newMisfiledFixture(t)
	f.movePatient()
	recorded := f.Memory.Records[records.FormatDeparturesKey("2")].Version
	f.checkConflicts(f.addPatientMap(f.newImport("north", misfiledLines...).markComplete(), "7,0"))
	if current := f.Memory.Records[records.FormatDeparturesKey("2")].Version; current != recorded {
		t.Errorf("the departures have the version %v, expected %v", current, recorded)
	}
}

func TestUndoOfOnlyAPatientResourceIsNoDeparture(t *testing.T) {
	c := newNamedCluster(t, "first")
	for _, line := range []string{misfiledLines[1], misfiledLines[0]} {
		c.checkConflicts(c.addPatientMap(c.newImport("north", line), "7,2"))
	}
	_, err := c.undoRun("north-2")
	requireNoError(t, err)
	c.checkConflicts(c.addPatientMap(c.newImport("north", formatAllergy("b", 7, "egg")), "7,2"))
	if c.Memory.Records[records.FormatDeparturesKey("2")].Exists() {
		t.Error("the chart has a departure, although its patient is still bound to it")
	}
}

// s1erase-4: without a Patient, no row of the ledger tells that patient's leaving from a resource's.
func TestHistoryWithholdsAPatientWithoutAPatientResource(t *testing.T) {
	knownbug.ExpectFailure(t, "s1erase-4", "no departure withholds the history", func(t *testing.T) {
		c := newNamedCluster(t, "first")
		c.checkConflicts(c.addPatientMap(c.newImport("north", misfiledLines[1]), "7,2"))
		_, err := c.undoRun("north-1")
		requireNoError(t, err)
		delete(c.Memory.Records, records.FormatDeparturesKey("2")) // Release 0.6.0 wrote none.
		c.checkConflicts(c.addPatientMap(c.newImport("north", misfiledLines[1]), "7,0"))
		if !c.Memory.Records[records.FormatDeparturesKey("2")].Exists() {
			t.Errorf("no departure withholds the history of %s", formatKey(2))
		}
	})
}
