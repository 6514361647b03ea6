package engine

import (
	"context"
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// newSaturatedFixture returns a fixture in which every operation has a flat first round.
func newSaturatedFixture(t *testing.T) *fixture {
	f := newFixture(t, Limits{BatchingCount: 4, SaturationCount: 1, SlotCount: 16, MaxCount: 100})
	f.requireValue(f.startRead(DefaultTimeout), "old") // The members have now answered recently.
	f.runFor(50 * time.Millisecond)
	clear(f.requestCounts)
	return f
}

// runUntilHeld lets the four nearest members answer o.
func (f *fixture) runUntilHeld(o *testOperation) {
	f.t.Helper()
	f.runFor(14 * time.Millisecond)
	requireEqual(f.t, "phase", o.job.execution.flat.phase, phaseSuspended)
	requireEqual(f.t, "presence of held replies", len(o.job.execution.flat.frames) > 0, true)
}

func TestFlatReadSendsEachRequestOnce(t *testing.T) {
	f := newSaturatedFixture(t)
	read := f.startRead(DefaultTimeout)
	f.runUntilHeld(read)
	f.requireValue(read, "old")
	requireEqual(t, "latency", read.latency, 16*time.Millisecond)
	requireEqual(t, "number of Reads", f.requestCounts[wire.KindRead], 5)
	requireEqual(t, "rounds", read.Trace.Rounds, 1)
	f.requireReleased()
}

func TestFlatReadOutvotesAndNamesAForger(t *testing.T) {
	f := newSaturatedFixture(t)
	f.links[0].alter = func(_ *wire.Request, reply *wire.Reply) time.Duration {
		reply.Value = []byte("forged")
		return 0
	}
	read := f.startRead(DefaultTimeout)
	f.runUntilHeld(read)
	f.requireValue(read, "old")
	requireEqual(t, "digest mismatches", f.Evidence()[0].DigestMismatches, 1)
}

func TestFlatReadHedgesWithItsHeldReplies(t *testing.T) {
	f := newSaturatedFixture(t)
	f.links[4].alter = dropEveryReply
	read := f.startRead(DefaultTimeout)
	f.runUntilHeld(read)
	f.requireValue(read, "old")
	requireEqual(t, "number of Reads", f.requestCounts[wire.KindRead], 9)
}

func TestCanceledFlatReadNamesOnlyTheSilentMember(t *testing.T) {
	f := newSaturatedFixture(t)
	read := f.startRead(DefaultTimeout)
	f.runUntilHeld(read)
	f.Cancel(&read.Operation, context.Canceled)
	err := f.waitFor(read)
	requireEqual(t, "error", err.Error(), "unavailable: context canceled; 1 of 9 servers failed: s4: no reply")
	requireEqual(t, "ErrUnavailable", errors.Is(err, register.ErrUnavailable), true)
	f.requireReleased()
}

// The peers learn of an inspection from the held replies. It must not count as one that preceded the Store.
func TestFlatStoreKeepsTheInspectionsOfItsStart(t *testing.T) {
	f := newSaturatedFixture(t)
	inspection := wire.Inspection{OpeningID: 1, Number: 7}
	f.alterAllLinks(func(_ *wire.Request, reply *wire.Reply) time.Duration {
		reply.LatestInspection = inspection
		reply.MissedByNumber = inspection.Number
		if reply.Kind == wire.KindFetch {
			return dropReply
		}
		return 0
	})
	options := &register.StoreOptions{Version: wire.Version{Counter: 100}}
	store := f.startOperation(&testOperation{Operation: Operation{Store: options}}, time.Second)
	f.runUntilHeld(store)
	requireEqual(t, "ErrOutcomeUnknown", errors.Is(f.waitFor(store), register.ErrOutcomeUnknown), true)
}
