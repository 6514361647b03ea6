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

// makeTable returns the table after entryCount edits of a new record, with the IDs and the serials from 1.
func makeTable(entryCount int) (table Table) {
	var etag wire.Version
	for index := range entryCount {
		etag = etag.NextSlot()
		etag.Digest[0] = byte(index + 1)
		table.Serial++
		table.Entries = append(table.Entries, NewEntry(table.Serial, table.Serial, Applied, etag))
	}
	return table
}

func drawTable(random *rand.Rand) (table Table) {
	drawNumber := func() uint64 { return random.Uint64() >> random.IntN(65) }
	table.Horizon = wire.Position{Counter: drawNumber() | 1, Sequence: drawNumber()}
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
		entry := Entry{ID: random.Uint64(), Serial: uint64(random.Uint32()), Outcome: NewRefusal(uint16(drawNumber())), ETag: etag}
		entry.IsAnchored = random.IntN(2) == 0
		table.Entries = append(table.Entries, entry)
		table.Evicted.AddEntry(&Entry{ID: random.Uint64(), Serial: random.Uint64N(4), Outcome: Outcome(random.IntN(3))})
	}
	table.Serial = table.findHighestSerial()
	if table.IsFirstFormat = random.IntN(2) == 0; table.IsFirstFormat {
		return table
	}
	table.ExpiredSerial = drawNumber()
	for slot := range uint8(random.IntN(3)) {
		chunks := wire.ChunkChain{Slot: slot, ChunkCount: uint16(random.IntN(200)), Digest: wire.ChunkDigest{15: slot}}
		table.Chains = append(table.Chains, Chain{chunks, random.IntN(1e6), drawNumber(), drawNumber(), table.Horizon})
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

func TestFirstFormatIsUnchanged(t *testing.T) {
	table, seconds := makeTable(2), uint64(startTime.Unix())
	table.IsFirstFormat = true
	table.Entries[0].Serial = seconds
	table.Entries[1].Serial = seconds + 1
	table.Entries = append(table.Entries, NewEntry(3, seconds, Conflict, table.Entries[1].ETag))
	table.Horizon, table.LastConditional = wire.Position{Counter: 1}, wire.Position{Counter: 1, Sequence: 2}
	const expected = "0101000000010200" +
		"000000000000000180e2de8d0e020100000000000000000100000000000000000100000000000000" +
		"00000000000000020201010200000000000000" +
		"00000000000000030110"
	if actual := hex.EncodeToString(table.Encode()); actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}
}

func TestSecondFormatIsUnchanged(t *testing.T) {
	table := makeTable(1)
	table.Serial = 9
	table.ExpiredSerial = 2
	table.Horizon = wire.Position{Counter: 1}
	chunks := wire.ChunkChain{Slot: 3, ChunkCount: 4, Digest: wire.ChunkDigest{0xdd}}
	table.Chains = []Chain{{chunks, 5, 3, 8, wire.Position{Counter: 1, Sequence: 1}}}
	table.Evicted.AddWildcard(7)
	const expected = "020907" + "010000000000" + "01" + "03040506010101" + "dd000000000000000000000000000000" + "00" +
		"01" + "0703010000000000000000" + "00000000000000010f020100000000000000000100000000000000000100000000000000"
	if actual := hex.EncodeToString(table.Encode()); actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}
}

func TestEncodedSizes(t *testing.T) {
	var largest Table
	for index := range uint32(MaxEntryCount) {
		etag := wire.Version{Counter: math.MaxUint64 - uint64(index), Sequence: math.MaxUint64}
		largest.Entries = append(largest.Entries, Entry{Serial: uint64(index) << 63, Outcome: NewRefusal(math.MaxUint16), ETag: etag})
	}
	for index := range uint32(MaxRetainedCount + 2*MaxEntryCount) { // A restore can evict the entries of two tables.
		entry := Entry{ID: uint64(index), Serial: math.MaxUint32}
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
		"idle record":  {makeTable(MinEntryCount), wire.MaxSmallTableBytes},
		"largest":      {largest, wire.MaxTableBytes - 100},
	} {
		if byteCount := len(test.table.Encode()); byteCount > test.maxBytes {
			t.Errorf("%s: the table has %d bytes, expected at most %d", name, byteCount, test.maxBytes)
		}
	}
}

func TestDecodeRefusesMalformedTables(t *testing.T) {
	small, oversized := makeTable(1), makeTable(MaxEntryCount+1)
	encoded := small.Encode()
	for name, input := range map[string][]byte{
		"unknown format":   {3, 0, 0, 0, 0},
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
		heldSerial                uint64
	}{
		"recent entries":       {10, 10, 0},
		"two expired entries":  {10, 8, 2},
		"only expired entries": {10, MinEntryCount, wire.WholeTableHeld},
		"too many entries":     {MaxEntryCount + 3, MaxEntryCount, 0},
	} {
		table := makeTable(test.entryCount)
		table.ExpireRequests(test.heldSerial)
		table.EvictEntries(MaxEntryCount)
		if len(table.Entries) != test.expectedCount || table.Horizon.Sequence != uint64(test.entryCount-test.expectedCount) {
			t.Errorf("%s: %d entries remain below the horizon %v, expected %d", name, len(table.Entries), table.Horizon, test.expectedCount)
		}
	}
}
