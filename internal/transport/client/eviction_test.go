package client

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

// Evictions hit connections in every state. A request may fail, but never gets a wrong reply or blames the server.
func TestConstantEviction(t *testing.T) {
	runWithEachDialer(t, func(t *testing.T, dialer dialFunction) {
		const peerCount, requestCount = 8, 60
		server := startServer(t, transportserver.ListenerOptions{MaxConnectionCount: peerCount / 2})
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
							t.Errorf("wrong value of %d bytes with status %v, expected %d bytes", len(reply.Value), reply.Status, valueBytes)
						}
					}
				}
				if count := peer.MalformedCount(); count != 0 {
					t.Errorf("MalformedCount is %d", count)
				}
			})
		}
		clients.Wait()
		if stats := &server.Counters; stats.ResumedHandshakeCount.Load() == 0 || stats.MalformedCount.Load() != 0 {
			t.Errorf("stats are %+v, expected resumed handshakes and no malformed request", stats)
		}
	})
}
