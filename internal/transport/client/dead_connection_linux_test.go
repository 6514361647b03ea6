package client

import (
	"errors"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/slowtest"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

// dropInput makes the kernel discard every segment for conn, including acknowledgements.
func dropInput(t *testing.T, conn *net.TCPConn) {
	raw, err := conn.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	})
	if err := errors.Join(controlErr, err); err != nil {
		t.Fatal(err)
	}
}

func TestDeadConnectionOfTheLargestValueIsReplacedWithinSeconds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	peer, results := newTestPeer(t, startServer(t, transportserver.ListenerOptions{}).address, nil), make(resultQueue, 1)
	mustExchange(t, peer, newRead(0))
	dropInput(t, peer.getConnection().NetConn.(*net.TCPConn))
	mustSend(t, peer, newStore(wire.MaxStoredBytes), results, 0)
	peer.Flush()
	if err := results.receive(t).err; !errors.Is(err, errDeadConnection) {
		t.Fatalf("the Store failed with %v, expected %v", err, errDeadConnection)
	}
	waitUntil(t, "the backoff has ended", func() bool { return peer.Send(newRead(0), results, 0, testTimeout) == nil })
	peer.Flush()
	if err := results.receive(t).err; err != nil {
		t.Errorf("the next request failed with %v, expected a reply", err)
	}
}

// pinConnection opens a connection that never counts as idle.
func (f *datagramFixture) pinConnection() {
	for isPinned := false; !isPinned; {
		mustExchange(f.t, f.peer, newStore(wire.MaxSmallValueBytes))
		f.editRoute(func(r *route) {
			if established := r.established.Load(); established != nil {
				established.openUntil, isPinned = math.MaxInt64, true
			}
		})
	}
}

func TestSmallReadOvertakesAnUploadOnALiveConnection(t *testing.T) {
	var blocksStores atomic.Bool
	f := newDatagramFixture(t, func(client transportserver.Responder, request *wire.Request) {
		if request.Kind == wire.KindStore && blocksStores.Load() {
			<-t.Context().Done() // The server reads no further, so the second upload stays incomplete.
		}
		respond(client, request)
	})
	f.pinConnection()
	blocksStores.Store(true)
	for range 2 {
		mustSend(t, f.peer, newStore(wire.MaxStoredBytes), make(resultQueue, 1), 0)
	}
	results := make(resultQueue, 1)
	mustSend(t, f.peer, newRead(0), results, 0)
	f.peer.flushAndRepeat(results)
	select {
	case received := <-results:
		if received.err != nil {
			t.Errorf("the Read failed with %v, expected a reply in a datagram", received.err)
		}
	case <-time.After(2 * time.Second):
		t.Error("the Read has no result after 2s, expected a reply in a datagram")
	}
}

func TestSmallReadOvertakesAStalledUpload(t *testing.T) {
	f := newDatagramFixture(t, respond)
	f.pinConnection()
	dropInput(t, f.peer.getConnection().NetConn.(*net.TCPConn))
	mustSend(t, f.peer, newStore(wire.MaxStoredBytes), make(resultQueue, 1), 0)
	if _, err := exchange(t, f.peer, newRead(0)); err != nil {
		t.Errorf("the Read failed with %v, expected a reply in a datagram", err)
	}
}
