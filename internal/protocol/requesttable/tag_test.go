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
	if !table.HasTag(tag, now.Add(Retention)) || table.HasTag(tag, now.Add(Retention+time.Second)) || table.HasTag(tag+1<<24, now) {
		t.Errorf("expected that only the tag %x matches the entry %+v, and only for %v", tag, table.Entries[0], Retention)
	}
}
