package requesttable

import (
	"encoding/hex"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// makeTable returns the table after entryCount edits of a new record, one in each interval.
func makeTable(entryCount int, interval time.Duration) (table Table) {
	var etag wire.Version
	for index := range entryCount {
		etag = etag.NextSlot()
		etag.Digest[0] = byte(index + 1)
		table.Entries = append(table.Entries, NewEntry(uint64(index+1), startTime.Add(time.Duration(index)*interval), Applied, etag))
	}
	return table
}

func drawTable(random *rand.Rand) (table Table) {
	drawNumber := func() uint64 { return random.Uint64() >> random.IntN(65) }
	table.Horizon = wire.Position{Counter: drawNumber(), Sequence: drawNumber()}
	table.LastConditional = wire.Position{Counter: drawNumber(), Sequence: drawNumber()}
	var etag wire.Version
	for range random.IntN(20) {
		switch random.IntN(4) {
		case 0:
			etag = etag.NextSlot()
			etag.Digest[3] = byte(random.Uint32())
		case 1:
			etag = wire.Version{Counter: drawNumber(), UnixNano: int64(random.Uint64()), Digest: [32]byte{byte(random.Uint32())}}
		case 2:
			etag = wire.Version{Counter: drawNumber(), Origin: random.Uint64(), Sequence: drawNumber() | 1}
		}
		entry := Entry{ID: random.Uint64(), UnixSeconds: random.Uint32(), Outcome: NewRefusal(uint16(drawNumber())), ETag: etag}
		entry.IsAnchored = random.IntN(2) == 0
		table.Entries = append(table.Entries, entry)
		table.Evicted.AddEntry(&Entry{ID: random.Uint64(), UnixSeconds: random.Uint32N(100), Outcome: Outcome(random.IntN(3))})
	}
	return table
}

func TestDecodeIsTheInverseOfEncode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		table := drawTable(random)
		if decoded, err := Decode(table.Encode()); err != nil || !reflect.DeepEqual(decoded, table) {
			t.Fatalf("Decode returned %+v and %v, expected %+v", decoded, err, table)
		}
	}
}

func TestStoredFormatIsUnchanged(t *testing.T) {
	table := makeTable(2, time.Second)
	table.Entries = append(table.Entries, NewEntry(3, startTime, Conflict, table.Entries[1].ETag))
	table.Horizon, table.LastConditional = wire.Position{Counter: 1}, wire.Position{Counter: 1, Sequence: 2}
	const expected = "0101000000010200" +
		"000000000000000180e2de8d0e020100000000000000000100000000000000000100000000000000" +
		"00000000000000020201010200000000000000" +
		"00000000000000030110"
	if actual := hex.EncodeToString(table.Encode()); actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}
}

func TestEncodedSizes(t *testing.T) {
	var largest Table
	for index := range uint32(MaxEntryCount) {
		etag := wire.Version{Counter: math.MaxUint64 - uint64(index), Sequence: math.MaxUint64}
		largest.Entries = append(largest.Entries, Entry{UnixSeconds: index << 31, Outcome: NewRefusal(math.MaxUint16), ETag: etag})
	}
	for index := range uint32(MaxRetainedCount + 2*MaxEntryCount) { // A restore can evict the entries of two tables.
		entry := Entry{ID: uint64(index), UnixSeconds: math.MaxUint32}
		if index >= MaxRetainedCount {
			entry.Outcome = Outcome(index)
		}
		largest.Evicted.AddEntry(&entry)
	}
	for name, test := range map[string]struct {
		table    Table
		maxBytes int
	}{
		"never edited": {Table{}, 0},
		"idle record":  {makeTable(MinEntryCount, 24*time.Hour), wire.MaxSmallTableBytes},
		"largest":      {largest, wire.MaxTableBytes - 100},
	} {
		if byteCount := len(test.table.Encode()); byteCount > test.maxBytes {
			t.Errorf("%s: the table has %d bytes, expected at most %d", name, byteCount, test.maxBytes)
		}
	}
}

func TestDecodeRefusesMalformedTables(t *testing.T) {
	small, oversized := makeTable(1, 0), makeTable(MaxEntryCount+1, 0)
	encoded := small.Encode()
	for name, input := range map[string][]byte{
		"unknown format":   {2, 0, 0, 0, 0},
		"truncated header": encoded[:2],
		"truncated entry":  encoded[:len(encoded)-1],
		"too many entries": oversized.Encode(),
	} {
		if _, err := Decode(input); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: Decode returned %v, expected %v", name, err, ErrMalformed)
		}
	}
}

func TestEvictionRaisesTheHorizon(t *testing.T) {
	for name, test := range map[string]struct {
		entryCount, expectedCount int
		interval, age             time.Duration // age is that of the first entry
	}{
		"recent entries":        {10, 10, time.Minute, Retention},
		"two expired entries":   {10, 8, time.Minute, Retention + 2*time.Minute},
		"only expired entries":  {10, MinEntryCount, time.Minute, 24 * time.Hour},
		"entries of the future": {10, 10, time.Minute, -24 * time.Hour},
		"too many entries":      {MaxEntryCount + 3, MaxEntryCount, 0, 0},
	} {
		table := makeTable(test.entryCount, test.interval)
		table.EvictEntries(startTime.Add(test.age), MaxEntryCount)
		if len(table.Entries) != test.expectedCount || table.Horizon.Sequence != uint64(test.entryCount-test.expectedCount) {
			t.Errorf("%s: %d entries remain below the horizon %v, expected %d", name, len(table.Entries), table.Horizon, test.expectedCount)
		}
	}
}
