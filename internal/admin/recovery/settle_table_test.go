package recovery

import (
	"math"
	"testing"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

var (
	settled        = wire.Version{Counter: firstSettledNumber, UnixNano: 1}
	settlingWriter = requesttable.Writer{Epoch: 3}
)

func TestSettledTableKeepsProvenOutcomesBesideAFullForgedTable(t *testing.T) {
	const evictedOffset = 1 << 20
	encodeTable := func(firstID, count, counter uint64) []byte {
		var table requesttable.Table
		for index := range count {
			etag := wire.Version{Counter: counter, Sequence: index + 1}
			table.Entries = append(table.Entries, requesttable.NewEntry(firstID+index, 1, requesttable.Applied, etag))
		}
		table.Evicted.AddEntry(new(requesttable.NewEntry(evictedOffset+firstID, 1, requesttable.Conflict, settled)))
		return table.Encode()
	}
	built := buildSettledTable([]StoredCandidate{
		{table: []byte("malformed")},
		{table: encodeTable(1000, requesttable.MaxEntryCount, math.MaxUint64)},
		{table: encodeTable(1, 101, 1)},
		{table: encodeTable(1, 100, 1), isStable: true},
	}, settled, settlingWriter)

	table, err := requesttable.Decode(built.Encode())
	if err != nil {
		t.Fatal(err)
	}
	for id, expected := range map[uint64]requesttable.Outcome{
		1: requesttable.Applied, 100: requesttable.Applied, 101: requesttable.Unknown, 2000: requesttable.Unknown,
	} {
		if entry, isFound := table.FindEntry(id); !isFound || entry.Outcome != expected {
			t.Errorf("request %d has the entry %+v, expected the outcome %d", id, entry, expected)
		}
	}
	// Request 1000 exceeds the entries, and the others were evicted before.
	for id, expected := range map[uint64]requesttable.Outcome{
		1000: requesttable.Unknown, evictedOffset + 1: requesttable.Conflict, evictedOffset + 1000: requesttable.Unknown,
	} {
		if outcome, isFound := table.Evicted.FindOutcome(id); !isFound || outcome != expected {
			t.Errorf("FindOutcome(%d) returned %d and %t, expected the outcome %d", id, outcome, isFound, expected)
		}
	}
	table.ExpireRequests(wire.WholeTableHeld)
	table.EvictEntries(requesttable.MaxEntryCount)
	if table.Horizon != settled.Position() {
		t.Errorf("the horizon is %v after the eviction of forged entries, expected %v", table.Horizon, settled.Position())
	}
}

// 0.6 core-1, s2core-4: members may have held any candidate for long, and a forged one may have any serial.
func TestEveryRequestOfASettledTableAgesFromTheSettlement(t *testing.T) {
	const requestCount = requesttable.MaxEntryCount + 100
	var stable, unstable requesttable.Table
	stable.AdvanceSerial(requesttable.Writer{Epoch: settlingWriter.Epoch - 1})
	stable.Entries = append(stable.Entries, requesttable.NewEntry(requestCount+1, 1, requesttable.Applied, wire.Version{}))
	for index := range uint64(requestCount) {
		unstable.Entries = append(unstable.Entries, requesttable.NewEntry(index+1, index<<60, requesttable.Applied, wire.Version{}))
	}
	unstable.EvictEntries(requesttable.MaxEntryCount)
	candidates := []StoredCandidate{{table: unstable.Encode()}, {table: stable.Encode(), isStable: true}}
	table := buildSettledTable(candidates, settled, settlingWriter)
	table.ExpireRequests(stable.Serial + 1e9)
	table.EvictEntries(requesttable.MaxEntryCount)
	for id := uint64(1); id <= requestCount+1; id++ {
		if _, isEntry := table.FindEntry(id); !isEntry && table.FindRetainedRequest(id) == nil {
			t.Fatalf("request %d expires early", id)
		}
	}
	if table.ExpireRequests(table.Serial); len(table.Evicted) > 0 {
		t.Errorf("%d groups remain after the retention, expected none", len(table.Evicted))
	}
}

func TestSettledTableKeepsOnlyTheChunksOfAStableCandidate(t *testing.T) {
	encodeTable := func(chunkCount uint16) []byte {
		chain := requesttable.Chain{ChunkChain: wire.ChunkChain{ChunkCount: chunkCount, Digest: wire.ChunkDigest{byte(chunkCount)}}}
		return (&requesttable.Table{Chains: []requesttable.Chain{chain}}).Encode()
	}
	for disputedCount, expectsWildcard := range map[uint16]bool{1: false, 2: true} {
		candidates := []StoredCandidate{{table: encodeTable(disputedCount)}, {table: encodeTable(1), isStable: true}}
		table := buildSettledTable(candidates, settled, settlingWriter)
		_, hasWildcard := table.Evicted.FindOutcome(1)
		if hasWildcard != expectsWildcard || len(table.Chains) != 1 || table.Chains[0].ChunkCount != 1 {
			t.Errorf("beside %d disputed chunks the table is %+v, expected the stable chain; wildcard: %t", disputedCount, table, expectsWildcard)
		}
	}
}
