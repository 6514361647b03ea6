package requesttable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// encodeSuccessiveTables returns two tables of a record that has had 100 requests a second for one Retention.
func encodeSuccessiveTables() (base, next []byte) {
	table, now := makeTable(90000, 10*time.Millisecond), startTime.Add(Retention)
	table.EvictEntries(now, MaxEntryCount)
	base = table.Encode()
	table.EvictEntries(now.Add(time.Minute), MaxEntryCount-10)
	return base, table.Encode()
}

func TestAbbreviatedTableOmitsTheUnchangedGroups(t *testing.T) {
	base, next := encodeSuccessiveTables()
	reference := NewReference(base)
	abbreviated := AbbreviateTable(next, reference.GroupHashes)
	if len(abbreviated) > len(next)/15 {
		t.Errorf("the abbreviated table has %d of %d bytes, expected at most a fifteenth", len(abbreviated), len(next))
	}
	if expanded, err := reference.ExpandTable(abbreviated); err != nil || !bytes.Equal(expanded, next) {
		t.Errorf("ExpandTable returned another table and %v", err)
	}
	if _, err := (Reference{}).ExpandTable(abbreviated); !errors.Is(err, ErrMissingGroup) {
		t.Errorf("ExpandTable without the base returned %v, expected %v", err, ErrMissingGroup)
	}
}

func TestExpandTableIsTheInverseOfAbbreviateTable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		table := drawTable(random)
		encoded := table.Encode()
		reference := NewReference(encoded)
		abbreviated := AbbreviateTable(encoded, reference.GroupHashes[:random.IntN(len(reference.GroupHashes)+1)])
		if !IsAbbreviated(abbreviated) {
			continue
		}
		if expanded, err := reference.ExpandTable(abbreviated); err != nil || !bytes.Equal(expanded, encoded) {
			t.Fatalf("ExpandTable returned %x and %v, expected %x", expanded, err, encoded)
		}
		if expanded, _ := reference.ExpandTable(abbreviated[:1+random.IntN(len(abbreviated)-1)]); bytes.Equal(expanded, encoded) {
			t.Fatalf("a truncated table expands to the whole table %x", encoded)
		}
	}
}

func TestExpansionIsBounded(t *testing.T) {
	table := makeTable(MaxRetainedCount/10, 0)
	table.EvictEntries(startTime, 1)
	reference := NewReference(table.Encode())
	for _, count := range []int{wire.MaxKnownGroupCount, wire.MaxKnownGroupCount + 1} {
		omission := binary.BigEndian.AppendUint64([]byte{1, 0}, reference.GroupHashes[0])
		forged := append([]byte{abbreviatedFormatNumber, byte(count)}, bytes.Repeat(omission, count)...)
		if _, err := reference.ExpandTable(forged); !errors.Is(err, ErrMalformed) {
			t.Errorf("ExpandTable returned %v for %d copies of a group, expected %v", err, count, ErrMalformed)
		}
	}
}

func TestCacheDropsTheOldestTable(t *testing.T) {
	table := makeTable(2, 0)
	table.EvictEntries(startTime, 1)
	var cache Cache
	for index := range byte(maxCachedCount + 1) {
		cache.AddTable(wire.RecordID{index}, table.Encode())
		cache.AddTable(wire.RecordID{0}, table.Encode())
	}
	for index, expectedCount := range []int{1, 0, 1} {
		if count := len(cache.GetReference(wire.RecordID{byte(index)}).GroupHashes); count != expectedCount {
			t.Errorf("the cache has %d groups of record %d, expected %d", count, index, expectedCount)
		}
	}
}
