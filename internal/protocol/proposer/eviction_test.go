package proposer

import (
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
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
	table.EvictEntries(recordedAt, requesttable.MaxEntryCount)
	env.addPrepare(2, true, makeState(makeETag(1+laterCount), 1, table))
	if _, err := env.runWrite(Request{ID: requestID}); env.changeCount > 0 {
		t.Errorf("the repetition was applied again, and returned %v", err)
	}
}

func TestRequestIsRecognizedWhileItsTableHasSpace(t *testing.T) {
	checkRepetitionAfterBurst(t, requesttable.MaxEntryCount-1)
}

func TestRequestIsRecognizedAfterABurstHasFilledItsTable(t *testing.T) {
	checkRepetitionAfterBurst(t, requesttable.MaxEntryCount)
}

func TestFullTableRefusesOnlyRequestsWithoutAnAnchor(t *testing.T) {
	for name, test := range map[string]struct {
		request   Request
		age       time.Duration
		isRefused bool
	}{
		"ID":                  {Request{ID: requestID}, requesttable.Retention, true},
		"ID after the expiry": {Request{ID: requestID}, requesttable.Retention + time.Minute, false},
		"ID and ETag":         {Request{ID: requestID, Expected: makeETag(1)}, 0, false},
		"no ID":               {Request{}, 0, false},
	} {
		env := &scriptedEnvironment{stores: []bool{true}}
		var table requesttable.Table
		for index := range uint64(requesttable.MaxRetainedCount) {
			table.Fingerprints.AddRequest(requesttable.Request{ID: (index + 1) << 32, UnixSeconds: uint32(env.Now().Add(-test.age).Unix())})
		}
		env.addPrepare(2, true, makeState(makeETag(1), 1, table))
		_, err := env.runWrite(test.request)
		isRefused := errors.Is(err, ErrTableFull) && errors.Is(err, register.ErrUnavailable) && env.changeCount == 0
		if isRefused != test.isRefused || (!isRefused && err != nil) {
			t.Errorf("%s: Write returned %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}
