package status

import (
	"encoding/json"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/repair/agent"
)

// 0.6 cluster-7
func TestAgentMissesTheServersThatItDoesNotReportAsReached(t *testing.T) {
	report := newTestReport(t, []int{2})
	report.Servers = report.Servers[:3]
	for name, test := range map[string]struct {
		sent     agent.Report
		expected []string
	}{
		"only former servers": {agent.Report{Unreachable: []string{"former"}, Reached: []string{}}, []string{"s0", "s1"}},
		"one current server":  {agent.Report{Reached: []string{"s1"}}, []string{"s0"}},
		"of a former release": {agent.Report{Unreachable: []string{"s1", "s2", "former"}}, []string{"s1"}},
	} {
		encoded, err := json.Marshal(test.sent)
		var received agent.Report
		if err != nil || json.Unmarshal(encoded, &received) != nil {
			t.Fatalf("%s: cannot encode and decode the report: %v", name, err)
		}
		if actual := listMissedServers(received, report.Servers); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the agent misses %v, expected %v", name, actual, test.expected)
		}
	}
}
