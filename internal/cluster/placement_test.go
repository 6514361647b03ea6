package cluster

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"pickett.example/maskstore/internal/protocol/quorum"
)

// placeServers masks as many faults as groupSize permits.
func placeServers(servers []Server, groupSize, partitionCount int) *placement {
	thresholds, err := quorum.NewThresholds((groupSize-1)/4, groupSize)
	if err != nil {
		panic(err)
	}
	return newPlacement(Membership{Servers: servers}, thresholds, partitionCount)
}

// getLoadRatios returns each server's partition count divided by the mean.
func getLoadRatios(servers []Server, groupSize int) []float64 {
	p := placeServers(servers, groupSize, DefaultPartitionCount)
	ratios := make([]float64, len(servers))
	for partition := range uint32(DefaultPartitionCount) {
		for _, index := range p.getGroup(partition) {
			ratios[index] += float64(len(servers)) / float64(DefaultPartitionCount*groupSize)
		}
	}
	return ratios
}

func TestFullestServerIsNearTheMean(t *testing.T) {
	for _, test := range []struct {
		serverCount, siteCount int
		maxRatio               float64
	}{{240, 60, 1.15}, {1000, 60, 1.3}, {1000, 250, 1.3}, {1000, 1000, 1.3}} {
		var worstRatio float64
		for naming := range 2 {
			servers := newServers(fmt.Sprintf("cluster%d-server", naming), test.serverCount, test.siteCount)
			worstRatio = max(worstRatio, slices.Max(getLoadRatios(servers, 9)))
		}
		t.Logf("%d servers at %d sites: the fullest holds %.3f times the mean", test.serverCount, test.siteCount, worstRatio)
		if worstRatio > test.maxRatio {
			t.Errorf("ratio is %.3f, expected at most %.2f", worstRatio, test.maxRatio)
		}
	}
}

func TestSmallSitesAreNotOverloaded(t *testing.T) {
	var servers []Server
	for site := range 60 {
		for index := range []int{1, 2, 4, 9}[site%4] {
			servers = append(servers, Server{ID: fmt.Sprintf("server-%d-%d", site, index), Site: fmt.Sprint(site)})
		}
	}
	ratio := slices.Max(getLoadRatios(servers, 9))
	t.Logf("sites of 1, 2, 4 and 9 servers: the fullest holds %.3f times the mean", ratio)
	if ratio > 1.25 {
		t.Errorf("ratio is %.3f, expected at most 1.25", ratio)
	}
}

// Every host must compute the same groups, in every release that reads this map format.
func TestPlacementIsStable(t *testing.T) {
	digest := sha256.New()
	for _, partitionCount := range []int{1, 3, 1000, DefaultPartitionCount} {
		p := placeServers(newServers("server", 240, 60), 9, partitionCount)
		for partition := range uint32(partitionCount) {
			if err := binary.Write(digest, binary.BigEndian, p.getGroup(partition)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if actual, expected := fmt.Sprintf("%x", digest.Sum(nil)[:8]), "1d505ec82bbfee7a"; actual != expected {
		t.Errorf("digest of the groups is %s, expected %s", actual, expected)
	}
}

// computeGroupNaively sorts all servers by score and takes the first of each site.
func computeGroupNaively(servers []Server, groupSize, partitionCount int, partition uint32) []string {
	rankBits := uint(0)
	for 1<<rankBits < partitionCount {
		rankBits++
	}
	serverByScore := map[uint64]Server{}
	for index, candidate := range placeServers(servers, groupSize, partitionCount).rule.(*rendezvousRule).candidates {
		serverByScore[candidate.getScore(uint64(partition), rankBits)] = servers[index]
	}
	var ids, sites []string
	for _, score := range slices.Backward(slices.Sorted(maps.Keys(serverByScore))) {
		if server := serverByScore[score]; !slices.Contains(sites, server.Site) {
			ids, sites = append(ids, server.ID), append(sites, server.Site)
		}
	}
	return ids[:groupSize]
}

func TestGroupMatchesNaiveImplementationInAnyServerOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		groupSize := rapid.IntRange(1, 13).Draw(t, "groupSize")
		siteCount := rapid.IntRange(groupSize, 30).Draw(t, "siteCount")
		servers := newServers("server", rapid.IntRange(siteCount, 100).Draw(t, "serverCount"), siteCount)
		partitionCount := rapid.IntRange(1, 5000).Draw(t, "partitionCount")
		partition := uint32(rapid.IntRange(0, partitionCount-1).Draw(t, "partition"))
		shuffled := rapid.Permutation(servers).Draw(t, "order")
		var actual []string
		for _, index := range placeServers(shuffled, groupSize, partitionCount).getGroup(partition) {
			actual = append(actual, shuffled[index].ID)
		}
		if expected := computeGroupNaively(servers, groupSize, partitionCount, partition); !slices.Equal(actual, expected) {
			t.Fatalf("group is %v, expected %v", actual, expected)
		}
	})
}

