package replica

import (
	"maps"
	"math/rand/v2"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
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
			stored := storedVersion{version, storage.Location{Segment: 1, Offset: 2, ValueBytes: 3}}
			switch random.IntN(3) {
			case 1:
				stored.version.RecordBallot.Term = 1 + random.Uint64N(3)
			case 2:
				stored.version.RecordBallot = wire.RecordBallot{Term: 1, Round: step, Nonce: random.Uint64()}
				stored.version.TableDigest = wire.TableDigest{byte(step)}
				stored.location.TableBytes = uint32(step)
			}
			expected[record] = stored
			table.setVersion(record, expected[record])
		}
		requireEqual(t, "version", table.getVersion(record), expected[record])
		requireEqual(t, "record count", table.count, len(expected))
	}
	requireEqual(t, "records", maps.Collect(table.all), expected)
	maps.DeleteFunc(expected, func(_ wire.RecordID, stored storedVersion) bool { return stored.version.Ballot == wire.Ballot{} })
	requireEqual(t, "auxiliary register count", table.auxiliaryCount, len(expected))
}

func TestPlainVersionsNeedAnExtensionOnlyBeyondTheLimitOfTerms(t *testing.T) {
	const maxTermCount, excessCount = tagFirstExtension - tagFirstTerm, 10
	var table recordTable
	expected := map[wire.RecordID]storedVersion{}
	for index := range maxTermCount + excessCount {
		w := newWrite(index, 1)
		w.version.RecordBallot.Term = uint64(index + 1)
		expected[w.record] = storedVersion{version: w.version}
		table.setVersion(w.record, expected[w.record])
	}
	requireEqual(t, "records", maps.Collect(table.all), expected)
	requireEqual(t, "extension count", len(table.extensions), excessCount)
}
