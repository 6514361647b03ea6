package client

import (
	"context"
	"errors"
	"net"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/util/clock"
)

func TestPausedServersShareOneLimitOfUnsentBytes(t *testing.T) {
	paused, resume := context.WithCancel(t.Context())
	defer resume()
	server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		if request.Kind == wire.KindStore {
			<-paused.Done()
		}
		respond(client, request)
	}})
	peer, results := newTestPeer(t, server.address, nil), make(resultQueue, 100)
	mustExchange(t, peer, newRead(0))
	totalBytes := &peer.getConnection().host.stalledBytes
	totalBytes.Add(maxStalledBytes) // for other paused servers
	const storeCount = maxUnsentBytes/wire.MaxStoredBytes - 1
	for range storeCount {
		mustSend(t, peer, newStore(wire.MaxStoredBytes), results, 0)
	}
	peer.Flush()
	waitUntil(t, "the connection counts as stalled", func() bool { return totalBytes.Load() > maxStalledBytes })
	if err := peer.Send(newStore(1), results, 0, testTimeout); !errors.Is(err, errStalled) {
		t.Errorf("Send returned %v, expected %v", err, errStalled)
	}
	resume()
	waitUntil(t, "the connection has drained", func() bool { return len(results) >= storeCount && totalBytes.Load() == maxStalledBytes })
	mustExchange(t, peer, newRead(0))
}

func TestLaggingConnectionRefusesLargeValuesAtOnce(t *testing.T) {
	server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		if request.Kind == wire.KindStore {
			<-t.Context().Done()
		}
		respond(client, request)
	}})
	peer, results := newTestPeer(t, server.address, nil), make(resultQueue, 100)
	mustExchange(t, peer, newRead(0))
	sentBytes := &peer.getConnection().host.sentBytes
	sentBytes.Add(maxLagBytes + 1) // An idle connection does not lag.
	mustSend(t, peer, newStore(wire.MaxStoredBytes), results, 0)
	var err error
	for err == nil {
		sentBytes.Add(maxLagBytes + 1)
		err = peer.Send(newStore(wire.MaxStoredBytes), results, 0, testTimeout)
	}
	if !errors.Is(err, errLagging) {
		t.Errorf("Send returned %v, expected %v", err, errLagging)
	}
}

func TestUnconnectedServersShareOneLimitOfHeldBytes(t *testing.T) {
	peer := newTestPeer(t, "127.0.0.1:0", func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	client := peer.route.client
	client.mutex.Lock()
	routes := client.routes
	client.routes = []*route{peer.route, {heldBytes: maxHeldBytes + 1}} // for other paused servers
	largeErr := peer.route.holdLocked(clock.Now(), heldRequest{request: newStore(wire.MaxStoredBytes)})
	client.routes = routes
	client.unlock()
	if !errors.Is(largeErr, errTooManyHeldBytes) {
		t.Errorf("holdLocked returned %v, expected %v", largeErr, errTooManyHeldBytes)
	}
	mustSend(t, peer, newStore(1), make(resultQueue, 1), 0)
}
