package register

import (
	"bytes"
	"testing"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// newCachedTable returns a table with one group, and a cache that has it.
func newCachedTable() ([]byte, *requesttable.Cache) {
	table, cache := new(requesttable.Table), new(requesttable.Cache)
	table.Evicted.AddEntry(&requesttable.Entry{ID: 1})
	cache.AddTable(wire.RecordID{}, table.Encode())
	return table.Encode(), cache
}

func TestMemberThatLacksAGroupGetsTheWholeTableOnceWithoutDelay(t *testing.T) {
	table, cache := newCachedTable()
	f := startFixture(t, NewStore(wire.RecordID{}, StoreOptions{Version: makeEdit(1, 1), Value: makeValue(1), Table: table}), 9, 3)
	f.group.Tables = cache
	if !requesttable.IsAbbreviated(f.restartOperation().findRequest(wire.KindStore).Table) {
		t.Error("the first Store has the whole table")
	}
	f.answer(wire.KindStore, wire.Reply{Status: wire.StatusMissingGroup}, 0)
	if actual := f.findRequest(wire.KindStore).Table; !bytes.Equal(actual, table) {
		t.Errorf("the second Store has the table %x, expected %x", actual, table)
	}
	f.answer(wire.KindStore, wire.Reply{Status: wire.StatusMissingGroup}, 0)
	f.checkUnanswered(wire.KindStore, 1, 2, 3, 4, 5, 6, 7, 8)
}

func TestReadExpandsAnAbbreviatedTable(t *testing.T) {
	table, cache := newCachedTable()
	read := NewRead(wire.RecordID{}, ReadOptions{NeedsTable: true})
	f := startFixture(t, read, 9, 9)
	f.group.Tables = cache
	version := makeEdit(1, 1)
	version.TableDigest = wire.ComputeTableDigest(table)
	reply := makeFullPage(version)
	reply.Table = requesttable.AbbreviateTable(table, f.restartOperation().findRequest(wire.KindRead).KnownGroups)
	f.answer(wire.KindRead, reply, 0, 1, 2, 3, 4, 5, 6)
	if !requesttable.IsAbbreviated(reply.Table) || !bytes.Equal(read.Result().Table, table) {
		t.Errorf("the read has made the table %x of %x, expected %x", read.Result().Table, reply.Table, table)
	}
}
