package ownership

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func newRosters(agentCount int) (rosters []Roster) {
	var ids []wire.AgentID
	for id := range wire.AgentID(agentCount) {
		ids = append(ids, id)
	}
	for _, id := range ids {
		rosters = append(rosters, NewRoster(id, [][]wire.AgentID{ids}, 1))
	}
	return rosters
}

func TestEachRankHasOneAgent(t *testing.T) {
	rosters := newRosters(7)
	for partition := range uint32(500) {
		for rankLimit := 1; rankLimit <= 8; rankLimit++ {
			count := 0
			for _, roster := range rosters {
				if roster.IsAmongFirst(rankLimit, partition) {
					count++
				}
			}
			if count != min(rankLimit, len(rosters)) {
				t.Fatalf("%d agents are among the first %d of partition %d", count, rankLimit, partition)
			}
		}
	}
}

func TestAgentKeepsItsPartitionsWhenAnotherLeaves(t *testing.T) {
	before, after := newRosters(5)[0], newRosters(4)[0]
	for partition := range uint32(500) {
		if before.IsOwner(partition) && !after.IsOwner(partition) {
			t.Fatalf("the agent has lost partition %d", partition)
		}
	}
}

func TestSharesOfManyAgentsStayBounded(t *testing.T) {
	var partitions []uint32
	for partition := range uint32(341) {
		partitions = append(partitions, partition)
	}
	total := 0.0
	for _, roster := range newRosters(240) {
		total += roster.ComputeShare(partitions)
	}
	if total < 1 || total > 2 {
		t.Errorf("the shares add up to %g, expected 1 to 2", total)
	}
}

func TestTakeoverWaitsAsLongAsTheLongestPass(t *testing.T) {
	for _, test := range []struct {
		pass, wait time.Duration
		expected   int
	}{
		{0, time.Second, 1},
		{0, 4 * time.Second, 4},
		{30 * time.Second, 29 * time.Second, 1},
		{30 * time.Second, 30 * time.Second, 2},
		{time.Hour, time.Minute, 2},
		{0, 1000 * time.Hour, 1 << maxStepCount},
	} {
		var takeover Takeover
		takeover.RecordPass(test.pass)
		takeover.RecordWait(test.wait)
		if limit := takeover.GetRankLimit(); limit != test.expected {
			t.Errorf("%+v: the rank limit is %d", test, limit)
		}
	}
}
