package status

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/detection"
)

// newTestReport describes 12 sites of two servers each, at b=2. Servers 2i and 2i+1 are at site i.
func newTestReport(t *testing.T, unreachableIndexes []int, suspectIDs ...string) *Report {
	t.Helper()
	spec := cluster.Map{ClusterID: "test", Epoch: 1, Faults: 2, GroupSize: 9, PartitionCount: 1024, RecordIDCheck: make([]byte, 32)}
	var servers []Server
	for index := range 24 {
		server := cluster.Server{ID: fmt.Sprint("s", index), Site: fmt.Sprint("Site ", index/2), Address: fmt.Sprint("127.0.0.1:", 1+index)}
		spec.Servers, servers = append(spec.Servers, server), append(servers, Server{ID: server.ID, Site: server.Site, State: StateActive})
	}
	for _, index := range unreachableIndexes {
		servers[index].State = StateUnreachable
	}
	var findings agent.Report
	for _, id := range suspectIDs {
		findings.Suspects = append(findings.Suspects, detection.Suspect{ID: id})
	}
	clusterMap, err := cluster.SignMap(spec, pki.GenerateKey())
	if err != nil {
		t.Fatal(err)
	}
	report := newReport(clusterMap, servers, findings)
	report.RepairAgents = []Agent{{ID: "repair-1", Site: "Site 11", Reachable: true}}
	return report
}

func TestTolerance(t *testing.T) {
	for _, test := range []struct {
		name               string
		unreachableIndexes []int
		suspectIDs         []string
		expectedCount      int
	}{
		{"all active", nil, nil, 2},
		{"a whole site is one failure", []int{0, 1}, nil, 1},
		{"a suspect is a failure", []int{0}, []string{"s2"}, 0},
		{"an unreachable suspect counts once", []int{0}, []string{"s0"}, 1},
		{"three sites", []int{0, 2, 4}, nil, -1},
	} {
		actual := newTestReport(t, test.unreachableIndexes, test.suspectIDs...).Tolerance
		if actual.ToleratedFailureCount != test.expectedCount || (actual.BelowQuorumCount > 0) != (test.expectedCount < 0) {
			t.Errorf("%s: tolerance is %+v, expected %d failures", test.name, actual, test.expectedCount)
		}
	}
}

func TestTextCallsToleranceAWorstCaseOnlyDuringRecovery(t *testing.T) {
	for state, isExpected := range map[string]bool{StateRecovering: true, StateUnreachable: false} {
		report := newTestReport(t, nil)
		report.Servers[0].State = state
		var text strings.Builder
		if err := report.WriteText(&text); err != nil || strings.Contains(text.String(), "worst case") != isExpected {
			t.Errorf("with one %s server, WriteText returned %v and wrote:\n%s", state, err, &text)
		}
	}
}

func TestCheckStop(t *testing.T) {
	for _, test := range []struct {
		serverIDs, sites []string
		isSafe           bool
	}{
		{[]string{"s1"}, nil, true},
		{nil, []string{"site 0", "SITE-1"}, true},
		{[]string{"s4"}, nil, false},
		{nil, []string{"Site 2"}, false},
	} {
		report := newTestReport(t, []int{0, 2})
		if err := report.CheckStop(test.serverIDs, test.sites); err != nil {
			t.Fatal(err)
		}
		if report.StopCheck.Safe != test.isSafe || (report.Err() == nil) != test.isSafe {
			t.Errorf("stopping %v and %v: %+v, error %v; expected safe=%t", test.serverIDs, test.sites, report.StopCheck, report.Err(), test.isSafe)
		}
	}
	if err := newTestReport(t, nil).CheckStop(nil, []string{"Site 12"}); err == nil || !strings.Contains(err.Error(), "Site 12") {
		t.Errorf("an unknown site gives the error %v, expected one that names it", err)
	}
}

