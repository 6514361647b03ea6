package client

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/slowtest"
	"pickett.example/maskstore/internal/transport/rpc"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

func TestInvalidRepliesCloseTheConnection(t *testing.T) {
	t.Parallel()
	for name, handler := range map[string]transportserver.Handler{
		"oversized frame": func(client transportserver.Responder, _ *wire.Request) {
			client.WriteRaw([]byte{0xff, 0xff, 0xff, 0xff})
		},
		"empty frame": func(client transportserver.Responder, _ *wire.Request) { client.WriteRaw(make([]byte, 4)) },
		"invalid body": func(client transportserver.Responder, _ *wire.Request) {
			client.WriteRaw([]byte{0, 0, 0, 2, 0xff, 0xff})
		},
	} {
		t.Run(name, func(t *testing.T) {
			peer := newTestPeer(t, startServer(t, transportserver.ListenerOptions{Handler: handler}).address, nil)
			_, err := exchange(t, peer, newRead(0))
			if !errors.Is(err, rpc.ErrMalformedReply) || peer.MalformedCount() == 0 {
				t.Errorf("error is %v and MalformedCount is %d, expected ErrMalformedReply", err, peer.MalformedCount())
			}
		})
	}
}

func TestRepeatedReplyIsDeliveredOnce(t *testing.T) {
	t.Parallel()
	server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		respond(client, request)
		respond(client, request)
	}})
	peer, results := newTestPeer(t, server.address, nil), make(resultQueue, 2)
	mustSend(t, peer, newRead(0), results, 0)
	peer.Flush()
	mustExchange(t, peer, newRead(0))
	peer.Close(t.Context())
	if len(results) != 1 || peer.MalformedCount() != 0 {
		t.Errorf("handler was called %d times and MalformedCount is %d, expected 1 and 0", len(results), peer.MalformedCount())
	}
}

func TestUnsolicitedPartialFrameClosesTheConnection(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		respond(client, request)
		client.WriteRaw([]byte{0, 1, 0, 0, 1})
	}})
	peer := newTestPeer(t, server.address, nil)
	mustExchange(t, peer, newRead(0))
	waitUntil(t, "the connection is closed", func() bool { return !peer.Health().Connected })
}

func TestLongIdleConnectionIsNotReused(t *testing.T) {
	t.Parallel()
	server := startServer(t, transportserver.ListenerOptions{})
	peer := newTestPeer(t, server.address, nil)
	mustExchange(t, peer, newRead(0))
	peer.getConnection().mutex.Lock()
	peer.getConnection().lastSendAt -= tlsconn.MaxIdleTime
	peer.getConnection().mutex.Unlock()
	mustExchange(t, peer, newRead(0))
	if stats := &server.Counters; stats.ResumedHandshakeCount.Load() != 1 {
		t.Errorf("stats are %+v, expected one resumed handshake", stats)
	}
}

func TestPausedServerFillsBoundedQueue(t *testing.T) {
	runWithEachDialer(t, func(t *testing.T, dialer dialFunction) {
		resume := make(chan struct{})
		defer close(resume)
		server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
			if request.Kind == wire.KindStore {
				<-resume
			}
			respond(client, request)
		}})
		peer, results := newTestPeer(t, server.address, dialer), make(resultQueue, 100)
		mustExchange(t, peer, newRead(0))
		var err error
		for err == nil && len(results) == 0 {
			err = peer.Send(newStore(wire.MaxStoredBytes), results, 0, testTimeout)
			peer.Flush()
		}
		if !errors.Is(err, rpc.ErrQueueFull) {
			t.Fatalf("Send returned %v, expected ErrQueueFull", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		peer.Close(ctx)

		if count := len(results); count < 10 || count > 30 {
			t.Fatalf("%d values of 4 MiB were accepted, expected 10 plus what the kernel buffers", count)
		}
		for len(results) > 0 {
			if err := (<-results).err; !errors.Is(err, rpc.ErrClosed) {
				t.Errorf("error is %v, expected ErrClosed", err)
			}
		}
	})
}

func TestOutstandingRequestsAreBounded(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const maxOutstandingCount = 1 << 15
	// The dial outlasts its timeout, because a loaded machine may need longer than that to queue the requests.
	queueing, endQueueing := context.WithCancel(t.Context())
	defer endQueueing()
	blockDial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-queueing.Done()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	peer, results := newTestPeer(t, "unused", blockDial), make(resultQueue, maxOutstandingCount)
	for index := range maxOutstandingCount {
		if err := peer.Send(newRead(0), results, uint64(index), time.Hour); err != nil {
			t.Fatalf("Send of request %d returned %v", index, err)
		}
	}
	if err := peer.Send(newRead(0), results, 0, testTimeout); !errors.Is(err, rpc.ErrQueueFull) {
		t.Errorf("Send returned %v, expected ErrQueueFull", err)
	}
	endQueueing()
	for index := range maxOutstandingCount {
		if received := results.receive(t); received.tag != uint64(index) || !errors.Is(received.err, context.DeadlineExceeded) {
			t.Fatalf("result %d is %+v, expected the dial's timeout", index, received)
		}
	}
}

