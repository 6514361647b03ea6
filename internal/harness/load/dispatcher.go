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
	drops          []dropCount

	mutex         sync.Mutex // also guards source.operations, which all callers share
	hasIdleCaller sync.Cond
	// idleCallers is a stack, so that the callers which a stall created stay unused afterwards,
	// and those in use keep their goroutine stacks and contexts warm.
	idleCallers []caller
}

// caller is the input of a goroutine that runs one operation at a time.
type caller chan history.Operation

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
			d.dispatchArrivals(d.source.parent)
			for range d.callerCount {
				close(d.takeIdleCaller(true))
			}
		})
	}
}

// dispatchArrivals needs no memory for a workload's queue: the arrivals that are due but not yet drawn are the queue.
func (d *dispatcher) dispatchArrivals(ctx context.Context) {
	for scheduled, end := time.Duration(0), d.plan.GetEnd(); ctx.Err() == nil; {
		scheduled += time.Duration(min(d.source.random.ExpFloat64()/d.rate*float64(time.Second), float64(end)))
		if scheduled = d.workload.getNextActiveTime(scheduled); scheduled >= end {
			return
		}
		now := time.Since(d.start)
		if scheduled > now && timer.SleepUntil(ctx, d.start.Add(max(scheduled, now+d.minSleep))) != nil {
			return
		}
		hasExpired := now >= scheduled+d.plan.Timeout.Duration
		if hasExpired || !d.startOperation(scheduled) {
			d.countDrop(scheduled)
		}
	}
}

// startOperation returns false if every caller is busy, unless the workload queues its arrivals.
func (d *dispatcher) startOperation(scheduled time.Duration) bool {
	isFull := d.callerCount == d.maxCallerCount
	next := d.takeIdleCaller(isFull && d.workload.QueuesArrivals)
	if next == nil {
		if isFull {
			return false
		}
		next = make(caller, 1)
		d.callerCount++
		go d.runCaller(next, uint64(scheduled))
	}
	next <- d.drawArrival(scheduled)
	return true
}

func (d *dispatcher) drawArrival(scheduled time.Duration) history.Operation {
	return d.drawOperation(d.source, d.clientIndexes[d.source.random.IntN(len(d.clientIndexes))], scheduled)
}

// takeIdleCaller returns nil if none is idle and mayWait is false.
func (d *dispatcher) takeIdleCaller(mayWait bool) (idle caller) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for mayWait && len(d.idleCallers) == 0 {
		d.hasIdleCaller.Wait()
	}
	if last := len(d.idleCallers) - 1; last >= 0 {
		idle, d.idleCallers = d.idleCallers[last], d.idleCallers[:last]
	}
	return idle
}

func (d *dispatcher) runCaller(arrivals caller, seed uint64) {
	w := d.newWorker(d.source.parent, seed)
	defer w.cancelParent()
	for operation := range arrivals {
		if d.workload.QueuesArrivals {
			w.setDeadline(d.start.Add(operation.Scheduled + d.plan.Timeout.Duration))
		}
		w.callStore(d.getClient(&operation), &operation)
		d.mutex.Lock()
		for read := range w.operations.All { // the one that precedes a conditional write
			d.source.operations.Append(*read)
		}
		w.operations = nil
		d.source.operations.Append(operation)
		d.idleCallers = append(d.idleCallers, arrivals)
		d.mutex.Unlock()
		d.hasIdleCaller.Signal()
	}
}

func (d *dispatcher) countDrop(scheduled time.Duration) {
	scheduled = scheduled.Truncate(dropResolution)
	if len(d.drops) == 0 || d.drops[len(d.drops)-1].scheduled != scheduled {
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
