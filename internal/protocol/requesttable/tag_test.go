package requesttable

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestTagExpiresAlthoughItsEntryStays(t *testing.T) {
	const tag = 0x0123456789abcdef
	now := time.Unix(1e9, 0)
	table := Table{Entries: []Entry{NewEntry(AddTag(1<<63|5, tag), now, Applied, wire.Version{})}}
	if !table.HasTag(tag, now.Add(Retention)) || table.HasTag(tag, now.Add(Retention+expiryMargin+time.Second)) || table.HasTag(tag+1<<24, now) {
		t.Errorf("expected that only the tag %x matches the entry %+v, and only for %v", tag, table.Entries[0], Retention)
	}
}

// s1write-3
func TestEvictedRequestKeepsItsTagUntilItExpires(t *testing.T) {
	const tag = 0x0123456789abcdef
	now := time.Unix(1e9, 0)
	var table Table
	for _, id := range []uint64{1, AddTag(5, tag), 1 << 63} {
		table.Evicted.AddEntry(new(NewEntry(id, now, Applied, wire.Version{})))
	}
	if !table.HasTag(tag, now.Add(Retention)) || table.HasTag(tag, now.Add(Retention+time.Minute)) {
		t.Errorf("expected that the tag %x matches for %v, and not a minute later", tag, Retention)
	}
	for _, other := range []uint64{tag - 1<<24, tag + 1<<24, 1<<64 - 1} {
		if table.HasTag(other, now) {
			t.Errorf("the tag %x matches, expected only %x", other, tag)
		}
	}
	table.Evicted.AddEntry(new(NewEntry(wildcardID, now, Unknown, wire.Version{})))
	if !table.HasTag(tag+1<<24, now) {
		t.Error("a table that has lost IDs excludes a tag")
	}
}
