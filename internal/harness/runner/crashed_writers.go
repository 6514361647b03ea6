package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/harness/timer"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// maxConcurrentCrashCount bounds the partial writes in progress.
const maxConcurrentCrashCount = 1024

// crashedTurn is the turn for which the product's writers ask.
const crashedTurn = 100 * time.Millisecond

var errWriterCrashed = errors.New("the writer crashed")

// crashWriters performs the writes of a CrashedWriters event over one set of connections.
// It fails if no server acknowledged any of them, because the run would then test nothing.
func (e *experiment) crashWriters(ctx context.Context, generator *load.Generator, event fault.Event, random *rand.Rand) error {
	// A Dialer selects TLS. With datagrams, a congested client would refuse most of the concurrent Queries.
	options := coordinator.Options{Credentials: e.credentials, Store: e.store, Dialer: new(net.Dialer).DialContext}
	connections, err := coordinator.Open(ctx, options)
	if err != nil {
		return err
	}
	defer connections.Close()
	// The map file of a joined cluster may be out of date. A read updates it, and opens the connections.
	readContext, cancel := context.WithTimeout(ctx, fault.WriterCrashDelay)
	defer cancel()
	_, _ = connections.Read(readContext, wire.RecordID{}, register.ReadOptions{}) // Other faults may make it fail.
	var (
		writers     errgroup.Group
		storedCount atomic.Int64
	)
	writers.SetLimit(maxConcurrentCrashCount)
	startedAt, interval := time.Now(), event.Duration.Duration/time.Duration(event.WriteCount)
	for index := range event.WriteCount {
		if timer.SleepUntil(ctx, startedAt.Add(time.Duration(index)*interval)) != nil {
			break
		}
		key := uint32(random.IntN(min(event.KeyCount, e.KeyCount)))
		group := e.clusterMap.GetGroup(e.getPartition(key))
		writer := &partialWriter{experiment: e, connections: connections, holders: drawHolders(group, event, random), storedCount: &storedCount}
		writers.Go(func() error { generator.InjectWrite(ctx, writer, key); return ctx.Err() })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	e.logger.Info("writers crashed", "count", event.WriteCount, "acknowledged_stores", storedCount.Load())
	if storedCount.Load() == 0 {
		return fmt.Errorf("fault %q: no server acknowledged any of %d writes", event.Label, event.WriteCount)
	}
	return nil
}

// drawHolders returns the members of group that one write of event reaches.
func drawHolders(group []uint16, event fault.Event, random *rand.Rand) []uint16 {
	candidates := slices.DeleteFunc(slices.Clone(group), func(server uint16) bool {
		return len(event.ServerIndexes) > 0 && !slices.Contains(event.ServerIndexes, int(server))
	})
	random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	return candidates[:min(1+random.IntN(event.MaxHolderCount), len(candidates))]
}

// partialWriter is a load.Client that crashes in the middle of its only Put.
type partialWriter struct {
	*experiment
	connections *coordinator.Coordinator
	holders     []uint16 // server indexes
	storedCount *atomic.Int64
}

func (w *partialWriter) Get(context.Context, string) ([]byte, load.Trace, error) {
	return nil, load.Trace{}, errors.ErrUnsupported
}

func (w *partialWriter) Put(ctx context.Context, key string, value []byte) (load.Trace, error) {
	record := w.keyring.GetRecordID(key)
	nonce := rand.Uint64() | 1
	prepared, err := w.connections.Prepare(ctx, record, register.PrepareOptions{
		AllowsShared: true, IsPruned: true, Minimum: wire.RecordBallot{Nonce: nonce}, TicketID: nonce, MinTurn: crashedTurn,
	})
	if err != nil || !prepared.IsPromised || len(w.holders) == 0 {
		return load.Trace{}, load.ErrUnavailable
	}
	request := wire.Request{Kind: wire.KindStore, Record: record, Table: prepared.Base.Table}
	counter := max(prepared.Counter, prepared.Base.Version.Counter)
	plaintext := envelope.Plaintext{Key: key, Writer: w.credentials.Identity().ID, Value: value}
	request.Version, request.Value = w.keyring.Seal(record, counter+1, time.Now().UnixNano(), plaintext)
	request.Version.RecordBallot = prepared.Ballot
	request.Version.TableDigest = prepared.Base.Version.TableDigest
	for range w.callServers(ctx, w.holders, request) {
		w.storedCount.Add(1)
	}
	return load.Trace{}, errWriterCrashed
}

// callServers sends request to every one of servers, and yields the successful replies as they arrive.
func (w *partialWriter) callServers(ctx context.Context, servers []uint16, request wire.Request) func(yield func(*wire.Reply) bool) {
	request.Map = w.connections.Map().ID()
	replies := make(chan *wire.Reply, len(servers))
	for _, server := range servers {
		go func() {
			reply, _ := w.connections.Call(ctx, w.clusterMap.Servers[server], request.Clone()) // A failure gives nil.
			replies <- reply
		}()
	}
	return func(yield func(*wire.Reply) bool) {
		for range servers {
			if reply := <-replies; reply != nil && reply.Status == wire.StatusOK && !yield(reply) {
				return
			}
		}
	}
}

func addPartialWriteCount(r *report.Report, operations history.History) {
	countsByOutcome, totalCount := map[history.Outcome]int{}, 0
	for operation := range operations.All {
		if operation.Workload == load.InjectedWorkload {
			countsByOutcome[operation.Outcome]++
			totalCount++
		}
	}
	if totalCount > 0 {
		r.AddNote("crashed writers: %d of %d left a write of unknown outcome", countsByOutcome[history.Unknown], totalCount)
	}
}
