package runner

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/harness/load"
)

var wideAreaLinks = []string{"network.min_round_trip=2ms", "network.max_round_trip=30ms"}

// useClients passes connected, independent clients of nine server processes to use. Two servers have behavior.
func useClients(t testing.TB, clientCount int, behavior byzantine.Behavior, overrides []string, use func([]*maskstore.Client) error) {
	s := loadScenario(t, "two-lying", append([]string{fmt.Sprint("workloads.0.clients=", clientCount)}, overrides...)...)
	err := useLocalCluster(t.Context(), s, newOptions(t), func(e *experiment, cluster target) error {
		clients, err := e.openClients(t.Context(), load.Shard{})
		if err != nil {
			return err
		}
		defer clients.close()
		// A benchmark's clients connect before the lies, because each would wait for a silent server. A test's connect during them.
		_, isBenchmark := t.(*testing.B)
		if isBenchmark {
			e.connectClients(t.Context(), clients)
		}
		for _, liar := range e.schedule[0].ServerIndexes {
			if err := cluster.processes[liar].SetBehavior(behavior); err != nil {
				return err
			}
		}
		if !isBenchmark {
			e.connectClients(t.Context(), clients)
		}
		var stores []*maskstore.Client
		for _, next := range clients {
			stores = append(stores, next.(*client).store)
		}
		return use(stores)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// appendConcurrently has each client add its index to a new record with Update, and checks that
// the record then has each index once. It returns how often Update called its function.
func appendConcurrently(ctx context.Context, clients []*maskstore.Client, key string) (attemptCount int64, err error) {
	var (
		updates   errgroup.Group
		callCount atomic.Int64
		expected  []string
	)
	for index, store := range clients {
		expected = append(expected, strconv.Itoa(index))
		updates.Go(func() error {
			_, err := store.Update(ctx, key, func(current []byte, _ bool) ([]byte, error) {
				callCount.Add(1)
				return fmt.Appendln(current, index), nil
			})
			return err
		})
	}
	if err := updates.Wait(); err != nil {
		return 0, err
	}
	record, err := clients[0].Get(ctx, key)
	actual := strings.Fields(string(record.Value))
	slices.Sort(actual)
	if slices.Sort(expected); err == nil && !slices.Equal(actual, expected) {
		err = fmt.Errorf("entries are %v, expected %v", actual, expected)
	}
	return callCount.Load(), err
}

func TestConcurrentUpdatesWithLiarsLoseNoEntry(t *testing.T) {
	useClients(t, 200, byzantine.Forge, nil, func(clients []*maskstore.Client) error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		_, err := appendConcurrently(ctx, clients, "allergies")
		return err
	})
}

// BenchmarkConcurrentUpdates measures the time until every client has added its entry, each within the default deadline.
func BenchmarkConcurrentUpdates(b *testing.B) {
	for _, test := range []struct {
		name        string
		clientCount int
		overrides   []string
	}{{"local", 200, nil}, {"wide-area", 16, wideAreaLinks}} {
		for _, behavior := range []byzantine.Behavior{byzantine.Forge, byzantine.Equivocate, byzantine.Stale} {
			b.Run(fmt.Sprintf("%s/%d/%s", test.name, test.clientCount, behavior), func(b *testing.B) {
				useClients(b, test.clientCount, behavior, test.overrides, func(clients []*maskstore.Client) error {
					var durations []time.Duration
					var totalAttemptCount int64
					for b.Loop() {
						startedAt := time.Now()
						attemptCount, err := appendConcurrently(b.Context(), clients, strconv.Itoa(len(durations)))
						if err != nil {
							return err
						}
						durations, totalAttemptCount = append(durations, time.Since(startedAt)), totalAttemptCount+attemptCount
					}
					b.ReportMetric(slices.Max(durations).Seconds(), "max-s")
					b.ReportMetric(float64(totalAttemptCount)/float64(b.N*len(clients)), "attempts/update")
					return nil
				})
			})
		}
	}
}

// BenchmarkUncontendedPutIf compares the median latencies of Put and PutIf. It alternates runs of
// each, so that a PutIf's background write delays the next PutIf rather than a Put.
func BenchmarkUncontendedPutIf(b *testing.B) {
	for _, test := range []struct {
		name       string
		valueBytes int
		overrides  []string
	}{{"local", 0, nil}, {"local", 2048, nil}, {"local", maskstore.MaxValueBytes, nil}, {"wide-area", 2048, wideAreaLinks}} {
		b.Run(fmt.Sprintf("%s/%d", test.name, test.valueBytes), func(b *testing.B) {
			useClients(b, 1, byzantine.Honest, test.overrides, func(clients []*maskstore.Client) error {
				return comparePutIfWithPut(b, clients[0], make([]byte, test.valueBytes))
			})
		})
	}
}

func comparePutIfWithPut(b *testing.B, store *maskstore.Client, value []byte) (err error) {
	const runLength = 8
	var (
		version   maskstore.Version
		latencies [2][]float64 // of Put and of PutIf, in milliseconds
	)
	for b.Loop() {
		for index := range 2 * runLength {
			startedAt := time.Now()
			if index < runLength {
				version, err = store.Put(b.Context(), "key", value)
			} else {
				version, err = store.PutIf(b.Context(), "key", version, value)
			}
			if err != nil {
				return err
			}
			latencies[index/runLength] = append(latencies[index/runLength], time.Since(startedAt).Seconds()*1000)
		}
	}
	var medians [2]float64
	for kind, unit := range []string{"put-ms", "putif-ms"} {
		medians[kind] = slices.Sorted(slices.Values(latencies[kind]))[len(latencies[kind])/2]
		b.ReportMetric(medians[kind], unit)
	}
	b.ReportMetric(medians[1]/medians[0], "putif/put")
	return nil
}
