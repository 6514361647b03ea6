package cluster

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func signFirstMap(t testing.TB, servers []Server, partitionCount int) *Map {
	return signMap(t, Map{ClusterID: "test", Epoch: 1, BallotEpoch: 1, Faults: 2, GroupSize: 10, PartitionCount: partitionCount, Servers: servers})
}

// signStep returns the next map as another host parses it.
func signStep(t testing.TB, current *Map, target []Server, leavingOrder ...[]Server) *Map {
	t.Helper()
	spec := current.NewSuccessorWith(current.Membership().StepToward(target, leavingOrder...), current.Membership())
	next, err := ParseMap(signMap(t, spec).WireForm(), testPublicKey)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func listIDs(servers []Server, group []uint16) (ids []string) {
	for _, index := range group {
		ids = append(ids, servers[index].ID)
	}
	return ids
}

func expectPreviousGroups(t *testing.T, m, expected *Map) {
	t.Helper()
	for partition := range uint32(m.PartitionCount) {
		actualIDs := listIDs(m.PreviousServers, m.GetPreviousGroup(partition))
		if expectedIDs := listIDs(expected.Servers, expected.GetGroup(partition)); !slices.Equal(actualIDs, expectedIDs) {
			t.Fatalf("epoch %d: group %d of epoch %d is %v, expected %v", m.Epoch, partition, expected.Epoch, actualIDs, expectedIDs)
		}
	}
}

// drawTransition returns the maps of a change that is redirected to other servers and domains at random.
func drawTransition(t *testing.T, random *rand.Rand) []*Map {
	drawTarget := func() []Server {
		servers := assignDomains(newServers("server", 60, 20), random.IntN(7), random.IntN(9))
		return append(servers[:10:10], slices.DeleteFunc(servers[10:], func(Server) bool { return random.IntN(2) == 0 })...)
	}
	maps, target := []*Map{signFirstMap(t, drawTarget(), 32)}, drawTarget()
	for range 8 {
		current := maps[len(maps)-1]
		var leavingOrder [][]Server
		switch random.IntN(4) {
		case 0:
			target = drawTarget()
		case 1:
			leavingOrder = [][]Server{current.Servers[len(current.Servers)-3:], current.Servers[:10]}
		}
		maps = append(maps, signStep(t, current, target, leavingOrder...))
	}
	return maps
}

func TestRedirectedTransitionReproducesEveryEarlierEpoch(t *testing.T) {
	random := rand.New(rand.NewPCG(38, 2))
	for range 15 {
		maps := drawTransition(t, random)
		for index, m := range maps[1:] {
			expectPreviousGroups(t, m, maps[index])
			if err := m.CheckChange(); err != nil {
				t.Fatal(err)
			}
			for partition := range uint32(m.PartitionCount) {
				if err := ValidateServers(listMembers(m.placement, partition), m.GroupSize); err != nil {
					t.Fatalf("group %d of epoch %d: %v", partition, m.Epoch, err)
				}
			}
		}
		last := maps[len(maps)-1]
		former := last.ListFormerMemberships()
		for index, m := range maps[:len(maps)-1] {
			expectPreviousGroups(t, former[len(former)-1-index], m)
		}
		for _, server := range last.Servers[:15] {
			expected := last.GetPartitionsOf(server.ID)
			for _, skipped := range maps[1:] {
				held := skipped.GetPartitionsOf(server.ID)
				expected = slices.DeleteFunc(expected, func(partition uint32) bool { return !slices.Contains(held, partition) })
			}
			if actual := last.GetUninterruptedPartitions(server.ID, 1); !slices.Equal(actual, expected) {
				t.Fatalf("uninterrupted partitions of %s are %v, expected %v", server.ID, actual, expected)
			}
			uncomputed := newPlacement(last.Membership(), last.thresholds, last.PartitionCount)
			if actual, expected := uncomputed.getPartitionsOf(server.ID), last.GetPartitionsOf(server.ID); !slices.Equal(actual, expected) {
				t.Fatalf("partitions of %s are %v, expected %v", server.ID, actual, expected)
			}
		}
	}
}

// Every host must compute the same groups, in every release that reads domains and transitions.
func TestPlacementWithDomainsAndTransitionsIsStable(t *testing.T) {
	digest, random := sha256.New(), rand.New(rand.NewPCG(38, 3))
	for range 20 {
		for _, m := range drawTransition(t, random) {
			for partition := range uint32(m.PartitionCount) {
				fmt.Fprint(digest, listIDs(m.Servers, m.GetGroup(partition)))
			}
		}
	}
	if actual, expected := fmt.Sprintf("%x", digest.Sum(nil)[:8]), "529122664dd8b161"; actual != expected {
		t.Errorf("digest of the groups is %s, expected %s", actual, expected)
	}
}

// With both kinds, two members may have to exchange their regions, which no single replacement can do.
func TestGrowthKeepsTheDomainLimitsInEveryEpoch(t *testing.T) {
	for counts, limits := range map[[2]int]domainLimits{{5, 0}: {2, 2}, {0, 6}: {2, 2}, {5, 12}: {DomainOwner: 2, DomainRegion: 3}} {
		target := assignDomains(newServers("server", 200, 100), counts[0], counts[1])
		m := signFirstMap(t, target[:40], 1024)
		for range m.GroupSize {
			m = signStep(t, m, target)
			exceededCount := 0
			for partition := range uint32(m.PartitionCount) {
				if !isWithinLimits(listMembers(m.placement, partition), limits) {
					exceededCount++
				}
			}
			if exceededCount > 0 {
				t.Errorf("%d regions and %d owners: %d groups of epoch %d exceed a limit", counts[0], counts[1], exceededCount, m.Epoch)
			}
		}
	}
}

func TestLeavingOrderReplacesOnlyItsServers(t *testing.T) {
	servers := newServers("server", 40, 40)
	first := signFirstMap(t, servers[:12], 256)
	m := signStep(t, first, servers[2:], servers[:1], servers[1:2])
	for partition := range uint32(m.PartitionCount) {
		group := listIDs(first.Servers, first.GetGroup(partition))
		expected := slices.DeleteFunc([]string{"server-0", "server-1"}, func(id string) bool { return !slices.Contains(group, id) })
		if _, leaving := m.GetChange(partition); !slices.Equal(leaving, expected[:min(len(expected), 1)]) {
			t.Fatalf("%v leave group %v, expected the first of %v", leaving, group, expected)
		}
	}
}

func TestForkDuringATransitionRevertsToItsParent(t *testing.T) {
	servers := newServers("server", 40, 40)
	parent := signStep(t, signFirstMap(t, servers[:12], 64), servers)
	own, other := signStep(t, parent, servers), signStep(t, parent, servers[:12])
	reverted, err := ParseMap(signMap(t, own.NewRevertingSuccessor([]*Map{other})).Signed(), testPublicKey)
	if err != nil {
		t.Fatal(err)
	}
	forked := reverted.ListForkedMemberships()
	if !reverted.Membership().Equal(parent.Membership()) || len(forked) != 2 {
		t.Fatalf("map is %s, expected the membership of epoch %d and two forked ones", reverted.Signed(), parent.Epoch)
	}
	expectPreviousGroups(t, reverted.WithPreviousMembership(forked[0]), own)
	expectPreviousGroups(t, reverted.WithPreviousMembership(forked[1]), other)
	for _, server := range servers {
		for _, partition := range reverted.GetUninterruptedPartitions(server.ID, own.Epoch) {
			if !slices.Contains(own.GetPartitionsOf(server.ID), partition) || !slices.Contains(other.GetPartitionsOf(server.ID), partition) {
				t.Fatalf("partition %d of %s is uninterrupted, although a forked group lacks the server", partition, server.ID)
			}
		}
	}
}

func TestNewDomainsDoNotCountAsANewServer(t *testing.T) {
	servers := newServers("server", 21, 21)
	m := signStep(t, signFirstMap(t, servers[:20], 16), assignDomains(servers, 5, 0))
	if m.HasAddedServerSince("server-0", 1) || !m.HasAddedServerSince("server-20", 1) {
		t.Errorf("history is %v, expected only server-20 to count as added", m.History)
	}
}

func TestLargeMapIsCompressedOnlyWithBallots(t *testing.T) {
	servers := assignDomains(newServers("server", 1000, 250), 5, 12)
	m := signStep(t, signStep(t, signFirstMap(t, servers[:240], 16), servers), servers)
	t.Logf("a map of %d bytes is sent as %d bytes", len(m.Signed()), len(m.WireForm()))
	if size := len(m.WireForm()); size > 20<<10 {
		t.Errorf("size is %d bytes, expected at most %d", size, 20<<10)
	}
	spec := newSpec(1)
	spec.Servers = newServers("server", 1000, 250)
	if m := signMap(t, spec); !bytes.Equal(m.WireForm(), m.Signed()) {
		t.Error("a map without ballots is compressed")
	}
}

func TestParseMapRefusesInvalidCompressedDocuments(t *testing.T) {
	m := signFirstMap(t, newServers("server", 240, 60), 16)
	altered := bytes.Replace(m.Signed(), []byte("host:7"), []byte("host:8"), 1)
	for expected, document := range map[string][]byte{
		"signature":      newWireFormCache(altered, true)(),
		"size exceeds":   newWireFormCache(make([]byte, MaxMapBytes+1), true)(),
		"unexpected EOF": m.WireForm()[:len(m.WireForm())/2],
	} {
		_, err := ParseMap(document, testPublicKey)
		expectError(t, err, expected)
	}
}

func BenchmarkPartitionsOfAServerInATransition(b *testing.B) {
	servers := assignDomains(newServers("server", 1000, 240), 5, 12)
	m := signFirstMap(b, servers[:240], DefaultPartitionCount)
	for range 9 {
		m = signStep(b, m, servers)
	}
	for _, isCached := range []bool{false, true} {
		b.Run(fmt.Sprint("cached=", isCached), func(b *testing.B) {
			for b.Loop() {
				if !isCached {
					placementCache.entries = nil
				}
				newPlacement(m.Membership(), m.thresholds, m.PartitionCount).getPartitionsOf(servers[0].ID)
			}
		})
	}
}
