package cluster

import (
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

// assignDomains gives the sites equal regions and equal owners, in order of first appearance. A count of 0 omits the kind.
func assignDomains(servers []Server, regionCount, ownerCount int) []Server {
	servers = slices.Clone(servers)
	siteIndexes := map[string]int{}
	for index, server := range servers {
		if _, isKnown := siteIndexes[server.Site]; !isKnown {
			siteIndexes[server.Site] = len(siteIndexes)
		}
		if regionCount > 0 {
			servers[index].Region = fmt.Sprint("region-", siteIndexes[server.Site]%regionCount)
		}
		if ownerCount > 0 {
			servers[index].Owner = fmt.Sprint("owner-", siteIndexes[server.Site]%ownerCount)
		}
	}
	return servers
}

// countLargestDomains returns, for each kind, the highest number of members in one domain.
func countLargestDomains(members []Server) (counts domainLimits) {
	for kind := range DomainKindCount {
		counts[kind] = 1
		countByName := map[string]int{}
		for _, member := range members {
			if name := member.GetDomain(kind); name != "" {
				countByName[name]++
				counts[kind] = max(counts[kind], countByName[name])
			}
		}
	}
	return counts
}

func listMembers(p *placement, partition uint32) (members []Server) {
	for _, index := range p.getGroup(partition) {
		members = append(members, p.Servers[index])
	}
	return members
}

func isWithinLimits(members []Server, limits domainLimits) bool {
	counts := countLargestDomains(members)
	return counts[DomainOwner] <= limits[DomainOwner] && counts[DomainRegion] <= limits[DomainRegion]
}

// findLimitsExhaustively tries every group of 10 of the servers, which are at distinct sites.
func findLimitsExhaustively(servers []Server) domainLimits {
	best := domainLimits{10, 10}
	for subset := range uint(1) << len(servers) {
		if bits.OnesCount(subset) != 10 {
			continue
		}
		var members []Server
		for index, server := range servers {
			if subset&(1<<index) != 0 {
				members = append(members, server)
			}
		}
		limits := countLargestDomains(members)
		for kind, count := range limits {
			if limits[kind] = max(count, 2); count > 5 {
				limits[kind] = 10
			}
		}
		if slices.Compare(limits[:], best[:]) < 0 {
			best = limits
		}
	}
	return best
}

func TestGroupsMeetTheLowestPossibleLimitsInAnyServerOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(38, 1))
	names := []string{"a", "b", "c", "d", "e", "f", "g", ""}
	for range 300 {
		siteCount := 10 + random.IntN(5)
		servers := newServers("server", siteCount, siteCount)
		regionCount, ownerCount := 1+random.IntN(len(names)), 1+random.IntN(len(names))
		for index := range servers {
			servers[index].Domains = Domains{Region: names[random.IntN(regionCount)], Owner: names[random.IntN(ownerCount)]}
		}
		shuffled := slices.Clone(servers)
		random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
		p, reordered, limits := placeServers(servers, 10, 32), placeServers(shuffled, 10, 32), findLimitsExhaustively(servers)
		for partition := range uint32(32) {
			members := listMembers(p, partition)
			if err := ValidateServers(members, 10); err != nil || !isWithinLimits(members, limits) {
				t.Fatalf("group %v of %v has the error %v, or exceeds the limits %v", members, servers, err, limits)
			}
			if actual := listMembers(reordered, partition); !slices.Equal(actual, members) {
				t.Fatalf("group is %v in another server order, expected %v", actual, members)
			}
		}
	}
}

func TestDomainsOfOneSiteChangeNoGroup(t *testing.T) {
	servers := newServers("server", 240, 60)
	plain, labelled := placeServers(servers, 10, 1000), placeServers(assignDomains(servers, 60, 60), 10, 1000)
	for partition := range uint32(1000) {
		if actual, expected := labelled.getGroup(partition), plain.getGroup(partition); !slices.Equal(actual, expected) {
			t.Fatalf("group %d is %v, expected %v", partition, actual, expected)
		}
	}
}

func TestEqualDomainsKeepTheServersBalanced(t *testing.T) {
	for _, counts := range [][2]int{{0, 0}, {5, 0}, {0, 12}, {5, 12}} {
		ratio := slices.Max(getLoadRatios(assignDomains(newServers("server", 480, 240), counts[0], counts[1]), 10))
		t.Logf("%d regions and %d owners: the fullest holds %.3f times the mean", counts[0], counts[1], ratio)
		if ratio > 1.2 {
			t.Errorf("ratio is %.3f, expected at most 1.2", ratio)
		}
	}
}

func TestMapWithoutBallotsRefusesDomainsAndTransitions(t *testing.T) {
	servers := newServers("server", 12, 12)
	for _, membership := range []Membership{{Servers: assignDomains(servers, 5, 0)}, Membership{Servers: servers[:9]}.StepToward(servers)} {
		spec := newSpec(1)
		spec.Servers, spec.Transition = membership.Servers, membership.Transition
		if _, err := SignMap(spec, testKey); !errors.Is(err, ErrUpgradeUnfinished) {
			t.Errorf("SignMap returned %v, expected %v", err, ErrUpgradeUnfinished)
		}
	}
}

func TestServersOfOneSiteShareTheirDomains(t *testing.T) {
	servers := newServers("server", 10, 9)
	servers[9].Owner = "Acme"
	expectError(t, ValidateServers(servers, 9), `server "server-9" has owner "Acme", expected "" like server "server-0"`)
}

func BenchmarkComputeGroupWithDomains(b *testing.B) {
	p, group := placeServers(assignDomains(newServers("server", 480, 240), 5, 12), 10, DefaultPartitionCount), make([]uint16, 10)
	for partition := uint32(0); b.Loop(); partition++ {
		p.rule.computeGroup(partition%DefaultPartitionCount, group)
	}
}
