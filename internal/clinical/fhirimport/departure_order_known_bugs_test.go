package fhirimport

import (
	"encoding/json"
	"os"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/erasurelist"
)

func (f misfiledFixture) readFormerChartsDepartures() map[string]erasurelist.Departure {
	store := &bulk.StateStore{Cluster: f.Connection}
	departures, _, err := bulk.ReadState[erasurelist.Departures](f.t.Context(), store, records.FormatDeparturesKey("2"))
	requireNoError(f.t, err)
	return departures.Lists
}

// s3erase-1: clients read the imported values of a list whose departure has SparesImports.
func TestErasureOfOneFormerPatientLeavesAnothersDepartureToBeRecorded(t *testing.T) {
	f := misfiledFixture{erasureFixture: erasureFixture{testCluster: newNamedCluster(t, "first")}}
	f.eraser = f.newEraser(t.TempDir() + "/erasures.json")
	otherLines := []string{formatPatient(8, "secret-name", 1940), formatAllergy("b", 8, "egg")}
	f.checkConflicts(f.addPatientMap(f.newImport("south", otherLines...), "8,2"))
	_, err := f.undoRun("south-1")
	requireNoError(t, err)
	delete(f.Memory.Records, records.FormatDeparturesKey("2")) // Release 0.6.0 wrote none.

	f.checkConflicts(f.addPatientMap(f.newImport("north", misfiledLines[0]), "7,2"))
	_, err = f.undoRun("north-1")
	requireNoError(t, err)
	f.checkConflicts(f.addPatientMap(f.newImport("north", misfiledLines[0]), "7,0"))
	f.erasePatient()

	f.checkConflicts(f.addPatientMap(f.newImport("south", otherLines...), "8,1"))
	if departure, isRecorded := f.readFormerChartsDepartures()[formatKey(2)]; !isRecorded || departure.SparesImports {
		t.Errorf("no departure withholds the imported values of %s after its source's import", formatKey(2))
	}
}

// s3erase-4: clients read every archived value of a list that no departure names, and that no erasure has destroyed.
func TestErasureCoversAClientsListInTheChartOfAnUnrecordedDeparture(t *testing.T) {
	f := newMisfiledFixture(t)
	f.movePatient()
	delete(f.Memory.Records, records.FormatDeparturesKey("2")) // Release 0.6.0 wrote none.
	f.erasePatient()
	f.checkConflicts(f.addPatientMap(f.newImport("north", misfiledLines...).markComplete(), "7,0"))

	encoded, err := os.ReadFile(f.eraser.LogPath)
	requireNoError(t, err)
	var log struct{ FormerLists map[string]any }
	requireNoError(t, json.Unmarshal(encoded, &log))
	_, isDestroyed := log.FormerLists[clientListKey]
	if _, isWithheld := f.readFormerChartsDepartures()[clientListKey]; !isWithheld && !isDestroyed {
		t.Errorf("the earlier values of %s are neither withheld nor destroyed", clientListKey)
	}
}
