package fhirimport

import (
	"testing"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/erasurelist"
	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/records"
)

// s1erase-4: clients read every archived value of a list that the chart's departures do not name.
func TestHistoryWithholdsAPatientWhomAnEarlierReleaseMoved(t *testing.T) {
	knownbug.ExpectFailure(t, "s1erase-4", "no departure withholds the history", func(t *testing.T) {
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
	})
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
