package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/bulk"
)

// 0.6 user-3, user-4
func TestHistoryOfAChartWithholdsAPatientWhoHasLeftIt(t *testing.T) {
	for name, departure := range map[string][]string{
		"undo":   {"import", "undo", "south-1"},
		"unbind": {"import", "unbind", "--source", "south", "7"},
	} {
		t.Run(name, func(t *testing.T) {
			c, f := startArchivedCluster(t)
			writeFile := func(name, text string) string {
				path := filepath.Join(t.TempDir(), name)
				requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
				return path
			}
			const ownKey, formerKey = "Patient/3/AllergyIntolerance", "Patient/3/Condition"
			formatNamesake := func(id string) string {
				return `{"resourceType":"Patient","id":"` + id + `","name":[{"family":"Birch","given":["Bob"]}],"birthDate":"1971-04-12"}` + "\n"
			}
			ownExport := formatNamesake("3") +
				`{"resourceType":"AllergyIntolerance","id":"a","patient":{"reference":"Patient/3"},"code":{"text":"latex"}}`
			c.cli.requireExit(0, "import", "--source", "north", "--complete", writeFile("north.ndjson", ownExport))
			f.readWholeHistory(ownKey)
			f.putArchivedValue(ownKey, "edited")
			importCondition := func(id, chartID, patient, expectedText string) {
				exportPath := writeFile("south.ndjson", patient+
					`{"resourceType":"Condition","id":"`+id+`","subject":{"reference":"Patient/7"},"code":{"text":"secret"}}`)
				patientMap := writeFile("map.csv", "source_id,patient_id\n7,"+chartID+"\n")
				// After an unbinding, the patient is out of date, which is the exit code 6.
				imported := c.cli.run(nil, "import", "--source", "south", "--allow-gap", "--request", wholeServerChanges, "--exported-at", formatNow(), "--patient-map", patientMap, exportPath)
				requireSubstrings(t, imported.stdout, expectedText)
			}
			importCondition("first", "3", formatNamesake("7"), "2 added")
			wrong := f.readWholeHistory(formerKey).Entries[0].Version
			c.cli.requireExit(0, departure...)

			if record, err := c.client.GetVersion(t.Context(), formerKey, wrong); !errors.Is(err, maskstore.ErrVersionNotKept) {
				t.Errorf("a client has read %q, error %v; expected ErrVersionNotKept", record.Value, err)
			}
			if entries := f.readWholeHistory(formerKey).Entries; entries[len(entries)-1].Content != maskstore.ContentWithheld {
				t.Errorf("the history is %+v, expected a withheld first value", entries)
			}
			if count := f.countEarlierValues(ownKey); count != 1 {
				t.Errorf("a list of another source has %d earlier values, expected 1", count)
			}
			requireSubstrings(t, c.cli.requireExit(0, "get", "--version", wrong.String(), formerKey).stdout, "secret")

			importCondition("second", "9", "", "1 added")
			f.putArchivedValue(formerKey, "current")
			c.cli.requireExit(0, "erase", "--patient", "9", "--yes")
			c.cli.requireExit(1, "get", "--version", wrong.String(), formerKey)
			c.cli.requireValue(formerKey, "current")
			if count := f.countEarlierValues(ownKey); count != 1 {
				t.Errorf("after the erasure, a list of another source has %d earlier values, expected 1", count)
			}
		})
	}
}

// s2ops-17
func TestHistoryAndErasureCoverAClientsListFromBeforeADeparture(t *testing.T) {
	const key = "Patient/3/Observation"
	c, f := startArchivedCluster(t)
	c.importMisfiledCondition("first")
	misfiled := f.putArchivedValue(key, "secret")
	reviewed := f.putArchivedValue(key, "reviewed")
	c.cli.requireExit(0, "import", "undo", "south-1")
	f.putArchivedValue(key, "current")
	if record, err := c.client.GetVersion(t.Context(), key, misfiled); !errors.Is(err, maskstore.ErrVersionNotKept) {
		t.Errorf("a client has read %q, error %v; expected ErrVersionNotKept", record.Value, err)
	}
	requireSubstrings(t, c.cli.requireExit(0, "get", "--version", misfiled.String(), key).stdout, "secret")

	c.importCondition("second", "9")
	c.cli.requireExit(0, "erase", "--patient", "9", "--yes")
	c.cli.requireExit(1, "get", "--version", misfiled.String(), key)
	if record, err := c.client.GetVersion(t.Context(), key, reviewed); err != nil || string(record.Value) != "reviewed" {
		t.Errorf("a client has read %q, error %v; expected the value that the departure has left", record.Value, err)
	}
	c.cli.requireValue(key, "current")
}

// s2ops-8: the Patient has no list types, as after a blind write of release 0.6.0.
func TestListChartOfAnErasedChartHasGaps(t *testing.T) {
	c, f := startArchivedCluster(t)
	f.putArchivedValue("Patient/3/Patient", "registered")
	_, err := c.client.ListChart(t.Context(), "3")
	requireNoError(t, err)
	erasures := bulk.Erasures{Patients: map[string]bulk.Erasure{"3": {StartedAt: 1, FinishedAt: 2}}}
	_, err = (&bulk.StateStore{Cluster: c.openAdminCluster()}).MergeErasures(t.Context(), erasures)
	requireNoError(t, err)
	if listing, err := c.client.ListChart(t.Context(), "3"); !errors.Is(err, maskstore.ErrIncomplete) || len(listing.Records) != 1 {
		t.Errorf("the listing is %+v, error %v; expected the Patient and ErrIncomplete", listing, err)
	}
}

// wholeServerChanges is the request of an export that covers its lists, but removes no resource that it lacks.
const wholeServerChanges = "$export?_since=1970-01-01T00:00:00Z"

func formatNow() string { return time.Now().UTC().Format(time.RFC3339Nano) }
