package proposer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// These tests script the results of a call's steps. The simulator runs the same code against real replicas.

const requestID = 42

// scriptedEnvironment answers each step with the next function of its kind, and times out if there is none.
type scriptedEnvironment struct {
	clockOffset time.Duration
	heldSerial  uint64

	prepares      []func() register.PrepareResult
	reads         []func() register.ReadResult
	stores        []bool // whether each Store succeeds
	ticketAnswers map[wire.TicketAction][]scriptedAnswers

	ticketRequests []wire.TicketRequest
	ticketWindows  []time.Duration
	preparations   []register.PrepareOptions
	sent           []register.StoreOptions
	changeCount    int
}

var errTimeout = fmt.Errorf("%w: %w", register.ErrUnavailable, context.DeadlineExceeded)

func (e *scriptedEnvironment) Read(wire.RecordID, register.ReadOptions) (register.ReadResult, error) {
	if len(e.reads) == 0 {
		return register.ReadResult{Epoch: 1}, nil
	}
	result := e.reads[0]()
	e.reads = e.reads[1:]
	return result, nil
}

func (e *scriptedEnvironment) Prepare(_ wire.RecordID, options register.PrepareOptions) (register.PrepareResult, error) {
	e.preparations = append(e.preparations, options)
	if len(e.prepares) == 0 {
		return register.PrepareResult{}, errTimeout
	}
	result := e.prepares[0]()
	e.prepares = e.prepares[1:]
	result.MaxStoredBytes = math.MaxInt
	result.Clocks = makeClocks(0)
	result.VouchCount = 3
	result.HeldSerial = e.heldSerial
	result.Base.Epoch = max(result.Base.Epoch, 1)
	return result, nil
}

func (e *scriptedEnvironment) Store(_ wire.RecordID, options register.StoreOptions) (register.StoreResult, error) {
	e.sent = append(e.sent, options)
	if len(e.sent) > len(e.stores) {
		return register.StoreResult{}, register.SetOutcome(register.ErrOutcomeUnknown, errTimeout)
	}
	return register.StoreResult{IsStored: e.stores[len(e.sent)-1]}, nil
}

func (*scriptedEnvironment) Sleep(time.Duration) error { return nil }
func (e *scriptedEnvironment) Now() time.Time          { return time.Unix(1000, 0).Add(e.clockOffset) }
func (*scriptedEnvironment) Random() uint64            { return 9 }

// runWrite gives request a Change that returns a new value at each call, unless it has one.
func (e *scriptedEnvironment) runWrite(request Request) (Result, error) {
	if request.Change == nil {
		request.Change = func(register.ReadResult, wire.Version) (Effect, error) {
			e.changeCount++
			return Effect{Stored: fmt.Appendf(nil, "value %d", e.changeCount)}, nil
		}
	}
	return Write(e, request)
}

// addPrepare scripts a Prepare that promises an exclusive ballot of round.
func (e *scriptedEnvironment) addPrepare(round uint64, isStable bool, getBase func() register.ReadResult) {
	e.prepares = append(e.prepares, func() register.PrepareResult {
		base := getBase()
		return register.PrepareResult{
			IsPromised: true, Ballot: makeBallot(round), Base: base, IsBaseStable: isStable, Counter: base.Version.Counter,
		}
	})
}

func (e *scriptedEnvironment) addSharedPrepare(round, counter uint64) {
	e.prepares = append(e.prepares, func() register.PrepareResult {
		return register.PrepareResult{IsPromised: true, Ballot: wire.RecordBallot{Term: 1, Round: round}, Counter: counter}
	})
}

// getFirstSent returns the call's first version, as a base or the result of a read.
func (e *scriptedEnvironment) getFirstSent() register.ReadResult {
	return register.ReadResult{Version: e.sent[0].Version, Value: e.sent[0].Value, Table: e.sent[0].Table}
}

func makeBallot(round uint64) wire.RecordBallot {
	return wire.RecordBallot{Term: 1, Round: round, Nonce: 1}
}

func makeETag(counter uint64) wire.Version {
	return wire.Version{Counter: counter, UnixNano: time.Unix(1001, 0).UnixNano(), Digest: sha256.Sum256([]byte{byte(counter)})}
}

