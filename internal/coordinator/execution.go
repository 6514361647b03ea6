package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
)

// execution drives one register operation. Replies advance it on the connections' reader goroutines
// and ticks on a timer's, so the caller's goroutine wakes only for the outcome.
//
// Executions are reused while late replies to their earlier operations are still outstanding.
// The transport's tag therefore holds a generation, above the member and the operation's own tag.
type execution struct {
	task
	outcome chan error  // receives one value when isRunning becomes false
	timer   *time.Timer // calls handleTimer

	// Guarded by the batcher's mutex.
	shared      *sharedRead
	batchNumber uint64

	mutex              sync.Mutex // guards the fields below, and writes to task
	generation         uint32
	isRunning          bool
	hasSlot            bool
	waitedForHandshake bool
	connecting         quorum.Set         // members that were asked while unconnected
	operation          register.Operation // read or write
	view               *view              // nil until the operation starts
	members            []*server
	order              [quorum.MaxGroupSize]uint8
	read               register.Read
	write              register.Write
}

// task holds the arguments of an execution.
type task struct {
	coordinator  *Coordinator
	record       wire.RecordID
	pinnedMap    wire.MapID
	deadline     time.Duration // a clock.Now value, or 0 if the context has a deadline
	isCollecting bool          // the operation waits for every member until its hedge delay
	isBatched    bool          // the client is busy, so the operation may wait for others to start with it
	isSaturated  bool          // the client has at least saturatedOperationCount operations in progress
	mayWait      bool          // a shareable read that may wait for the record's read in flight, and then share the next
	isShareable  bool          // an ordinary read, which may join another or be joined
}

const (
	memberShift     = 32
	generationShift = memberShift + 6
)

var executionPool = sync.Pool{New: func() any { return &execution{outcome: make(chan error, 1)} }}

// acquireExecution returns an execution for t whose operation is the result of prepare. It takes over the caller's slot.
func acquireExecution(t task, prepare func(*execution) register.Operation) *execution {
	e := executionPool.Get().(*execution)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.task, e.operation, e.isRunning, e.hasSlot = t, prepare(e), true, true
	e.shared, e.view, e.waitedForHandshake = nil, nil, false
	e.generation = (e.generation + 1) % (1 << (64 - generationShift))
	return e
}

// release drops the values, which a silent server's outstanding requests would otherwise keep alive.
// Only an execution that the batcher no longer refers to is reusable.
func (e *execution) release(isReusable bool) {
	e.mutex.Lock()
	e.isRunning = false
	e.releaseSlot()
	if e.operation == &e.read {
		e.read.Reset(wire.RecordID{}, register.ReadOptions{})
	} else {
		e.write.Reset(wire.RecordID{}, register.WriteOptions{})
	}
	e.mutex.Unlock()
	if isReusable {
		executionPool.Put(e)
	}
}

// wait returns the outcome of a submitted execution. Afterwards, nothing else calls its operation.
func (e *execution) wait(ctx context.Context) error {
	select {
	case err := <-e.outcome:
		return err
	case <-ctx.Done():
	}
	e.mutex.Lock()
	if e.isRunning {
		e.finish(e.explain(context.Cause(ctx)))
	}
	e.mutex.Unlock()
	return <-e.outcome
}

// start queues the first requests, unless the caller has given up.
func (e *execution) start(now time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isRunning {
		e.advance(now)
	}
}

// handleTimer may also run late, for an earlier operation. It never starts the current one,
// because other reads may join that until the batcher starts it.
func (e *execution) handleTimer() {
	e.mutex.Lock()
	if !e.isRunning || e.view == nil {
		e.mutex.Unlock()
		return
	}
	if e.operation.IsHedged() {
		e.releaseSlot() // a group that is unavailable must not hold up the others
	}
	e.advance(clock.Now())
	c := e.coordinator
	e.mutex.Unlock()
	c.batcher.requestFlush()
}

