package client

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

func TestConcurrentSendersGetTheirOwnReplies(t *testing.T) {
	runWithEachDialer(t, func(t *testing.T, dialer dialFunction) {
		if dialer == nil {
			dialer = new(net.Dialer).DialContext
		}
		// The first half of the requests is held for the dial, and the second half races with it. The server shares
		// this process, so copying the large values of the first half could otherwise starve its handshake.
		var firstHalves sync.WaitGroup
		firstHalves.Add(senderCount)
		dialAfterFirstHalves := func(ctx context.Context, network, address string) (net.Conn, error) {
			firstHalves.Wait()
			return dialer(context.WithoutCancel(ctx), network, address)
		}
		peer := newTestPeer(t, startServer(t, transportserver.ListenerOptions{}).address, dialAfterFirstHalves)
		checkConcurrentSenders(t, peer, firstHalves.Done)
		checkConcurrentSenders(t, peer, func() {}) // on the open connection
	})
}

const senderCount = 6

// checkConcurrentSenders makes each sender call onFirstHalf after half of its requests.
func checkConcurrentSenders(t *testing.T, peer *testPeer, onFirstHalf func()) {
	const requestCount = 200
	queues := make([]resultQueue, senderCount)
	var senders sync.WaitGroup
	for senderIndex := range queues {
		queues[senderIndex] = make(resultQueue, requestCount)
		senders.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(senderIndex)))
			for index := range requestCount {
				if index == requestCount/2 {
					onFirstHalf()
				}
				valueBytes := 1 + random.IntN(1<<random.IntN(17))
				if index < 2 {
					valueBytes = wire.MaxStoredBytes
				}
				request, replyBytes := newRead(valueBytes), valueBytes
				if index%2 == 0 {
					request, replyBytes = newStore(valueBytes), 0
				}
				if err := peer.Send(request, queues[senderIndex], uint64(replyBytes), testTimeout); err != nil {
					t.Error(err)
				}
				peer.Flush()
			}
		})
	}
	senders.Wait()
	for _, queue := range queues {
		for range requestCount {
			received := queue.receive(t)
			if received.err != nil {
				t.Fatal(received.err)
			}
			if reply := received.reply; reply.Status != wire.StatusOK || !bytes.Equal(reply.Value, patternValue[:received.tag]) {
				t.Fatalf("wrong value of %d bytes with status %v, expected %d bytes", len(reply.Value), reply.Status, received.tag)
			}
		}
	}
	if health := peer.Health(); !health.Connected || health.RoundTrip <= 0 || health.LastReplyAt == 0 || health.WaitingSince != 0 {
		t.Errorf("health is %+v", health)
	}
	if identity, isConnected := peer.Identity(); !isConnected || identity.ID != serverID {
		t.Errorf("identity is %+v, expected %s", identity, serverID)
	}
}

// newStoreDeferrer returns a correct Handler that leaves the replies to Stores to the receiver of deferred.
func newStoreDeferrer(deferred chan<- func()) transportserver.Handler {
	return func(client transportserver.Responder, request *wire.Request) {
		if request.Kind == wire.KindStore {
			request = request.Clone()
			deferred <- func() { respond(client, request) }
			return
		}
		respond(client, request)
	}
}

func TestDeferredRepliesArriveOutOfOrder(t *testing.T) {
	t.Parallel()
	deferred := make(chan func(), 1)
	server := startServer(t, transportserver.ListenerOptions{Handler: newStoreDeferrer(deferred)})
	peer, results := newTestPeer(t, server.address, nil), make(resultQueue, 2)
	mustSend(t, peer, newStore(10), results, 1)
	mustSend(t, peer, newRead(10), results, 2)
	peer.Flush()
	if received := results.receive(t); received.tag != 2 || received.err != nil || peer.Health().WaitingSince == 0 {
		t.Fatalf("first result is %+v with health %+v, expected tag 2 and an outstanding request", received, peer.Health())
	}
	(<-deferred)()
	server.FlushReplies()
	if received := results.receive(t); received.tag != 1 || received.err != nil {
		t.Fatalf("second result is %+v, expected tag 1", received)
	}
}

func TestCloseWritesQueuedCommits(t *testing.T) {
	runWithEachDialer(t, func(t *testing.T, dialer dialFunction) {
		const commitCount = 5000
		var receivedCount atomic.Int64
		server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
			receivedCount.Add(1)
			respond(client, request)
		}})
		peer := newTestPeer(t, server.address, dialer)
		mustExchange(t, peer, newRead(0))
		for range commitCount {
			mustSend(t, peer, &wire.Request{Kind: wire.KindCommit, Version: storedVersion}, nil, 0)
		}
		peer.Close(context.Background())
		waitUntil(t, "every Commit is received", func() bool { return receivedCount.Load() == commitCount+1 })
		waitUntil(t, "the server sees the end of the stream", func() bool { return server.CountConnections() == 0 })
	})
}
