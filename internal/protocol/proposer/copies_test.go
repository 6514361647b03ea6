package proposer

import (
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

const aliasID = 43

func makeTable(id uint64, outcome requesttable.Outcome, etag wire.Version) requesttable.Table {
	return requesttable.Table{Entries: []requesttable.Entry{requesttable.NewEntry(id, 0, outcome, etag)}}
}

func TestCopyWithAnotherSpellingReturnsTheFirstResult(t *testing.T) {
	env := &scriptedEnvironment{}
	env.addPrepare(3, true, makeState(makeETag(2), 2, makeTable(aliasID, requesttable.Applied, makeETag(2))))
	result, err := env.runWrite(Request{ID: requestID, AliasIDs: []uint64{aliasID}})
	if err != nil || !result.Outcome.IsSuccess() || env.changeCount != 0 {
		t.Errorf("Write returned %+v and %v after %d changes, expected the recorded success", result, err, env.changeCount)
	}
}

func TestConflictOfAMisspelledConditionDoesNotDecideTheRequest(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{true}}
	env.addPrepare(3, true, makeState(makeETag(2), 2, makeTable(aliasID, requesttable.Conflict, makeETag(2))))
	result, err := env.runWrite(Request{ID: requestID, AliasIDs: []uint64{aliasID}, Expected: makeETag(2)})
	if err != nil || !result.Outcome.IsSuccess() {
		t.Errorf("Write returned %+v and %v, expected a success", result, err)
	}
}

func TestBatchAppliesNoCopyWithAnotherSpelling(t *testing.T) {
	announce := func(id, aliasID uint64, patch string) announcement {
		announced := makeAnnouncement(kindPatch, id, patch)
		announced.AliasID = aliasID
		return announced
	}
	env := newTurnEnvironment(makeTable(5, requesttable.Applied, makeETag(5)), 10,
		announce(1, 2, "+first"), announce(2, 1, "+copy"), announce(3, requestID, "+own copy"), announce(4, 5, "+recorded"))
	if _, err := env.runWrite(ownPatch); err != nil || string(env.sent[0].Value) != "own+first" {
		t.Errorf("Write returned %v and stored %q, expected each request once", err, env.sent[0].Value)
	}
}

// 0.6 cluster-11
func TestRequestFromBeforeRequestTablesGetsNoFalseConflict(t *testing.T) {
	expected := makeETag(1)
	successor := expected.NextSlot()
	afterExpected := time.Unix(0, expected.UnixNano+1)
	for name, test := range map[string]struct {
		tablesBeginAt time.Time
		table         requesttable.Table
		expected      error
	}{
		"no entry":                      {afterExpected, requesttable.Table{}, ErrEntryEvicted},
		"entry of the expected version": {afterExpected, makeTable(1, requesttable.Applied, expected), nil},
		"entry of its successor":        {afterExpected, makeTable(1, requesttable.Applied, successor), nil},
		"version after the upgrade":     {time.Unix(1, 0), requesttable.Table{}, nil},
		"cluster without an upgrade":    {time.Time{}, requesttable.Table{}, nil},
	} {
		env := &scriptedEnvironment{}
		env.addPrepare(3, true, makeState(successor, 2, test.table))
		result, err := env.runWrite(Request{ID: requestID, Expected: expected, TablesBeginAt: test.tablesBeginAt})
		if !errors.Is(err, test.expected) || (err == nil && result.Outcome != requesttable.Conflict) {
			t.Errorf("%s: Write returned %+v and %v, expected the error %v or else a conflict", name, result, err, test.expected)
		}
	}
}

// 0.6 listed-3
func TestRequestThatAFenceHasRestoredIsNotEvaluatedAgain(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{true, true}}
	env.addPrepare(3, true, makeBase(2, 2))
	env.addPrepare(4, true, env.getFirstSent)
	if _, err := FenceRecord(env, wire.RecordID{}, requesttable.Request{ID: requestID}); err != nil {
		t.Fatal(err)
	}
	if _, err := env.runWrite(Request{ID: requestID}); !errors.Is(err, ErrEntryEvicted) || env.changeCount != 0 {
		t.Errorf("Write returned %v after %d changes, expected %v and none", err, env.changeCount, ErrEntryEvicted)
	}
}

// 0.6 listed-3
func TestVersionFromAFastClockGivesNoFalseConflictAfterTheUpgrade(t *testing.T) {
	expected := makeETag(1)
	expected.UnixNano = serverTime.Add(year).UnixNano()
	env := &scriptedEnvironment{}
	env.addPrepare(3, true, makeState(expected.NextSlot(), 2, requesttable.Table{}))
	result, err := env.runWrite(Request{ID: requestID, Expected: expected, TablesBeginAt: serverTime.Add(24 * time.Hour)})
	if !errors.Is(err, ErrEntryEvicted) {
		t.Errorf("Write returned %+v and %v, expected %v", result, err, ErrEntryEvicted)
	}
}
