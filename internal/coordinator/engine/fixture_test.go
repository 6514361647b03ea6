package engine

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

// fixture is an engine and nine mock servers (b=2) under simulated time. They hold one value for all records.
type fixture struct {
	*Engine
	t      *testing.T
	now    time.Duration
	timers []*fakeTimer // active ones, the earliest last
	links  []*mockLink

	value         []byte
	version       wire.Version
	requestCounts map[wire.Kind]int
}

var roundTripsMilliseconds = []time.Duration{2, 5, 9, 12, 16, 19, 23, 26, 30}

func newFixture(t *testing.T, limits Limits) *fixture { return newFixtureWithMap(t, limits, 0) }

func newFixtureWithMap(t *testing.T, limits Limits, release8Epoch uint64) *fixture {
	f := &fixture{t: t, now: time.Hour, requestCounts: map[wire.Kind]int{}}
	f.setValue([]byte("old"))
	var servers []cluster.Server
	for index, roundTrip := range roundTripsMilliseconds {
		servers = append(servers, cluster.Server{ID: fmt.Sprint("s", index), Site: fmt.Sprint("site", index), Address: fmt.Sprint("s", index, ":1")})
		f.links = append(f.links, &mockLink{fixture: f, roundTrip: roundTrip * time.Millisecond})
	}
	f.Engine = New(Options{
		Store: cluster.NewMemoryStore(must(cluster.SignMap(cluster.Map{
			ClusterID: "test", Epoch: 1, Faults: 2, GroupSize: 9, PartitionCount: 1, RecordIDCheck: make([]byte, sha256.Size), Servers: servers,
			BallotEpoch: release8Epoch, Release8Epoch: release8Epoch,
		}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))),
		Clock: f, Random: rand.New(rand.NewPCG(1, 1)).Uint64, Logger: slog.New(slog.DiscardHandler), Limits: limits,
		Go: func(task func()) { f.AfterFunc(0, task) }, Yield: func(resume func()) { f.AfterFunc(0, resume) },
		NewLink: func(description cluster.Server, receiver rpc.Receiver) rpc.Link {
			link := f.links[slices.Index(servers, description)]
			link.receiver = receiver
			return link
		},
	})
	for range 30 { // The round-trip estimates converge.
		f.requireValue(f.startRead(DefaultTimeout), "old")
		f.runFor(time.Second)
	}
	clear(f.requestCounts)
	return f
}

func (f *fixture) setValue(value []byte) {
	f.value, f.version = value, wire.Version{Counter: f.version.Counter + 1, Digest: sha256.Sum256(value)}
}

type fakeTimer struct {
	fixture  *fixture
	at       time.Duration
	callback func()
	isActive bool
}

func (f *fixture) Now() time.Duration { return f.now }

func (f *fixture) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	t := &fakeTimer{fixture: f, callback: callback}
	t.Reset(delay)
	return t
}

func (t *fakeTimer) Reset(delay time.Duration) bool {
	f, wasActive := t.fixture, t.Stop()
	t.at, t.isActive = f.now+max(delay, 0), true
	index, _ := slices.BinarySearchFunc(f.timers, t.at, func(other *fakeTimer, at time.Duration) int { return cmp.Compare(at, other.at) })
	f.timers = slices.Insert(f.timers, index, t)
	return wasActive
}

func (t *fakeTimer) Stop() (wasActive bool) {
	if wasActive, t.isActive = t.isActive, false; wasActive {
		index := slices.Index(t.fixture.timers, t)
		t.fixture.timers = slices.Delete(t.fixture.timers, index, index+1)
	}
	return wasActive
}

func (f *fixture) runFor(duration time.Duration) {
	deadline := f.now + duration
	for len(f.timers) > 0 && f.timers[len(f.timers)-1].at <= deadline {
		next := f.timers[len(f.timers)-1]
		f.timers, f.now, next.isActive = f.timers[:len(f.timers)-1], next.at, false
		next.callback()
	}
	f.now = deadline
}

// mockLink implements rpc.Link, and is also the server.
type mockLink struct {
	fixture   *fixture
	receiver  rpc.Receiver
	roundTrip time.Duration
	// serviceTime is the server's CPU time for one request, and busyUntil is the end of its queue.
	serviceTime, busyUntil time.Duration
	cutoff                 wire.Priority // the lowest that the server sheds, or 0
	// alter, if set, may change a reply. It returns a further delay, or dropReply.
	alter  func(*wire.Request, *wire.Reply) time.Duration
	queued []*wire.Request
}

