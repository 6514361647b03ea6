package cluster_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/cluster"
)

// A server that skips epochs must compute what it would have seen by installing each of them.
func TestUninterruptedPartitionsMatchEveryEpoch(t *testing.T) {
	const lastEpoch, historyLength = 120, 64
	key, random := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), rand.New(rand.NewPCG(1, 2))
	drawServers := func() (servers []cluster.Server) {
		for index := range 12 {
			if index < 6 || random.IntN(4) > 0 {
				servers = append(servers, cluster.Server{ID: fmt.Sprint("s", index), Site: fmt.Sprint("site-", index%8), Address: fmt.Sprint("host:", 1+index)})
			}
		}
		return servers
	}
	maps := make([]*cluster.Map, lastEpoch+1) // by epoch
	spec := cluster.Map{ClusterID: "test", Epoch: 1, Faults: 1, GroupSize: 5, PartitionCount: 64, Servers: drawServers()}
	for epoch := 1; epoch <= lastEpoch; epoch++ {
		signed, err := cluster.SignMap(spec, key)
		if err == nil {
			maps[epoch], err = cluster.ParseMap(signed.Signed(), key.Public().(ed25519.PublicKey))
		}
		if err != nil {
			t.Fatal(err)
		}
		if spec = signed.NewSuccessor(signed.Servers, nil); random.IntN(3) > 0 {
			spec = signed.NewSuccessor(drawServers(), nil)
		}
	}
	for _, server := range maps[lastEpoch].Servers {
		expected := maps[lastEpoch].GetPartitionsOf(server.ID)
		for sinceEpoch := lastEpoch - 1; sinceEpoch > 0; sinceEpoch-- {
			skippedCount, isBeforeHistory := lastEpoch-1-sinceEpoch, uint64(sinceEpoch)+2 < maps[lastEpoch].History[0].Epoch
			if skippedCount > historyLength && isBeforeHistory {
				expected = nil
			}
			if actual := maps[lastEpoch].GetUninterruptedPartitions(server.ID, uint64(sinceEpoch)); !slices.Equal(actual, expected) {
				t.Fatalf("%s since epoch %d: partitions are %v, expected %v", server.ID, sinceEpoch, actual, expected)
			}
			held := maps[sinceEpoch].GetPartitionsOf(server.ID)
			expected = slices.DeleteFunc(expected, func(partition uint32) bool { return !slices.Contains(held, partition) })
		}
	}
}

func TestEpochsWithoutAChangeInterruptNoPartition(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	spec := cluster.Map{ClusterID: "test", Epoch: 1, GroupSize: 1, PartitionCount: 4, Servers: []cluster.Server{{ID: "s1", Site: "a", Address: "host:1"}}}
	for range 200 {
		signed, err := cluster.SignMap(spec, key)
		if err != nil {
			t.Fatal(err)
		}
		if partitions := signed.GetUninterruptedPartitions("s1", 1); len(partitions) != 4 || len(signed.History) > 64 {
			t.Fatalf("epoch %d has partitions %v and %d changes, expected all 4 and at most 64", signed.Epoch, partitions, len(signed.History))
		}
		spec = signed.NewSuccessor(signed.Servers, nil)
	}
}
