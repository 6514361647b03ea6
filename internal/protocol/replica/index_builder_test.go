package replica

import (
	"maps"
	"math/rand/v2"
	"testing"

	"pickett.example/maskstore/internal/storage"
)

// drawEntries returns a log in which most values are followed by their commit, and all other orders occur too.
func drawEntries(random *rand.Rand, recordCount int) (entries []storage.Entry) {
	var entry storage.Entry
	for offset := range uint32(4 * replayBatchSize) {
		if entry.Kind == storage.KindValue && random.IntN(2) == 0 {
			entry.Kind = storage.KindCommit
			if random.IntN(10) == 0 {
				entry.Kind = storage.KindRemoval
			}
			entry.Epoch += uint64(random.IntN(20) / 19)
		} else {
			number := random.IntN(recordCount)
			drawn := newWrite(number, 1+random.Uint64N(4))
			drawn.record[len(drawn.record)-1] = byte(number) // It selects the element of heldValues.
			kind := storage.KindValue + storage.Kind(random.IntN(6)%4)
			entry = storage.Entry{Kind: kind, Epoch: 1 + random.Uint64N(2), Record: drawn.record, Version: drawn.version}
		}
		entry.Location = storage.Location{Segment: 1, Offset: offset}
		entries = append(entries, entry)
	}
	return entries
}

func TestIndexBuilderEqualsAReplayInLogOrder(t *testing.T) {
	for seed := range uint64(12) {
		entries := drawEntries(rand.New(rand.NewPCG(seed, 0)), 200<<(seed%4))
		options := newOptions(t)
		options.ReplayWorkerCount = int(seed % 3)
		expected, actual := startFixture(t, newOptions(t)), startFixture(t, options)
		expected.deletedAt[0], actual.deletedAt[0] = 2, 2
		builder := actual.startIndexBuilder()
		for _, entry := range entries {
			p := expected.getPartition(entry.Record)
			p.setPending(entry.Record, expected.replayEntry(&entry, p.pending.Get(entry.Record)))
			builder.addEntry(&entry)
		}
		builder.finish()
		for index := range testPartitionCount {
			e, a := &expected.partitions[index], &actual.partitions[index]
			requireEqual(t, "lack of a value", builder.lacksValue[index], e.buildSummary())
			requireEqual(t, "summary", a.getSummary(), e.getSummary())
			requireEqual(t, "committed versions", maps.Collect(a.committed.all), maps.Collect(e.committed.all))
			requireEqual(t, "pending versions", maps.Collect(a.pending.All), maps.Collect(e.pending.All))
		}
	}
}
