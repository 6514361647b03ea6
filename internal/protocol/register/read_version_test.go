package register

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestReadThatOmitsTheValueFetchesItOnlyForAWriteBack(t *testing.T) {
	read := NewRead(wire.RecordID{}, ReadOptions{OmitsValue: true})
	f := startFixture(t, read, 9, 3, 7, 8)
	for _, m := range f.unanswered {
		if m.ValueChoice != wire.ValueNone {
			t.Errorf("the first request to member %d asks for a value", m.member)
		}
	}
	// The writer of version 2 has crashed, and too few members can exclude that version.
	f.answer(wire.KindRead, makeReport(1, 2), 0, 1, 2, 3)
	f.answer(wire.KindRead, makeReport(1), 4, 5, 6)
	f.answer(wire.KindFetch, attachValue(makeReport(1, 2), 2), 0)
	f.answer(wire.KindStore, wire.Reply{}, 4, 5, 6)
	f.checkRead(2, 3)
}
