package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/harness/byzantine"
)

// arrivals is an open loop: its calls start at random instants, whether or not earlier ones have ended.
type arrivals struct {
	perSecond float64
	call      func(ctx context.Context, store *maskstore.Client, index int) error
	latencies []time.Duration // from the scheduled instant
}

// runArrivals gives each call a random client, and fails if any call does.
func runArrivals(ctx context.Context, clients []*maskstore.Client, duration time.Duration, loops ...*arrivals) error {
	var (
		tasks errgroup.Group
		mutex sync.Mutex
	)
	start := time.Now()
	for seed, loop := range loops {
		loop.latencies = nil
		tasks.Go(func() error {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			for index, offset := 0, time.Duration(0); offset < duration; index++ {
				store, scheduledAt := clients[random.IntN(len(clients))], start.Add(offset)
				time.Sleep(time.Until(scheduledAt))
				tasks.Go(func() error {
					err := loop.call(ctx, store, index)
					latency := time.Since(scheduledAt)
					mutex.Lock()
					defer mutex.Unlock()
					loop.latencies = append(loop.latencies, latency)
					return err
				})
				offset += time.Duration(random.ExpFloat64() / loop.perSecond * float64(time.Second))
			}
			return nil
		})
	}
	return tasks.Wait()
}

func (a *arrivals) getP99Milliseconds() float64 {
	return 1000 * getQuantile(a.latencies, 0.99).Seconds()
}

// BenchmarkSustainedPatches applies 100 patches a second to a list of 200 entries for a minute, while clients read
// it and other records. The network limit of the list's reads is the round trip to the q-th nearest correct member.
// With two liars that is the farthest one, whose p99 is within 0.2% of 30 ms.
func BenchmarkSustainedPatches(b *testing.B) {
	const clientCount, otherKeyCount, networkLimitMilliseconds = 200, 1000, 30
	for _, entryBytes := range []int{100, 1000} {
		b.Run(fmt.Sprintf("%dB", entryBytes), func(b *testing.B) {
			useClients(b, clientCount, byzantine.Forge, defaultWideArea, func(clients []*maskstore.Client) error {
				ctx := b.Context()
				_, err := runConcurrently(clients, func(index int, store *maskstore.Client) (err error) {
					for key := index; key < otherKeyCount && err == nil; key += clientCount {
						_, err = store.Put(ctx, fmt.Sprint(key), make([]byte, 2048))
					}
					return err
				})
				_, putErr := clients[0].Put(ctx, "list", newList(200, entryBytes))
				otherReads := &arrivals{perSecond: 1000, call: func(ctx context.Context, store *maskstore.Client, index int) error {
					_, err := store.Get(ctx, fmt.Sprint(index%otherKeyCount))
					return err
				}}
				listReads := &arrivals{perSecond: 100, call: func(ctx context.Context, store *maskstore.Client, _ int) error {
					_, err := store.Get(ctx, "list")
					return err
				}}
				patches := &arrivals{perSecond: 100, call: func(ctx context.Context, store *maskstore.Client, index int) error {
					// Each patch drops the oldest entry, whichever that is, so its test is one that every entry passes.
					const removal = `[{"op":"test","path":"/entries/0/type","value":"a"},{"op":"remove","path":"/entries/0"},`
					_, err := store.Patch(ctx, "list", append([]byte(removal), newAddition(200+index, entryBytes)[1:]...))
					return err
				}}
				if err := errors.Join(err, putErr, runArrivals(ctx, clients, 15*time.Second, otherReads)); err != nil {
					return err
				}
				baseline := otherReads.getP99Milliseconds()
				err = runArrivals(ctx, clients, time.Minute, otherReads, listReads, patches)
				b.ReportMetric(patches.getP99Milliseconds(), "patch-p99-ms")
				b.ReportMetric(1000*getQuantile(patches.latencies, 0.5).Seconds(), "patch-p50-ms")
				b.ReportMetric(listReads.getP99Milliseconds()/networkLimitMilliseconds, "read-p99/limit")
				b.ReportMetric(otherReads.getP99Milliseconds()/baseline, "other-p99/baseline")
				return err
			})
		})
	}
}

// BenchmarkContendedUpdates has clients repeat an Update of one record for 10 s, and reports their shares of the updates.
func BenchmarkContendedUpdates(b *testing.B) {
	const duration = 10 * time.Second
	for _, test := range []struct {
		name        string
		clientCount int
		overrides   []string
	}{{"local", 1, defaultGroup}, {"local", 10, defaultGroup}, {"local", 500, defaultGroup}, {"wide-area", 1, defaultWideArea}, {"wide-area", 10, defaultWideArea}} {
		b.Run(fmt.Sprintf("%s/%d", test.name, test.clientCount), func(b *testing.B) {
			useClients(b, test.clientCount, byzantine.Forge, test.overrides, func(clients []*maskstore.Client) error {
				counts, start := make([]float64, len(clients)), time.Now()
				elapsed, err := runConcurrently(clients, func(index int, store *maskstore.Client) (err error) {
					for ; err == nil && time.Since(start) < duration; counts[index]++ {
						_, err = store.Update(b.Context(), "key", func([]byte, bool) ([]byte, error) { return make([]byte, 100), nil })
					}
					return err
				})
				total := 0.0
				for _, count := range counts {
					total += count
				}
				b.ReportMetric(total/elapsed.Seconds(), "updates/s")
				b.ReportMetric(100*slices.Min(counts)/total, "min-%")
				b.ReportMetric(100*slices.Max(counts)/total, "max-%")
				return err
			})
		})
	}
}
