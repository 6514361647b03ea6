package runner

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/harness/lists"
	"pickett.example/maskstore/internal/harness/load"
)

var (
	patchSoakDuration = flag.Duration("patch-soak", 8*time.Second, "the duration of TestPatchesUnderRandomFaults")
	releasedBinary    = flag.String("released-binary", "", "a maskstore of an earlier release, whose gateway adds conditional writes to that test")
)

const (
	soakKeyCount    = 3
	soakClientCount = 32
	// soakTimeout is long, because the test checks outcomes and not speed.
	soakTimeout   = time.Minute
	crashingPatch = "crashing Patch"
)

// listValue repeats the last entry, so that a patch can test it.
type listValue struct {
	Entries []uint64 `json:"entries"`
	Last    uint64   `json:"last"`
}

func encodeList(entries ...uint64) []byte {
	encoded, _ := json.Marshal(listValue{entries, entries[len(entries)-1]})
	return encoded
}

// listStore is what a client of this release and the gateway of an earlier one have in common.
type listStore interface {
	Get(ctx context.Context, key string) (maskstore.Record, error)
	PutIf(ctx context.Context, key string, expected maskstore.Version, value []byte) (maskstore.Version, error)
}

// listSoak records the operations of many callers on a few lists.
type listSoak struct {
	start  time.Time
	lastID atomic.Uint64

	mutex        sync.Mutex
	operations   map[string][]*lists.Operation
	counts       map[string]int           // by call and outcome
	maxDurations map[string]time.Duration // by call
	failures     []error
}

var outcomeErrors = map[lists.Outcome]error{
	lists.NotFound: maskstore.ErrNotFound, lists.Conflict: maskstore.ErrConflict, lists.Unavailable: maskstore.ErrUnavailable,
}