// makeState returns a function for another writer's version.
func makeState(etag wire.Version, round uint64, table requesttable.Table) func() register.ReadResult {
	state := register.ReadResult{Version: etag, Value: []byte{byte(etag.Counter)}, Table: table.Encode()}
	state.Version.RecordBallot, state.Version.TableDigest = makeBallot(round), wire.ComputeTableDigest(state.Table)
	return func() register.ReadResult { return state }
}

func makeBase(counter, round uint64) func() register.ReadResult {
	return makeState(makeETag(counter), round, requesttable.Table{})
}

func reportConflict(register.ReadResult, wire.Version) (Effect, error) {
	return Effect{Outcome: requesttable.Conflict}, nil
}

func TestEditTakesOnePrepareAndOneStore(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{true}}
	env.addPrepare(2, true, makeBase(1, 1))
	result, err := env.runWrite(Request{ID: requestID, Expected: requesttable.TruncateETag(makeETag(1))})
	if err != nil || result.ETag != env.sent[0].Version.ETag() || result.ETag.Position() != makeETag(1).NextSlot().Position() {
		t.Fatalf("Write returned %+v and %v, expected the successor that it stored", result, err)
	}
	table, _ := requesttable.Decode(env.sent[0].Table)
	if entry, _ := table.FindEntry(requestID); entry.ETag.String() != result.ETag.String() || table.LastConditional != result.ETag.Position() {
		t.Errorf("the table is %+v, expected the request's entry and position", table)
	}
}

func TestRepeatedRequestReturnsItsEntry(t *testing.T) {
	entry := requesttable.NewEntry(requestID, 0, requesttable.Applied, makeETag(2))
	for _, isStable := range []bool{true, false} {
		env := &scriptedEnvironment{stores: []bool{true}}
		env.addPrepare(4, isStable, makeState(makeETag(3), 3, requesttable.Table{Entries: []requesttable.Entry{entry}}))
		result, err := env.runWrite(Request{ID: requestID})
		if err != nil || result.ETag != entry.ETag || env.changeCount != 0 || isStable != (len(env.sent) == 0) {
			t.Errorf("stable base %t: Write returned %+v and %v after %d changes and %d Stores", isStable, result, err, env.changeCount, len(env.sent))
		}
	}
}

func TestConflictIsStoredOnlyIfItCouldChange(t *testing.T) {
	for name, test := range map[string]struct {
		request                Request
		isStable               bool
		storeCount, entryCount int
	}{
		"replaced ETag":                   {Request{ID: requestID, Expected: makeETag(1)}, true, 0, 0},
		"replaced ETag, unstable base":    {Request{ID: requestID, Expected: makeETag(1)}, false, 1, 0},
		"other condition":                 {Request{Change: reportConflict}, true, 0, 0},
		"other condition, unstable base":  {Request{Change: reportConflict}, false, 1, 0},
		"other condition with request ID": {Request{ID: requestID, Change: reportConflict}, true, 1, 1},
	} {
		env := &scriptedEnvironment{stores: []bool{true}}
		env.addPrepare(3, test.isStable, makeBase(2, 2))
		result, err := env.runWrite(test.request)
		if err != nil || result != (Result{requesttable.Conflict, makeETag(2)}) || len(env.sent) != test.storeCount {
			t.Errorf("%s: Write returned %+v and %v after %d Stores, expected a conflict after %d", name, result, err, len(env.sent), test.storeCount)
		}
		for _, sent := range env.sent {
			if table, _ := requesttable.Decode(sent.Table); len(table.Entries) != test.entryCount || sent.Version.ETag() != makeETag(2) {
				t.Errorf("%s: the Store has %v and %d entries, expected the same ETag and %d", name, sent.Version, len(table.Entries), test.entryCount)
			}
		}
	}
}

func TestEvictedEntryMakesTheOutcomeUnknown(t *testing.T) {
	evicted := makeState(makeETag(9), 9, requesttable.Table{Horizon: makeETag(5).Position()})
	t.Run("expected ETag", func(t *testing.T) {
		env := &scriptedEnvironment{}
		env.addPrepare(10, true, evicted)
		if _, err := env.runWrite(Request{ID: requestID, Expected: makeETag(1)}); !errors.Is(err, ErrEntryEvicted) || !errors.Is(err, register.ErrOutcomeUnknown) {
			t.Errorf("Write returned %v, expected an unknown outcome", err)
		}
	})
	t.Run("own proposal", func(t *testing.T) {
		env := &scriptedEnvironment{stores: []bool{false, true}}
		env.addPrepare(2, true, makeBase(1, 1))
		env.addPrepare(10, true, evicted)
		if _, err := env.runWrite(Request{}); !errors.Is(err, ErrEntryEvicted) || env.changeCount != 1 {
			t.Errorf("Write returned %v after %d changes, expected an unknown outcome after one", err, env.changeCount)
		}
	})
}

