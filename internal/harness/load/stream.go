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
	maxDispatcherRate   = 50_000                 // arrivals per second that one goroutine dispatches
	minDispatchInterval = 50 * time.Microsecond  // bounds a dispatcher's wake-ups; the delay counts as latency
	failureBackoff      = 10 * time.Millisecond  // keeps a closed loop from spinning on immediate errors
	maxIdleSleep        = 200 * time.Millisecond // bounds how late an idle closed loop notices cancellation
)

// stream is one shard's part of a workload.
type stream struct {
	*Generator
	workload      *Workload
	index         uint8
	drawKey       keySampler
	clientIndexes []int // the workload's clients that this shard owns
}

func (g *Generator) newStream(index int) *stream {
	workload := &g.plan.Workloads[index]
	s := &stream{Generator: g, workload: workload, index: uint8(index), drawKey: newKeySampler(workload)}
	for _, client := range g.shard.ListClients(g.plan) {
		if client >= workload.firstClient && client < workload.firstClient+workload.ClientCount {
			s.clientIndexes = append(s.clientIndexes, client)
		}
	}
	return s
}

func (s *stream) startWorkers(ctx context.Context, workers *sync.WaitGroup) {
	share := float64(len(s.clientIndexes)) / float64(s.workload.ClientCount)
	outstanding := int(math.Round(float64(s.workload.Outstanding) * share))
	if s.workload.Rate == 0 {
		for index := range outstanding {
			workers.Go(func() { s.runClosedLoop(s.newStreamWorker(ctx, index), s.clientIndexes[index%len(s.clientIndexes)]) })
		}
		return
	}
	rate := s.workload.Rate * share
	dispatcherCount := min(int(math.Ceil(rate/maxDispatcherRate)), outstanding)
	for index := range dispatcherCount {
		workers.Go(func() {
			s.runOpenLoop(ctx, s.newStreamWorker(ctx, index), rate/float64(dispatcherCount), outstanding/dispatcherCount, workers)
		})
	}
}

func (s *stream) newStreamWorker(ctx context.Context, index int) *worker {
	return s.newWorker(ctx, uint64(s.index)<<32|uint64(index))
}

func (s *stream) drawOperation(w *worker, client int, scheduled time.Duration) history.Operation {
	operation := history.Operation{Scheduled: scheduled, Key: s.drawKey(w.random, scheduled), Client: uint32(client), Workload: s.index}
	if w.random.Float64()*(s.workload.ReadWeight+s.workload.WriteWeight) >= s.workload.ReadWeight {
		operation.Kind = history.Write
	}
	return operation
}

func (s *stream) execute(w *worker, operation *history.Operation) {
	w.execute(s.clients[int(operation.Client)/s.shard.Count], operation)
}

// runClosedLoop starts each operation when the previous one ends.
func (s *stream) runClosedLoop(w *worker, client int) {
	defer w.close()
	now, earliest := time.Since(s.start), time.Duration(0)
	for w.parent.Err() == nil {
		scheduled := s.workload.getNextActiveTime(max(now, earliest))
		if scheduled >= s.plan.GetEnd() {
			return
		}
		if scheduled > now {
			time.Sleep(min(scheduled-now, maxIdleSleep)) // a timerfd for each worker would exhaust the descriptors
			now = time.Since(s.start)
			continue
		}
		operation := s.drawOperation(w, client, scheduled)
		s.execute(w, &operation)
		if now = operation.Return; operation.Outcome != history.Succeeded {
			earliest = now + failureBackoff
		}
	}
}

// runOpenLoop dispatches Poisson arrivals, whatever the store's speed. An arrival that
// finds maxOutstanding operations in progress is recorded as dropped.
func (s *stream) runOpenLoop(ctx context.Context, dispatcher *worker, rate float64, maxOutstanding int, workers *sync.WaitGroup) {
	defer dispatcher.close()
	arrivals := make(chan history.Operation)
	defer close(arrivals)
	var scheduled time.Duration
	for workerCount := 0; ; {
		scheduled += time.Duration(min(dispatcher.random.ExpFloat64()/rate*float64(time.Second), float64(s.plan.GetEnd())))
		if scheduled = s.workload.getNextActiveTime(scheduled); scheduled >= s.plan.GetEnd() || dispatcher.parent.Err() != nil {
			return
		}
		if now := time.Since(s.start); scheduled > now {
			if timer.SleepUntil(dispatcher.parent, s.start.Add(max(scheduled, now+minDispatchInterval))) != nil {
				return
			}
		}
		operation := s.drawOperation(dispatcher, s.clientIndexes[dispatcher.random.IntN(len(s.clientIndexes))], scheduled)
		select {
		case arrivals <- operation:
		default:
			if workerCount < maxOutstanding {
				workerCount++
				s.startArrivalWorker(ctx, operation, arrivals, workers)
			} else {
				operation.Call, operation.Return, operation.Outcome = scheduled, scheduled, history.Dropped
				dispatcher.operations.Append(operation)
			}
		}
	}
}

func (s *stream) startArrivalWorker(ctx context.Context, operation history.Operation, arrivals <-chan history.Operation, workers *sync.WaitGroup) {
	w := s.newWorker(ctx, uint64(operation.Scheduled))
	workers.Go(func() {
		defer w.close()
		for isOpen := true; isOpen; operation, isOpen = <-arrivals {
			s.execute(w, &operation)
		}
	})
}
