package server

import (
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

	listener := serveListener(t, netListener, ListenerOptions{})

	// Connections are accepted in order, and a handshake would still be waiting for the first one's input.
	requireReply(t, dialTLS(t, address))
	if stats := &listener.Counters; stats.FailedHandshakeCount.Load() != 1 || stats.FullHandshakeCount.Load() != 1 {
		t.Errorf("stats are %+v, expected 1 failed and 1 full handshake", stats)
	}
}
