package load

import (
	"context"
	"math"
	"sort"
	"sync"
	"time"

	"pickett.example/maskstore/internal/harness/history"
)

const (
	failureBackoff = 10 * time.Millisecond  // keeps a closed loop from spinning on immediate errors
	maxIdleSleep   = 200 * time.Millisecond // bounds how late an idle closed loop notices cancellation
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
	s.startDispatchers(ctx, s.workload.Rate*share, outstanding, workers)
}

// listStartedClients returns those of clientIndexes that have started by the given time.
func (s *stream) listStartedClients(at time.Duration) []int {
	if at >= s.plan.ClientStart.Start+s.plan.ClientStart.Duration {
		return s.clientIndexes
	}
	count := sort.Search(len(s.clientIndexes), func(index int) bool {
		return s.plan.GetClientStart(s.clientIndexes[index]) > at
	})
	return s.clientIndexes[:count]
}

func (s *stream) newStreamWorker(ctx context.Context, index int) *worker {
	return s.newWorker(ctx, uint64(s.index)<<32|uint64(index))
}

func (s *stream) drawOperation(w *worker, client int, scheduled time.Duration) history.Operation {
	operation := history.Operation{Scheduled: scheduled, Key: s.drawKey(w.random, scheduled), Client: uint32(client), Workload: s.index}
	if w.random.Float64()*(s.workload.ReadWeight+s.workload.WriteWeight) >= s.workload.ReadWeight {
		operation.Kind = history.Write
		if s.plan.NeedsVersions() {
			operation.IsConditional, operation.IsTombstone = w.random.Float64() < s.workload.ConditionalShare, w.random.Float64() < s.workload.DeleteShare
		}
	}
	return operation
}

func (s *stream) execute(w *worker, operation *history.Operation) {
	w.execute(s.getClient(operation), operation)
}

func (s *stream) getClient(operation *history.Operation) Client {
	return s.clients[int(operation.Client)/s.shard.Count]
}

// runClosedLoop starts each operation when the previous one ends.
func (s *stream) runClosedLoop(w *worker, client int) {
	defer w.close()
	now, earliest := time.Since(s.start), s.plan.GetClientStart(client)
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
