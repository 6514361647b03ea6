package proposer

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

func makeCapacity(entryCount, retainedCount int) requesttable.Capacity {
	capacity := requesttable.DefaultCapacity
	capacity.EntryCount = entryCount
	capacity.RetainedCount = retainedCount
	return capacity
}

// checkRepetitionAfterBurst repeats a request without an ETag after its first copy and laterCount other requests.
func checkRepetitionAfterBurst(t *testing.T, laterCount uint64) {
	env := &scriptedEnvironment{stores: []bool{true}}
	var table requesttable.Table
	for index := range 1 + laterCount {
		table.Entries = append(table.Entries, requesttable.NewEntry(requestID+index, 0, requesttable.Applied, makeETag(1+index)))
	}
	table.EvictEntries(requesttable.MaxEntryCount)
	env.addPrepare(2, true, makeState(makeETag(1+laterCount), 1, table))
	result, err := env.runWrite(Request{ID: requestID})
	if err != nil || result.Outcome != requesttable.Applied || env.changeCount > 0 {
		t.Errorf("the repetition was evaluated %d times, and returned %+v and %v", env.changeCount, result, err)
	}
}

func TestRequestIsRecognizedWhileItsTableHasSpace(t *testing.T) {
	checkRepetitionAfterBurst(t, requesttable.MaxEntryCount-1)
}

func TestRequestIsRecognizedAfterABurstHasFilledItsTable(t *testing.T) {
	checkRepetitionAfterBurst(t, requesttable.MaxEntryCount)
}

func TestBatchRetainsRequestsThatHaveCopies(t *testing.T) {
	announcements := []announcement{
		makeAnnouncement(kindPatch, 1, "+evicted"), makeAnnouncement(kindPatch, 2, "+new"),
		makeAnnouncement(kindPatch, 3, "+excess"), makeAnnouncement(kindPatch, 4, "+anchored"),
	}
	for index := range 3 {
		announcements[index].HasCopies = true
	}
	var table requesttable.Table
	table.Evicted.AddEntry(new(requesttable.NewEntry(1, 0, requesttable.Applied, makeETag(1))))
	env, request := newTurnEnvironment(table, 10, announcements...), ownPatch
	request.TableCapacity = makeCapacity(1, 3+2) // A group of one ID counts as three.
	if _, err := env.runWrite(request); err != nil {
		t.Fatal(err)
	}
	if actual, expected := string(env.sent[0].Value), "own+new+anchored"; actual != expected {
		t.Errorf("the stored value is %q, expected %q", actual, expected)
	}
	stored, err := requesttable.Decode(env.sent[0].Table)
	if evicted := stored.Evicted.ListEntries(); err != nil || len(evicted) != 2 || evicted[1].ID != 2 {
		t.Errorf("the evicted requests are %v with the error %v, expected the IDs 1 and 2", evicted, err)
	}
}

