package client

import (
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/util/clock"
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

// A command exits as soon as its write returns, while the goroutine that has received the last acknowledgement
// still sends the Commits (refused-4).
func TestCloseWaitsForDatagramsThatAnotherGoroutineSends(t *testing.T) {
	committed := make(chan struct{}, 1)
	f := newDatagramFixture(t, func(client transportserver.Responder, request *wire.Request) {
		if request.Kind == wire.KindCommit {
			committed <- struct{}{}
		}
		respond(client, request)
	})
	sending, closed := make(chan struct{}), make(chan struct{})
	signalSending := sync.OnceFunc(func() { close(sending) })
	f.socket.setFilter(func(data []byte) []byte {
		signalSending()
		select {
		case <-closed:
		case <-time.After(500 * time.Millisecond):
		}
		return data
	})
	mustSend(t, f.peer, &wire.Request{Kind: wire.KindCommit, Version: storedVersion}, nil, 0)
	go f.peer.Flush()
	<-sending
	f.closeClient()
	close(closed)
	select {
	case <-committed:
	case <-time.After(testTimeout):
		t.Error("the server received no Commit")
	}
}
