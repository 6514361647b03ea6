package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/usage"
)

const maxErrorSamples = 5

// Shard is one of Count load processes. It owns the clients, and preloads the keys,
// whose index modulo Count is Index. The zero value is the only process of a run.
type Shard struct {
	Index, Count int
	RunID        uint64 // equal in all shards of a run, and different between runs
	// IsSuccessor marks the second process of this shard, which takes over the clients of the first during the run.
	IsSuccessor bool
}

// ListClients returns the indexes of the clients that the shard owns.
func (s Shard) ListClients(plan *Plan) []int {
	var indexes []int
	for index := s.Index; index < plan.CountClients(); index += max(s.Count, 1) {
		indexes = append(indexes, index)
	}
	return indexes
}

// Recording is everything that a run measured.
type Recording struct {
	Operations history.History
	Usage      []usage.Group // over the measured window
	Requests   RequestCounts // of Run, warm-up included
	// RequestSeries has the clients' totals at each of Plan.SampleTimes, indexed by the second.
	RequestSeries []RequestCounts
	ErrorSamples  []string
}

// Add merges the recording of another process into r.
func (r *Recording) Add(other Recording) {
	r.Operations = append(r.Operations, other.Operations...)
	r.Usage = append(r.Usage, other.Usage...)
	r.Requests.Add(other.Requests)
	for second, counts := range other.RequestSeries {
		if second == len(r.RequestSeries) {
			r.RequestSeries = append(r.RequestSeries, RequestCounts{})
		}
		r.RequestSeries[second].Add(counts)
	}
	if len(r.ErrorSamples) < maxErrorSamples {
		r.ErrorSamples = append(r.ErrorSamples, other.ErrorSamples...)
	}
}

// Generator applies a Plan. Call Preload, Run, ReadBack and GetRecording in that order.
type Generator struct {
	// IsRevoked, if set before Run, selects the operations whose errors are expected and not sampled.
	IsRevoked func(*history.Operation) bool

	plan        *Plan
	shard       Shard
	clients     []Client
	runID       uint64
	sequence    atomic.Uint64 // of the latest value
	start       time.Time
	started     chan struct{} // closed once start is set
	dispatchers []*dispatcher
	errorCount  atomic.Int32 // stops at about maxErrorSamples

	mutex     sync.Mutex // guards recording
	recording Recording
}

// NewGenerator returns a generator for a normalized plan. clients has one element for each of shard.ListClients.
func NewGenerator(plan *Plan, shard Shard, clients []Client) *Generator {
	if expected := len(shard.ListClients(plan)); len(clients) != expected || expected == 0 {
		panic(fmt.Sprintf("load: shard %d has %d clients, expected %d and at least 1", shard.Index, len(clients), expected))
	}
	if shard.Count == 0 {
		shard.Count, shard.RunID = 1, rand.Uint64()
	}
	generator := &Generator{plan: plan, shard: shard, clients: clients, runID: shard.RunID, started: make(chan struct{})}
	generator.sequence.Store(uint64(shard.Index) << 40)
	if shard.IsSuccessor {
		generator.sequence.Add(1 << 39)
	}
	return generator
}

// Run applies the workloads from start, and returns when every operation has ended.
// It measures this process and those of listProcesses, which may be nil.
func (g *Generator) Run(ctx context.Context, start time.Time, listProcesses usage.ListProcesses) {
	if g.plan.GCPercent > 0 {
		defer tuneCollector(ctx, g.plan.GCPercent)()
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(g.plan.ProcessorCount)) // 0 changes nothing
	earlier := g.countRequests()
	g.start = start
	close(g.started)
	var workers sync.WaitGroup
	for index := range g.plan.Workloads {
		g.newStream(index).startWorkers(ctx, &workers)
	}
	var requestSeries []RequestCounts
	workers.Go(func() { requestSeries = g.sampleRequests(ctx) })
	measured := usage.Measure(ctx, start.Add(g.plan.Warmup.Duration), start.Add(g.plan.GetEnd()), listProcesses)
	workers.Wait()
	for _, d := range g.dispatchers {
		workers.Go(d.finishRecording)
	}
	workers.Wait()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.recording.Usage = measured
	g.recording.Requests, g.recording.RequestSeries = g.countRequests().subtract(earlier), requestSeries
}

// InjectWrite writes to key through a client outside the plan, during Run. The write is
// checked like any other, but is not part of the reported load.
func (g *Generator) InjectWrite(ctx context.Context, client Client, key uint32) history.Outcome {
	<-g.started
	w := g.newWorker(ctx, rand.Uint64())
	defer w.close()
	operation := history.Operation{Scheduled: time.Since(g.start), Key: key, Kind: history.Write, Workload: InjectedWorkload}
	w.execute(client, &operation)
	return operation.Outcome
}

// GetRecording returns what was measured.
func (g *Generator) GetRecording() Recording {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.recording
}

func (g *Generator) sampleError(operation *history.Operation, err error) {
	if g.IsRevoked != nil && g.IsRevoked(operation) {
		return
	}
	// The load comes first, so that the callers of an overloaded store share no write.
	if operation.Workload != InjectedWorkload && g.errorCount.Load() < maxErrorSamples && g.errorCount.Add(1) <= maxErrorSamples {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		sample := fmt.Sprintf("%s of key %d from %.3fs to %.3fs: %v", operation.Kind, operation.Key, operation.Call.Seconds(), operation.Return.Seconds(), err)
		g.recording.ErrorSamples = append(g.recording.ErrorSamples, sample)
	}
}
