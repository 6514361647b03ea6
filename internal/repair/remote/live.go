package remote

import (
	"context"
	"fmt"
	"sync"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/transport/rpc"
)

// Network is the part of coordinator.Coordinator that a LiveEnvironment uses.
type Network interface {
	Enqueue(server cluster.Server, request *wire.Request, callback func(*wire.Reply, error)) (*rpc.Peer, error)
	Read(ctx context.Context, record wire.RecordID, options register.ReadOptions) (register.ReadResult, error)
	Evidence() []engine.Evidence
}

// LiveEnvironment is the Environment of a real process. Register reads, hashing of their values
// and all socket I/O run outside its tasks. Close does not close the network.
type LiveEnvironment struct {
	*task.LiveRuntime
	network Network
	store   *cluster.Store

	sends     *workQueue
	callbacks *workQueue
	unflushed map[*rpc.Peer]struct{} // belongs to the goroutine of sends
}

// NewLiveEnvironment returns an environment that stops when ctx ends or at Close.
func NewLiveEnvironment(ctx context.Context, network Network, store *cluster.Store) *LiveEnvironment {
	e := &LiveEnvironment{
		LiveRuntime: task.NewLiveRuntime(ctx), network: network, store: store,
		sends: newWorkQueue(), callbacks: newWorkQueue(), unflushed: map[*rpc.Peer]struct{}{},
	}
	e.StartGoroutine(func(ctx context.Context) { e.sends.drain(ctx, e.sendBatch) })
	e.StartGoroutine(func(ctx context.Context) { e.callbacks.drain(ctx, e.RunTask) })
	return e
}

// Store implements Environment.
func (e *LiveEnvironment) Store() *cluster.Store { return e.store }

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
			} else if err == nil && reply.Control != nil && len(reply.Control.SignedRevocations) > 0 {
				// No timeout can allow for a list of unknown size, so a late one is kept for the next attempt. One that does not verify is dropped.
				e.callbacks.add(func() { _, _ = e.store.InstallRevocations(reply.Control.SignedRevocations) })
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
func (e *LiveEnvironment) Read(record wire.RecordID, options register.ReadOptions, timeout time.Duration) (result register.ReadResult, err error) {
	e.runWithTimeout(timeout, func(ctx context.Context) { result, err = e.network.Read(ctx, record, options) })
	return result, err
}

func (e *LiveEnvironment) runWithTimeout(timeout time.Duration, operation func(context.Context)) {
	e.RunBlocking(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		operation(ctx)
	})
}

// Evidence implements Environment.
func (e *LiveEnvironment) Evidence() []engine.Evidence { return e.network.Evidence() }

// workQueue runs functions in order on one goroutine. Adding never blocks;
// the Caller's limit on outstanding requests bounds the length.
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
