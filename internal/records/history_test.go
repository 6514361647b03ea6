package records

import (
	"testing"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

func TestOnlyAVersionThatNoMemberKeptIsReplaced(t *testing.T) {
	evidence := HistoryEvidence{OpenVersion: func(history.Entry) (Record, error) { return Record{}, ErrVersionNotKept }}
	for _, test := range []struct {
		archived history.Entry
		expected Effect
	}{
		{history.Entry{IsReplaced: true}, EffectReplaced},
		{history.Entry{IsReplaced: true, WasStored: true}, EffectUncertain},
		{history.Entry{IsReplaced: true, WasStored: true, IsCommitted: true}, EffectApplied},
	} {
		// The second archive has missed the Store and the Commit.
		page := history.MergePages([]history.Page{{Entries: []history.Entry{test.archived}}, {Entries: []history.Entry{{IsReplaced: true}}}})
		entry, err := evidence.describeVersion(page.Entries[0])
		if err != nil || entry.Effect != test.expected {
			t.Errorf("%+v has the effect %q, error %v; expected %q", test.archived, entry.Effect, err, test.expected)
		}
	}
}

// 0.6 user-2
func TestOnlyANewProvenanceMakesARewrite(t *testing.T) {
	for _, test := range []struct {
		value, provenance string
		isRewrite         bool
	}{
		{"same", "new", true},
		{"same", "old", false},
		{"same", envelope.ErasedProvenance, false},
		{"same", "", false},
		{"other", "new", false},
	} {
		base, next := HistoryEntry{}, HistoryEntry{Version: wire.Version{Sequence: 1}}
		base.addContent(Record{Plaintext: envelope.Plaintext{Value: []byte("same"), Provenance: []byte("old")}})
		next.addContent(Record{Plaintext: envelope.Plaintext{Value: []byte(test.value), Provenance: []byte(test.provenance)}})
		next.addBase(&base)
		if next.IsRewrite != test.isRewrite {
			t.Errorf("%+v: IsRewrite = %v", test, next.IsRewrite)
		}
	}
}
