package proposer

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/requesttable"
)

// checkRepetitionAfterBurst repeats a request without an ETag 10 s after its first copy and laterCount other requests.
func checkRepetitionAfterBurst(t *testing.T, laterCount uint64) {
	env := &scriptedEnvironment{stores: []bool{true}}
	var table requesttable.Table
	recordedAt := env.Now().Add(-10 * time.Second)
	for index := range 1 + laterCount {
		table.Entries = append(table.Entries, requesttable.NewEntry(requestID+index, recordedAt, requesttable.Applied, makeETag(1+index)))
	}
	table.EvictEntries(recordedAt)
	env.addPrepare(2, true, makeState(makeETag(1+laterCount), 1, table))
	if _, err := env.runWrite(Request{ID: requestID}); env.changeCount > 0 {
		t.Errorf("the repetition was applied again, and returned %v", err)
	}
}

func TestRequestIsRecognizedWhileItsTableHasSpace(t *testing.T) {
	checkRepetitionAfterBurst(t, requesttable.MaxEntryCount-1)
}

func TestRequestIsRecognizedAfterABurstHasFilledItsTable(t *testing.T) {
	knownbug.ExpectFailure(t, "writes-lead-1", "the repetition was applied again", func(t *testing.T) {
		checkRepetitionAfterBurst(t, requesttable.MaxEntryCount)
	})
}
