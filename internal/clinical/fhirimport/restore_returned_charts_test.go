package fhirimport

import (
	"errors"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// s2chart-9: TestRestoreReturnsTheListsOfAChartWhoseReassignmentWasUndone has the same steps without south.
func TestRestoreReturnsAReturnedChartWithAFormerPatient(t *testing.T) {
	c := newNamedChartOfA(t)
	c.checkConflicts(c.newImport("south", formatPatient(0, "A", 1940)).sharePatientIDs())
	_, err := c.undoRun("south-1")
	requireNoError(t, err)
	store := &bulk.StateStore{Cluster: c.Connection}
	shard, _, err := bulk.ReadState[chartShard](t.Context(), store, formatChartShardKey(plan.GetShard("0")))
	requireNoError(t, err)
	members := shard.Charts["0"].Members
	if !slices.ContainsFunc(members, func(member identity.Member) bool { return member.IsFormer }) {
		t.Fatalf("the members are %+v, expected a former one", members)
	}
	c.addClientAllergy(0, "peanut")
	saved := c.beginBackup().Finish()
	requireNoError(t, c.reassignUnderLock())
	for _, runID := range []string{"north-3", "north-2"} {
		_, err := c.Undo(t.Context(), runID, "", ImportOptions{ReviewedChartIDs: []string{"0"}})
		requireNoError(t, err)
	}
	c.checkCodes(patientKey, "A")
	c.loseRecords(formatKey(0))
	_, err = c.Restore(t.Context(), saved, backup.RestoreOptions{})
	t.Logf("the restore returns %v", err)
	c.checkIncompleteMark(formatKey(0), false)
	c.CheckLists("latex peanut")
}

// checkRestoredOwner restores a backup in which a client has added the Patient of the owner of chart 2, without a source.
// The misfiled patient is erased after the backup. If keepsImportedEntry is false, the client has removed that entry.
func checkRestoredOwner(t *testing.T, keepsImportedEntry bool, owner string) {
	f := newMisfiledFixture(t)
	key := formatListKey(2, patientType)
	imported := slices.Clone(f.Memory.Records[key].Value)
	bundle := fhir.NewBundle()
	if keepsImportedEntry {
		bundle = fhir.ParseBundle(imported)
	}
	bundle.Entries = append(bundle.Entries, fhir.NewEntry("urn:uuid:owner", []byte(owner)))
	f.Memory.EditValue(key, false, func([]byte) []byte { return bundle.Encode() })
	saved := f.beginBackup().Finish()
	f.Memory.EditValue(key, false, func([]byte) []byte { return imported })
	f.movePatient()
	f.erasePatient()
	target, restorer := f.newRestorer(t)
	if _, err := restorer.Restore(t.Context(), saved, backup.RestoreOptions{}); !errors.Is(err, backup.ErrMarkedLists) {
		t.Fatalf("error = %v, expected ErrMarkedLists", err)
	}
	target.checkErased()
	target.checkIncompleteMark(key, true)
	target.checkCodes(key, "owner")
}

// s2chart-5
func TestRestoreReturnsAPatientListWithoutTheErasedPatientsEntry(t *testing.T) {
	checkRestoredOwner(t, true, formatPatient(2, "owner", 1990))
}

// s2chart-5
func TestRestoreReturnsAPatientThatReplacedTheErasedPatientsEntry(t *testing.T) {
	checkRestoredOwner(t, false, formatPatient(2, "owner", 1990))
}

func TestKnownBugRestoreSkipsAPatientThatMayBeTheErasedOne(t *testing.T) {
	knownbug.ExpectFailure(t, "s2chart-5", `Patient/2/Patient has \[\], expected \["owner"\]`, func(t *testing.T) {
		checkRestoredOwner(t, false, `{"resourceType":"Patient","id":"2","code":"owner"}`)
	})
}

func TestKnownBugRestoreSkipsAReturnedChartWithoutAProvenPerson(t *testing.T) {
	knownbug.ExpectFailure(t, "s2chart-9", `patient 0 has "", expected "latex"`, func(t *testing.T) {
		c := newNamedCluster(t, "first")
		c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
		saved := c.beginBackup().Finish()
		c.unbindNorthPatient()
		_, err := c.Undo(t.Context(), "north-2", "", ImportOptions{ReviewedChartIDs: []string{"0"}})
		requireNoError(t, err)
		c.checkCodes(formatKey(0), "latex")
		c.loseRecords(formatKey(0))
		c.restoreUnlessOtherPerson(saved)
		c.CheckLists("latex")
	})
}
