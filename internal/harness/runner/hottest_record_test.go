package runner

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/harness/lists"
	"pickett.example/maskstore/internal/harness/load"
)

var (
	hotPatchRate = flag.Float64("hot-patch-rate", 1000, "the patches a second of BenchmarkHottestRecordPatches")
	hotReadRate  = flag.Float64("hot-read-rate", 300, "its reads a second")
	hotDuration  = flag.Duration("hot-duration", 15*time.Second, "its duration, without the stall")
)

const hotKey = "hottest-list"

// hotPatchLoad appends to one list with patches that have request IDs, in the cluster and under the faults of a scenario.
type hotPatchLoad struct {
	scenarioName        string
	overrides           []string
	clientCount         int
	duration            time.Duration
	patchRate, readRate float64
	paddingBytes        int // of each patch; they do not enter the list
}

// run checks the history of the list, and returns it. The list starts again every second, so that its size stays constant.
func (l hotPatchLoad) run(t testing.TB) []*lists.Operation {
	ctx := t.Context()
	overrides := []string{"load_processes=1", "workloads.2.clients=1", fmt.Sprint("duration=", l.duration),
		fmt.Sprint("workloads.0.clients=", l.clientCount), fmt.Sprint("workloads.1.clients=", l.clientCount)}
	s := &listSoak{operations: map[string][]*lists.Operation{}, counts: map[string]int{}, maxDurations: map[string]time.Duration{}}
	replacements := &arrivals{perSecond: 1, call: func(ctx context.Context, store *maskstore.Client, _ int) error {
		s.replaceList(ctx, store, hotKey)
		return nil
	}}
	patches := &arrivals{perSecond: l.patchRate, call: func(ctx context.Context, store *maskstore.Client, _ int) error {
		s.appendWithRequestID(ctx, store, l.paddingBytes)
		return nil
	}}
	reads := &arrivals{perSecond: l.readRate, call: func(ctx context.Context, store *maskstore.Client, _ int) error {
		s.readList(ctx, store, hotKey)
		return nil
	}}
	scenario := loadScenario(t, l.scenarioName, append(overrides, l.overrides...)...)
	err := useLocalCluster(ctx, scenario, newOptions(t), func(e *experiment, cluster target) error {
		clients, err := e.openClients(ctx, load.Shard{})
		if err != nil {
			return err
		}
		defer clients.close()
		e.connectClients(ctx, clients)
		var stores []*maskstore.Client
		for _, next := range clients {
			stores = append(stores, next.(*client).store)
		}
		s.start = time.Now()
		s.replaceList(ctx, stores[0], hotKey)
		var tasks errgroup.Group
		tasks.Go(func() error { return e.newInjector(s.start, cluster, true).RunSchedule(ctx, e.schedule) })
		tasks.Go(func() error {
			return runArrivals(ctx, stores, l.duration, patches, reads, replacements)
		})
		err = tasks.Wait()
		s.readList(ctx, stores[0], hotKey)
		return errors.Join(err, cluster.local.checkProcesses())
	})
	if err := errors.Join(err, lists.Check(s.operations[hotKey])); err != nil {
		t.Fatal(err)
	}
	t.Logf("%v; the longest calls: %v", s.counts, s.maxDurations)
	return s.operations[hotKey]
}

func (s *listSoak) appendWithRequestID(ctx context.Context, store *maskstore.Client, paddingBytes int) {
	o := &lists.Operation{Kind: lists.Append}
	var padding strings.Builder
	for padding.Len() < paddingBytes {
		padding.WriteString(rand.Text())
	}
	s.record(ctx, "Patch", hotKey, o, func(ctx context.Context) (maskstore.Version, error) {
		const format = `[{"op":"add","path":"/entries/-","value":%[1]d},{"op":"replace","path":"/last","value":%[2]q},` +
			`{"op":"replace","path":"/last","value":%[1]d}]`
		change := maskstore.ApplyPatch(fmt.Appendf(nil, format, o.ID, padding.String()))
		return store.Write(ctx, maskstore.WriteRequest{Key: hotKey, Change: change, RequestID: rand.Text()})
	})
}

// Several of these patches fill a batch, so that turns have series of batches. A full queue may refuse some.
func TestBacklogOfLargePatchesBesideForgersLosesNoEntry(t *testing.T) {
	operations := hotPatchLoad{
		scenarioName: "hottest-record", clientCount: 40, duration: time.Second / 2, patchRate: 200, readRate: 40, paddingBytes: 10_000,
	}.run(t)
	if !slices.ContainsFunc(operations, func(o *lists.Operation) bool { return o.Kind == lists.Append && o.Outcome == lists.Succeeded }) {
		t.Error("no patch has succeeded")
	}
}

// BenchmarkHottestRecordPatches measures the calls that arrive 3 s or more after the start, and after the end of any stall.
func BenchmarkHottestRecordPatches(b *testing.B) {
	const stallStart, recoveryTime = 7 * time.Second, 3 * time.Second
	for _, test := range []struct {
		name         string
		stall        time.Duration
		paddingBytes int
	}{{"steady", 0, 0}, {"stall-1s", time.Second, 0}, {"stall-10s", 10 * time.Second, 0}, {"overload", 0, 4000}} {
		b.Run(test.name, func(b *testing.B) {
			l := hotPatchLoad{
				scenarioName: "hottest-record", clientCount: 500, duration: *hotDuration + test.stall,
				patchRate: *hotPatchRate, readRate: *hotReadRate, paddingBytes: test.paddingBytes,
			}
			measuredFrom := recoveryTime
			if test.stall > 0 {
				l.scenarioName = "hottest-record-stall"
				l.overrides = []string{fmt.Sprint("faults.1.duration=", test.stall)}
				measuredFrom += stallStart + test.stall
			}
			durations := map[string][]time.Duration{}
			for _, o := range l.run(b) {
				name := map[lists.Kind]string{lists.Read: "read", lists.Append: "patch", lists.Replace: "put"}[o.Kind]
				if o.Outcome != lists.Succeeded {
					name = "failure"
				}
				if o.Call >= measuredFrom {
					durations[name] = append(durations[name], o.Return-o.Call)
				}
			}
			for name, measured := range durations {
				b.ReportMetric(1000*getQuantile(measured, 0.99).Seconds(), name+"-p99-ms")
				b.ReportMetric(float64(len(measured))/(l.duration-measuredFrom).Seconds(), name+"/s")
			}
		})
	}
}
