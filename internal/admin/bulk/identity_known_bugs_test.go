package bulk

import (
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/fhir"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
	"pickett.example/maskstore/internal/knownbug"
)

func TestKnownBugErasedClientPatientAdmitsAWrongMap(t *testing.T) {
	knownbug.ExpectFailure(t, "import8-5", `patient 0 has "latex", expected ""`, func(t *testing.T) {
		c := newMemoryCluster(t)
		c.storeClientPatient()
		c.editPatients(blankFirstPatient)
		c.checkError(c.newExportOfB("0,0"), nil)
		c.checkLists("")
	})
}

func newConfirmedChart(t *testing.T) *testCluster {
	c := newChartOfA(t)
	c.checkConflicts(c.newSouthImport(formatPatient(0, "B", 1990)), merge.ReasonOtherPerson)
	c.resolveSouthConflicts(merge.ConfirmIdentity)
	return c
}

func TestKnownBugUpdateReopensAConfirmedIdentity(t *testing.T) {
	knownbug.ExpectFailure(t, "tools10-3", "Reason:other-person", func(t *testing.T) {
		c := newConfirmedChart(t)
		c.checkConflicts(c.newSouthImport(`{"active":true,` + formatPatient(0, "B", 1990)[1:]))
	})
}

func TestKnownBugPreviousImporterMakesAConfirmationPermanent(t *testing.T) {
	knownbug.ExpectFailure(t, "tools10-4", "the undo left 0 conflicts", func(t *testing.T) {
		c := newConfirmedChart(t)
		// Release 0.3.0 rewrites the shard without the fields that it does not know.
		c.updateSouthLedger(func(ledger *merge.Ledger) {
			ledger.AcceptingRuns, ledger.ConfirmingRun = nil, 0
			for name, row := range ledger.Rows {
				row.Person, row.OtherPatients = fhir.Person{}, nil
				ledger.Rows[name] = row
			}
		})
		c.checkUndo("south-2", 1)
	})
}

func (c *testCluster) updateSouthLedger(change func(*merge.Ledger)) {
	key := formatShardKey("south", plan.GetShard(patientKey))
	err := updateState(c.t.Context(), &stateStore{Cluster: c.Cluster}, key, func(shard *ledgerShard) error {
		ledger := shard.Ledgers[patientKey]
		change(&ledger)
		shard.Ledgers[patientKey] = ledger
		return nil
	})
	if err != nil {
		c.t.Fatal(err)
	}
}
