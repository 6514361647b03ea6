package membership

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
)

// newFleet spreads servers over sites, and sites over regions unless regionCount is 0.
func newFleet(serverCount, siteCount, regionCount int) (servers []cluster.Server) {
	for index := range serverCount {
		server := cluster.Server{ID: fmt.Sprint("s", index), Site: fmt.Sprint("site-", index%siteCount), Address: fmt.Sprint("host:", 1+index)}
		if regionCount > 0 {
			server.Region = fmt.Sprint("r", index%siteCount%regionCount)
		}
		servers = append(servers, server)
	}
	return servers
}

func signFleetMap(t testing.TB, servers []cluster.Server, partitionCount int) *cluster.Map {
	t.Helper()
	spec := cluster.Map{ClusterID: "test", Epoch: 1, BallotEpoch: 1, Faults: 2, GroupSize: 10, PartitionCount: partitionCount, Servers: servers}
	clusterMap, err := cluster.SignMap(spec, testKey)
	if err != nil {
		t.Fatal(err)
	}
	return clusterMap
}

// expectMinimalPlan requires at most one step for each member of a group, and no copy outside the final groups.
func expectMinimalPlan(t testing.TB, current *cluster.Map, target []cluster.Server) Plan {
	t.Helper()
	plan, err := MakePlan(cluster.NewMemoryStore(current), target)
	if err != nil {
		t.Fatal(err)
	}
	copyCount := 0
	for _, step := range plan.Steps {
		copyCount += step.MovedReplicaCount
	}
	final := signFleetMap(t, target, current.PartitionCount)
	expectedCount := countPartitions(findJoins(final.WithPreviousMembership(current.Membership())))
	if len(plan.Steps) > current.GroupSize || copyCount != expectedCount {
		t.Fatalf("%d steps make %d copies, expected at most %d steps and %d copies", len(plan.Steps), copyCount, current.GroupSize, expectedCount)
	}
	return plan
}

func TestGrowthToAThousandServersMovesEachCopyOnce(t *testing.T) {
	target := newFleet(1000, 60, 0)
	expectMinimalPlan(t, signFleetMap(t, target[:240], 1024), target)
}

func TestAnyChangeMovesEachCopyOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(38, 4))
	drawFleet := func() []cluster.Server {
		servers := newFleet(60, 20, random.IntN(8))
		start := random.IntN(50)
		return servers[start : start+10+random.IntN(51-start)]
	}
	for range 40 {
		expectMinimalPlan(t, signFleetMap(t, drawFleet(), 64), drawFleet())
	}
}

func TestNewServersReuseTheAddressesOfDepartingOnes(t *testing.T) {
	current := signFleetMap(t, newFleet(12, 12, 0), 64)
	target := slices.Clone(current.Servers)
	target[0].ID, target[1].ID = "new-0", "new-1"
	expectMinimalPlan(t, current, target)
}

func mustPlanStep(t *testing.T, current *cluster.Map, target []cluster.Server, revocations *revocation.List) *cluster.Map {
	t.Helper()
	next, err := planStep(current, target, revocations, failedDepartures{})
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestQuarantineDuringGrowthFirstMovesOnlyTheRevokedSite(t *testing.T) {
	servers := newFleet(40, 40, 5)
	growing := mustPlanStep(t, signFleetMap(t, servers[:15], 256), servers, nil)
	revocations := &revocation.List{Sites: []revocation.Site{{Site: servers[0].Site, IssuedBefore: time.Unix(1, 0)}}}
	next := mustPlanStep(t, growing, servers[1:], revocations)
	moved, expected := listPartitions(findJoins(next)), growing.GetPartitionsOf(servers[0].ID)
	if kept := next.GetPartitionsOf(servers[0].ID); len(kept) > 0 || !slices.Equal(moved, expected) {
		t.Fatalf("the revoked server keeps %v, and partitions %v move, expected %v to move", kept, moved, expected)
	}
	if len(findJoins(mustPlanStep(t, next, servers[1:], revocations))) == 0 {
		t.Error("the growth does not continue after the quarantine")
	}
}

func TestUndoFirstRemovesTheMembersThatJoinedLast(t *testing.T) {
	servers := newFleet(40, 40, 0)
	growing := mustPlanStep(t, mustPlanStep(t, signFleetMap(t, servers[:12], 256), servers, nil), servers, nil)
	undoing := mustPlanStep(t, growing, servers[:12], nil)
	for partition := range uint32(growing.PartitionCount) {
		joined, _ := growing.GetChange(partition)
		if _, leaving := undoing.GetChange(partition); len(joined) > 0 && !slices.Equal(leaving, joined) {
			t.Fatalf("%v leave partition %d, expected %v", leaving, partition, joined)
		}
	}
}

func TestPlanShowsNewRegionsAndTheCostOfLosingEach(t *testing.T) {
	var text strings.Builder
	if err := expectMinimalPlan(t, signFleetMap(t, newFleet(20, 20, 0), 256), newFleet(20, 20, 5)).WriteText(&text); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{`assign site-7 to region "r2"`, "region r4 4 2 none none none"} {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), expected) {
			t.Errorf("plan is\n%s\nexpected it to contain %q", &text, expected)
		}
	}
}

func TestPlanNeedsAFinishedUpgrade(t *testing.T) {
	spec := *newStore(t, newFleet(10, 10, 0)).Map()
	spec.BallotEpoch = 0
	current, err := cluster.SignMap(spec, testKey)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := MakePlan(cluster.NewMemoryStore(current), newFleet(10, 10, 5)); !errors.Is(err, cluster.ErrUpgradeUnfinished) {
		t.Errorf("MakePlan returned %v, expected %v", err, cluster.ErrUpgradeUnfinished)
	}
}

func BenchmarkPlanGrowth(b *testing.B) {
	for _, regionCount := range []int{0, 5} {
		b.Run(fmt.Sprint("regions=", regionCount), func(b *testing.B) {
			target := newFleet(1000, 60, regionCount)
			for b.Loop() {
				plan := expectMinimalPlan(b, signFleetMap(b, target[:240], cluster.DefaultPartitionCount), target)
				b.ReportMetric(float64(len(plan.Steps)), "steps")
			}
		})
	}
}
