package records

import (
	"testing"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestHistoryListsTheCurrentVersionAboveALostOne(t *testing.T) {
	lost := history.Entry{ETag: wire.Version{Counter: 3}, IsCommitted: true, CommitEpoch: 1}
	current := history.Entry{ETag: wire.Version{Counter: 1}, IsCommitted: true, CommitEpoch: 3} // It follows a recovery in epoch 2.
	evidence := HistoryEvidence{
		Current:     Record{Version: current.ETag},
		OpenVersion: func(history.Entry) (Record, error) { return Record{}, ErrVersionNotKept },
		QueryArchives: func(history.Query) (history.Answer, error) {
			return history.Answer{Pages: map[string]history.Page{"repair-1": {Entries: []history.Entry{lost, current}}}}, nil
		},
	}
	result, err := evidence.BuildHistory(HistoryRequest{})
	if len(result.Entries) != 2 {
		t.Fatalf("the history has %d entries and the error %v, expected 2 entries", len(result.Entries), err)
	}
	knownbug.ExpectFailure(t, "WB30", "expected the current version", func(t *testing.T) {
		if first := result.Entries[0].Version; first != current.ETag {
			t.Errorf("the first entry is %s, expected the current version %s", first, current.ETag)
		}
	})
}
