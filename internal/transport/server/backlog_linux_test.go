package server

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"pickett.example/maskstore/internal/testutil/slowtest"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

func TestConnectionThatWaitedInTheBacklogIsRefusedWithoutAHandshake(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	netListener := must(net.Listen("tcp", "127.0.0.1:0"))
	address := netListener.Addr().String()
	conn := must(net.Dial("tcp", address))
	defer conn.Close()
	time.Sleep(maxBacklogTime + 100*time.Millisecond)

	listener := serveListener(t, netListener)

	// Connections are accepted in order, and a handshake would still be waiting for the first one's input.
	requireReply(t, dialTLS(t, address))
	if stats := &listener.Counters; stats.FailedHandshakeCount.Load() != 1 || stats.FullHandshakeCount.Load() != 1 {
		t.Errorf("stats are %+v, expected 1 failed and 1 full handshake", stats)
	}
}

func TestResumedServerStartsFewHandshakes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const connectionCount = 50
	netListener := must(net.Listen("tcp", "127.0.0.1:0"))
	conns := make([]net.Conn, connectionCount)
	for index := range conns {
		conns[index] = must(net.Dial("tcp", netListener.Addr().String()))
		defer conns[index].Close()
	}
	time.Sleep(pauseTime + 100*time.Millisecond)

	listener := serveListener(t, netListener)

	// Connections are accepted in order. A handshake would wait for the last one's input, and so outlast this deadline.
	last := conns[connectionCount-1]
	must(0, last.SetReadDeadline(time.Now().Add(tlsconn.HandshakeTimeout-time.Second)))
	if _, err := last.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("error of the last connection is %v, expected %v", err, io.EOF)
	}
	time.Sleep(maxBacklogTime)
	requireReply(t, dialTLS(t, listener.address))
}
