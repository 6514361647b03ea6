package fhirimport

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// erasure-model-2: the exporting host's clock is ahead of the importing host's by skew.
func checkOverwriteAfterADeletion(t *testing.T, skew time.Duration) {
	c := newNamedChartOfA(t)
	saved := c.beginBackupAt(time.Now().Add(skew)).Finish()
	patientRemovals["deletion"](c)
	c.putPatientOfB()
	c.overwriteUnlessOtherPerson(saved, formatKey(0))
	if slices.Contains(c.ListCodes(formatKey(0)), "latex") {
		t.Error("the former patient's allergy is in another person's chart, expected ErrOtherPerson")
	}
}

func TestNoClockLetsOverwriteReturnADeletedPatientsList(t *testing.T) {
	t.Parallel()
	t.Run("slow clock", func(t *testing.T) { checkOverwriteAfterADeletion(t, -time.Hour) })
	t.Run("fast clock", func(t *testing.T) {
		checkOverwriteAfterADeletion(t, time.Hour)
	})
}

// s2ops-17: clients read every archived value of a list that Departures.Lists does not name.
func TestHistoryWithholdsAClientsListFromBeforeADeparture(t *testing.T) {
	t.Parallel()
	f := newMisfiledFixture(t)
	f.movePatient()
	store := &bulk.StateStore{Cluster: f.Connection}
	departures, _, err := bulk.ReadState[erasurelist.Departures](t.Context(), store, records.FormatDeparturesKey("2"))
	requireNoError(t, err)
	if _, isWithheld := departures.Lists[formatKey(2)]; !isWithheld {
		t.Fatalf("the departures lack the source's list %s", formatKey(2))
	}
	if _, isWithheld := departures.Lists[clientListKey]; !isWithheld {
		t.Errorf("no departure withholds the history of %s", clientListKey)
	}
}

// late-list-write: the same writes are correct if the client's Patient is the source's person.
func TestLateWriteOfAListJoinsNoClientsPatient(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	next := c.newImport("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "latex"))
	next.Concurrency = 1
	var lateWrite func() error
	c.Memory.InterceptWrite = func(key string, write func() error) error {
		if key == formatKey(0) {
			lateWrite = write
		}
		if lateWrite != nil {
			return errKilled
		}
		return write()
	}
	c.checkError(next, errKilled)
	c.Memory.InterceptWrite = nil
	c.putPatientOfB()
	requireNoError(t, lateWrite())
	isAnswer := !c.Memory.Records[formatKey(0)].IsIncomplete() && len(c.ListCodes(formatKey(0))) > 0

	c.checkConflicts(next, identityReason)
	c.checkMark(formatKey(0), true)
	knownbug.ExpectFailure(t, "late-list-write", "before the repeated import", func(t *testing.T) {
		if isAnswer {
			t.Error("another person's chart had the allergy before the repeated import, expected no answer")
		}
	})
}
