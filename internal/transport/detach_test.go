package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
)

// detachPeer evicts the server's only connection and waits until both ends have kept its session.
func detachPeer(t *testing.T, server testServer, peer *testPeer) {
	t.Helper()
	mustExchange(t, peer, newRead(0))
	waitUntil(t, "the connection is idle", func() bool {
		connections := server.listConnections()
		return len(connections) == 1 && connections[0].isIdle() && peer.link.current.Load().isIdle()
	})
	server.evictAbove(0)
	waitUntil(t, "both ends are detached", func() bool { return peer.Health().Detached && server.Stats().DetachedCount == 1 })
}

func (c *connection) isIdle() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.isWriting
}

func TestSessionContinuesAcrossConnections(t *testing.T) {
	runWithEachDialer(t, func(t *testing.T, dialer dialFunction) {
		server := startServer(t, ListenerOptions{})
		peer := newTestPeer(t, server.address, dialer)
		sizes := []int{0, 2048, maxEarlyBytes, wire.MaxStoredBytes}
		for _, valueBytes := range sizes {
			detachPeer(t, server, peer)
			results := make(resultQueue, 2)
			mustSend(t, peer, newStore(valueBytes), results, 0)
			mustSend(t, peer, newRead(valueBytes), results, uint64(valueBytes))
			peer.Flush()
			for range 2 {
				if received := results.receive(t); received.err != nil || received.reply.Status != wire.StatusOK || !bytes.Equal(received.reply.Value, patternValue[:received.tag]) {
					t.Fatalf("wrong result for a value of %d bytes; error is %v", valueBytes, received.err)
				}
			}
		}
		detachPeer(t, server, peer)
		peer.Connect()
		waitUntil(t, "Connect reattaches", func() bool { return server.Stats().ConnectionCount == 1 })
		if stats := server.Stats(); stats.ReattachCount != uint64(len(sizes)+1) || stats.FullHandshakeCount+stats.ResumedHandshakeCount != 1 {
			t.Errorf("stats are %+v, expected one handshake", stats)
		}
	})
}

func TestFailedReattachFallsBackToHandshake(t *testing.T) {
	t.Parallel()
	loseRecord := func(s *tlsSession) {
		_ = s.encrypt([]byte("lost"))
		s.takeOutput()
	}
	for name, damage := range map[string]func(client *detachedSession, server map[token]*detachedSession){
		"server forgot the session": func(_ *detachedSession, server map[token]*detachedSession) { clear(server) },
		"client record lost":        func(client *detachedSession, _ map[token]*detachedSession) { loseRecord(client.session) },
		"server record lost": func(client *detachedSession, server map[token]*detachedSession) {
			loseRecord(server[client.token].session)
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := startServer(t, ListenerOptions{})
			peer := newTestPeer(t, server.address, nil)
			detachPeer(t, server, peer)
			server.mutex.Lock()
			damage(peer.link.detached, server.detached)
			server.mutex.Unlock()
			mustExchange(t, peer, newStore(3*maxEarlyBytes))
			if stats := server.Stats(); stats.ResumedHandshakeCount != 1 || stats.DetachedCount != 0 || peer.MalformedCount() != 0 {
				t.Errorf("stats are %+v and MalformedCount is %d, expected one resumed handshake", stats, peer.MalformedCount())
			}
		})
	}
}

// recordingConn sends a copy of each attempt to reattach to writes.
type recordingConn struct {
	net.Conn
	writes chan []byte
}

func (c recordingConn) Write(data []byte) (int, error) {
	if data[0] == tokenKind {
		c.writes <- bytes.Clone(data)
	}
	return c.Conn.Write(data)
}

