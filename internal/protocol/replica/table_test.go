package replica

import (
	"maps"
	"math/rand/v2"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestRecordTableMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table recordTable
	expected := map[wire.RecordID]storedVersion{}
	for step := range uint64(20_000) {
		var record wire.RecordID // includes the zero ID
		record[random.IntN(len(record))] = byte(random.IntN(32))
		if random.IntN(4) == 0 {
			table.removeRecord(record)
			delete(expected, record)
		} else if random.IntN(2) == 0 {
			version := wire.Version{Counter: step}
			if random.IntN(2) == 0 {
				version.Origin, version.Sequence, version.Ballot = random.Uint64(), step, wire.Ballot{byte(step)}
			}
			expected[record] = storedVersion{version: version}
			table.setVersion(record, expected[record])
		}
		requireEqual(t, "version", table.getVersion(record), expected[record])
		requireEqual(t, "record count", table.count, len(expected))
	}
	requireEqual(t, "records", maps.Collect(table.all), expected)
	maps.DeleteFunc(expected, func(_ wire.RecordID, stored storedVersion) bool { return stored.version.Ballot == wire.Ballot{} })
	requireEqual(t, "auxiliary register count", table.auxiliaryCount, len(expected))
}
