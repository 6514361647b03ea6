package proposer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

const year = 365 * 24 * time.Hour

var serverTime = time.Unix(1000, 0)

// makeClocks returns the readings of ten members, at elapsed after serverTime.
func makeClocks(elapsed time.Duration) (readings []wire.Clocks) {
	for member := range uint64(10) {
		monotonic := (member+1)<<40 + uint64(elapsed.Microseconds())
		readings = append(readings, wire.Clocks{
			UnixMicro: uint64(serverTime.Add(elapsed).UnixMicro()), MonotonicMicro: monotonic,
		})
	}
	return readings
}

func makeLifetime(start, minDuration time.Duration) lifetime {
	measured := lifetime{minDuration: minDuration}
	for _, reading := range makeClocks(start) {
		measured.startMicros = append(measured.startMicros, reading.MonotonicMicro)
	}
	return measured
}

// makeFullTable returns count entries of unanchored writes, with the IDs from 1.
func makeFullTable(count uint64) (table requesttable.Table) {
	for id := range count {
		table.Entries = append(table.Entries, requesttable.NewEntry(id+1, 0, requesttable.Applied, makeETag(1)))
	}
	return table
}

func TestLiarsAndOneWrongClockDoNotMoveTheTime(t *testing.T) {
	for _, offset := range []time.Duration{-year, year} {
		readings := slices.Concat(makeClocks(0)[:5], makeClocks(offset)[:3], make([]wire.Clocks, 2))
		if voted := voteOnTime(readings, serverTime.Add(offset)); !voted.Equal(serverTime) {
			t.Errorf("with an offset of %v the time is %v, expected %v", offset, voted, serverTime)
		}
	}
}

func TestLiarsDoNotSetTheTimeAmongMembersThatSendNone(t *testing.T) {
	readings := slices.Concat(makeClocks(year)[:2], make([]wire.Clocks, 8))
	if voted := voteOnTime(readings, serverTime); !voted.Equal(serverTime) {
		t.Errorf("the time is %v, expected the caller's %v", voted, serverTime)
	}
}

// 0.6 core-2
func TestFailedPatchPrecedesThoseThatBeganLater(t *testing.T) {
	failed, later := makeAnnouncement(kindPatch, 1, "failed,"), makeAnnouncement(kindPatch, 2, "later,")
	failed.lifetime = makeLifetime(-2*time.Second, 100*time.Millisecond)
	later.lifetime = makeLifetime(-time.Second, 100*time.Millisecond)
	// The wall clocks and two liars state the opposite order.
	failed.UnixNano += time.Second.Nanoseconds()
	copy(failed.lifetime.startMicros, makeLifetime(time.Second, 0).startMicros[:2])
	env := newTurnEnvironment(requesttable.Table{}, 10, later, failed)
	env.clockOffset = -5 * time.Second
	if _, err := env.runWrite(ownPatch); err != nil || string(env.sent[0].Value) != "failed,later,own" {
		t.Errorf("Write returned %v and stored %q, expected the order of the calls", err, env.sent[0].Value)
	}
}

func TestPatchWithoutAProvenPositionWaitsForTheNextBatch(t *testing.T) {
	first, restarted := makeAnnouncement(kindPatch, 1, "first,"), makeAnnouncement(kindPatch, 2, "restarted,")
	first.lifetime = makeLifetime(-time.Second, 0)
	restarted.lifetime = makeLifetime(time.Hour, 0)
	env := newTurnEnvironment(requesttable.Table{}, 10, first, restarted)
	if _, err := env.runWrite(ownPatch); err != nil || string(env.sent[0].Value) != "first,own" {
		t.Errorf("Write returned %v and stored %q, expected no patch with the readings of other runs", err, env.sent[0].Value)
	}
}

// 0.6 access-7
func TestInvalidTableIsReplaced(t *testing.T) {
	future := requesttable.Table{Horizon: makeETag(1).Position(), Serial: 1 << 63}
	distant := requesttable.Table{Horizon: makeETag(9).Position()}
	for name, encoded := range map[string][]byte{
		"malformed": {1, 0xff}, "horizon above its version": distant.Encode(), "serial of a later epoch": future.Encode(),
	} {
		base := makeBase(2, 2)()
		base.Table = encoded
		newEnvironment := func() *scriptedEnvironment {
			env := &scriptedEnvironment{stores: []bool{true, true}}
			env.addPrepare(3, true, func() register.ReadResult { return base })
			env.addPrepare(4, true, env.getFirstSent)
			return env
		}
		if result, err := newEnvironment().runWrite(Request{Expected: makeETag(2)}); err != nil || !result.Outcome.IsSuccess() {
			t.Errorf("%s: Write returned %+v and %v, expected a success", name, result, err)
		}
		if _, err := newEnvironment().runWrite(Request{ID: requestID}); !errors.Is(err, ErrEntryEvicted) {
			t.Errorf("%s: a request that may be a copy returned %v, expected %v", name, err, ErrEntryEvicted)
		}
	}
}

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

func checkRepetitionAfterClockStep(t *testing.T, step, writerStep time.Duration) {
	table := makeFullTable(1 + requesttable.MinEntryCount)
	table.Entries[0].ID = requestID
	scripted := &scriptedEnvironment{clockOffset: writerStep, stores: []bool{true, true}}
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
	checkRepetitionAfterClockStep(t, time.Minute, 0)
}

// server-clocks
func TestRequestIDOutlastsALargeStepOfMostServerClocks(t *testing.T) {
	checkRepetitionAfterClockStep(t, requesttable.Retention+time.Minute, 0)
}

// server-clocks
func TestRequestIDOutlastsAStepOfAllClocks(t *testing.T) {
	step := requesttable.Retention + time.Minute
	checkRepetitionAfterClockStep(t, step, step)
}

// far-editors: the product of a negative duration overflowed.
func TestStepOfTheClockGivesNoLongRoundTime(t *testing.T) {
	for _, step := range []time.Duration{-60 * year, 60 * year} {
		env := &scriptedEnvironment{}
		c := newCall(env, Request{})
		c.contention.attemptStartedAt = env.Now().Add(-step)
		c.recordFailure(register.Contention{RoundTime: time.Millisecond, QuorumRoundTrip: time.Hour})
		if c.contention.roundTime > time.Second {
			t.Errorf("after a step of %v, roundTime is %v, expected at most 1s", step, c.contention.roundTime)
		}
	}
}
