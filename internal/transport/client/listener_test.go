package client

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/slowtest"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

func TestEvictionClosesLongestIdleAndPeerResumesOnDemand(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := startServer(t, transportserver.ListenerOptions{MaxConnectionCount: 3})
	peers := make([]*testPeer, 4)
	for index := range peers {
		peers[index] = newTestPeer(t, server.address, nil)
	}
	for _, index := range []int{0, 1, 2, 0, 3} {
		mustExchange(t, peers[index], newRead(0))
	}
	waitUntil(t, "peer 1 is evicted", func() bool { return !peers[1].Health().Connected })
	time.Sleep(2500 * time.Millisecond)
	if stats := &server.Counters; stats.EvictedCount.Load() != 1 || server.CountConnections() != 3 || peers[1].Health().Connected {
		t.Fatalf("stats are %+v, expected one eviction and no reconnect", stats)
	}

	mustExchange(t, peers[1], newRead(0))
	waitUntil(t, "peer 2 is evicted", func() bool { return !peers[2].Health().Connected })
	if stats := &server.Counters; stats.ResumedHandshakeCount.Load() != 1 || stats.FullHandshakeCount.Load() != 4 {
		t.Errorf("stats are %+v, expected 4 full handshakes and 1 resumed one", stats)
	}
}

func TestClientThatDoesNotReadGetsBackpressure(t *testing.T) {
	t.Parallel()
	const requestCount, valueBytes = 200, 1 << 20
	var handledCount atomic.Int64
	server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		if request.Map.Epoch == valueBytes {
			handledCount.Add(1)
		}
		respond(client, request)
	}})
	conn := dialTLS(t, server.address)
	var requests []byte
	for range requestCount {
		requests = wire.AppendRequest(requests, newRead(valueBytes))
	}
	must(conn.Write(requests))

	waitUntil(t, "the first request is handled", func() bool { return handledCount.Load() > 0 })
	other := newTestPeer(t, server.address, nil)
	for range 50 {
		mustExchange(t, other, newRead(100))
		time.Sleep(10 * time.Millisecond)
	}
	if count := handledCount.Load(); count > requestCount/4 {
		t.Fatalf("%d replies of 1 MiB were produced for a client that reads none", count)
	}
	replyBytes := len(wire.AppendReply(nil, setReply(new(wire.Reply), newRead(valueBytes))))
	if _, err := io.CopyN(io.Discard, conn, int64(requestCount*replyBytes)); err != nil {
		t.Errorf("reading all replies: %v", err)
	}
}

func TestInvalidRequestsCloseOnlyTheirConnection(t *testing.T) {
	t.Parallel()
	server := startServer(t, transportserver.ListenerOptions{})
	peer := newTestPeer(t, server.address, nil)
	mustExchange(t, peer, newRead(0))
	frames := [][]byte{{0xff, 0xff, 0xff, 0xff}, {0, 0, 0, 0}, {0, 0, 0, 1, 0xff}}
	for _, frame := range frames {
		conn := dialTLS(t, server.address)
		must(conn.Write(frame))
		if received, _ := io.ReadAll(conn); len(received) != 0 {
			t.Errorf("frame %x was answered with %x", frame, received)
		}
	}
	plain := must(net.Dial("tcp", server.address))
	defer plain.Close()
	must(plain.Write([]byte("GET / HTTP/1.1\r\n\r\n")))
	waitUntil(t, "all are counted", func() bool {
		stats := &server.Counters
		return stats.MalformedCount.Load() == uint64(len(frames)) && stats.FailedHandshakeCount.Load() == 1
	})
	mustExchange(t, peer, newRead(0))
}

func TestHandshakeRequiresClientRoleAndProtocol(t *testing.T) {
	t.Parallel()
	server := startServer(t, transportserver.ListenerOptions{Handler: func(transportserver.Responder, *wire.Request) { t.Error("a request was handled") }})
	otherProtocol := newClientTLSConfig()
	otherProtocol.NextProtos = []string{"maskstore/0"}
	foreign := must(must(pki.NewAuthority("other")).NewCredentials(pki.Identity{ID: "client-1", Role: pki.RoleClient}))
	foreignCertificate := tlsconn.ConfigureTLS(newClientTLSConfig())
	foreignCertificate.GetClientCertificate = foreign.NewClientTLSConfig(serverID, pki.RoleServer, nil).GetClientCertificate
	configs := []*tls.Config{
		tlsconn.ConfigureTLS(serverCredentials.NewClientTLSConfig(serverID, pki.RoleServer, nil)),
		foreignCertificate,
		otherProtocol,
		newClientTLSConfig(), // no ALPN
	}
	for _, config := range configs {
		if conn, err := tls.Dial("tcp", server.address, config); err == nil {
			_, _ = conn.Write(wire.AppendRequest(nil, newStore(1)))
			_, _ = io.ReadAll(conn)
			conn.Close()
		}
	}
	waitUntil(t, "every handshake has failed", func() bool { return server.Counters.FailedHandshakeCount.Load() == uint64(len(configs)) })
}

func TestRejectedIdentityLosesOpenAndResumedConnections(t *testing.T) {
	t.Parallel()
	var isRevoked atomic.Bool
	server := startServer(t, transportserver.ListenerOptions{IsRejected: func(pki.Identity) bool { return isRevoked.Load() }})
	peer := newTestPeer(t, server.address, nil)
	mustExchange(t, peer, newRead(0))
	isRevoked.Store(true)
	if count := server.CheckConnections(); count != 1 {
		t.Fatalf("CheckConnections closed %d connections, expected 1", count)
	}
	waitUntil(t, "a new handshake is refused", func() bool {
		if _, err := exchange(t, peer, newRead(0)); err == nil {
			t.Fatal("a revoked client got a reply")
		}
		return server.Counters.FailedHandshakeCount.Load() > 0
	})
}

// A client that exits sends its last frame and its FIN together, which the poller reports as one event.
func TestEndOfStreamBehindDataIsNoticed(t *testing.T) {
	t.Parallel()
	testEndBehindData(t, (*net.TCPConn).CloseWrite)
}

func testEndBehindData(t *testing.T, endStream func(*net.TCPConn) error) {
	entered, resume := make(chan struct{}, 2), make(chan struct{})
	server := startServer(t, transportserver.ListenerOptions{Handler: func(transportserver.Responder, *wire.Request) {
		entered <- struct{}{}
		<-resume
	}})
	conn, frame := dialTLS(t, server.address), wire.AppendRequest(nil, newRead(0))
	must(conn.Write(frame))
	<-entered
	must(conn.Write(frame))
	if err := endStream(conn.NetConn().(*net.TCPConn)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(50 * time.Millisecond)
	close(resume)
	waitUntil(t, "the connection is closed", func() bool { return server.CountConnections() == 0 })
}