// startTricklingServer returns a server that writes a reply in pieces of pieceBytes, one every 100 ms.
func startTricklingServer(t *testing.T, pieceBytes int) testServer {
	return startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		frame := wire.AppendReply(nil, setReply(new(wire.Reply), request))
		for len(frame) > 0 && !client.IsClosed() {
			piece := frame[:min(pieceBytes, len(frame))]
			frame = frame[len(piece):]
			client.WriteRaw(piece)
			client.Flush()
			time.Sleep(100 * time.Millisecond)
		}
	}})
}

func TestStalledServerTimesOut(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	silent := startServer(t, transportserver.ListenerOptions{Handler: func(transportserver.Responder, *wire.Request) {}})
	neverAccepts := must(net.Listen("tcp", "127.0.0.1:0"))
	defer neverAccepts.Close()
	names := []string{"silent", "one byte at a time", "no handshake"}
	results := make(resultQueue, len(names))
	for index, address := range []string{silent.address, startTricklingServer(t, 1).address, neverAccepts.Addr().String()} {
		mustSend(t, newTestPeer(t, address, nil), newRead(wire.MaxStoredBytes), results, uint64(index))
	}
	for range names {
		if received := results.receive(t); !errors.Is(received.err, rpc.ErrTimeout) {
			t.Errorf("%s: error is %v, expected ErrTimeout", names[received.tag], received.err)
		}
	}
}

func TestLargeValueOutlastsSilenceTimeout(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	slowReply := startTricklingServer(t, wire.MaxStoredBytes/70) // 7 s
	slowStore := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		time.Sleep(7 * time.Second)
		respond(client, request)
	}})
	results := make(resultQueue, 2)
	mustSend(t, newTestPeer(t, slowReply.address, nil), newRead(wire.MaxStoredBytes), results, 0)
	mustSend(t, newTestPeer(t, slowStore.address, nil), newStore(wire.MaxStoredBytes), results, 1)
	for range 2 {
		if received := results.receive(t); received.err != nil {
			t.Errorf("request %d failed: %v", received.tag, received.err)
		}
	}
}

func TestWithheldReplyExpires(t *testing.T) {
	t.Parallel()
	server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		if request.Kind == wire.KindRead {
			respond(client, request)
		}
	}})
	peer, results := newTestPeer(t, server.address, nil), make(resultQueue, 1)
	if err := peer.Send(newStore(1), results, 0, 100*time.Millisecond); err != nil {
		t.Fatal(err)
	}
	mustExchange(t, peer, newRead(0))
	if received := results.receive(t); !errors.Is(received.err, rpc.ErrTimeout) {
		t.Errorf("error is %v, expected ErrTimeout", received.err)
	}
}

func TestBackoffLimitsDials(t *testing.T) {
	t.Parallel()
	var dialCount atomic.Int64
	peer := newTestPeer(t, "unused", func(context.Context, string, string) (net.Conn, error) {
		dialCount.Add(1)
		return nil, syscall.ECONNREFUSED
	})
	startedAt := time.Now()
	for dialCount.Load() < 8 {
		if _, err := exchange(t, peer, newRead(0)); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("error is %v, expected ECONNREFUSED", err)
		}
		time.Sleep(time.Millisecond)
	}
	// The seven backoffs sum to 1,620 ms, of which jitter removes at most half.
	if elapsed := time.Since(startedAt); elapsed < 800*time.Millisecond {
		t.Errorf("8 dials took only %v", elapsed)
	}
}

func TestPeersReturnAfterARestartOnlyOnDemand(t *testing.T) {
	t.Parallel()
	const peerCount = 200
	server := startServer(t, transportserver.ListenerOptions{})
	var address atomic.Pointer[string] // another test could take the port during the restart
	address.Store(&server.address)
	dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, network, *address.Load())
	}
	var peers []*testPeer
	for range peerCount {
		peers = append(peers, newTestPeer(t, "unused", dial))
		mustExchange(t, peers[len(peers)-1], newRead(0))
	}
	restarted := startServer(t, transportserver.ListenerOptions{})
	address.Store(&restarted.address)
	server.stop()
	for _, peer := range peers {
		waitUntil(t, "the peer has noticed the end", func() bool { return !peer.Health().Connected })
	}
	time.Sleep(2 * maxBackoff)
	if stats := &restarted.Counters; stats.FullHandshakeCount.Load()+stats.ResumedHandshakeCount.Load() != 0 {
		t.Errorf("stats are %+v, expected no handshake without a request", stats)
	}
	for _, peer := range peers {
		mustExchange(t, peer, newRead(0))
	}
}

func TestServerMustProveItsIdentity(t *testing.T) {
	t.Parallel()
	server := startServer(t, transportserver.ListenerOptions{})
	peer := openPeer(t, cluster.Server{ID: "server-2", Address: server.address}, HostOptions{})
	if _, err := exchange(t, peer, newRead(0)); err == nil || !strings.Contains(err.Error(), `expected server "server-2"`) {
		t.Errorf("error is %v, expected one that names the wrong identity", err)
	}
}

func TestSendChecksHandlerAndClose(t *testing.T) {
	peer := newTestPeer(t, "unused", nil)
	if err := peer.Send(newRead(0), nil, 0, testTimeout); err == nil {
		t.Errorf("Send without a handler returned %v", err)
	}
	peer.Close(t.Context())
	if _, err := exchange(t, peer, newRead(0)); !errors.Is(err, rpc.ErrClosed) {
		t.Errorf("Send after Close returned %v", err)
	}
}
