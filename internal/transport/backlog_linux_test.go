package transport

import (
	"context"
	"net"
	"testing"
	"time"
)

func TestConnectionThatWaitedInTheBacklogIsRefusedWithoutAHandshake(t *testing.T) {
	t.Parallel()
	netListener := must(net.Listen("tcp", "127.0.0.1:0"))
	address := netListener.Addr().String()
	conn := must(net.Dial("tcp", address))
	defer conn.Close()
	time.Sleep(maxBacklogTime + 100*time.Millisecond)

	listener := NewListener(netListener, ListenerOptions{TLSConfig: serverCredentials.NewServerTLSConfig(nil), Handler: respond})
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- listener.Serve(ctx) }()
	defer func() {
		cancel()
		if err := <-served; err != nil {
			t.Error(err)
		}
	}()

	// Connections are accepted in order, and a handshake would still be waiting for the first one's input.
	mustExchange(t, newTestPeer(t, address, nil), newRead(0))
	if stats := listener.Stats(); stats.FailedHandshakeCount != 1 || stats.FullHandshakeCount != 1 {
		t.Errorf("stats are %+v, expected 1 failed and 1 full handshake", stats)
	}
}
