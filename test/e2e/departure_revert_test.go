package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore"

	"pickett.example/maskstore/internal/clinical/erasure"
)

const misfiledListKey = "Patient/3/Condition"

// importMisfiledCondition imports a condition of south's patient 7 into the chart 3, which has a namesake from north.
func (c editedCluster) importMisfiledCondition(conditionID string) {
	c.importCondition(conditionID, "3")
}

func (c editedCluster) importCondition(conditionID, chartID string) {
	writeFile := func(name, text string) string {
		path := filepath.Join(c.t.TempDir(), name)
		requireNoError(c.t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	allergy := `{"resourceType":"AllergyIntolerance","id":"a","patient":{"reference":"Patient/3"},"code":{"text":"latex"}}`
	namesake := `{"resourceType":"Patient","id":"3","name":[{"family":"Birch","given":["Bob"]}],"birthDate":"1971-04-12"}`
	c.cli.run(nil, "import", "--source", "north", "--complete", writeFile("north.ndjson", namesake+"\n"+allergy))
	condition := `{"resourceType":"Condition","id":"` + conditionID + `","subject":{"reference":"Patient/7"},"code":{"text":"secret"}}`
	patient := `{"resourceType":"Patient","id":"7","name":[{"family":"Birch","given":["Bob"]}],"birthDate":"1971-04-12"}`
	imported := c.cli.run(nil, "import", "--source", "south", "--allow-gap", "--request", wholeServerChanges, "--exported-at", formatNow(),
		"--patient-map", writeFile("map.csv", "source_id,patient_id\n7,"+chartID+"\n"), writeFile("south.ndjson", patient+"\n"+condition))
	requireSubstrings(c.t, imported.stdout, "run south-")
}

func (c editedCluster) requireWithheldVersion(version maskstore.Version) {
	if record, err := c.client.GetVersion(c.t.Context(), misfiledListKey, version); !errors.Is(err, maskstore.ErrVersionNotKept) {
		c.t.Errorf("a client has read %q, error %v; expected ErrVersionNotKept", record.Value, err)
	}
}

// s1erase-2
func TestRevertReturnsNoEntryOfAPatientWhoHasLeftTheChart(t *testing.T) {
	c, f := startArchivedCluster(t)
	bundleDirectory := filepath.Join(t.TempDir(), "stolen")
	c.cli.requireExit(0, "bundle", "client", "--id", "stolen", "--site", f.cluster.Servers[0].Site, "--dir", bundleDirectory)
	c.importMisfiledCondition("first")
	f.readWholeHistory(misfiledListKey)
	since := time.Now().Format(time.RFC3339Nano)
	commandLine{t, filepath.Join(bundleDirectory, "client.toml")}.requireExit(0, "delete", misfiledListKey)
	f.readWholeHistory(misfiledListKey)
	c.cli.requireExit(0, "cert", "revoke", "stolen")
	c.cli.run(nil, "import", "undo", "south-1")
	c.cli.putCorrection("Patient/3/Patient",
		`{"resourceType":"Bundle","type":"collection","entry":[{"resource":{"resourceType":"Patient","id":"3"}}]}`)
	requireSubstrings(t, c.cli.requireExit(6, "revert", "--client", "stolen", "--since", since).stdout, "a patient has left the chart")
	c.cli.requireExit(3, "get", misfiledListKey)
}

// s1erase-3
func TestDepartureAfterARecoveryWithholdsTheLostVersions(t *testing.T) {
	c, f := startArchivedCluster(t)
	c.importMisfiledCondition("first")
	copies := c.copyDisks()
	for _, conditionID := range []string{"second", "third", "fourth"} {
		c.importMisfiledCondition(conditionID)
	}
	lost := f.readWholeHistory(misfiledListKey).Entries[0].Version
	c.recoverFromCopies(copies, "--accept-data-loss")
	requireSubstrings(t, c.cli.run(nil, "import", "unbind", "--source", "south", "7").stdout, "2 removed")
	c.requireWithheldVersion(lost)
}

// unbindEditedCondition returns the version in which the unbinding has kept the misfiled condition. A later one has no entry.
func (c editedCluster) unbindEditedCondition(f historyFixture) maskstore.Version {
	kept := c.keepEditedCondition(f)
	c.cli.putValue(misfiledListKey, `{"resourceType":"Bundle","type":"collection"}`)
	return kept
}

// keepEditedCondition returns the current version, in which the unbinding has kept the misfiled condition.
func (c editedCluster) keepEditedCondition(f historyFixture) maskstore.Version {
	c.importMisfiledCondition("first")
	list, err := c.client.Get(c.t.Context(), misfiledListKey)
	requireNoError(c.t, err)
	edited := strings.Replace(string(list.Value), "secret", "secret, edited", 1)
	c.cli.requireExitWithInput(0, strings.NewReader(edited), "put", "--if-version", list.Version.String(), misfiledListKey)
	c.cli.run(nil, "import", "unbind", "--source", "south", "7")
	return f.readWholeHistory(misfiledListKey).Entries[0].Version
}

// s1erase-6
func TestHistoryWithholdsAnEditedEntryOfAPatientWhoHasLeftTheChart(t *testing.T) {
	c, f := startArchivedCluster(t)
	c.requireWithheldVersion(c.unbindEditedCondition(f))
}

// s1erase-6
func TestErasureDestroysAnEditedEntryInTheFormerChart(t *testing.T) {
	c, f := startArchivedCluster(t)
	kept := c.keepEditedCondition(f)
	c.importCondition("first", "9")
	requireSubstrings(t, c.cli.requireExit(1, "erase", "--patient", "9", "--yes").stderr, misfiledListKey)
	c.cli.requireExit(3, "get", "Patient/9/Condition")
	c.cli.putValue(misfiledListKey, `{"resourceType":"Bundle","type":"collection"}`)
	c.cli.requireExit(0, "erase", "--patient", "9", "--yes")
	if value := c.cli.run(nil, "get", "--allow-incomplete", "--version", kept.String(), misfiledListKey).stdout; value != "" {
		t.Errorf("the administrator has read %q, expected no value", value)
	}
}

// s1erase-6: a client has removed the entry before the erasure, so only the history has it.
func TestErasureDestroysAnEditedEntryThatHasLeftTheFormerChart(t *testing.T) {
	c, f := startArchivedCluster(t)
	kept := c.unbindEditedCondition(f)
	c.importCondition("first", "9")
	c.cli.requireExit(0, "erase", "--patient", "9", "--yes")
	if value := c.cli.run(nil, "get", "--allow-incomplete", "--version", kept.String(), misfiledListKey).stdout; value != "" {
		t.Errorf("the administrator has read %q, expected no value", value)
	}
}

// s1erase-7
func TestErasureKeepsTheNewHistoryOfAnotherPendingKey(t *testing.T) {
	c, f := startArchivedCluster(t)
	c.cli.putValue("first", "erased")
	c.cli.putValue("second", "erased")
	c.cli.eraseWithoutSignature(erasure.Request{Keys: []string{"first"}})
	// A repetition that has not reached every archive leaves its keys pending.
	logPath := filepath.Join(c.Directory, "admin", "erasures.json")
	log, err := os.ReadFile(logPath)
	requireNoError(t, errors.Join(err, os.WriteFile(logPath, append([]byte(`{"pendingKeys":["first"],`), log[1:]...), 0o600)))
	for _, value := range []string{"new", "newer"} {
		f.putArchivedValue("first", value)
	}
	c.cli.requireExit(0, "erase", "--key", "second", "--yes")
	if count := f.countEarlierValues("first"); count != 1 {
		t.Errorf("the other key has %d earlier values, expected 1", count)
	}
}

// s2ops-17
func TestRevertReturnsNoClientsEntryFromBeforeADeparture(t *testing.T) {
	const key = "Patient/3/Observation"
	c, f := startArchivedCluster(t)
	bundleDirectory := filepath.Join(t.TempDir(), "stolen")
	c.cli.requireExit(0, "bundle", "client", "--id", "stolen", "--site", f.cluster.Servers[0].Site, "--dir", bundleDirectory)
	c.importMisfiledCondition("first")
	f.putArchivedValue(key, `{"resourceType":"Bundle","type":"collection","entry":[{"resource":{"resourceType":"Observation","id":"o"}}]}`)
	since := time.Now().Format(time.RFC3339Nano)
	commandLine{t, filepath.Join(bundleDirectory, "client.toml")}.requireExit(0, "delete", key)
	f.readWholeHistory(key)
	c.cli.requireExit(0, "cert", "revoke", "stolen")
	c.cli.requireExit(0, "import", "undo", "south-1")
	requireSubstrings(t, c.cli.requireExit(6, "revert", "--client", "stolen", "--since", since).stdout, "a patient has left the chart")
	c.cli.requireExit(3, "get", key)
}
