package maskstore_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/harness/network"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// The client has its cookies but no confirmation, as after a reboot.
func TestConfirmationFallsBackToTLS(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{PartitionCount: 64})
	blocked, stopped := network.Condition{BlocksUDPRequests: true}, network.Condition{CutsRequests: true}
	for _, test := range []struct {
		conditions []network.Condition
		timeout    time.Duration
		callCount  int
	}{
		{[]network.Condition{blocked, stopped, stopped}, 30 * time.Second, 1},
		{slices.Repeat([]network.Condition{blocked}, len(cluster.Servers)), 200 * time.Millisecond, 300},
	} {
		links := network.New(cluster.Map().Servers, network.Options{MinRoundTrip: 10 * time.Millisecond, MaxRoundTrip: 10 * time.Millisecond})
		config := must(maskstore.LoadConfig(cluster.ClientConfigPath()))
		config.StateDirectory, config.Dialer, config.ListenPacket = t.TempDir(), links.NewDialer(0), links.NewPacketListener(0)
		client := openClient(t, config)
		must(0, errors.Join(client.WaitUntilConnected(t.Context()), client.Close(), os.Remove(filepath.Join(config.StateDirectory, "confirmed-at"))))
		for index, condition := range test.conditions {
			links.SetCondition(index, condition)
		}
		client, err := openClient(t, config), maskstore.ErrUnavailable
		for call := 0; call < test.callCount && errors.Is(err, maskstore.ErrUnavailable); call++ {
			ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
			_, err = client.Get(ctx, "absent")
			cancel()
		}
		checkError(t, err, maskstore.ErrNotFound)
	}
}
