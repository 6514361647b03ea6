package bulk

import (
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/fhir"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
)

// Release 0.3.0 would rewrite a shard of stateFormat without the fields that the undo of a confirmation needs.
func TestShardWithAConfirmationKeepsTheDisputeFormat(t *testing.T) {
	for source, reason := range map[string]merge.Reason{"south": merge.ReasonOtherPerson, "north": merge.ReasonPatientReplaced} {
		t.Run(string(reason), func(t *testing.T) {
			c, patient := newChartOfA(t), formatPatient(0, "B", 1990)
			c.checkPatientShardFormat("north", stateFormat)
			c.checkConflicts(c.newImport(source, patient).sharePatientIDs(), reason)
			c.checkConflicts(c.newImport(source).resolveConflicts(merge.ConfirmIdentity, c.listOpenConflicts(source)...))
			c.checkPatientShardFormat(source, disputeStateFormat)
			c.checkConflicts(c.newImport(source, patient).sharePatientIDs())
			c.checkPatientShardFormat(source, disputeStateFormat)
		})
	}
}

// Release 0.3.0 would drop Ledger.AcceptingRuns, without which an undo keeps the acceptance.
func TestShardWithAnAcceptedConflictHasTheDisputeFormat(t *testing.T) {
	c := newMemoryCluster(t)
	patient := `{"link":[{"type":"replaces","other":{"reference":"Patient/1"}}],` + formatPatient(0, "A", 1940)[1:]
	c.checkConflicts(c.newImport("north", patient), merge.ReasonPatientMerged)
	c.checkPatientShardFormat("north", stateFormat)
	c.resolveAll(merge.KeepStored)
	c.checkPatientShardFormat("north", disputeStateFormat)
	c.checkUndo("north-2", 1)
	c.checkPatientShardFormat("north", stateFormat)
}

func TestShardWithTheRecordedPersonsOfADisputeHasTheDisputeFormat(t *testing.T) {
	for name, ledger := range map[string]merge.Ledger{
		"ClientPatients": {ClientPatients: []merge.ChartPatient{{}}}, "IncomingPersons": {IncomingPersons: []fhir.Person{{}}},
	} {
		value, err := encodeState(&ledgerShard{Ledgers: map[string]merge.Ledger{patientKey: ledger}})
		requireNoError(t, err)
		if value[0] != disputeStateFormat {
			t.Errorf("a shard with %s has format %d, expected %d", name, value[0], disputeStateFormat)
		}
	}
}

func (c *testCluster) checkPatientShardFormat(source string, expected byte) {
	c.t.Helper()
	record, err := c.records.Read(c.t.Context(), formatShardKey(source, plan.GetShard(patientKey)))
	if err != nil || len(record.Value) == 0 {
		c.t.Fatalf("the shard of source %q has %d bytes, error %v", source, len(record.Value), err)
	}
	if record.Value[0] != expected {
		c.t.Fatalf("the shard of source %q has format %d, expected %d", source, record.Value[0], expected)
	}
}
