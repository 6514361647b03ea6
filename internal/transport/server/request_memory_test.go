package server

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

// pipeListener accepts connections without a buffer, so a client's Write returns only when the server has read its bytes.
type pipeListener struct {
	connections chan net.Conn
	closeOnce   sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l.connections; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.connections) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipeListener) dialTLS(t *testing.T) *tls.Conn {
	clientEnd, serverEnd := net.Pipe()
	t.Cleanup(func() { clientEnd.Close() })
	l.connections <- serverEnd
	conn := tls.Client(clientEnd, tlsconn.ConfigureTLS(clientCredentials.NewClientTLSConfig(serverID, pki.RoleServer, nil)))
	if err := conn.Handshake(); err != nil {
		t.Fatal(err)
	}
	return conn
}

func measureLiveHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// unbounded-memory: each client withholds the last byte of a Store. The limit is that of the queued replies.
func TestPartialRequestsOfAllConnectionsShareOneBudget(t *testing.T) {
	knownbug.ExpectFailure(t, "unbounded-memory", `partial requests hold \d+ MiB`, func(t *testing.T) {
		const connectionCount = 2 * maxQueuedReplyBytes / wire.MaxValueBytes
		pipes := &pipeListener{connections: make(chan net.Conn)}
		serveListener(t, pipes)
		frame := wire.AppendRequest(nil, &wire.Request{Kind: wire.KindStore, ID: 1, Value: make([]byte, wire.MaxValueBytes)})
		initialBytes := measureLiveHeapBytes()
		for range connectionCount {
			conn := pipes.dialTLS(t)
			// A server with a budget may close the connection, or stop reading from it.
			_ = conn.SetWriteDeadline(time.Now().Add(time.Minute))
			if _, err := conn.Write(frame[:len(frame)-1]); err != nil {
				break
			}
		}
		if heldBytes := measureLiveHeapBytes() - initialBytes; heldBytes > maxQueuedReplyBytes {
			t.Errorf("partial requests hold %d MiB, expected at most %d", heldBytes>>20, maxQueuedReplyBytes>>20)
		}
		runtime.KeepAlive(frame)
	})
}
