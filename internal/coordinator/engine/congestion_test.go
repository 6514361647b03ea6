package engine

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func newRecordID(number int) (record wire.RecordID) {
	binary.BigEndian.PutUint64(record[:], uint64(number))
	return record
}

// callResults has the latencies of the calls that have succeeded.
type callResults struct{ reads, hotReads, writes []time.Duration }

// startCall starts a read, or for one number in five a write, whose first round is a read too.
func (f *fixture) startCall(number int, timeout time.Duration, results *callResults) {
	startedAt := f.now
	first := &testOperation{Operation: Operation{Record: newRecordID(number)}}
	latencies := &results.reads
	if number%5 == 1 {
		first.Record, latencies = wire.RecordID{}, &results.hotReads
	}
	first.next = func() {
		if first.Err != nil {
			return
		}
		if number%5 != 0 {
			*latencies = append(*latencies, first.latency)
			return
		}
		store := &testOperation{Operation: Operation{Store: &register.StoreOptions{Version: wire.Version{Counter: 100}}}}
		store.next = func() {
			if store.Err == nil {
				results.writes = append(results.writes, f.now-startedAt)
			}
		}
		f.startOperation(store, startedAt+timeout-f.now)
	}
	f.startOperation(first, timeout)
}

// s1core-1
func TestLongerRouteFailsNoCall(t *testing.T) {
	for _, rise := range []time.Duration{250 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond} {
		f := newFixture(t, DefaultLimits)
		var addedDelay time.Duration
		f.alterAllLinks(func(*wire.Request, *wire.Reply) time.Duration { return addedDelay })
		const callCount = 2500
		var results callResults
		for number := range callCount {
			if number == 200 {
				addedDelay = rise
			}
			f.startCall(number, DefaultTimeout, &results)
			f.runFor(10 * time.Millisecond)
		}
		f.runFor(DefaultTimeout)
		if count := len(results.reads) + len(results.hotReads) + len(results.writes); count != callCount {
			t.Errorf("after a rise of %v, %d of %d calls succeeded", rise, count, callCount)
		}
	}
}

// s1core-1
func TestSecondRoundBesideAnUploadIsNoQueueing(t *testing.T) {
	for fetchDelay, expected := range map[time.Duration]bool{0: false, 2 * overtakingDelay: true} {
		f := newFixture(t, DefaultLimits)
		for _, link := range f.links {
			link.roundTrip = 100 * time.Millisecond
		}
		for range 30 { // The base round trips converge.
			f.requireValue(f.startRead(DefaultTimeout), "old")
			f.runFor(time.Minute)
		}
		f.setValue(make([]byte, wire.MaxSmallValueBytes))
		f.alterAllLinks(func(request *wire.Request, reply *wire.Reply) time.Duration {
			switch request.Kind {
			case wire.KindStore:
				return dropReply
			case wire.KindFetch:
				reply.Versions, reply.ValueVersion, reply.Value = []wire.Version{f.version}, f.version, f.value
				return fetchDelay
			}
			reply.ValueVersion, reply.Value = wire.Version{}, nil
			return 0
		})
		upload := &register.StoreOptions{Version: wire.Version{Counter: 100}, Value: make([]byte, 2*wire.MaxSmallValueBytes)}
		f.startOperation(&testOperation{Operation: Operation{Record: newRecordID(1), Store: upload}}, DefaultTimeout)
		f.runFor(10 * time.Millisecond)
		read := f.startRead(DefaultTimeout)
		f.requireValue(read, string(f.value))
		requireEqual(t, "number of rounds", read.ReadResult.Rounds, 2)
		requireEqual(t, "whether the window applies", f.scheduler.window.isFull(f.now, DefaultLimits.SlotCount), expected)
	}
}

// s2core-3: the rise looks like a queue, for which a saturated client withholds three quarters of its slots.
func TestLongerRouteWithholdsNoNeededSlot(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	f.alterAllLinks(func(*wire.Request, *wire.Reply) time.Duration { return 250 * time.Millisecond })
	const callCount = 8000 // About 300 are in flight.
	var results callResults
	for number := range callCount {
		f.startCall(number, DefaultTimeout, &results)
		f.runFor(time.Millisecond)
	}
	f.runFor(DefaultTimeout)
	requireEqual(t, "number of successful calls", len(results.reads)+len(results.hotReads)+len(results.writes), callCount)
	if longest := slices.Max(results.reads); longest > 500*time.Millisecond {
		t.Errorf("the longest read took %v, expected at most 500ms", longest)
	}
	f.requireReleased()
}

// s2core-3
func TestQueueingDelayEndsAfterALongerRoute(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	f.alterAllLinks(func(*wire.Request, *wire.Reply) time.Duration { return 250 * time.Millisecond })
	for range 600 {
		f.startRead(DefaultTimeout)
		f.runFor(time.Second)
	}
	for number := range 2 * DefaultLimits.SaturationCount {
		f.startOperation(&testOperation{Operation: Operation{Record: newRecordID(number)}}, DefaultTimeout)
	}
	f.runFor(time.Second)
	if delay := time.Duration(f.scheduler.queueingDelay.Load()); delay >= maxBatchDelay {
		t.Errorf("the queueing delay is %v after 10 minutes, expected under %v", delay, maxBatchDelay)
	}
}