const dropReply time.Duration = -1

func dropEveryReply(*wire.Request, *wire.Reply) time.Duration { return dropReply }

func (l *mockLink) Send(request *wire.Request, attempt rpc.Attempt) error {
	l.queued = append(l.queued, request.Clone())
	l.queued[len(l.queued)-1].ID = attempt.ID
	return nil
}

func (l *mockLink) Flush() {
	f := l.fixture
	for _, request := range l.queued {
		f.requestCounts[request.Kind]++
		if cutoff := l.cutoff; request.Priority.IsShedAt(cutoff) {
			f.AfterFunc(l.roundTrip, func() {
				l.receiver.HandleCutoff(f.now, cutoff)
				l.receiver.HandleFailure(request.ID, request.ID, rpc.ErrBusy)
			})
			continue
		}
		reply := &wire.Reply{Kind: request.Kind, ID: request.ID, Committed: f.version, ValueBytes: uint32(len(f.value))}
		if request.ValueChoice == wire.ValueHighest && len(f.value) <= request.GetValueLimit() {
			reply.ValueVersion, reply.Value = f.version, f.value
		}
		if request.Kind == wire.KindExchange {
			reply.Map, reply.Control = request.Map, &wire.ControlReply{}
		}
		var delay time.Duration
		if l.alter != nil {
			delay = l.alter(request, reply)
		}
		if l.busyUntil = max(l.busyUntil, f.now) + l.serviceTime; delay != dropReply && request.Kind != wire.KindCommit {
			f.AfterFunc(l.busyUntil-f.now+l.roundTrip+delay, func() {
				if !l.receiver.HoldReply(f.now, wire.AppendReply(nil, reply)[wire.HeaderBytes:]) {
					l.receiver.HandleReply(f.now, reply)
				}
				l.receiver.HandleBatchEnd()
			})
		}
	}
	l.queued = nil
}

func (*mockLink) State() rpc.LinkState { return rpc.LinkConnected }
func (*mockLink) IsRejected() bool     { return false }

func (*mockLink) Identity() (pki.Identity, bool) { return pki.Identity{}, false }
func (*mockLink) Connect()                       {}
func (*mockLink) Abort(error)                    {}
func (*mockLink) Close(context.Context)          {}

func (*mockLink) Repeat(uint64, time.Duration, rpc.Repetition) time.Duration { return 0 }

func (f *fixture) alterAllLinks(alter func(*wire.Request, *wire.Reply) time.Duration) {
	for _, link := range f.links {
		link.alter = alter
	}
}

// testOperation records when its Operation was done.
type testOperation struct {
	Operation
	doneCount int
	latency   time.Duration
	next      func() // runs afterwards
}

func (f *fixture) startOperation(o *testOperation, timeout time.Duration) *testOperation {
	startedAt := f.now
	o.Deadline, o.OnDone = f.now+timeout, func() {
		if o.doneCount, o.latency = o.doneCount+1, f.now-startedAt; o.next != nil {
			f.AfterFunc(0, o.next)
		}
	}
	f.Start(&o.Operation)
	return o
}

func (f *fixture) startRead(timeout time.Duration) *testOperation {
	return f.startOperation(&testOperation{}, timeout)
}

func (f *fixture) startWrite(timeout time.Duration) *testOperation {
	options := &register.StoreOptions{Version: wire.Version{Counter: 100}}
	return f.startOperation(&testOperation{Operation: Operation{Store: options}}, timeout)
}

func (f *fixture) waitFor(o *testOperation) error {
	f.t.Helper()
	for deadline := f.now + time.Minute; o.doneCount == 0 && f.now < deadline; {
		f.runFor(time.Millisecond)
	}
	requireEqual(f.t, "number of OnDone calls", o.doneCount, 1)
	return o.Err
}

func (f *fixture) requireValue(read *testOperation, expected string) []byte {
	f.t.Helper()
	requireEqual(f.t, "error of the read", f.waitFor(read), nil)
	requireEqual(f.t, "value", string(read.ReadResult.Value), expected)
	return read.ReadResult.Value
}

// requireReleased checks that no operation is counted, holds a slot or is shared.
func (f *fixture) requireReleased() {
	f.t.Helper()
	f.runFor(maxBatchDelay)
	requireEqual(f.t, "number of free slots", f.scheduler.freeSlotCount, f.scheduler.limits.SlotCount)
	requireEqual(f.t, "operationCount", f.scheduler.operationCount, 0)
	requireEqual(f.t, "number of shareable reads", len(f.scheduler.reads), 0)
}
