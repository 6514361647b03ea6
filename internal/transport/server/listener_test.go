package server

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

func TestCheckConnectionsClosesAbandonedConnections(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	idle := dialTLS(t, server.address)
	requireReply(t, idle)
	must(dialTLS(t, server.address).Write(wire.AppendRequest(nil, &wire.Request{Kind: wire.KindRead})[:10]))
	waitUntil(t, "the partial frame has arrived", func() bool {
		return slices.ContainsFunc(server.listConnections(), (*acceptedConnection).HasPartialFrame)
	})
	advanceIdleTime := func(duration time.Duration, expectedCount int) {
		for _, a := range server.listConnections() {
			a.lastReadAt.Add(-int64(duration))
		}
		server.CheckConnections()
		waitUntil(t, "the abandoned connection is closed", func() bool {
			return server.CountConnections() == expectedCount
		})
	}
	advanceIdleTime(partialFrameTimeout, 1)
	advanceIdleTime(tlsconn.MaxIdleTime, 0)
	if rest, _ := io.ReadAll(idle); !bytes.HasSuffix(rest, control.AppendFrame(nil, control.KindIdle, nil)) {
		t.Errorf("the connection ended with %x, expected an idle frame", rest)
	}
}

func TestStalledHandshakesDoNotStarveOthers(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	for range maxHandshakeCount + 50 {
		conn := must(net.Dial("tcp", server.address))
		defer conn.Close()
	}
	// Without eviction, this handshake would reach its own timeout before a slot becomes free.
	requireReply(t, dialTLS(t, server.address))
	if stats := &server.Counters; stats.FailedHandshakeCount.Load() < 50 {
		t.Errorf("stats are %+v, expected at least 50 closed handshakes", stats)
	}
}

func TestServerEndsAnOverdueSession(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	requireReply(t, dialTLS(t, server.address))
	accepted := server.listConnections()[0]
	for _, expected := range []bool{false, true} {
		accepted.Session.RecordCount.Add(tlsconn.MaxSessionRecordCount)
		if server.CheckConnections(); accepted.IsClosed() != expected {
			t.Errorf("IsClosed is %v after %d records", !expected, accepted.Session.RecordCount.Load())
		}
	}
}
