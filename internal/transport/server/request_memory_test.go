package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/spool"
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

func (l *pipeListener) dialTLS(t *testing.T) *tls.Conn { return l.dialTLSAs(t, clientCredentials) }

func (l *pipeListener) dialTLSAs(t *testing.T, credentials *pki.Credentials) *tls.Conn {
	clientEnd, serverEnd := net.Pipe()
	t.Cleanup(func() { clientEnd.Close() })
	l.connections <- serverEnd
	conn := tls.Client(clientEnd, tlsconn.ConfigureTLS(credentials.NewClientTLSConfig(serverID, pki.RoleServer, nil)))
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

// spoolFixture is a server with a spool. It has one value, and answers a Store of any other with wire.StatusInvalid.
type spoolFixture struct {
	testServer
	pipes *pipeListener
	spool *spool.Spool
	value []byte
}

func newSpoolFixture(t *testing.T, maxFileCount int) *spoolFixture {
	f := &spoolFixture{pipes: &pipeListener{connections: make(chan net.Conn)}, value: make([]byte, wire.MaxValueBytes)}
	must(rand.NewChaCha8([32]byte{}).Read(f.value))
	f.spool = spool.New(t.TempDir(), maxFileCount, func() int64 { return 1 << 30 })
	handleRequest := func(client Responder, request *wire.Request) { client.Respond(f.newReply(request)) }
	f.testServer = serveWithOptions(t, f.pipes, ListenerOptions{TLSConfig: serverCredentials.NewServerTLSConfig(nil), Handler: handleRequest, Spool: f.spool})
	return f
}

func (f *spoolFixture) newReply(request *wire.Request) *wire.Reply {
	reply := &wire.Reply{Kind: request.Kind, ID: request.ID}
	if request.Kind == wire.KindRead {
		version := wire.Version{Counter: request.ID}
		reply.Committed, reply.ValueVersion, reply.Value = version, version, f.value
	} else if request.Kind == wire.KindStore && !bytes.Equal(request.Value, f.value) {
		reply.Status = wire.StatusInvalid
	}
	return reply
}

// requireReplies reads the replies to requests, and skips the clock frames.
func (f *spoolFixture) requireReplies(t *testing.T, conn *tls.Conn, requests ...*wire.Request) {
	t.Helper()
	for len(requests) > 0 {
		frame := make([]byte, wire.HeaderBytes)
		must(io.ReadFull(conn, frame))
		_, frameBytes, _ := wire.SplitFrame(frame)
		frame = append(frame, make([]byte, frameBytes-len(frame))...)
		if must(io.ReadFull(conn, frame[wire.HeaderBytes:])); frame[wire.HeaderBytes] == control.KindClock {
			continue
		}
		if expected := wire.AppendReply(nil, f.newReply(requests[0])); !bytes.Equal(frame, expected) {
			t.Fatalf("the reply to request %d has %d bytes, and differs from the expected one of %d", requests[0].ID, len(frame), len(expected))
		}
		requests = requests[1:]
	}
}

func (f *spoolFixture) waitUntilReleased(t *testing.T) {
	t.Helper()
	waitUntil(t, "the budgets and the spool are empty", func() bool {
		return f.spool.GetFileCount() == 0 && f.inputBudget.GetChargedBytes() == 0 && f.queuedReplyBytes.Load() == 0
	})
}

// unbounded-memory: each client withholds the last byte of a Store. The limit is that of the queued replies.
func TestPartialRequestsOfAllConnectionsShareOneBudget(t *testing.T) {
	f := newSpoolFixture(t, spool.MaxFileCount)
	store, query := &wire.Request{Kind: wire.KindStore, ID: 1, Value: f.value}, &wire.Request{Kind: wire.KindQuery, ID: 2}
	frame := wire.AppendRequest(nil, store)
	initialBytes := measureLiveHeapBytes()
	connections := make([]*tls.Conn, 2*maxQueuedReplyBytes/wire.MaxValueBytes)
	for index := range connections {
		connections[index] = f.pipes.dialTLS(t)
		must(connections[index].Write(frame[:len(frame)-1]))
	}
	if heldBytes := measureLiveHeapBytes() - initialBytes; heldBytes > maxQueuedReplyBytes {
		t.Errorf("partial requests hold %d MiB, expected at most %d", heldBytes>>20, maxQueuedReplyBytes>>20)
	}
	for index, conn := range connections {
		if index%2 == 0 {
			must(conn.Write(wire.AppendRequest([]byte{frame[len(frame)-1]}, query)))
			f.requireReplies(t, conn, store, query)
		} else {
			conn.NetConn().Close()
		}
	}
	f.waitUntilReleased(t)
}

func TestFullSpoolClosesOnlyTheConnectionOfAFurtherLargeRequest(t *testing.T) {
	f := newSpoolFixture(t, 0)
	store := &wire.Request{Kind: wire.KindStore, ID: 1, Value: f.value}
	frame := wire.AppendRequest(nil, store)
	var connections []*tls.Conn
	for {
		conn := f.pipes.dialTLS(t)
		if _, err := conn.Write(frame[:len(frame)-1]); err != nil {
			break
		}
		if connections = append(connections, conn); len(connections)*len(frame) > maxQueuedReplyBytes {
			t.Fatalf("%d partial requests are admitted without a spool", len(connections))
		}
	}
	small, conn := &wire.Request{Kind: wire.KindStore, ID: 1, Value: f.value[:wire.MaxSmallValueBytes]}, f.pipes.dialTLS(t)
	must(conn.Write(wire.AppendRequest(nil, small)))
	f.requireReplies(t, conn, small)
	must(connections[0].Write(frame[len(frame)-1:]))
	f.requireReplies(t, connections[0], store)
}

// Each client sends a large Store behind a Read whose reply it does not accept yet.
func TestSpooledRequestStaysOnTheDiskWhileItWaitsForTheQueue(t *testing.T) {
	f := newSpoolFixture(t, spool.MaxFileCount)
	read, store := &wire.Request{Kind: wire.KindRead, ID: 1}, &wire.Request{Kind: wire.KindStore, ID: 2, Value: f.value}
	frame := wire.AppendRequest(nil, store)
	initialBytes := measureLiveHeapBytes()
	connections := make([]*tls.Conn, 2*maxQueuedReplyBytes/wire.MaxValueBytes)
	for index := range connections {
		connections[index] = f.pipes.dialTLS(t)
		must(connections[index].Write(wire.AppendRequest(nil, read)))
		must(connections[index].Write(frame))
	}
	if heldBytes := measureLiveHeapBytes() - initialBytes; heldBytes > 2*maxQueuedReplyBytes {
		t.Errorf("replies and waiting requests hold %d MiB, expected at most %d", heldBytes>>20, 2*maxQueuedReplyBytes>>20)
	}
	last := connections[len(connections)-1] // Its reply is in the spool, so it is never evicted as a stalled reader.
	f.requireReplies(t, last, read, store)
}