func TestStopNeedsAnAgentThatKeepsRunningAndReachesTheServers(t *testing.T) {
	for name, agents := range map[string][]Agent{
		"none configured":     nil,
		"down":                {{}},
		"at the stopped site": {{Site: "site-3", Reachable: true}, {Site: "Site 4"}},
		"cut off":             {{Reachable: true, MissedServers: []string{"s7"}}},
	} {
		report := newTestReport(t, nil)
		report.RepairAgents = agents
		if err := report.CheckStop(nil, []string{"Site 3"}); err != nil {
			t.Fatal(err)
		}
		if err := report.Err(); report.StopCheck.Safe || err == nil || !strings.Contains(err.Error(), "no repair agent") {
			t.Errorf("%s: the check is %+v with the error %v, expected an unsafe stop", name, report.StopCheck, err)
		}
	}
}

func TestErrorWithEveryServerActive(t *testing.T) {
	if err := newTestReport(t, nil, "s0").Err(); err != nil {
		t.Errorf("error with one suspect is %v, expected nil", err)
	}
	undecided, withoutAgent := newTestReport(t, nil), newTestReport(t, nil)
	undecided.Undecided, withoutAgent.RepairAgents = []agent.UndecidedRecord{{Record: "00"}}, nil
	for expectedText, report := range map[string]*Report{
		"maskstore settle": undecided, "no repair agent": withoutAgent, "lack a write quorum": newTestReport(t, nil, "s0", "s2", "s4"),
	} {
		if err := report.Err(); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected it to contain %q", err, expectedText)
		}
	}
}

func TestClassifyServer(t *testing.T) {
	current := wire.MapID{Epoch: 2}
	for _, test := range []struct {
		mapID         wire.MapID
		status        wire.ServerStatus
		expectedState string
	}{
		{current, wire.ServerStatus{ActiveCount: 5}, StateActive},
		{current, wire.ServerStatus{ActiveCount: 5, IncompleteCount: 1}, StateRecovering},
		{current, wire.ServerStatus{RecoveringCount: 1 << 31, IncompleteCount: 1 << 31}, StateRecovering},
		{current, wire.ServerStatus{ActiveCount: 5, UndecidedCount: 1}, StateRecovering},
		{current, wire.ServerStatus{ActiveCount: 5, DiskFull: true}, StateRecovering},
		{current, wire.ServerStatus{StorageFailed: true}, StateRecovering},
		{wire.MapID{Epoch: 1}, wire.ServerStatus{ActiveCount: 5}, StateRecovering},
	} {
		var server Server
		server.setStatus(&wire.Reply{Map: test.mapID, Control: &wire.ControlReply{Server: test.status}}, current)
		if state := server.State; state != test.expectedState {
			t.Errorf("%+v under map %v is %s, expected %s", test.status, test.mapID, state, test.expectedState)
		}
	}
}

func TestExpiringCertificates(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	soon, late := now.AddDate(0, 0, 29), now.AddDate(0, 0, 31)
	servers := []Server{{ID: "soon", CertificateExpiry: soon}, {ID: "late", CertificateExpiry: late}, {ID: "never connected"}}
	actual := findExpiringCertificates(pki.Identity{ID: "caller", NotAfter: soon}, servers, now)
	if expected := []Certificate{{"caller", soon}, {"soon", soon}}; !slices.Equal(actual, expected) {
		t.Errorf("expiring certificates are %v, expected %v", actual, expected)
	}
}

func TestFindingsOfAllAgentsAreMerged(t *testing.T) {
	merged := mergeFindings([]agent.Report{{Suspects: []detection.Suspect{{ID: "a"}}}, {}, {Suspects: []detection.Suspect{{ID: "a"}, {ID: "b"}}}})
	if expected := []detection.Suspect{{ID: "a"}, {ID: "b"}}; !slices.Equal(merged.Suspects, expected) {
		t.Errorf("suspects are %v, expected %v", merged.Suspects, expected)
	}
}

