package client

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/slowtest"
	"pickett.example/maskstore/internal/transport/rpc"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/util/clock"
)

// waitForServerClock completes a request, and waits until further ones carry a deadline.
func waitForServerClock(t *testing.T, peer *testPeer) *tlsConnection {
	t.Helper()
	mustExchange(t, peer, newRead(0))
	d := peer.getConnection()
	waitUntil(t, "the clock frame has arrived", func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return d.serverClock != rpc.ServerClock{}
	})
	return d
}

func TestResumedServerDropsExpiredLookupsButExecutesWrites(t *testing.T) {
	t.Parallel()
	paused, resume := make(chan struct{}), make(chan struct{})
	var counts [wire.KindFetch + 1]atomic.Int64
	server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		if counts[request.Kind].Add(1); request.Kind == wire.KindQuery {
			close(paused)
			<-resume
		}
		respond(client, request)
	}})
	peer, results := newTestPeer(t, server.address, nil), make(resultQueue, 3)
	waitForServerClock(t, peer)
	mustSend(t, peer, &wire.Request{Kind: wire.KindQuery}, results, 0)
	peer.Flush()
	<-paused
	const timeout = 500 * time.Millisecond
	must(0, errors.Join(peer.Send(&wire.Request{Kind: wire.KindFetch}, results, 0, timeout), peer.Send(newStore(1), results, 0, timeout),
		peer.Send(&wire.Request{Kind: wire.KindCommit}, nil, 0, timeout)))
	peer.Flush()
	results.receive(t)
	time.Sleep(10 * time.Millisecond) // The server's deadline allows for clock drift.
	close(resume)
	mustExchange(t, peer, newRead(0))
	if stats := &server.Counters; counts[wire.KindFetch].Load() != 0 || counts[wire.KindStore].Load() != 1 || counts[wire.KindCommit].Load() != 1 || stats.ExpiredRequestCount.Load() != 1 {
		t.Errorf("stats are %+v, expected only the Fetch to be dropped", stats)
	}
}

func TestWrongClockEstimateCostsOneRequest(t *testing.T) {
	t.Parallel()
	server := startServer(t, transportserver.ListenerOptions{})
	peer := newTestPeer(t, server.address, nil)
	d := waitForServerClock(t, peer)
	var wrong rpc.ServerClock
	wrong.AddTimestamp(clock.Now(), clock.Now()-time.Hour)
	d.mutex.Lock()
	d.serverClock = wrong
	d.mutex.Unlock()
	mustSend(t, peer, newRead(0), make(resultQueue, 1), 0)
	peer.Flush()
	waitUntil(t, "the estimate is corrected", func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return d.serverClock != wrong
	})
	mustExchange(t, peer, newRead(0))
	if count := server.Counters.ExpiredRequestCount.Load(); count != 1 {
		t.Errorf("ExpiredRequestCount is %d, expected 1", count)
	}
}

func TestFramesThatExpireInAQueueAreNotSent(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		if respond(client, request); request.Kind == wire.KindQuery {
			time.Sleep(request.Deadline - clock.Now() + time.Millisecond)
		}
	}})
	peer, results := newTestPeer(t, server.address, nil), make(resultQueue, 1)
	waitForServerClock(t, peer)
	must(0, peer.Send(newRead(0), results, 0, time.Millisecond))
	results.receive(t)
	must(0, peer.Send(&wire.Request{Kind: wire.KindQuery}, results, 0, 2*time.Second))
	peer.Flush()
	waitUntil(t, "the reply is dropped", func() bool { return server.Counters.ExpiredReplyCount.Load() == 1 })
	if count := server.Counters.RequestCount.Load(); count != 2 {
		t.Errorf("RequestCount is %d, expected 2, without the request that expired before Flush", count)
	}
}

// pacedConn reads at most pieceBytes in each interval.
type pacedConn struct {
	net.Conn
	pieceBytes int
	interval   time.Duration
}

func (c pacedConn) Read(destination []byte) (int, error) {
	time.Sleep(c.interval)
	return c.Conn.Read(destination[:min(len(destination), c.pieceBytes)])
}

func newPacedDialer(pieceBytes int, interval time.Duration) dialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialWrapped(ctx, network, address)
		return pacedConn{conn, pieceBytes, interval}, err
	}
}

func TestRequestsBehindLargeRepliesOutliveTheirTimeout(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := startServer(t, transportserver.ListenerOptions{})
	peer, results := newTestPeer(t, server.address, newPacedDialer(64<<10, 20*time.Millisecond)), make(resultQueue, 4)
	waitForServerClock(t, peer)
	for _, valueBytes := range []int{wire.MaxStoredBytes, wire.MaxStoredBytes, wire.MaxStoredBytes, 1} { // at least 3.8 s
		must(0, peer.Send(newRead(valueBytes), results, 0, 2*time.Second))
	}
	peer.Flush()
	for index := range cap(results) {
		if err := results.receive(t).err; err != nil {
			t.Errorf("request %d failed: %v", index, err)
		}
	}
}

func TestListenerDelaysTheQueriesOfADominantRecord(t *testing.T) {
	t.Parallel()
	server := startServer(t, transportserver.ListenerOptions{})
	peer, other := newTestPeer(t, server.address, nil), dialTLS(t, server.address)
	const queueingDelay = 15 * time.Millisecond // A queue at the server delays both clients.
	peer.Link = fixedDelayLink{peer.route, queueingDelay}
	report := wire.AppendRequest(nil, &wire.Request{Kind: wire.KindCommit, Record: wire.RecordID{7: 1}, QueueingDelay: queueingDelay})
	waitUntil(t, "a Query is delayed and then answered", func() bool {
		must(other.Write(report))
		mustExchange(t, peer, newRead(rpc.MaxSmallBytes))
		// Only a burst is delayed, and the Queries of one flush are a burst on any machine.
		results := make(resultQueue, 64)
		for range cap(results) {
			mustSend(t, peer, &wire.Request{Kind: wire.KindQuery}, results, 0)
		}
		peer.Flush()
		for range cap(results) {
			if received := results.receive(t); received.err != nil || received.reply.Status != wire.StatusOK {
				t.Fatalf("a Query returned reply %v and error %v", received.reply, received.err)
			}
		}
		return server.Admission.Stats().DelayedCount > 0
	})
}
