package runner

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/harness/byzantine"
)

func writeWithNewID(ctx context.Context, store *maskstore.Client, change maskstore.Change) error {
	_, err := store.Write(ctx, maskstore.WriteRequest{Key: "list", Change: change, RequestID: rand.Text()})
	return err
}

// BenchmarkRetainedRequestIDs gives a record idCount request IDs in bursts of 200 writes through four clients, as
// gateways would. It then applies 100 patches a second, each with an ID, while the clients read the record as often.
func BenchmarkRetainedRequestIDs(b *testing.B) {
	const clientCount, burstSize = 4, 200
	for _, idCount := range []int{1000, 20000, 90000} {
		b.Run(fmt.Sprint(idCount), func(b *testing.B) {
			useClients(b, clientCount, byzantine.Forge, defaultWideArea, func(clients []*maskstore.Client) error {
				ctx, list := b.Context(), newList(200, 100)
				var burstDurations []time.Duration
				for range idCount / burstSize {
					elapsed, err := runConcurrently(slices.Repeat(clients, burstSize/clientCount), func(_ int, store *maskstore.Client) error {
						return writeWithNewID(ctx, store, maskstore.SetValue([]byte("{}")))
					})
					if err != nil {
						return err
					}
					burstDurations = append(burstDurations, elapsed)
				}
				if err := writeWithNewID(ctx, clients[0], maskstore.SetValue(list)); err != nil {
					return err
				}
				reads := &arrivals{perSecond: 100, call: func(ctx context.Context, store *maskstore.Client, _ int) error {
					_, err := store.Get(ctx, "list")
					return err
				}}
				patches := &arrivals{perSecond: 100, call: func(ctx context.Context, store *maskstore.Client, index int) error {
					return writeWithNewID(ctx, store, maskstore.ApplyPatch(fmt.Appendf(nil, `[{"op":"add","path":"/count","value":%d}]`, index)))
				}}
				err := runArrivals(ctx, clients, 20*time.Second, reads, patches)
				b.ReportMetric(1000*getQuantile(burstDurations[len(burstDurations)-5:], 0.5).Seconds(), "burst-ms")
				b.ReportMetric(1000*getQuantile(patches.latencies, 0.5).Seconds(), "patch-p50-ms")
				b.ReportMetric(patches.getP99Milliseconds(), "patch-p99-ms")
				b.ReportMetric(reads.getP99Milliseconds(), "read-p99-ms")
				return err
			})
		})
	}
}
