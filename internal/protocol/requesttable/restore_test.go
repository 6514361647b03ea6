package requesttable

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestUnknownRequestsAreMergedByTime(t *testing.T) {
	table := Table{Entries: []Entry{{ID: 2, UnixSeconds: 20}, {ID: 4, UnixSeconds: 40, Outcome: Conflict}}}
	etag := wire.Version{Counter: 1, Sequence: 3}
	table.AddUnknownRequests([]Request{{1, 10}, {2, 20}, {3, 30}, {5, 50}}, etag, time.Unix(60, 0))
	expected := []Entry{
		{1, 10, Unknown, etag, false}, {ID: 2, UnixSeconds: 20}, {3, 30, Unknown, etag, false},
		{ID: 4, UnixSeconds: 40, Outcome: Conflict}, {5, 50, Unknown, etag, false},
	}
	if decoded, err := Decode(table.Encode()); err != nil || !slices.Equal(decoded.Entries, expected) {
		t.Errorf("the entries are %v with the error %v, expected %v", decoded.Entries, err, expected)
	}
}