func TestChangeRunsAgainOnlyOnceItsLastResultIsExcluded(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{false, false, false, true}}
	env.addPrepare(2, true, makeBase(1, 1))
	env.addPrepare(4, true, makeBase(1, 1))  // The same base gets the same value.
	env.addPrepare(6, false, makeBase(2, 5)) // An unstable base does not exclude that value.
	env.addPrepare(8, false, env.getFirstSent)
	result, err := env.runWrite(Request{})
	if err != nil || result.ETag != env.sent[0].Version.ETag() || env.changeCount != 1 {
		t.Errorf("Write returned %+v and %v after %d changes, expected the first and only value", result, err, env.changeCount)
	}
}

func TestCallbackSeesOnlyStableVersions(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{false}}
	env.addPrepare(2, false, makeBase(1, 1))
	_, err := env.runWrite(Request{NeedsStableBase: true})
	if !errors.Is(err, register.ErrUnavailable) || env.changeCount != 0 || !env.preparations[0].ConfirmsBase {
		t.Errorf("Write returned %v after %d changes, expected no change and no effect", err, env.changeCount)
	}
}

func TestReplacedWriteDeliversItsValueBeforeItSucceeds(t *testing.T) {
	for _, isDelivered := range []bool{true, false} {
		env := &scriptedEnvironment{}
		if isDelivered {
			env.stores = []bool{true}
		}
		env.prepares = append(env.prepares, func() register.PrepareResult { return register.PrepareResult{Counter: 1} })
		env.addPrepare(3, true, makeBase(2, 2))
		result, err := env.runWrite(Request{IsUnconditional: true})
		if (err == nil) != isDelivered || len(env.sent) != 1 || !env.sent[0].IsReplaced {
			t.Fatalf("delivered %t: Write returned %v after the Stores %+v", isDelivered, err, env.sent)
		}
		if isOrdered := makeETag(1).Less(result.ETag) && result.ETag.Less(makeETag(2)); isDelivered && !isOrdered {
			t.Errorf("the ETag is %v, expected one directly below the replacement", result.ETag)
		}
	}
}

// The chain of a creation has the time 0. So has this writer's clock, or isEarlierWrite would hide the rule.
func TestCreationDoesNotReplaceAPlainWrite(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{true}, clockOffset: -1000 * time.Second}
	env.prepares = append(env.prepares, func() register.PrepareResult { return register.PrepareResult{} })
	env.addPrepare(3, true, makeState(wire.Version{}.NextSlot(), 2, requesttable.Table{}))
	if result, err := env.runWrite(Request{IsUnconditional: true}); err != nil || result.Outcome != requesttable.Applied || result.ETag.Counter != 2 {
		t.Errorf("Write returned %+v and %v, expected a new value with counter 2", result, err)
	}
}

func TestPlainWriteIsNotReplacedByOneThatBeganBeforeIt(t *testing.T) {
	abandoned := makeETag(2)
	abandoned.UnixNano = 1
	adopted := makeState(abandoned, 3, requesttable.Table{})
	env := &scriptedEnvironment{stores: []bool{false, true}, reads: []func() register.ReadResult{adopted}}
	env.addPrepare(2, true, makeBase(1, 1))
	env.addPrepare(4, true, adopted)
	if result, err := env.runWrite(Request{IsUnconditional: true}); err != nil || result.Outcome != requesttable.Applied || result.ETag.Counter != 3 {
		t.Errorf("Write returned %+v and %v, expected a new value with counter 3", result, err)
	}
}

func TestPlainWriteKeepsItsTargetCounter(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{true}}
	env.prepares = append(env.prepares, func() register.PrepareResult { return register.PrepareResult{Counter: 4} })
	env.addPrepare(3, true, makeBase(1, 1))
	if result, err := env.runWrite(Request{IsUnconditional: true}); err != nil || result.ETag.Counter != 5 {
		t.Errorf("Write returned %+v and %v, expected counter 5", result, err)
	}
}