func TestChangeWithinOneSiteReplacesAtMostOneMember(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		spec := newSpec(2)
		spec.PreviousServers = newServers("server", rapid.IntRange(12, 60).Draw(t, "serverCount"), 12)
		site := fmt.Sprint("site-", rapid.IntRange(0, 12).Draw(t, "site")) // site-12 is new
		spec.Servers = slices.DeleteFunc(slices.Clone(spec.PreviousServers), func(server Server) bool {
			return server.Site == site && rapid.Bool().Draw(t, "isRemoved")
		})
		for index := range rapid.IntRange(0, 5).Draw(t, "addedCount") {
			spec.Servers = append(spec.Servers, Server{ID: fmt.Sprint("added-", index), Site: site, Address: fmt.Sprint("added:", index+1)})
		}
		m, err := SignMap(spec, testKey)
		if err == nil {
			err = m.CheckChange()
		}
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestCheckChangeDetectsTwoNewMembers(t *testing.T) {
	spec := newSpec(2)
	spec.PreviousServers, spec.Servers = newServers("server", 9, 9), newServers("server", 11, 11)
	expectError(t, signMap(t, spec).CheckChange(), "at most one new member")
}

func TestGetChangeAgreesWithPartitionLists(t *testing.T) {
	spec := newSpec(2)
	spec.PreviousServers, spec.Servers = newServers("server", 11, 11), newServers("server", 10, 10)
	m := signMap(t, spec)
	var vacated []uint32
	for partition := range uint32(m.PartitionCount) {
		if joining, leaving := m.GetChange(partition); len(joining) > 0 {
			vacated = append(vacated, partition)
			if !slices.Equal(leaving, []string{"server-10"}) || !slices.Contains(m.GetPartitionsOf(joining[0]), partition) {
				t.Errorf("partition %d replaces %v with %v, expected server-10 to leave and a member to join", partition, leaving, joining)
			}
		}
	}
	if expected := m.GetPreviousPartitionsOf("server-10"); len(expected) == 0 || !slices.Equal(vacated, expected) {
		t.Errorf("changed partitions are %v, expected %v", vacated, expected)
	}
}

func TestConcurrentGetGroupReturnsCompleteGroups(t *testing.T) {
	servers := newServers("server", 60, 20)
	reference, shared := placeServers(servers, 9, 512), placeServers(servers, 9, 512)
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for partition := range uint32(512) {
				if actual, expected := shared.getGroup(partition), reference.getGroup(partition); !slices.Equal(actual, expected) {
					t.Errorf("group %d is %v, expected %v", partition, actual, expected)
				}
			}
		})
	}
	readers.Wait()
	if count := testing.AllocsPerRun(10, func() { shared.getGroup(7) }); count != 0 {
		t.Errorf("getGroup allocates %v times, expected 0", count)
	}
}

func BenchmarkComputeGroup(b *testing.B) {
	for _, serverCount := range []int{240, 1000} {
		b.Run(fmt.Sprint(serverCount), func(b *testing.B) {
			p, group := placeServers(newServers("server", serverCount, serverCount/4), 9, DefaultPartitionCount), make([]uint16, 9)
			for partition := uint32(0); b.Loop(); partition++ {
				p.rule.computeGroup(partition%DefaultPartitionCount, group)
			}
		})
	}
}
