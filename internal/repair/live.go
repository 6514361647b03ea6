package repair

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
)

// Network is the part of coordinator.Coordinator that a LiveEnvironment uses.
type Network interface {
	Enqueue(server cluster.Server, request *wire.Request, callback func(*wire.Reply, error)) (*rpc.Peer, error)
	Read(ctx context.Context, record wire.RecordID, options register.ReadOptions) (register.ReadResult, error)
}

// LiveEnvironment is the Environment of a real process. Each task is a goroutine that holds one
// mutex while it runs. Register reads, hashing of their values and all socket I/O run outside that mutex.
type LiveEnvironment struct {
	ctx     context.Context
	cancel  context.CancelFunc
	network Network
	store   *cluster.Store

	taskMutex  sync.Mutex
	goroutines sync.WaitGroup
	sends      *workQueue
	callbacks  *workQueue
	unflushed  map[*rpc.Peer]struct{} // belongs to the goroutine of sends
}

// NewLiveEnvironment returns an environment that stops when ctx ends or at Close.
func NewLiveEnvironment(ctx context.Context, network Network, store *cluster.Store) *LiveEnvironment {
	e := &LiveEnvironment{network: network, store: store, sends: newWorkQueue(), callbacks: newWorkQueue(), unflushed: map[*rpc.Peer]struct{}{}}
	e.ctx, e.cancel = context.WithCancel(ctx)
	e.goroutines.Go(func() { e.sends.drain(e.ctx, e.sendBatch) })
	e.goroutines.Go(func() { e.callbacks.drain(e.ctx, e.RunTask) })
	return e
}

// Close stops the environment and waits for the tasks that Go started. It does not close the network.
func (e *LiveEnvironment) Close() {
	e.cancel()
	e.goroutines.Wait()
}

// RunTask runs task on the calling goroutine, which is not itself a task.
func (e *LiveEnvironment) RunTask(task func()) {
	e.taskMutex.Lock()
	defer e.taskMutex.Unlock()
	task()
}

// Now implements Environment. It ignores the wall clock, whose steps must not shorten catchUpDelay.
func (e *LiveEnvironment) Now() time.Duration { return clock.GetUptime() }

// Random implements Environment.
func (e *LiveEnvironment) Random() uint64 { return rand.Uint64() }

// Store implements Environment.
func (e *LiveEnvironment) Store() *cluster.Store { return e.store }

// Err implements Environment.
func (e *LiveEnvironment) Err() error { return e.ctx.Err() }

// Go implements Environment.
func (e *LiveEnvironment) Go(task func()) { e.goroutines.Go(func() { e.RunTask(task) }) }

// NewSignal implements Environment.
func (e *LiveEnvironment) NewSignal() Signal { return liveSignal{e, make(chan struct{}, 1)} }

// Send implements Environment. Requests to one server leave in the order of the calls.
func (e *LiveEnvironment) Send(server cluster.Server, request *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	e.sends.add(func() {
		if done == nil {
			_ = e.enqueue(server, request, nil) // A lost Commit only leaves the version pending.
			return
		}
		finish := func(reply *wire.Reply, err error) { e.callbacks.add(func() { done(reply, err) }) }
		timer := time.AfterFunc(timeout, func() { finish(nil, fmt.Errorf("no reply within %v", timeout)) })
		finishInTime := func(reply *wire.Reply, err error) {
			if timer.Stop() {
				finish(reply, err)
			}
		}
		if err := e.enqueue(server, request, finishInTime); err != nil {
			finishInTime(nil, err)
		}
	})
}

func (e *LiveEnvironment) enqueue(server cluster.Server, request *wire.Request, callback func(*wire.Reply, error)) error {
	peer, err := e.network.Enqueue(server, request, callback)
	if err == nil {
		e.unflushed[peer] = struct{}{}
	}
	return err
}

// sendBatch writes to each connection once per batch.
func (e *LiveEnvironment) sendBatch(enqueueAll func()) {
	enqueueAll()
	for peer := range e.unflushed {
		peer.Flush()
	}
	clear(e.unflushed)
}

// Read implements Environment.
func (e *LiveEnvironment) Read(record wire.RecordID, options register.ReadOptions, timeout time.Duration) (register.ReadResult, error) {
	e.taskMutex.Unlock()
	defer e.taskMutex.Lock()
	ctx, cancel := context.WithTimeout(e.ctx, timeout)
	defer cancel()
	return e.network.Read(ctx, record, options)
}

type liveSignal struct {
	env   *LiveEnvironment
	isSet chan struct{}
}

func (s liveSignal) Notify() {
	select {
	case s.isSet <- struct{}{}:
	default:
	}
}

func (s liveSignal) Wait(deadline time.Duration) {
	s.env.taskMutex.Unlock()
	defer s.env.taskMutex.Lock()
	var expired <-chan time.Time
	if deadline != NoDeadline {
		expired = time.After(deadline - s.env.Now())
	}
	select {
	case <-s.isSet:
	case <-expired:
	case <-s.env.ctx.Done():
	}
}

// workQueue runs functions in order on one goroutine. Adding never blocks;
// the Session's limit on outstanding requests bounds the length.
type workQueue struct {
	mutex   sync.Mutex
	items   []func()
	hasWork chan struct{}
}

func newWorkQueue() *workQueue { return &workQueue{hasWork: make(chan struct{}, 1)} }

func (q *workQueue) add(item func()) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	q.mutex.Unlock()
	select {
	case q.hasWork <- struct{}{}:
	default:
	}
}

// drain passes wrap a function that runs one batch, until ctx ends.
func (q *workQueue) drain(ctx context.Context, wrap func(runBatch func())) {
	runBatch := func() {
		q.mutex.Lock()
		batch := q.items
		q.items = nil
		q.mutex.Unlock()
		for _, item := range batch {
			item()
		}
	}
	for {
		select {
		case <-q.hasWork:
			wrap(runBatch)
		case <-ctx.Done():
			return
		}
	}
}
