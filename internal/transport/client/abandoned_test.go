package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

// abandonedHandler belongs to an operation that has ended.
type abandonedHandler struct{ resultQueue }

func (abandonedHandler) GetAbandonmentTime() time.Duration { return 1 }

// 0.6 stress-1
func TestAbandonedRequestsLeaveTheQueueOfAConnection(t *testing.T) {
	const storeCount, valueBytes = 30, 1 << 20
	var receivedCount atomic.Int32
	server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		receivedCount.Add(1)
		respond(client, request)
	}})
	peer, results := newTestPeer(t, server.address, nil), make(resultQueue, 1)
	mustExchange(t, peer, newRead(0))
	for range storeCount {
		mustSend(t, peer, newStore(valueBytes), abandonedHandler{make(resultQueue, 1)}, 0)
	}
	mustSend(t, peer, &wire.Request{Kind: wire.KindCommit}, nil, 0)
	mustSend(t, peer, newStore(valueBytes), results, 0)
	if byteCount := peer.CountAbandonedBytes(); byteCount/valueBytes != storeCount {
		t.Errorf("%d bytes are abandoned, expected %d values of %d", byteCount, storeCount, valueBytes)
	}
	peer.DiscardAbandoned()
	peer.Flush()
	if received := results.receive(t); received.err != nil || received.reply.Status != wire.StatusOK {
		t.Fatalf("the awaited Store has the result %+v", received)
	}
	if unansweredCount := peer.getConnection().unansweredCount.Load(); receivedCount.Load() != 2 || unansweredCount != 0 || peer.IsUploading() {
		t.Errorf("%d requests have arrived, expected 2; %d are unanswered, and IsUploading is %t", receivedCount.Load(), unansweredCount, peer.IsUploading())
	}
}

// 0.6 stress-6
func TestAbandonedRequestsStopWaitingForAConnection(t *testing.T) {
	const valueBytes = 120_000
	peer := newTestPeer(t, "127.0.0.1:0", func(context.Context, string, string) (net.Conn, error) {
		<-t.Context().Done()
		return nil, net.ErrClosed
	})
	mustSend(t, peer, newStore(valueBytes), abandonedHandler{make(resultQueue, 1)}, 0)
	mustSend(t, peer, newStore(1), make(resultQueue, 1), 0)
	abandonedBytes := peer.CountAbandonedBytes()
	peer.DiscardAbandoned()
	peer.host.mutex.Lock()
	defer peer.host.mutex.Unlock()
	if r := peer.route; abandonedBytes != valueBytes || r.heldBytes != 1 || len(r.held) != 1 {
		t.Errorf("%d bytes were abandoned, and %d requests of %d bytes remain; expected %d, 1 and 1", abandonedBytes, len(r.held), r.heldBytes, valueBytes)
	}
}

// 0.6 stress-4
func TestSlowDownloadIsAbortedOnlyIfItIsAbandoned(t *testing.T) {
	server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		frame := wire.AppendReply(nil, setReply(new(wire.Reply), request))
		pieceBytes := 64 << 10
		if len(frame) > wire.MaxValueBytes { // This frame outlasts the test.
			pieceBytes = 2 << 10
		}
		for piece := range slices.Chunk(frame, pieceBytes) {
			if client.IsClosed() {
				return
			}
			client.WriteRaw(piece)
			client.Flush()
			time.Sleep(rpc.StallTime / 8)
		}
	}})
	peer := newTestPeer(t, server.address, nil)
	mustExchange(t, peer, newRead(1<<20))
	handler := abandonedHandler{make(resultQueue, 1)}
	mustSend(t, peer, newRead(wire.MaxStoredBytes), handler, 0)
	peer.Flush()
	if err := handler.receive(t).err; !errors.Is(err, rpc.ErrAbandoned) {
		t.Errorf("the abandoned read has the error %v, expected %v", err, rpc.ErrAbandoned)
	}
	mustExchange(t, peer, newRead(1)) // No backoff follows.
}
