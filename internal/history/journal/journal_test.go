package journal

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
)

type discardedReplies struct{}

func (discardedReplies) Respond(*wire.Reply) {}

// The first blind write of a chart's list asks for the base's marks, and gets no value (0.6 review-6).
func TestQueryThatReturnsNoValueIsNoRead(t *testing.T) {
	var journal Journal
	start := journal.ReadPage(wire.JournalCursor{}).Start
	request := wire.Request{Kind: wire.KindQuery, ValueChoice: wire.ValueHighest}
	journal.RecordRequest(access.Principal{ID: "ward", Role: pki.RoleClient}, &request, discardedReplies{}).Respond(&wire.Reply{})
	if entries := journal.ReadPage(start).Entries; len(entries) > 0 {
		t.Errorf("the journal has the entries %+v, expected none", entries)
	}
}

func TestEveryRequestThatCanReturnAValueIsARead(t *testing.T) {
	for _, test := range []struct {
		request       wire.Request
		expectedCount int
	}{
		{wire.Request{Kind: wire.KindRead, ValueChoice: wire.ValueNone}, 1},
		{wire.Request{Kind: wire.KindFetch, ValueChoice: wire.ValueHighest}, 1},
		{wire.Request{Kind: wire.KindPrepare, ValueChoice: wire.ValueHighest}, 1},
		{wire.Request{Kind: wire.KindPrepare, ValueChoice: wire.ValueHighest, IsBlind: true}, 1},
		{wire.Request{Kind: wire.KindQuery, ValueChoice: wire.ValueHighest}, 1},
		{wire.Request{Kind: wire.KindQuery, ValueChoice: wire.ValueNone}, 0},
		{wire.Request{Kind: wire.KindFetch, ValueChoice: wire.ValueNone}, 0}, // It renews an acknowledgement (0.6 review-6).
	} {
		var journal Journal
		start := journal.ReadPage(wire.JournalCursor{}).Start
		journal.RecordRequest(access.Principal{ID: "ward", Role: pki.RoleClient}, &test.request, discardedReplies{}).
			Respond(&wire.Reply{Value: []byte("stored")})
		entries := journal.ReadPage(start).Entries
		if len(entries) != test.expectedCount || (len(entries) > 0 && entries[0].Event != wire.EventRead) {
			t.Errorf("a %v with value choice %v has the entries %+v, expected %d reads", test.request.Kind, test.request.ValueChoice, entries, test.expectedCount)
		}
	}
}

func TestJournalReturnsItsLatestEntriesFromAnyOffset(t *testing.T) {
	const entryCount = Capacity + 3*chunkEntryCount + 7
	newEntry := func(offset uint64) wire.JournalEntry {
		expected := wire.JournalEntry{Event: wire.EventRead, ClientID: "ward-42"[:offset%8], Record: wire.RecordID{byte(offset), byte(offset >> 10)}}
		if offset%3 == 0 {
			expected = wire.JournalEntry{Event: wire.EventCommit, Record: expected.Record, Version: wire.Version{Counter: offset + 1}}
		}
		return expected
	}
	var journal Journal
	cursor := journal.ReadPage(wire.JournalCursor{}).Start
	for offset := range uint64(entryCount) {
		next := newEntry(offset)
		request := wire.Request{Kind: wire.KindRead, Record: next.Record, Version: next.Version}
		if next.Event == wire.EventCommit {
			request.Kind = wire.KindCommit
		}
		journal.RecordRequest(access.Principal{ID: next.ClientID}, &request, nil)
	}
	offset := uint64(entryCount - Capacity)
	for isLast := false; !isLast; cursor.Offset = offset {
		page := journal.ReadPage(cursor)
		if page.Start.Offset != offset {
			t.Fatalf("the page for offset %d starts at %d, expected %d", cursor.Offset, page.Start.Offset, offset)
		}
		for _, actual := range page.Entries {
			hasTime := actual.UnixNano != 0
			actual.UnixNano = 0
			if expected := newEntry(offset); actual != expected || hasTime != (expected.Event == wire.EventCommit) {
				t.Fatalf("offset %d has %+v, and a time: %t; expected %+v", offset, actual, hasTime, expected)
			}
			offset++
		}
		isLast = page.IsLast()
	}
	if offset != entryCount {
		t.Errorf("the pages end at offset %d, expected %d", offset, entryCount)
	}
}

type discardingResponder struct{}

func (discardingResponder) Respond(*wire.Reply) {}

// 0.6 promises-3, archive-15
func TestReplacedValueThatItsWriterHasTriedToStoreIsAnOriginal(t *testing.T) {
	for isOriginal, expected := range map[bool]wire.JournalEvent{false: wire.EventReplaced, true: wire.EventOriginal} {
		var journal Journal
		start := journal.ReadPage(wire.JournalCursor{}).Start
		request := wire.Request{Kind: wire.KindStore, Version: wire.Version{Counter: 1}, IsReplaced: true, IsOriginal: isOriginal}
		journal.RecordRequest(access.Principal{ID: "ward"}, &request, discardingResponder{}).Respond(&wire.Reply{Status: wire.StatusOK})
		if entries := journal.ReadPage(start).Entries; len(entries) != 1 || entries[0].Event != expected {
			t.Errorf("with IsOriginal = %v the entries are %+v, expected the event %v", isOriginal, entries, expected)
		}
	}
}

func TestPagesOfSomeRangesSpanTheWholeJournal(t *testing.T) {
	const entryCount = 3 * maxScannedEntryCount
	for _, rangeCount := range []int{1, 100, wire.RecordRangeCount} {
		var journal Journal
		cursor := journal.ReadPage(wire.JournalCursor{}).Start
		request := wire.Request{Kind: wire.KindFollowJournal, Journal: &cursor, Follow: &wire.FollowRequest{}}
		for index := range rangeCount {
			request.Follow.Ranges.Add(index)
		}
		var expected, actual []wire.JournalEntry
		for offset := range entryCount {
			entry := wire.JournalEntry{Event: wire.EventRead, ClientID: "ward-42"[:offset%8], Record: wire.RecordID{byte(offset), byte(offset >> 8)}}
			journal.RecordRequest(access.Principal{ID: entry.ClientID}, &wire.Request{Kind: wire.KindRead, Record: entry.Record}, nil)
			if entry.Record.GetRange() < rangeCount {
				expected = append(expected, entry)
			}
		}
		for isLast := false; !isLast; {
			var reply wire.Reply
			frame := wire.AppendReply(nil, journal.AnswerRequest(0, wire.ArchiveName{}, &request))
			if err := wire.DecodeReply(frame[wire.HeaderBytes:], &reply); err != nil || reply.Journal.Start != cursor {
				t.Fatalf("the page for %v is %+v with error %v, expected that start", cursor, reply.Journal.Start, err)
			}
			actual = append(actual, reply.Journal.Entries...)
			cursor = reply.Journal.GetEnd()
			isLast = reply.Journal.IsLast()
		}
		if !slices.Equal(actual, expected) || cursor.Offset != entryCount {
			t.Errorf("%d ranges have %d entries up to offset %d, expected %d up to %d", rangeCount, len(actual), cursor.Offset, len(expected), entryCount)
		}
	}
}
