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

func TestRestoreKeepsFingerprintsOnce(t *testing.T) {
	const evictedID, otherID = 0x1122334455667788, 0x2233445566778899
	var exported, restored Table
	exported.Fingerprints.AddRequest(Request{evictedID, uint32(startTime.Unix())})
	for range 2 {
		restored.AddUnknownRequests(exported.ListRequests(), wire.Version{Counter: 1}, startTime)
	}
	lastTime := startTime.Add(Retention)
	if !restored.Fingerprints.MatchesID(evictedID, lastTime) || restored.Fingerprints.MatchesID(otherID, lastTime) ||
		restored.CountRetainedRequests(lastTime) != 1 {
		t.Errorf("the restored table is %+v, expected only the fingerprint of %x", restored, evictedID)
	}
}

func TestExcessFingerprintsMatchEveryIDUntilTheyExpire(t *testing.T) {
	var forged []Request
	for index := range uint64(MaxRetainedCount + 1) {
		forged = append(forged, Request{(index + 1) << 32, uint32(startTime.Add(24 * time.Hour).Unix())})
	}
	var table Table
	table.MergeFingerprints(forged, startTime)
	for age, expected := range map[time.Duration]bool{0: true, Retention: true, Retention + time.Minute: false} {
		if actual := table.Fingerprints.MatchesID(1<<63, startTime.Add(age)); actual != expected {
			t.Errorf("MatchesID is %t after %v, expected %t", actual, age, expected)
		}
	}
}
