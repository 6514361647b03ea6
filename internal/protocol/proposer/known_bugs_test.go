package proposer

import (
	"math"
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// steppedClocksEnvironment advances the wall clocks of six of the ten members by step, but not their monotonic clocks.
type steppedClocksEnvironment struct {
	*scriptedEnvironment
	step time.Duration
}

func (e steppedClocksEnvironment) Prepare(record wire.RecordID, options register.PrepareOptions) (register.PrepareResult, error) {
	prepared, err := e.scriptedEnvironment.Prepare(record, options)
	for member := range min(6, len(prepared.Clocks)) {
		prepared.Clocks[member].UnixMicro += uint64(e.step.Microseconds())
	}
	return prepared, err
}

func checkRepetitionAfterClockStep(t *testing.T, step time.Duration) {
	table := makeFullTable(1+requesttable.MinEntryCount, serverTime)
	table.Entries[0].ID = requestID
	scripted := &scriptedEnvironment{stores: []bool{true, true}}
	scripted.addPrepare(3, true, makeState(makeETag(2), 2, table))
	scripted.addPrepare(4, true, scripted.getFirstSent)
	change := func(register.ReadResult, wire.Version) (Effect, error) { return Effect{Stored: []byte("value")}, nil }
	for _, id := range []uint64{requestID + 1, requestID} {
		if _, err := Write(steppedClocksEnvironment{scripted, step}, Request{ID: id, Change: change}); err != nil {
			t.Fatal(err)
		}
	}
	if len(scripted.sent) != 1 {
		t.Errorf("the repetition was applied again after a step of %v", step)
	}
}

func TestRequestIDOutlastsASmallStepOfMostServerClocks(t *testing.T) {
	checkRepetitionAfterClockStep(t, time.Minute)
}

func TestRequestIDOutlastsALargeStepOfMostServerClocks(t *testing.T) {
	knownbug.ExpectFailure(t, "server-clocks", "the repetition was applied again", func(t *testing.T) {
		checkRepetitionAfterClockStep(t, requesttable.Retention+time.Minute)
	})
}

// checkOvertakenPatch announces a patch without an ID, and gives it its turn after overtakingCount other requests.
func checkOvertakenPatch(t *testing.T, overtakingCount uint64) {
	var table requesttable.Table
	for index := range overtakingCount {
		entry := requesttable.NewEntry(100+index, serverTime, requesttable.Applied, makeETag(anchor.Counter+1))
		entry.IsAnchored = true
		table.Entries = append(table.Entries, entry)
	}
	table.EvictEntries(serverTime, requesttable.MaxEntryCount)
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
