package records

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// listHistoryCounters reads all pages of a record whose recovery has had the epoch 2.
// commitEpochs has the CommitEpoch of the versions with the counters 1, 2 and so on, or 0 for one without a Commit.
func listHistoryCounters(t *testing.T, currentCounter uint64, limit int, commitEpochs ...uint64) (counters []uint64) {
	t.Helper()
	evidence := HistoryEvidence{
		Current:     Record{Version: wire.Version{Counter: currentCounter}},
		Generation:  2,
		OpenVersion: func(history.Entry) (Record, error) { return Record{}, ErrVersionNotKept },
		QueryArchives: func(query history.Query) (history.Answer, error) {
			page := history.Page{IsCurrent: true}
			for index, epoch := range slices.Backward(commitEpochs) {
				if etag := (wire.Version{Counter: uint64(index + 1)}); !query.Highest.Less(etag) {
					page.Entries = append(page.Entries, history.Entry{ETag: etag, IsCommitted: epoch > 0, CommitEpoch: epoch})
				}
			}
			return history.Answer{Pages: map[string]history.Page{"repair-1": page}}, nil
		},
	}
	for request := (HistoryRequest{Limit: limit}); ; {
		result, err := evidence.BuildHistory(request)
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range result.Entries {
			counters = append(counters, entry.Version.Counter)
		}
		if request.Before = result.Next; result.Next.IsZero() {
			return counters
		}
	}
}

// WB30
func TestHistoryListsTheCurrentVersionAboveALostOne(t *testing.T) {
	for name, c := range map[string]struct {
		currentCounter         uint64
		limit                  int
		commitEpochs, expected []uint64
	}{
		"writes since the recovery":   {3, 0, []uint64{1, 3, 3, 1, 1}, []uint64{3, 2, 5, 4, 1}},
		"current without a Commit":    {3, 0, []uint64{1, 3, 0, 1}, []uint64{3, 2, 4, 1}},
		"write after the read":        {1, 0, []uint64{3, 3, 1}, []uint64{2, 1, 3}},
		"two pages":                   {3, 3, []uint64{1, 3, 3, 1, 1}, []uint64{3, 5, 4, 2, 1}},
		"failed write without a loss": {3, 0, []uint64{3, 0, 3, 0}, []uint64{4, 3, 2, 1}},
	} {
		if counters := listHistoryCounters(t, c.currentCounter, c.limit, c.commitEpochs...); !slices.Equal(counters, c.expected) {
			t.Errorf("%s: the counters are %v, expected %v", name, counters, c.expected)
		}
	}
}

func TestHistoryListsTheCurrentVersionAboveAPageOfLostOnes(t *testing.T) {
	knownbug.ExpectFailure(t, "WB30", "expected the current version", func(t *testing.T) {
		if counters := listHistoryCounters(t, 1, 2, 3, 1, 1); counters[0] != 1 {
			t.Errorf("the counters are %v, expected the current version 1 first", counters)
		}
	})
}
