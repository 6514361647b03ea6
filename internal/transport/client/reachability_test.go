package client

import (
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/testutil/slowtest"
	"pickett.example/maskstore/internal/transport/datagram"
)

// moveServer makes the client know its server by name, with the address that the name had earlier.
// A socket of the test holds that address, and answers nothing.
func (f *datagramFixture) moveServer() {
	previous := must(net.ListenPacket("udp", "127.0.0.1:0"))
	f.t.Cleanup(func() { previous.Close() })
	f.server.address = strings.Replace(f.server.address, "127.0.0.1", "localhost", 1)
	f.editRoute(func(r *route) {
		r.server.Address, r.address = f.server.address, netip.MustParseAddrPort(previous.LocalAddr().String())
	})
}

// One moved server stalls no operation, so nothing repeats the request.
func TestShortLivedClientFollowsAHostName(t *testing.T) {
	f, results := newDatagramFixture(t, respond), make(resultQueue, 1)
	f.moveServer()
	f.restartClient("127.0.0.1")
	mustSend(t, f.peer, newRead(10), results, 0)
	f.peer.Flush()
	if err := results.receive(t).err; err != nil || f.countHandshakes() != 1 {
		t.Errorf("error is %v after %d handshakes, expected a reply without a further handshake", err, f.countHandshakes())
	}
}

func TestRunningClientFollowsAHostName(t *testing.T) {
	f := newDatagramFixture(t, respond)
	f.moveServer()
	f.requireValue(2000)
	f.waitUntilIdle()
}

func TestMaintenanceFollowsTheHostNameOfASilentServer(t *testing.T) {
	f, results := newDatagramFixture(t, respond), make(resultQueue, 1)
	server, address := f.route.server, f.route.address
	f.moveServer()
	must(0, f.peer.Send(newRead(10), results, 0, time.Millisecond))
	f.peer.Flush()
	waitUntil(t, "the route has the server's address again", func() (isEqual bool) {
		f.client.Maintain([]cluster.Server{server})
		f.editRoute(func(r *route) { isEqual = r.address == address })
		return isEqual
	})
}

func TestRejectedProbesEndWithoutRequests(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newDatagramFixture(t, respond)
	var sentCount atomic.Int64
	f.socket.setFilter(func(data []byte) []byte {
		if isReply(data) {
			return datagram.NewRejection(datagram.MessageID(data[1:]))
		}
		sentCount.Add(1)
		return data
	})
	f.editRoute(func(r *route) { r.setUsableLocked(false) })
	mustExchange(t, f.peer, newRead(10))
	time.Sleep(recheckInterval + 2*minProbeTimeout)
	if count, handshakeCount := sentCount.Load(), f.countHandshakes(); count != 2 || handshakeCount != 2 {
		t.Errorf("there were %d probes and %d handshakes, expected a probe before and after one further handshake", count, handshakeCount)
	}
}

func TestRevokedClientRarelyDials(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newDatagramFixture(t, respond)
	f.isClientRevoked.Store(true)
	for endsAt := time.Now().Add(5 * time.Second); time.Now().Before(endsAt); {
		results := make(resultQueue, 1)
		must(0, f.peer.Send(newRead(10), results, 0, 500*time.Millisecond))
		f.peer.flushAndRepeat(results)
		if results.receive(t).err == nil {
			t.Fatal("a revoked client got a reply")
		}
	}
	if count := f.client.Stats().DialCount; count > 2 {
		t.Errorf("DialCount is %d, expected the first dial and at most b+1 = 1 more", count)
	}
}

func TestProbeAfterASlowHandshakeWaitsLonger(t *testing.T) {
	f := newDatagramFixture(t, respond)
	f.socket.setFilter(dropAll)
	f.editRoute(func(r *route) {
		const handshakeDuration = 1200 * time.Millisecond
		now := r.client.environment.Now()
		r.sendProbeLocked(now, handshakeDuration)
		r.current = &connection{route: r, reason: dialCheck}
		r.checkedConnection = r.current
		defer func() { r.current = nil }()
		r.expireProbeLocked(now + handshakeDuration)
		if !r.isUsable.Load() {
			t.Error("a probe that is as slow as its handshake moved the route to TLS")
		}
		r.expireProbeLocked(now + 2*handshakeDuration)
		if r.isUsable.Load() {
			t.Error("an unanswered probe left the route on datagrams")
		}
	})
}