func TestFullTableRefusesOnlyRequestsWithoutAnAnchor(t *testing.T) {
	for name, test := range map[string]struct {
		request    Request
		heldSerial uint64
		isRefused  bool
	}{
		"ID":                  {Request{ID: requestID}, 0, true},
		"ID after the expiry": {Request{ID: requestID}, 1, false},
		"ID and ETag":         {Request{ID: requestID, Expected: makeETag(1)}, 0, false},
		"no ID":               {Request{}, 0, false},
	} {
		env := &scriptedEnvironment{stores: []bool{true, true}, heldSerial: test.heldSerial}
		table := requesttable.Table{Serial: 1}
		for index := range uint64(requesttable.MaxRetainedCount) {
			table.Evicted.AddEntry(&requesttable.Entry{ID: (index + 1) << 32, Serial: 1})
		}
		env.addPrepare(2, true, makeState(makeETag(1), 1, table))
		_, err := env.runWrite(test.request)
		isRefused := errors.Is(err, ErrTableFull) && errors.Is(err, register.ErrUnavailable) && env.changeCount == 0
		if isRefused != test.isRefused || (!isRefused && err != nil) {
			t.Errorf("%s: Write returned %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}

// 0.6 ballots-4
func TestRequestThatWaitsBehindABurstStillApplies(t *testing.T) {
	waiting := makeAnnouncement(kindReplaceable, 1, "")
	waiting.HasCopies = true
	waiting.Anchor = makeETag(1).Position()
	env := newTurnEnvironment(requesttable.Table{Horizon: anchor}, 10, waiting)
	env.prepares[0] = func() register.PrepareResult {
		return register.PrepareResult{IsDeclined: true, Committed: waiting.Anchor}
	}
	env.stores = []bool{true, true}
	result, err := env.runWrite(Request{ID: requestID, IsUnconditional: true, Batcher: concatenator{}, Guard: func() error { return nil }})
	if err != nil || !result.Outcome.IsSuccess() {
		t.Fatalf("Write returned %+v and %v, expected a success", result, err)
	}
	if table, _ := requesttable.Decode(env.sent[0].Table); len(table.Entries) != 2 {
		t.Errorf("the table has %d entries, expected those of both requests", len(table.Entries))
	}
}

// 0.6 ballots-5
func TestBatchFollowsTheEvictionOfOtherRefusals(t *testing.T) {
	for name, expiredSerial := range map[string]uint64{"retained": 0, "expired": 1} {
		table := requesttable.Table{Serial: 1, ExpiredSerial: expiredSerial}
		for id := range uint64(requesttable.MaxEntryCount + 1) {
			table.Entries = append(table.Entries, requesttable.NewEntry(100+id, 1, requesttable.NewRefusal(1), makeETag(5)))
		}
		table.EvictEntries(requesttable.MaxEntryCount)
		env := newTurnEnvironment(table, 10, makeAnnouncement(kindPatch, 1, "+other"))
		_, err := env.runWrite(ownPatch)
		if stored := env.sent[len(env.sent)-1].Value; err != nil || string(stored) != "own+other" {
			t.Errorf("%s: Write returned %v and stored %q, expected both patches", name, err, stored)
		}
	}
}

func TestOnlyEntriesThatNoCallSeeksAreRemovedEarly(t *testing.T) {
	for name, test := range map[string]struct {
		request                Request
		isAnnounced, isRemoved bool
	}{
		"update":          {isRemoved: true},
		"request with ID": {request: Request{ID: requestID, Expected: makeETag(2)}},
		"tagged update":   {request: Request{Tag: 1 << 60}},
		"announced patch": {isAnnounced: true},
	} {
		test.request.FinishedRequests = &requesttable.FinishedRequests{KeptWriteCount: 1}
		c := newCall(&scriptedEnvironment{}, test.request)
		if test.isAnnounced {
			c.announcement = []byte{1}
		}
		c.releaseEntry()
		table := requesttable.Table{Entries: []requesttable.Entry{{ID: c.id, IsAnchored: true}, {ID: 1}}}
		table.RemoveFinished(test.request.FinishedRequests)
		if _, isFound := table.FindEntry(c.id); isFound == test.isRemoved || table.Horizon != (wire.Position{}) {
			t.Errorf("%s: the table is %+v, expected a removal: %t", name, table, test.isRemoved)
		}
	}
}

// A later ballot could adopt another version that has sealed other bytes for the same address.
func TestChunkIsStoredOnlyOnceItsVersionIsChosen(t *testing.T) {
	table := makeFullTable(uint64(2 * requesttable.DefaultCapacity.ChunkRequestCount))
	table.SealChunk(1, makeETag(2).Position(), requesttable.DefaultCapacity)
	for name, test := range map[string]struct {
		isStable         bool
		committedCounter uint64
		storeCount       int
	}{
		"unproven": {false, 1, 1}, "stable base": {true, 1, 2}, "committed position": {false, 2, 2},
	} {
		env := &scriptedEnvironment{stores: []bool{true, true}}
		env.prepares = append(env.prepares, func() register.PrepareResult {
			return register.PrepareResult{
				IsPromised: true, Ballot: makeBallot(4), Base: makeState(makeETag(3), 3, table)(),
				IsBaseStable: test.isStable, Committed: makeETag(test.committedCounter).Position(),
			}
		})
		if _, err := env.runWrite(Request{}); err != nil || len(env.sent) != test.storeCount {
			t.Fatalf("%s: Write returned %v after %d Stores, expected %d", name, err, len(env.sent), test.storeCount)
		}
		if stored, _ := requesttable.Decode(env.sent[len(env.sent)-1].Table); len(stored.Chains) != test.storeCount-1 {
			t.Errorf("%s: the table names %d chains, expected %d", name, len(stored.Chains), test.storeCount-1)
		}
	}
}
