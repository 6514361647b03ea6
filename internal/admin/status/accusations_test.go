package status

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/detection"
)

func TestAccusationNeedsMoreSitesThanCanLie(t *testing.T) {
	newRelay := func(site string, falseCommitCount uint64) Server {
		return Server{Site: site, accusations: []wire.Accusation{{ServerID: "accused", Counts: wire.ForgeryCounts{wire.ForgeryFalseCommit: falseCommitCount}}}}
	}
	servers := []Server{{ID: "accused", Site: "a"}, newRelay("b", 1000), newRelay("b", 1000), newRelay("c", 1000)}
	if suspects := findAccusedServers(servers, 2); len(suspects) > 0 {
		t.Errorf("two sites made %v suspects", suspects)
	}
	expected := []detection.Suspect{{ID: "accused", Site: "a", FalseCommits: 3}}
	if actual := findAccusedServers(append(servers, newRelay("d", 3)), 2); !slices.Equal(actual, expected) {
		t.Errorf("suspects are %v, expected %v", actual, expected)
	}
}
