package proposer

import (
	"math"
	"testing"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// checkOvertakenPatch announces a patch without an ID, and gives it its turn after overtakingCount other requests.
func checkOvertakenPatch(t *testing.T, overtakingCount uint64) {
	var table requesttable.Table
	for index := range overtakingCount {
		entry := requesttable.NewEntry(100+index, 0, requesttable.Applied, makeETag(anchor.Counter+1))
		entry.IsAnchored = true
		table.Entries = append(table.Entries, entry)
	}
	table.EvictEntries(requesttable.MaxEntryCount)
	env := &scriptedEnvironment{stores: []bool{true}}
	env.addPrepare(7, true, makeState(makeETag(anchor.Counter+1), 6, table))
	change := func(register.ReadResult, wire.Version) (Effect, error) { return Effect{Stored: []byte("own")}, nil }
	c := newCall(env, Request{Patch: []byte("own"), Batcher: concatenator{}, Change: change})
	if err := c.announcePatch(makeETag(anchor.Counter)); err != nil {
		t.Fatal(err)
	}
	if result, err := c.runAttempts(); err != nil || result.Outcome != requesttable.Applied {
		t.Errorf("the patch returned %+v and %v, expected a success", result, err)
	}
}

func TestQueuedPatchAppliesAfterAFullTableOfOtherRequests(t *testing.T) {
	checkOvertakenPatch(t, requesttable.MaxEntryCount)
}

func TestQueuedPatchAppliesAfterAnEviction(t *testing.T) {
	knownbug.ExpectFailure(t, "overtaken-patch", "no longer shows whether the request took effect", func(t *testing.T) {
		checkOvertakenPatch(t, requesttable.MaxEntryCount+1)
	})
}

func TestRecordAtTheMaximumCounterCanBeReplaced(t *testing.T) {
	knownbug.ExpectFailure(t, "maximum-counter", "version counter is at its maximum", func(t *testing.T) {
		env := &scriptedEnvironment{stores: []bool{true}}
		env.addPrepare(2, true, makeState(makeETag(math.MaxUint64), 1, requesttable.Table{}))
		if _, err := env.runWrite(Request{IsUnconditional: true}); err != nil {
			t.Errorf("Write returned %v, expected a success", err)
		}
	})
}
