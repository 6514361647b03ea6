package membership

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
)

var testKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))

// newServers returns one server for each ID. The first letter of an ID names its site.
func newServers(ids ...string) (servers []cluster.Server) {
	for _, id := range ids {
		servers = append(servers, cluster.Server{ID: id, Site: "site " + id[:1], Address: id + ".example:7400"})
	}
	return servers
}

func newStore(t rapid.TB, servers []cluster.Server) *cluster.Store {
	spec := cluster.Map{ClusterID: "test", Epoch: 1, BallotEpoch: 1, Faults: 1, GroupSize: 5, PartitionCount: 128, Servers: servers}
	clusterMap, err := cluster.SignMap(spec, testKey)
	if err != nil {
		t.Fatal(err)
	}
	return cluster.NewMemoryStore(clusterMap)
}

func drawServers(t *rapid.T, label string) (servers []cluster.Server) {
	sites := rapid.Permutation(strings.Split("abcdefghij", "")).Draw(t, label)
	for _, site := range sites[:rapid.IntRange(5, len(sites)).Draw(t, "siteCount")] {
		for _, number := range rapid.SliceOfNDistinct(rapid.IntRange(1, 3), 1, 3, rapid.ID).Draw(t, "numbers") {
			servers = append(servers, newServers(fmt.Sprint(site, number))...)
		}
	}
	return servers
}

func TestStepsReachAnyTargetOneMemberAtATime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		current, target := newStore(t, drawServers(t, "current")).Map(), drawServers(t, "target")
		for range 11 {
			next, err := planStep(current, target, nil, failedDepartures{})
			if err != nil {
				t.Fatal(err)
			}
			if next == nil {
				break
			}
			for partition := range uint32(next.PartitionCount) {
				if joining, _ := next.GetChange(partition); len(joining) > 1 {
					t.Fatalf("servers %v join partition %d in one epoch", joining, partition)
				}
			}
			if !slices.Equal(next.PreviousServers, current.Servers) {
				t.Fatalf("previous servers are %v, expected %v", next.PreviousServers, current.Servers)
			}
			current = next
		}
		if len(current.Servers) != len(target) || len(subtractServers(target, current.Servers)) > 0 {
			t.Fatalf("final servers are %v, expected %v", current.Servers, target)
		}
	})
}

func TestPlanReplacesSiteOfMinimalClusterInOneStep(t *testing.T) {
	target := newServers("a1", "b1", "c1", "d1", "f1")
	target[0].Address = "moved.example:7400"
	plan, err := MakePlan(newStore(t, newServers("a1", "b1", "c1", "d1", "e1")), target)
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := plan.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	const expected = `Epoch 2: change addresses
  update a1 at site a, moved.example:7400
Epoch 3: copy 128 of 640 partition replicas (20.0%); receiving servers: 1
  add    f1 at site f, f1.example:7400
  remove e1 at site e, e1.example:7400
Epoch 4: former members delete their copies
Warning: these groups have no spare member. Restart no server during the change: a group that also has a failed member may not recover.
`
	if text.String() != expected {
		t.Errorf("plan is\n%s\nexpected\n%s", text.String(), expected)
	}
}

func TestPlanRemovesRevokedSiteFirst(t *testing.T) {
	current := newStore(t, newServers("a1", "b1", "c1", "d1", "e1", "f1", "g1")).Map()
	revocations := &revocation.List{Sites: []revocation.Site{{Site: "site g", IssuedBefore: time.Unix(1, 0)}}}
	next := mustPlanStep(t, current, newServers("a1", "b1", "c1", "d1", "e1", "h1", "i1"), revocations)
	if kept := next.GetPartitionsOf("g1"); len(kept) > 0 {
		t.Errorf("after the first step, g1 keeps partitions %v, expected none", kept)
	}
}

func TestPlanRejectsInvalidTargets(t *testing.T) {
	store := newStore(t, newServers("a1", "b1", "c1", "d1", "e1"))
	withSite := func(site string) []cluster.Server {
		return append(newServers("a1", "b1", "c1", "d1"), cluster.Server{ID: "e1", Site: site, Address: "e1.example:7400"})
	}
	for expected, target := range map[string][]cluster.Server{
		"site count":     newServers("a1", "a2", "b1", "c1", "d1"),
		"needs a new ID": withSite("site f"),
		"spelling":       withSite("Site E"),
	} {
		if _, err := MakePlan(store, target); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %q", err, expected)
		}
	}
}

func TestSecondChangeConflicts(t *testing.T) {
	directory := t.TempDir()
	unlock, err := LockChanges(directory)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := LockChanges(directory); !errors.Is(err, cluster.ErrConflict) {
		t.Errorf("second lock returned %v, expected %v", err, cluster.ErrConflict)
	}
	if err := unlock(); err != nil {
		t.Fatal(err)
	}
	if unlock, err = LockChanges(directory); err != nil {
		t.Fatalf("lock after unlock: %v", err)
	}
	if err := unlock(); err != nil {
		t.Fatal(err)
	}
}

func TestPlanSaysThatClientsNeedTheMapIfAllServersAreReplaced(t *testing.T) {
	store := newStore(t, newServers("a1", "b1", "c1", "d1", "e1"))
	for expected, target := range map[bool][]cluster.Server{
		true: newServers("a2", "b2", "c2", "d2", "e2"), false: newServers("a1", "b1", "c2", "d2", "e2"),
	} {
		if plan, err := MakePlan(store, target); err != nil || plan.ClientsNeedMap != expected {
			t.Errorf("for %v, ClientsNeedMap is %t with the error %v, expected %t", target, plan.ClientsNeedMap, err, expected)
		}
	}
}

func TestPlanMovesAnAddressToAnotherSite(t *testing.T) {
	target := newServers("a1", "b1", "c1", "d1", "f1")
	target[4].Address = "e1.example:7400"
	if plan, err := MakePlan(newStore(t, newServers("a1", "b1", "c1", "d1", "e1")), target); err != nil || len(plan.Steps) != 1 {
		t.Errorf("the plan has the steps %v and the error %v, expected one step", plan.Steps, err)
	}
}
