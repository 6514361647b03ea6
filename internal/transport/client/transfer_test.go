package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/transport/udp"
)

// slowWritingConn delays each write until isFast is set.
type slowWritingConn struct {
	net.Conn
	isFast *atomic.Bool
}

func (c slowWritingConn) Write(data []byte) (int, error) {
	if !c.isFast.Load() {
		time.Sleep(20 * time.Millisecond)
	}
	return c.Conn.Write(data)
}

type uploadRecorder struct {
	rpc.Receiver
	hasProgress *atomic.Bool
}

func (r uploadRecorder) HandleUploadProgress(now time.Duration) {
	r.hasProgress.Store(true)
	r.Receiver.HandleUploadProgress(now)
}

func TestSlowUploadReportsItsProgress(t *testing.T) {
	t.Parallel()
	var hasProgress atomic.Bool
	server := startServer(t, transportserver.ListenerOptions{})
	peer := newTestPeer(t, server.address, func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialWrapped(ctx, network, address)
		return slowWritingConn{conn, &hasProgress}, err
	})
	peer.route.receiver = uploadRecorder{peer.route.receiver, &hasProgress}
	mustExchange(t, peer, &wire.Request{Kind: wire.KindStore, Value: patternValue})
	if !hasProgress.Load() {
		t.Error("HandleUploadProgress was not called")
	}
}

func TestRetiredConnectionOutlastsItsTransfers(t *testing.T) {
	const transferTime = 10 * time.Minute
	for name, startTransfer := range map[string]func(*tlsConnection){
		"upload": func(c *tlsConnection) { c.lastDeadline = c.lastSendAt + transferTime },
		"download": func(c *tlsConnection) {
			c.hasLargePartialFrame.Store(true)
			time.AfterFunc(transferTime, func() { c.hasLargePartialFrame.Store(false) })
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			retired := &tlsConnection{cancelDial: func() {}}
			retired.Initialize(retired)
			retired.unansweredCount.Store(1)
			startTransfer(retired)
			retired.Retire()
			time.Sleep(transferTime - time.Second)
			wasClosed := retired.HasFailed()
			if time.Sleep(2 * retirementTime); wasClosed || !retired.HasFailed() {
				t.Errorf("HasFailed is %t during the %s and %t after it, expected false and true", wasClosed, name, retired.HasFailed())
			}
		})
	}
}

func TestIncompleteReplyMovesAStalledReadToTLS(t *testing.T) {
	f := newScriptedFixture(t)
	s := f.servers[0]
	s.startRequest(newRead(20_000), time.Second, rpc.StallTime)
	received, fragmentCount := s.getLatest(), 0
	reply := wire.AppendReply(nil, &wire.Reply{Kind: wire.KindRead, ID: received.request.ID, ValueVersion: storedVersion, Value: patternValue[:20_000]})
	envelope := datagram.Envelope{Type: datagram.TypeReply, ID: received.id}
	new(datagram.Sealer).SealMessage(scriptedCiphers, envelope, datagram.Header{Time: f.now}, reply, func(data []byte) {
		if fragmentCount++; fragmentCount <= 5 {
			f.client.HandleDatagram(data, udp.Path{})
		}
	})
	f.runFor(2 * rpc.StallTime)
	f.expectBetween("the dial count", s.dialCount, 1, 1)
}
