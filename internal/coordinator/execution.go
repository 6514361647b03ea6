package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/quorum"
	"pickett.example/maskstore/internal/register"
	"pickett.example/maskstore/internal/transport"
	"pickett.example/maskstore/internal/wire"
)

// maxOperationCount bounds one coordinator's concurrent operations, and so its memory.
const maxOperationCount = 1 << 14

var errOverloaded = fmt.Errorf("client has %d operations in progress", maxOperationCount)

// execution drives one register operation. Replies advance it on the connections' reader
// goroutines; the caller's goroutine wakes only for a tick or for the result.
type execution struct {
	coordinator  *Coordinator
	record       wire.RecordID
	pinnedMap    wire.MapID
	isCollecting bool // the operation waits for every member until its hedge delay
	done         chan struct{}

	mutex     sync.Mutex // guards the fields below
	operation register.Operation
	isRunning bool
	view      *view
	members   []*server
	unflushed quorum.Set
	// connecting holds the members that were asked while unconnected.
	connecting         quorum.Set
	waitedForHandshake bool
}

// run executes operation until it is done or ctx ends. Afterwards, nothing else calls operation.
func (e *execution) run(ctx context.Context, operation register.Operation) error {
	c := e.coordinator
	defer c.operationCount.Add(-1)
	if c.operationCount.Add(1) > maxOperationCount {
		return errOverloaded
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	if err := c.ensureMapConfirmed(ctx, 0); err != nil {
		return err
	}
	e.operation, e.done, e.isRunning = operation, make(chan struct{}), true
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		delay, err := e.tick(ctx)
		if err != nil {
			return e.stop(err)
		}
		timer.Reset(delay)
		select {
		case <-e.done:
			return nil
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

// tick starts the operation, restarts it under a new map, or lets it hedge or retry.
// It returns the delay until the next tick.
func (e *execution) tick(ctx context.Context) (time.Duration, error) {
	current := e.coordinator.getView()
	switch {
	case ctx.Err() != nil:
		return 0, context.Cause(ctx)
	case e.coordinator.background.Err() != nil:
		return 0, ErrClosed
	case e.pinnedMap != wire.MapID{} && e.pinnedMap != current.clusterMap.ID():
		return 0, ErrMapChanged
	}
	now := clock.Now()
	e.mutex.Lock()
	defer e.flushAndUnlock()
	switch {
	case !e.isRunning:
		return time.Hour, nil
	case e.view == nil || e.view.clusterMap.Epoch < current.clusterMap.Epoch:
		e.start(now, current)
	default:
		e.operation.Tick(now)
	}
	return e.operation.NextTick() - now, nil
}

func (e *execution) start(now time.Duration, v *view) {
	group := v.clusterMap.GetGroup(v.clusterMap.GetPartition(e.record))
	e.view, e.members, e.connecting = v, make([]*server, len(group)), 0
	for member, index := range group {
		e.members[member] = e.coordinator.getServerAt(v, int(index))
	}
	thresholds := v.clusterMap.Thresholds()
	plan := makePlan(now, thresholds, e.members, make([]uint8, 0, len(group)))
	if e.isCollecting {
		plan.HedgeDelay = max(plan.HedgeDelay, collectionDelay)
	}
	e.operation.Start(now, register.Group{Map: v.clusterMap.ID(), Thresholds: thresholds, Plan: plan, Sender: e, Seed: rand.Uint64()})
}

// stop ends the operation and returns cause with each member's failure, or nil if it was done.
func (e *execution) stop(cause error) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isRunning = false; e.operation.IsDone() {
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

// flushAndUnlock writes the requests that the operation queued, outside the mutex, and
// then wakes the caller if the operation is done.
func (e *execution) flushAndUnlock() {
	members, unflushed := e.members, e.unflushed
	isFinishing := e.isRunning && e.operation.IsDone()
	e.unflushed, e.isRunning = 0, e.isRunning && !isFinishing
	e.mutex.Unlock()
	for member := range unflushed.All {
		members[member].peer.Flush()
	}
	if isFinishing {
		close(e.done)
	}
}

// Send implements register.Sender. The transport's tag also carries the member.
func (e *execution) Send(member int, tag uint32, request *wire.Request) error {
	var handler transport.ReplyHandler = e
	if request.Kind == wire.KindCommit {
		handler = nil
	}
	peer := e.members[member].peer
	if !peer.Health().Connected {
		e.connecting.Add(member)
	}
	e.unflushed.Add(member)
	return peer.Send(request, handler, uint64(member)<<32|uint64(tag))
}

// HandleReply implements transport.ReplyHandler.
func (e *execution) HandleReply(tag uint64, reply *wire.Reply) {
	member := int(tag >> 32)
	e.mutex.Lock()
	defer e.flushAndUnlock()
	if reply.Status == wire.StatusWrongMap {
		e.coordinator.requestExchange(e.members[member])
	}
	if e.isRunning {
		e.waitedForHandshake = e.waitedForHandshake || e.connecting.Contains(member)
		e.operation.HandleReply(clock.Now(), uint32(tag), reply)
	}
}

// HandleFailure implements transport.ReplyHandler.
func (e *execution) HandleFailure(tag uint64, err error) {
	e.mutex.Lock()
	defer e.flushAndUnlock()
	if e.isRunning {
		e.operation.HandleFailure(clock.Now(), uint32(tag), err)
	}
}
