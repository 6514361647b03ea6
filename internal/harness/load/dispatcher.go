package load

import (
	"context"
	"math"
	"sync"
	"time"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/timer"
)

const (
	maxDispatcherRate = 50_000 // arrivals per second that one goroutine dispatches
	// minDispatchInterval bounds the wake-ups of a workload's dispatchers together. The delay counts as latency.
	minDispatchInterval = 50 * time.Microsecond
	// dropResolution is the precision of a dropped arrival's recorded time.
	dropResolution = time.Millisecond
	// deadlineResolution is the time by which a deadline may be extended, so that arrivals share a context and its timer.
	deadlineResolution = time.Millisecond
)

// dispatcher hands Poisson arrivals to callers, whatever the store's speed. Its own cost must not
// grow when the store falls behind, or a short stall would become a lasting overload of this process.
type dispatcher struct {
	*stream
	source         *worker // draws the arrivals
	rate           float64
	minSleep       time.Duration
	maxCallerCount int
	callerCount    int

	mutex         sync.Mutex // also guards source, which all callers share
	nextArrival   time.Duration
	deadline      time.Duration // of ctx
	ctx           context.Context
	drops         []dropCount
	hasIdleCaller sync.Cond
	// idleCallers is a stack, so that the callers which a stall created stay unused afterwards,
	// and those in use keep their goroutine stacks and contexts warm.
	idleCallers []caller
}

// caller is the input of a goroutine that runs one operation at a time.
type caller chan arrival

// arrival is an operation that has not begun, and the context of its call.
type arrival struct {
	ctx       context.Context
	operation history.Operation
}

// dropCount stands for dropped arrivals until the run has ended. At five times the peak,
// recording each at once would take more memory than everything else in the process.
type dropCount struct {
	scheduled time.Duration
	count     int
}

func (s *stream) startDispatchers(ctx context.Context, rate float64, outstanding int, workers *sync.WaitGroup) {
	count := min(int(math.Ceil(rate/maxDispatcherRate)), outstanding)
	for index := range count {
		d := &dispatcher{
			stream: s, source: s.newStreamWorker(ctx, index), rate: rate / float64(count),
			minSleep: minDispatchInterval * time.Duration(count), maxCallerCount: outstanding / count,
		}
		d.hasIdleCaller.L = &d.mutex
		s.dispatchers = append(s.dispatchers, d)
		workers.Go(func() {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.dispatchArrivalsLocked(d.source.parent)
			for len(d.idleCallers) < d.callerCount {
				d.hasIdleCaller.Wait()
			}
			for _, idle := range d.idleCallers {
				close(idle)
			}
		})
	}
}

// dispatchArrivalsLocked needs no memory for a workload's queue: the arrivals that are due but not yet drawn are the queue.
func (d *dispatcher) dispatchArrivalsLocked(ctx context.Context) {
	for d.advanceScheduleLocked(); ctx.Err() == nil && d.nextArrival < d.plan.GetEnd(); {
		scheduled, now := d.nextArrival, time.Since(d.start)
		isFull := len(d.idleCallers) == 0 && d.callerCount == d.maxCallerCount
		switch {
		case scheduled > now:
			d.mutex.Unlock()
			_ = timer.SleepUntil(ctx, d.start.Add(max(scheduled, now+d.minSleep))) // the loop checks ctx
			d.mutex.Lock()
		case d.workload.QueuesArrivals && isFull:
			d.hasIdleCaller.Wait()
		case !d.workload.QueuesArrivals && (isFull || now >= scheduled+d.plan.Timeout.Duration):
			d.countDrop(scheduled)
			d.advanceScheduleLocked()
		default:
			next, due := d.takeCallerLocked(), d.takeArrivalLocked(now)
			d.mutex.Unlock()
			next <- due
			d.mutex.Lock()
		}
	}
}

// advanceScheduleLocked skips the share of the arrivals that belongs to clients which have not started.
func (d *dispatcher) advanceScheduleLocked() {
	for {
		interval := min(d.source.random.ExpFloat64()/d.rate*float64(time.Second), float64(d.plan.GetEnd()))
		d.nextArrival = d.workload.getNextActiveTime(d.nextArrival + time.Duration(interval))
		startedCount, clientCount := len(d.listStartedClients(d.nextArrival)), len(d.clientIndexes)
		if startedCount == clientCount || d.source.random.IntN(clientCount) < startedCount {
			return
		}
	}
}

// takeArrivalLocked starts the timeout at the arrival if the workload has a queue, and otherwise now.
func (d *dispatcher) takeArrivalLocked(now time.Duration) arrival {
	scheduled := d.nextArrival
	d.advanceScheduleLocked()
	deadline := now + d.plan.Timeout.Duration
	if d.workload.QueuesArrivals {
		deadline = scheduled + d.plan.Timeout.Duration
	}
	if deadline > d.deadline {
		// Earlier contexts are still in use. Each ends at its deadline, or with its parent.
		d.deadline = deadline + deadlineResolution
		d.ctx, d.source.cancel = context.WithDeadline(d.source.parent, d.start.Add(d.deadline))
	}
	return arrival{d.ctx, d.drawArrival(scheduled)}
}

func (d *dispatcher) drawArrival(scheduled time.Duration) history.Operation {
	clients := d.listStartedClients(scheduled)
	return d.drawOperation(d.source, clients[d.source.random.IntN(len(clients))], scheduled)
}

// takeCallerLocked starts a new caller if none is idle.
func (d *dispatcher) takeCallerLocked() (next caller) {
	if last := len(d.idleCallers) - 1; last >= 0 {
		next, d.idleCallers = d.idleCallers[last], d.idleCallers[:last]
		return next
	}
	next = make(caller, 1)
	d.callerCount++
	go d.runCaller(next, uint64(d.nextArrival))
	return next
}

func (d *dispatcher) runCaller(arrivals caller, seed uint64) {
	w := d.newWorker(d.source.parent, seed)
	defer w.cancelParent()
	for next := range arrivals {
		w.setContext(next.ctx)
		w.callStore(d.getClient(&next.operation), &next.operation)
		d.mutex.Lock()
		for read := range w.operations.All { // the one that precedes a conditional write
			d.source.operations.Append(*read)
		}
		w.operations = nil
		d.source.operations.Append(next.operation)
		// As in a worker pool, a caller takes the head of a queue without waking another goroutine.
		if now := next.operation.Return; d.workload.QueuesArrivals && d.nextArrival < min(now, d.plan.GetEnd()) && w.parent.Err() == nil {
			arrivals <- d.takeArrivalLocked(now)
		} else {
			d.idleCallers = append(d.idleCallers, arrivals)
			d.hasIdleCaller.Signal()
		}
		d.mutex.Unlock()
	}
}

func (d *dispatcher) countDrop(scheduled time.Duration) {
	if len(d.drops) == 0 || scheduled >= d.drops[len(d.drops)-1].scheduled+dropResolution {
		d.drops = append(d.drops, dropCount{scheduled: scheduled})
	}
	d.drops[len(d.drops)-1].count++
}

// finishRecording hands the operations to the generator, with one for each dropped arrival.
func (d *dispatcher) finishRecording() {
	defer d.source.close()
	for _, drop := range d.drops {
		for range drop.count {
			operation := d.drawArrival(drop.scheduled)
			operation.Call, operation.Return, operation.Outcome = drop.scheduled, drop.scheduled, history.Dropped
			d.source.operations.Append(operation)
		}
	}
}