// advance starts the operation, restarts it under a new map, or lets it hedge or retry.
func (e *execution) advance(now time.Duration) {
	current := e.coordinator.getView()
	var err error
	switch {
	case e.deadline != 0 && now >= e.deadline:
		err = context.DeadlineExceeded
	case e.coordinator.background.Err() != nil:
		err = ErrClosed
	case e.pinnedMap != wire.MapID{} && e.pinnedMap != current.clusterMap.ID():
		err = ErrMapChanged
	case e.view == nil || e.view.clusterMap.Epoch < current.clusterMap.Epoch:
		e.startInEpoch(now, current)
	default:
		e.operation.Tick(now)
	}
	if err != nil || e.operation.IsDone() {
		e.finish(e.explain(err))
		return
	}
	nextTick := e.operation.NextTick()
	if e.deadline != 0 {
		nextTick = min(nextTick, e.deadline)
	}
	if e.timer == nil {
		e.timer = time.AfterFunc(nextTick-now, e.handleTimer)
	} else {
		e.timer.Reset(nextTick - now)
	}
}

func (e *execution) startInEpoch(now time.Duration, v *view) {
	e.view, e.members, e.connecting = v, e.members[:0], 0
	for _, index := range v.clusterMap.GetGroup(v.clusterMap.GetPartition(e.record)) {
		e.members = append(e.members, e.coordinator.getServerAt(v, int(index)))
	}
	group := register.Group{Map: v.clusterMap.ID(), Thresholds: v.clusterMap.Thresholds(), Sender: e, Seed: rand.Uint64()}
	group.Plan = e.coordinator.planner.makePlan(now, e.record, group.Thresholds, e.members, e.order[:0])
	var queueingDelay time.Duration
	for _, member := range group.Plan.Order[:group.Thresholds.Exclusion] {
		queueingDelay += e.members[member].getQueueingDelay()
	}
	e.coordinator.batcher.queueingDelay.Store(int64(queueingDelay) / int64(group.Thresholds.Exclusion))
	group.Plan.AsksPendingValues = !e.isSaturated // it saves a round, for more bytes
	if e.isCollecting {
		group.Plan.HedgeDelay = max(group.Plan.HedgeDelay, collectionDelay)
	}
	e.operation.Start(now, group)
}

func (e *execution) finish(err error) {
	e.isRunning = false
	if e.timer != nil {
		e.timer.Stop()
	}
	e.outcome <- err
}

// explain adds each member's failure to cause, unless that is nil.
func (e *execution) explain(cause error) error {
	if cause == nil {
		return nil
	}
	var reasons []string
	for _, failure := range e.operation.Failures() {
		reasons = append(reasons, fmt.Sprintf("%s: %v", e.members[failure.Member].ID, failure.Err))
	}
	if len(reasons) == 0 {
		return cause
	}
	return fmt.Errorf("%w; %d of %d servers failed: %s", cause, len(reasons), len(e.members), strings.Join(reasons, "; "))
}

// Send implements register.Sender. It only queues the request; the batcher flushes it.
func (e *execution) Send(member int, tag uint32, request *wire.Request) error {
	var handler rpc.ReplyHandler = e
	if request.Kind == wire.KindCommit {
		handler = nil
	}
	s := e.members[member]
	if !s.peer.Health().Connected {
		e.connecting.Add(member)
	}
	err := s.peer.Send(request, handler, uint64(e.generation)<<generationShift|uint64(member)<<memberShift|uint64(tag), DefaultTimeout)
	e.coordinator.batcher.markUnflushed(s)
	return err
}

// HandleReply implements rpc.ReplyHandler.
func (e *execution) HandleReply(tag uint64, reply *wire.Reply) { e.handleOutcome(tag, reply, nil) }

// HandleFailure implements rpc.ReplyHandler.
func (e *execution) HandleFailure(tag uint64, err error) { e.handleOutcome(tag, nil, err) }

func (e *execution) handleOutcome(tag uint64, reply *wire.Reply, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isRunning || uint32(tag>>generationShift) != e.generation {
		return
	}
	if err != nil {
		e.operation.HandleFailure(clock.Now(), uint32(tag), err)
	} else {
		member := int(tag>>memberShift) % quorum.MaxGroupSize
		if reply.Status == wire.StatusWrongMap {
			e.coordinator.requestExchange(e.members[member])
		}
		e.waitedForHandshake = e.waitedForHandshake || e.connecting.Contains(member)
		e.operation.HandleReply(clock.Now(), uint32(tag), reply)
	}
	if e.operation.IsDone() {
		if e.operation == &e.read {
			e.coordinator.planner.recordHedge(e.operation.IsHedged())
		}
		e.finish(nil)
	}
}
