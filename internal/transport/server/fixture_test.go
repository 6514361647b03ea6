package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/corelock"
	"pickett.example/maskstore/internal/transport/tlsconn"
	"pickett.example/maskstore/internal/util/clock"
)

const serverID = "server-1"

func TestMain(m *testing.M) {
	corelock.Reserve()
	goleak.VerifyTestMain(m)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var (
	authority         = must(pki.NewAuthority("test"))
	serverCredentials = must(authority.NewCredentials(pki.Identity{ID: serverID, Site: "site-1", Role: pki.RoleServer}))
	clientCredentials = must(authority.NewCredentials(pki.Identity{ID: "client-1", Role: pki.RoleClient}))
)

type testServer struct {
	*Listener
	address string
}

func startServer(t *testing.T) testServer {
	return serveListener(t, must(net.Listen("tcp", "127.0.0.1:0")))
}

// serveListener acknowledges every request until the test ends.
func serveListener(t *testing.T, netListener net.Listener) testServer {
	options := ListenerOptions{TLSConfig: serverCredentials.NewServerTLSConfig(nil)}
	options.Handler = func(client Responder, request *wire.Request) {
		client.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID})
	}
	return serveWithOptions(t, netListener, options)
}

func serveWithOptions(t *testing.T, netListener net.Listener, options ListenerOptions) testServer {
	listener, served := NewListener(netListener, options), make(chan error)
	go func() { served <- listener.Serve(t.Context()) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Errorf("Serve returned %v", err)
		}
	})
	return testServer{listener, netListener.Addr().String()}
}

func dialTLS(t *testing.T, address string) *tls.Conn {
	config := tlsconn.ConfigureTLS(clientCredentials.NewClientTLSConfig(serverID, pki.RoleServer, nil))
	conn := must(tls.DialWithDialer(&net.Dialer{Timeout: tlsconn.HandshakeTimeout}, "tcp", address, config))
	t.Cleanup(func() { conn.NetConn().Close() })
	return conn
}

// requireReply completes one request on a new connection.
func requireReply(t *testing.T, conn *tls.Conn) {
	t.Helper()
	must(conn.Write(wire.AppendRequest(nil, &wire.Request{Kind: wire.KindQuery, ID: 1})))
	expected := wire.AppendReply(nil, &wire.Reply{Kind: wire.KindQuery, ID: 1})
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("reply is %x and error is %v, expected %x", actual, err, expected)
	}
}

func waitUntil(t *testing.T, description string, isTrue func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for !isTrue() {
		if !clock.Sleep(ctx, 2*time.Millisecond) {
			t.Fatalf("timeout: %s", description)
		}
	}
}