// record runs call and adds it to the history. Only a crash of the caller excuses a failure.
func (s *listSoak) record(ctx context.Context, name, key string, o *lists.Operation, call func(context.Context) (maskstore.Version, error)) {
	callContext, cancel := context.WithTimeout(ctx, soakTimeout)
	defer cancel()
	if o.Kind != lists.Read {
		o.ID = s.lastID.Add(1)
	}
	o.Call = time.Since(s.start)
	version, err := call(callContext)
	o.Return = time.Since(s.start)
	if err == nil {
		o.Version = version
	} else {
		o.Outcome = lists.Unknown
	}
	for outcome, sentinel := range outcomeErrors {
		if errors.Is(err, sentinel) {
			o.Outcome = outcome
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.operations[key] = append(s.operations[key], o)
	s.counts[name+" "+[]string{"succeeded", "not found", "conflict", "unavailable", "unknown"}[o.Outcome]]++
	s.maxDurations[name] = max(s.maxDurations[name], (o.Return - o.Call).Round(time.Millisecond))
	if o.Outcome >= lists.Unavailable && name != crashingPatch {
		s.failures = append(s.failures, fmt.Errorf("%s in [%v, %v]: %w", name, o.Call, o.Return, err))
	}
}

func (s *listSoak) readList(ctx context.Context, store listStore, key string) *lists.Operation {
	o := &lists.Operation{Kind: lists.Read}
	s.record(ctx, "Get", key, o, func(ctx context.Context) (maskstore.Version, error) {
		record, err := store.Get(ctx, key)
		var value listValue
		if err == nil {
			_ = json.Unmarshal(record.Value, &value) // The check rejects an empty list.
		}
		o.List = value.Entries
		return record.Version, err
	})
	return o
}

func (s *listSoak) replaceList(ctx context.Context, store *maskstore.Client, key string) {
	o := &lists.Operation{Kind: lists.Replace}
	s.record(ctx, "Put", key, o, func(ctx context.Context) (maskstore.Version, error) { return store.Put(ctx, key, encodeList(o.ID)) })
}

func (s *listSoak) appendWithPutIf(ctx context.Context, name string, store listStore, key string) {
	if read := s.readList(ctx, store, key); len(read.List) > 0 {
		o := &lists.Operation{Kind: lists.Append, After: read.List[len(read.List)-1]}
		s.record(ctx, name, key, o, func(ctx context.Context) (maskstore.Version, error) {
			return store.PutIf(ctx, key, read.Version, encodeList(append(slices.Clip(read.List), o.ID)...))
		})
	}
}

// appendWithPatch tests the last entry, unless after is 0.
func (s *listSoak) appendWithPatch(ctx context.Context, name string, store *maskstore.Client, key string, after uint64) {
	o, test := &lists.Operation{Kind: lists.Append, After: after}, ""
	if after != 0 {
		test = fmt.Sprintf(`{"op":"test","path":"/last","value":%d},`, after)
	}
	s.record(ctx, name, key, o, func(ctx context.Context) (maskstore.Version, error) {
		const format = `[{"op":"add","path":"/entries/-","value":%[1]d},%[2]s{"op":"replace","path":"/last","value":%[1]d}]`
		return store.Patch(ctx, key, fmt.Appendf(nil, format, o.ID, test))
	})
}

func (s *listSoak) appendWithUpdate(ctx context.Context, store *maskstore.Client, key string) {
	o := &lists.Operation{Kind: lists.Append}
	s.record(ctx, "Update", key, o, func(ctx context.Context) (maskstore.Version, error) {
		record, err := store.Update(ctx, key, func(current []byte, exists bool) ([]byte, error) {
			if !exists {
				return nil, maskstore.ErrNotFound
			}
			var value listValue
			err := json.Unmarshal(current, &value)
			return encodeList(append(value.Entries, o.ID)...), err
		})
		return record.Version, err
	})
}

func (s *listSoak) runOperation(ctx context.Context, store *maskstore.Client, random *rand.Rand) {
	key := drawSoakKey(random)
	switch percent := random.Float64() * 100; {
	case percent < 55:
		s.appendWithPatch(ctx, "Patch", store, key, 0)
	case percent < 65:
		if read := s.readList(ctx, store, key); len(read.List) > 0 {
			s.appendWithPatch(ctx, "Patch with a test", store, key, read.List[len(read.List)-1])
		}
	case percent < 70:
		s.appendWithUpdate(ctx, store, key)
	case percent < 75:
		s.appendWithPutIf(ctx, "PutIf", store, key)
	case percent < 78:
		s.replaceList(ctx, store, key)
	case percent < 78.3:
		s.record(ctx, "Delete", key, &lists.Operation{Kind: lists.Delete}, func(ctx context.Context) (maskstore.Version, error) {
			return store.Delete(ctx, key)
		})
	default:
		s.readList(ctx, store, key)
	}
}

// drawSoakKey gives the first key most of the operations.
func drawSoakKey(random *rand.Rand) string {
	return fmt.Sprint("list-", min(random.IntN(soakKeyCount), random.IntN(soakKeyCount)))
}

// crashPatcher closes a new client at a random point of its Patch, after which it sends nothing more.
func (s *listSoak) crashPatcher(ctx context.Context, config maskstore.Config, random *rand.Rand) error {
	store, err := maskstore.Open(ctx, config)
	if err != nil {
		return err
	}
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var closing sync.WaitGroup
	delay := time.Duration(random.IntN(100)) * time.Millisecond
	closing.Go(func() {
		time.Sleep(delay)
		err = store.Close()
		cancel()
	})
	s.appendWithPatch(callContext, crashingPatch, store, drawSoakKey(random), 0)
	closing.Wait()
	return err
}

// TestPatchesUnderRandomFaults mixes every kind of call on a few records, under the faults of the soak.
func TestPatchesUnderRandomFaults(t *testing.T) {
	ctx := t.Context()
	scenario := loadScenario(t, "soak", "cluster.servers=10", "cluster.group_size=10", fmt.Sprint("workloads.0.clients=", soakClientCount),
		fmt.Sprint("workloads.1.clients=", soakClientCount))
	s := &listSoak{operations: map[string][]*lists.Operation{}, counts: map[string]int{}, maxDurations: map[string]time.Duration{}}
	err := useLocalCluster(ctx, scenario, newOptions(t), func(e *experiment, cluster target) error {
		clients, err := e.openClients(ctx, load.Shard{})
		if err != nil {
			return err
		}
		defer clients.close()
		var callers []func(*rand.Rand) error
		for _, next := range clients {
			callers = append(callers, func(random *rand.Rand) error { s.runOperation(ctx, next.(*client).store, random); return nil })
		}
		callers = append(callers, func(random *rand.Rand) error { return s.crashPatcher(ctx, e.clientConfig, random) })
		if *releasedBinary != "" {
			gateway := startReleasedGateway(t, cluster.local.Cluster)
			for range soakClientCount / 8 {
				callers = append(callers, func(random *rand.Rand) error {
					s.appendWithPutIf(ctx, "released PutIf", gateway, drawSoakKey(random))
					return nil
				})
			}
		}
		s.start = time.Now()
		injector := e.newInjector(s.start, cluster, true)
		injector.CrashWriter = func(ctx context.Context, random *rand.Rand) error { return s.crashPatcher(ctx, e.clientConfig, random) }
		var tasks errgroup.Group
		tasks.Go(func() error { return injector.RunRandom(ctx, e.RandomFaults, *patchSoakDuration, e.Seed) })
		for index, call := range callers {
			tasks.Go(func() (err error) {
				for random := rand.New(rand.NewPCG(e.Seed, uint64(index))); err == nil && time.Since(s.start) < *patchSoakDuration; {
					time.Sleep(time.Duration(random.IntN(50)) * time.Millisecond)
					err = call(random)
				}
				return err
			})
		}
		err = tasks.Wait()
		for key := range s.operations {
			s.readList(ctx, clients[0].(*client).store, key)
		}
		t.Logf("%d faults; %v; the longest calls: %v", len(injector.GetEvents()), s.counts, s.maxDurations)
		return errors.Join(err, cluster.local.checkProcesses())
	})
	for key, operations := range s.operations {
		if violation := lists.Check(operations); violation != nil {
			t.Errorf("%s: %v", key, violation)
		}
	}
	if err := errors.Join(append(s.failures[:min(len(s.failures), 20)], err)...); err != nil || s.counts["Patch succeeded"] == 0 {
		t.Errorf("%d calls failed and %d patches succeeded: %v", len(s.failures), s.counts["Patch succeeded"], err)
	}
}
