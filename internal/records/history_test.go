package records

import (
	"testing"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestOnlyAVersionThatNoMemberKeptIsReplaced(t *testing.T) {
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
		entry, err := new(Store).describeVersion(t.Context(), wire.RecordID{}, "key", page.Entries[0], nil)
		if err != nil || entry.Effect != test.expected {
			t.Errorf("%+v has the effect %q, error %v; expected %q", test.archived, entry.Effect, err, test.expected)
		}
	}
}
