package proposer

import (
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
)

const requestTag = 0x0123456789abcdef

// runTaggedWrite returns the table that a request with requestTag stores, and whether table had that tag.
func runTaggedWrite(t *testing.T, table requesttable.Table, clockOffset time.Duration) (stored requesttable.Table, hasTag bool) {
	t.Helper()
	env := &scriptedEnvironment{clockOffset: clockOffset, stores: []bool{true, true}}
	env.addPrepare(3, true, makeState(makeETag(table.LastConditional.Counter+2), 2, table))
	if _, err := env.runWrite(Request{Tag: requestTag, ReportTag: func(isFound bool) { hasTag = isFound }}); err != nil {
		t.Fatal(err)
	}
	stored, err := requesttable.Decode(env.sent[len(env.sent)-1].Table)
	if err != nil {
		t.Fatal(err)
	}
	stored.Entries[len(stored.Entries)-1].ID++ // The scripted environment would draw the same ID again.
	return stored, hasTag
}

// s1write-1
func TestWritersClockDoesNotExpireATag(t *testing.T) {
	table, hasTag := runTaggedWrite(t, requesttable.Table{}, 0)
	if hasTag {
		t.Fatal("an empty table has the tag")
	}
	for _, offset := range []time.Duration{0, 16 * time.Minute, year} {
		if _, hasTag := runTaggedWrite(t, table, offset); !hasTag {
			t.Errorf("a writer with an offset of %v does not find the tag", offset)
		}
	}
}

// s1write-3
func TestTagOutlastsTheEvictionOfItsEntry(t *testing.T) {
	table, _ := runTaggedWrite(t, requesttable.Table{}, 0)
	table.Entries = append(table.Entries, makeFullTable(requesttable.MaxEntryCount).Entries...)
	table.EvictEntries(requesttable.MaxEntryCount)
	if _, hasTag := runTaggedWrite(t, table, 0); !hasTag {
		t.Errorf("the tag is lost after %d later writes", requesttable.MaxEntryCount)
	}
}

func TestFullTableRefusesATaggedRequest(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{true}}
	env.addPrepare(3, true, makeState(makeETag(2), 2, makeFullTable(4)))
	request := Request{Tag: requestTag, ReportTag: func(bool) {}, TableCapacity: makeCapacity(4, 4)}
	if _, err := env.runWrite(request); !errors.Is(err, ErrTableFull) {
		t.Errorf("Write returned %v, expected %v", err, ErrTableFull)
	}
}
