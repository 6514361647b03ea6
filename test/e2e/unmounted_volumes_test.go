package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

var activePartitionsPattern = regexp.MustCompile(`maskstore_server_partitions\{state="active"\} [1-9]`)

// Six of twelve servers start without their volumes. The agent refills them in the groups that have enough other members.
func TestVolumesServeAgainAfterAStartWithoutThem(t *testing.T) {
	t.Parallel()
	const recordCount = 40
	cluster := clustertest.Start(t, devcluster.Options{Faults: new(1), GroupSize: 6, ServerCount: 12, PartitionCount: 32})
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.StartTimeout)
	defer cancel()
	config, err := maskstore.LoadConfig(cluster.ClientConfigPath())
	requireNoError(t, err)
	client, err := maskstore.Open(ctx, config)
	requireNoError(t, err)
	defer client.Close()
	for index := range recordCount {
		_, err := client.Put(ctx, fmt.Sprint("key", index), fmt.Append(nil, "value", index))
		requireNoError(t, err)
	}

	unmounted := cluster.Servers[:6]
	restartAll := func(changeDirectory func(path string) error) {
		for _, server := range unmounted {
			requireNoError(t, errors.Join(server.Stop(), changeDirectory(server.DataDirectory)))
		}
		for _, server := range unmounted {
			requireNoError(t, server.Start())
		}
	}
	restartAll(func(path string) error { return os.Rename(path, path+".volume") })
	for _, server := range unmounted {
		requireNoError(t, server.WaitUntilLive(ctx))
		for !activePartitionsPattern.MatchString(readMetrics(t, server)) {
			requireNoError(t, ctx.Err())
			time.Sleep(100 * time.Millisecond)
		}
	}
	time.Sleep(time.Second) // The agent's next poll sees that the empty directories have served.
	restartAll(func(path string) error { return errors.Join(os.RemoveAll(path), os.Rename(path+".volume", path)) })

	requireNoError(t, cluster.WaitUntilActive(ctx))
	for index := range recordCount {
		if record, err := client.Get(ctx, fmt.Sprint("key", index)); err != nil || string(record.Value) != fmt.Sprint("value", index) {
			t.Errorf("Get of key%d returned %q, %v; expected value%[1]d", index, record.Value, err)
		}
	}
}
