package client

import (
	"errors"
	"net"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

// Close has no deadline here, so a request fails with the handshake's timeout if Close waits for that.
func TestCloseDoesNotWaitForTheHandshakeOfAPausedServer(t *testing.T) {
	t.Parallel()
	running := newTestPeer(t, startServer(t, transportserver.ListenerOptions{}).address, nil)
	mustExchange(t, running, newRead(1))
	listener := must(net.Listen("tcp", "127.0.0.1:0")) // It accepts no connection.
	defer listener.Close()
	for _, kind := range []wire.Kind{wire.KindRead, wire.KindStore} {
		paused := rpc.NewPeer(rpc.PeerOptions{Clock: clock.System{}, NewLink: func(receiver rpc.Receiver) rpc.Link {
			return running.host.NewLink(cluster.Server{ID: kind.String(), Address: listener.Addr().String()}, receiver)
		}})
		results := make(resultQueue, 1)
		must(0, paused.Send(&wire.Request{Kind: kind}, results, 0, time.Minute))
		paused.Close(t.Context())
		if err := results.receive(t).err; !errors.Is(err, rpc.ErrClosed) {
			t.Errorf("the %v failed with %q, expected %q", kind, err, rpc.ErrClosed)
		}
	}
}