func TestSuspectsAreUnknownWithoutAnAgent(t *testing.T) {
	report := newTestReport(t, nil)
	report.RepairAgents = []Agent{{ID: "repair-1", Detail: "connection refused"}}
	var text strings.Builder
	if err := report.WriteText(&text); err != nil || !strings.Contains(text.String(), "Suspects: unknown") {
		t.Errorf("the text is %q (%v), expected unknown suspects", &text, err)
	}
}

// writeReport returns the text and the error for a cluster in which ten servers report status.
func writeReport(t *testing.T, status wire.ServerStatus, unreachableIndexes ...int) string {
	t.Helper()
	report := newTestReport(t, unreachableIndexes)
	for index := range 10 {
		report.Servers[index].setStatus(&wire.Reply{Control: &wire.ControlReply{Server: status}}, wire.MapID{})
	}
	var text strings.Builder
	if err := report.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint(&text, report.Err())
}

func TestRecoverIsSuggestedOnlyWhereItCanHelp(t *testing.T) {
	for name, text := range map[string]string{
		"full disks":          writeReport(t, wire.ServerStatus{DiskFull: true}),
		"failed disks":        writeReport(t, wire.ServerStatus{StorageFailed: true}),
		"undecided records":   writeReport(t, wire.ServerStatus{UndecidedCount: 1}),
		"interrupted upgrade": writeReport(t, wire.ServerStatus{RecoveringCount: 1}, 20, 21),
	} {
		if strings.Contains(text, "maskstore recover") {
			t.Errorf("%s: the text suggests recover:\n%s", name, text)
		}
	}
	if text := writeReport(t, wire.ServerStatus{IncompleteCount: 1}); !strings.Contains(text, "maskstore recover") {
		t.Errorf("the text does not suggest recover for lost disks:\n%s", text)
	}
	if text := writeReport(t, wire.ServerStatus{DiskFull: true}); !strings.Contains(text, "free or add space") {
		t.Errorf("the error does not name the full disks:\n%s", text)
	}
}

func TestReleaseIsShownAsText(t *testing.T) {
	for release, expected := range map[string]string{"0.3.1": "0.3.1", "1\n\x1b[2J": `1\n\x1b[2J`} {
		if text := writeReport(t, wire.ServerStatus{Release: release}); strings.Count(text, " "+expected+" ") != 10 {
			t.Errorf("release %q is not shown as %s:\n%s", release, expected, text)
		}
	}
}

func TestOneAgentMustReachAServerAndItsSources(t *testing.T) {
	report := newTestReport(t, nil)
	report.RepairAgents = []Agent{{Reachable: true}, {Reachable: true}}
	for index, server := range report.Servers {
		agent := &report.RepairAgents[index/12]
		agent.MissedServers = append(agent.MissedServers, server.ID)
	}
	if err := report.Err(); err == nil || !strings.Contains(err.Error(), "no repair agent reaches") {
		t.Errorf("error is %v, expected one about the agents", err)
	}
	if err := report.CheckStop([]string{"s0"}, nil); err != nil || report.StopCheck.Safe {
		t.Errorf("the check is %+v with the error %v, expected an unsafe stop", report.StopCheck, err)
	}
	report.RepairAgents = []Agent{{Reachable: true, MissedServers: []string{"s2", "s4", "s6"}}}
	if err := report.CheckStop([]string{"s0"}, nil); err != nil || !report.StopCheck.Safe {
		t.Errorf("with x+1 members in reach, the check is %+v with the error %v, expected a safe stop", report.StopCheck, err)
	}
}

func TestBacklogAddsUpTheAgentsShares(t *testing.T) {
	report := newTestReport(t, nil)
	report.Report = mergeFindings([]agent.Report{
		{Backlog: map[string]int{"s0": 700, "s1": 3}},
		{Backlog: map[string]int{"s0": 500}},
	})
	var text strings.Builder
	err := report.WriteText(&text)
	hasSum := strings.Contains(text.String(), "s0 at Site 0 lacks about 1200 records")
	if err != nil || !hasSum || strings.Count(text.String(), "Repair backlog") != 1 {
		t.Errorf("WriteText returned %v and wrote:\n%s", err, &text)
	}
}
