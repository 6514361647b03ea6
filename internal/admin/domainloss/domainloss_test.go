package domainloss

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/cluster"
)

// Ten servers are in every group, so each loss affects all partitions or none.
func TestLossesCountThePresentFailures(t *testing.T) {
	spec := cluster.Map{ClusterID: "test", Epoch: 1, BallotEpoch: 1, Faults: 2, GroupSize: 10, PartitionCount: 8}
	for index, region := range "NNNNNSSSEE" {
		id := fmt.Sprint("s", index)
		spec.Servers = append(spec.Servers, cluster.Server{ID: id, Site: id, Address: id + ":1", Domains: cluster.Domains{Region: string(region)}})
	}
	spec.Servers[0].Owner, spec.Servers[5].Owner = "Acme", "Acme"
	clusterMap, err := cluster.SignMap(spec, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := ComputeReport(clusterMap, nil).WriteText(&text); err != nil {
		t.Fatal(err)
	}
	const expectedText = `
LOSS OF     SERVERS  MOST IN A GROUP  UNWRITABLE  UNREADABLE  FORGEABLE
region E    2        2                none        none        none
region N    5        5                100.0%      none        100.0%
region S    3        3                100.0%      none        100.0%
owner Acme  2        2                none        none        none
Without region N, no majority of the sites confirms the map, so every client stops within a day.
The percentages are shares of all records. The fullest server, s0, holds 1.00 times the mean.

`
	if text.String() != expectedText {
		t.Errorf("report is %s, expected %s", &text, expectedText)
	}

	isHealthy := append(slices.Repeat([]bool{true}, 9), false)
	expected := []Loss{
		{"region", "E", 2, 2, 0, 0, 0, false},
		{"region", "N", 5, 5, 8, 8, 8, true},
		{"region", "S", 3, 3, 8, 0, 8, false},
		{"owner", "Acme", 2, 2, 8, 0, 0, false},
	}
	if actual := ComputeReport(clusterMap, isHealthy).Losses; !slices.Equal(actual, expected) {
		t.Errorf("losses with one failed server are %v, expected %v", actual, expected)
	}
}
