package simulation

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

var costPartitionCount = flag.Int("cost-partitions", 8, "the partitions of TestCatchUpCostsInProportionToWhatDiffers, a power of two")

// As with 8 million records in 16,384 partitions.
const recordsPerPartition = 490

// fillPartition writes the records of partition. Each of the first differingCount misses two servers, and its Commit a third.
func (s *script) fillPartition(partition uint32, differingCount int) {
	for index := range recordsPerPartition {
		r := &record{id: s.initialMap.GetFirstRecordID(partition)}
		binary.BigEndian.PutUint64(r.id[4:], s.random.Uint64())
		value, holders := s.createValue(r, 0), s.getGroup(s.initialMap, partition)
		version := s.placeInSharedBallot(r.id, wire.Version{Counter: 1, UnixNano: 1, Digest: sha256.Sum256(value)})
		committers := holders
		if index < differingCount { // The checker knows only these, so that an agent which copies another record is a violation.
			holders = drawSample(s.random, holders, s.thresholds.WriteQuorum)
			committers, s.records = holders[1:], append(s.records, r)
			r.addBlindWrite(version, value)
		}
		for _, server := range holders {
			server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStore, Record: r.id, Version: version, Value: value})
		}
		for _, server := range committers {
			server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindCommit, Record: r.id, Version: version})
		}
	}
}

func TestCatchUpCostsInProportionToWhatDiffers(t *testing.T) {
	const groupSize, listingBytes = 10, 70 * recordsPerPartition
	for _, test := range []struct{ differingCount, liarCount int }{{1, 0}, {4, 0}, {4, 2}} {
		t.Run(fmt.Sprintf("%d records and %d liars", test.differingCount, test.liarCount), func(t *testing.T) {
			s := newScriptWithTopology(t, topology{faults: 2, groupSize: groupSize, serverCount: groupSize, partitionCount: *costPartitionCount})
			s.records, s.checksOnlyResults, s.segmentBytes = nil, true, 1<<20
			s.applySettings()
			for partition := range uint32(*costPartitionCount) {
				s.fillPartition(partition, test.differingCount)
				for _, server := range s.servers[:groupSize] {
					s.require(server.replica.Sync(s.now) == nil, "%s cannot sync its Stores", server.ID)
					s.require(server.replica.Sync(s.now) == nil, "%s cannot sync its Commits", server.ID)
				}
			}
			s.adversary.behaviors, s.liars = []byzantine.Behavior{byzantine.Forge}, s.servers[:test.liarCount]
			s.startLying(useBehavior, useBehavior)
			requestCount, replyBytes := 0, 0
			s.interceptMessage = func(m message) {
				if m.reply != nil {
					replyBytes += len(wire.AppendReply(nil, m.reply))
				} else if m.request.Kind != wire.KindStatus {
					requestCount++
				}
			}
			s.restartAllServers()
			s.startAgent(agent.Options{AntiEntropyInterval: time.Hour})
			s.waitUntil("all servers are active", s.areAllServersActive)
			t.Logf("%d requests and %d reply bytes for each differing record", requestCount/len(s.records), replyBytes/len(s.records))

			maxBytes := *costPartitionCount * groupSize * listingBytes / 3
			s.require(replyBytes < maxBytes, "the replies had %d bytes, expected less than %d, a third of one listing from each server", replyBytes, maxBytes)
			for _, r := range s.records {
				lacksWrite := slices.ContainsFunc(s.servers[test.liarCount:groupSize], func(server *server) bool {
					state, _ := server.readState(r.id, pki.RoleClient)
					return state.excludes(r.writes[0].version)
				})
				s.require(!lacksWrite, "an active server lacks record %s", r.id)
			}
		})
	}
}