func TestTokenAloneOrReplayedGetsNothing(t *testing.T) {
	t.Parallel()
	server, writes := startServer(t, ListenerOptions{}), make(chan []byte, 10)
	peer := newTestPeer(t, server.address, func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialWrapped(ctx, network, address)
		return recordingConn{conn, writes}, err
	})
	detachPeer(t, server, peer)
	detachPeer(t, server, peer)
	replayed := <-writes
	withCurrentToken := bytes.Clone(replayed)
	copy(withCurrentToken[1:], peer.link.detached.token[:])

	requestCount := server.Stats().RequestCount
	for _, input := range [][]byte{replayed, withCurrentToken} {
		conn := must(net.Dial("tcp", server.address))
		must(conn.Write(input))
		_, _ = io.ReadAll(conn)
		conn.Close()
	}
	if stats := server.Stats(); stats.FailedReattachCount != 2 || stats.RequestCount != requestCount {
		t.Errorf("stats are %+v, expected 2 failed reattachments and %d requests", stats, requestCount)
	}
	mustExchange(t, peer, newRead(0))
}

func TestRevocationAppliesToDetachedSessions(t *testing.T) {
	t.Parallel()
	for _, revokedRole := range []pki.Role{pki.RoleClient, pki.RoleServer} {
		var hasRevocation atomic.Bool
		isRevoked := func(identity pki.Identity) bool { return hasRevocation.Load() && identity.Role == revokedRole }
		server := startServer(t, ListenerOptions{IsRejected: isRevoked})
		peer := newPeer(LinkOptions{Address: server.address, TLSConfig: clientCredentials.NewClientTLSConfig(serverID, pki.RoleServer, isRevoked)})
		defer peer.Close(t.Context())
		detachPeer(t, server, peer)
		hasRevocation.Store(true)
		if _, err := exchange(t, peer, newStore(1)); err == nil || server.Stats().RequestCount != 1 {
			t.Errorf("revoked %v: error is %v and stats are %+v", revokedRole, err, server.Stats())
		}
	}
}

func TestEarlyRequestIsNotReportedAsUnsent(t *testing.T) {
	t.Parallel()
	server := startServer(t, ListenerOptions{})
	var dialCount atomic.Int64
	peer := newTestPeer(t, server.address, func(ctx context.Context, network, address string) (net.Conn, error) {
		if dialCount.Add(1) > 2 {
			return nil, errors.ErrUnsupported
		}
		return dialWrapped(ctx, network, address)
	})
	detachPeer(t, server, peer)
	peer.link.detached.token[0]++
	if _, err := exchange(t, peer, newStore(1)); !errors.Is(err, errors.ErrUnsupported) || errors.Is(err, rpc.ErrNotSent) {
		t.Errorf("error is %v, expected the dial's error without ErrNotSent", err)
	}
}

// Evictions hit connections in every state. A request may fail, but never gets a wrong reply or blames the server.
func TestConstantEviction(t *testing.T) {
	runWithEachDialer(t, func(t *testing.T, dialer dialFunction) {
		const peerCount, requestCount = 8, 60
		server := startServer(t, ListenerOptions{MaxConnectionCount: peerCount / 2})
		var clients sync.WaitGroup
		for index := range peerCount {
			peer := newTestPeer(t, server.address, dialer)
			clients.Go(func() {
				random := rand.New(rand.NewPCG(2, uint64(index)))
				for answeredCount := 0; answeredCount < requestCount; time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond) {
					valueBytes := random.IntN(1 << random.IntN(18))
					if random.IntN(3) == 0 {
						_ = peer.Send(&wire.Request{Kind: wire.KindCommit, Version: storedVersion}, nil, 0, testTimeout)
						peer.Flush()
					} else if reply, err := exchange(t, peer, newRead(valueBytes)); err == nil {
						answeredCount++
						if !bytes.Equal(reply.Value, patternValue[:valueBytes]) {
							t.Errorf("wrong value of %d bytes", valueBytes)
						}
					}
				}
				if count := peer.MalformedCount(); count != 0 {
					t.Errorf("MalformedCount is %d", count)
				}
			})
		}
		clients.Wait()
		if stats := server.Stats(); stats.ReattachCount == 0 || stats.MalformedCount != 0 {
			t.Errorf("stats are %+v, expected reattachments and no malformed request", stats)
		}
	})
}
