package cluster

import (
	"fmt"
	"slices"
	"testing"
)

func listServersAtSites(serverCount, siteCount int) (servers []Server) {
	for index := range serverCount {
		servers = append(servers, Server{ID: fmt.Sprint("server-", index), Site: fmt.Sprint("site-", index%siteCount)})
	}
	return servers
}

func TestPartitionsOfAServerAgreeWithTheGroups(t *testing.T) {
	for _, siteCount := range []int{10, 12, 31, 50} {
		servers := listServersAtSites(50, siteCount)
		complete := placeServers(servers, 10, 1000)
		for index, server := range servers {
			var expected []uint32
			for partition := range uint32(complete.partitionCount) {
				if slices.Contains(complete.getGroup(partition), uint16(index)) {
					expected = append(expected, partition)
				}
			}
			for _, p := range []*placement{placeServers(servers, 10, 1000), complete} {
				if actual := p.getPartitionsOf(server.ID); !slices.Equal(actual, expected) {
					t.Fatalf("%d sites: %s has partitions %v, expected %v", siteCount, server.ID, actual, expected)
				}
			}
		}
	}
}

func BenchmarkPartitionsOfAServerInANewMap(b *testing.B) {
	for _, siteCount := range []int{12, 60} {
		b.Run(fmt.Sprint("sites=", siteCount), func(b *testing.B) {
			servers := listServersAtSites(240, siteCount)
			for b.Loop() {
				placeServers(servers, 10, DefaultPartitionCount).getPartitionsOf(servers[0].ID)
			}
		})
	}
}