func TestPlainWriteIsNotReplacedByAVersionBelowItsOwn(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{false, false}, reads: []func() register.ReadResult{makeBase(2, 2)}}
	env.addSharedPrepare(4, 1)
	env.addPrepare(5, true, makeBase(2, 2))
	if result, err := env.runWrite(Request{IsUnconditional: true}); !errors.Is(err, register.ErrOutcomeUnknown) {
		t.Errorf("Write returned %+v and %v while its value could still take effect", result, err)
	}
	if env.preparations[1].AllowsShared {
		t.Error("the call asked for a second shared ballot while its first value could still take effect")
	}
}

func TestNewGenerationEndsOnlyACallThatHasProposed(t *testing.T) {
	recovered := func() register.ReadResult {
		state := makeBase(1, 1)()
		state.Epoch, state.Generation = 2, 2
		return state
	}
	for _, hasProposed := range []bool{true, false} {
		env := &scriptedEnvironment{stores: []bool{!hasProposed, true}}
		env.addPrepare(2, hasProposed, makeBase(1, 1))
		env.addPrepare(3, true, recovered)
		env.addPrepare(4, true, recovered)
		_, err := env.runWrite(Request{NeedsStableBase: true})
		if errors.Is(err, register.ErrOutcomeUnknown) != hasProposed || (err == nil) == hasProposed {
			t.Errorf("proposed %t: Write returned %v", hasProposed, err)
		}
	}
}

func TestETagThatARecoveryMayHaveLostIsNoConflict(t *testing.T) {
	recorded := requesttable.NewEntry(1, 0, requesttable.Applied, makeETag(3))
	state := makeState(makeETag(5), 5, requesttable.Table{Horizon: makeETag(2).Position(), Entries: []requesttable.Entry{recorded}})()
	state.Epoch, state.Generation = 2, 2
	for counter, isUnknown := range map[uint64]bool{3: false, 4: true, 7: true} {
		env := &scriptedEnvironment{}
		env.addPrepare(6, true, func() register.ReadResult { return state })
		if _, err := env.runWrite(Request{ID: requestID, Expected: makeETag(counter)}); errors.Is(err, register.ErrOutcomeUnknown) != isUnknown {
			t.Errorf("expected counter %d: Write returned %v", counter, err)
		}
	}
}

func TestFenceRecordStoresTheBaseInANewBallot(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{false, true}}
	env.addPrepare(2, true, makeBase(1, 1))
	env.addPrepare(4, true, makeBase(1, 1))
	fenced, err := FenceRecord(env, wire.RecordID{})
	if err != nil || fenced.Version != env.sent[1].Version || fenced.Version.ETag() != makeETag(1) || fenced.Version.RecordBallot != makeBallot(4) {
		t.Errorf("FenceRecord returned %+v and %v, expected the base in round 4", fenced, err)
	}
}

func TestPlainWriteThatReadsItsBaseDerivesFromTheVersionThatItReplaces(t *testing.T) {
	edited := makeState(makeETag(1).NextSlot(), 4, requesttable.Table{LastConditional: makeETag(1).NextSlot().Position()})
	env := &scriptedEnvironment{stores: []bool{false, true}}
	env.addSharedPrepare(2, 1)
	env.addPrepare(3, true, makeBase(1, 1))
	env.addPrepare(5, true, func() register.ReadResult {
		base := edited()
		base.Value = []byte("edited")
		return base
	})
	copyBase := func(base register.ReadResult, _ wire.Version) (Effect, error) {
		return Effect{Stored: append([]byte("after "), base.Value...)}, nil
	}
	_, err := env.runWrite(Request{IsUnconditional: true, ReadsBase: true, Change: copyBase})
	if err != nil || len(env.sent) != 2 || string(env.sent[0].Value) != "after \x01" || string(env.sent[1].Value) != "after edited" {
		t.Fatalf("Write sent %+v and returned %v, expected one value for each exclusive ballot's base", env.sent, err)
	}
}

func TestUnconditionalWriteStoresNothingAtTheMaximumCounter(t *testing.T) {
	env := &scriptedEnvironment{}
	env.addPrepare(2, true, makeState(makeETag(math.MaxUint64), 1, requesttable.Table{}))
	_, err := env.runWrite(Request{IsUnconditional: true})
	if !errors.Is(err, errCounterExhausted) || !errors.Is(err, register.ErrUnavailable) || len(env.sent) > 0 {
		t.Errorf("Write returned %v after %d Stores, expected %v and none", err, len(env.sent), errCounterExhausted)
	}
}
