package status

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

func requireFinding(t *testing.T, report *Report, expectedError, expectedLine string) {
	t.Helper()
	var text strings.Builder
	report.writeFindings(&text)
	if err := report.Err(); err == nil || !strings.Contains(err.Error(), expectedError) || !strings.Contains(text.String(), expectedLine) {
		t.Fatalf("error is %v and text is %q, expected %q and %q", err, text.String(), expectedError, expectedLine)
	}
}

func TestSuspendedRecordFailsTheStatus(t *testing.T) {
	healthy, record := newTestReport(t, nil), wire.RecordID{7}
	suspended := *healthy.clusterMap
	suspended.Recovery.SetRecord(cluster.RecordGeneration{Record: record, Generation: 1, IsSuspended: true})
	requireFinding(t, newReport(&suspended, healthy.Servers, agent.Report{}), "1 records are suspended", record.String())
}

func TestUndecidedCountIncludesUnlistedRecords(t *testing.T) {
	report := newTestReport(t, nil)
	report.Undecided, report.Servers[3].UndecidedCount = make([]agent.UndecidedRecord, wire.MaxListEntryCount), 6000
	requireFinding(t, report, "at least 6000 records are undecided", "at least 6000 undecided records; --json lists 4096,")
}

func TestUnorderedDisksAreNamedWithTheirRemedy(t *testing.T) {
	report := newTestReport(t, nil)
	report.Servers[3].State = StateRecovering
	report.RepairAgents = []Agent{{ID: "repair-1", Reachable: true, UnorderedDisks: []string{report.Servers[3].ID}}}
	requireFinding(t, report, "not active", "whether "+report.Servers[3].ID+" run on disks that have been replaced")
	requireFinding(t, report, "not active", "accept_unordered_disks = true")
}
