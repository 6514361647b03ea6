package maskstore_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// The client starts with a map from before the activation, so CheckHealth fetches a newer one.
func TestCheckHealthDoesNotWaitForTheStateDirectory(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{PartitionCount: 64})
	config, connected := must(maskstore.LoadConfig(cluster.ClientConfigPath())), make(chan struct{})
	config.StateDirectory, config.MapFile = t.TempDir(), filepath.Join(filepath.Dir(cluster.Servers[0].ConfigPath), "cluster.map")
	config.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		<-connected
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	client, lock := openClient(t, config), must(os.Create(filepath.Join(config.StateDirectory, "state.lock")))
	defer lock.Close()
	must(0, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	time.AfterFunc(100*time.Millisecond, func() { close(connected) })
	results := make(chan error, 1)
	go func() { results <- client.CheckHealth(t.Context()) }()
	select {
	case err := <-results:
		checkError(t, err, nil)
	case <-time.After(9 * time.Second): // A save waits 10 s for the lock.
		t.Error("CheckHealth waits for the state directory")
	}
}
