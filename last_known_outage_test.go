package maskstore_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/harness/network"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

var measuresOutage = flag.Bool("outage", false, "measure GetLastKnown while 20 of 60 server processes are cut off")

func TestLastKnownCoverageWithAThirdOfTheSitesDown(t *testing.T) {
	if !*measuresOutage {
		t.Skip("this measurement needs -outage")
	}
	const recordCount, siteCount = 3000, 60
	cluster := clustertest.Start(t, devcluster.Options{ServerCount: siteCount, SiteCount: siteCount, GroupSize: 10})
	client, links := openBehind(t, cluster, network.Options{})
	// measureCalls returns the sorted durations of the calls that succeed within a second.
	measureCalls := func(call func(ctx context.Context, key string) error) (durations []time.Duration) {
		var calls errgroup.Group
		var mutex sync.Mutex
		calls.SetLimit(50)
		for index := range recordCount {
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if startedAt := time.Now(); call(ctx, fmt.Sprint(index)) == nil {
					mutex.Lock()
					defer mutex.Unlock()
					durations = append(durations, time.Since(startedAt))
				}
				return nil
			})
		}
		_ = calls.Wait()
		slices.Sort(durations)
		return durations
	}
	writes := measureCalls(func(_ context.Context, key string) error { return getError(client.Put(t.Context(), key, []byte(key))) })
	if len(writes) < recordCount {
		t.Fatalf("%d of %d writes have succeeded", len(writes), recordCount)
	}
	time.Sleep(time.Second) // The last Commits arrive.
	for index := range siteCount / 3 {
		links.SetCondition(index, network.Condition{CutsRequests: true})
	}
	reads := measureCalls(func(ctx context.Context, key string) error { return getError(client.Get(ctx, key)) })
	downtimeReads := measureCalls(func(ctx context.Context, key string) error {
		record, err := client.GetLastKnown(ctx, key)
		if err == nil && string(record.Value) != key {
			t.Errorf("record %s has the value %q", key, record.Value)
		}
		return err
	})
	t.Logf("Of %d records, Get returns %d and GetLastKnown %d, with a median of %v and a p99 of %v.", recordCount,
		len(reads), len(downtimeReads), downtimeReads[len(downtimeReads)/2], downtimeReads[len(downtimeReads)*99/100])
	if len(downtimeReads) < recordCount*995/1000 {
		t.Error("GetLastKnown returns fewer than 99.5% of the records")
	}
}
