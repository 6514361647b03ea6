package udp

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// scriptedHandler passes each datagram to handle.
type scriptedHandler struct {
	handle       func(data []byte, path Path)
	pollInterval atomic.Int64
}

func (h *scriptedHandler) HandleDatagram(data []byte, path Path) { h.handle(data, path) }
func (*scriptedHandler) EndBatch()                               {}
func (*scriptedHandler) BeginBatch(time.Duration, int)           {}
func (h *scriptedHandler) GetPollInterval() time.Duration {
	return time.Duration(h.pollInterval.Load())
}

// serveSocket returns a function that closes socket and waits for Serve, which the end of the test also calls.
func serveSocket(t *testing.T, socket ServerSocket, first, helper *scriptedHandler) (stop func()) {
	if _, isPaced := socket.(*pacedSocket); !isPaced {
		t.Fatalf("the socket is a %T, expected a pacedSocket", socket)
	}
	var serving sync.WaitGroup
	serving.Go(func() { socket.Serve(first, func() BatchHandler { return helper }, 2) })
	stop = func() {
		socket.Close()
		serving.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestServerSocketAnswersAcrossChangesOfItsPaceAndReleasesItsPort(t *testing.T) {
	conn, client := listenOnLoopback(t), listenOnLoopback(t)
	address := getPathTo(conn).Remote
	socket := NewServerSocket(conn, 1<<20)
	echo := &scriptedHandler{handle: func(data []byte, path Path) {
		var batch Batch
		batch.Add(data, path)
		socket.Send(&batch)
	}}
	stop := serveSocket(t, socket, echo, echo)
	for index := range byte(200) {
		echo.pollInterval.Store(int64(index/3%2) * int64(100*time.Microsecond))
		buffer := []byte{index}
		if _, err := client.WriteToUDPAddrPort(buffer, address); err != nil {
			t.Fatal(err)
		}
		if _, err := client.Read(buffer); err != nil || buffer[0] != index {
			t.Fatalf("the reply to datagram %d is %d with error %v", index, buffer[0], err)
		}
	}
	stop()
	successor, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		t.Fatal(err)
	}
	successor.Close()
}

func TestHelperTakesOverABacklog(t *testing.T) {
	const datagramCount = (backlogBatchCount + 2) * vectorLength
	conn, client := listenOnLoopback(t), listenOnLoopback(t)
	for range datagramCount {
		if _, err := client.WriteToUDPAddrPort([]byte{1}, getPathTo(conn).Remote); err != nil {
			t.Fatal(err)
		}
	}
	var firstCount, helperCount atomic.Int32
	isHelperDone := make(chan struct{})
	first := &scriptedHandler{handle: func([]byte, Path) {
		if firstCount.Add(1) == backlogBatchCount*vectorLength {
			select {
			case <-isHelperDone:
			case <-t.Context().Done():
			}
		}
	}}
	helper := &scriptedHandler{handle: func([]byte, Path) {
		if helperCount.Add(1) == 2*vectorLength {
			close(isHelperDone)
		}
	}}
	serveSocket(t, NewServerSocket(conn, 1<<20), first, helper)
	select {
	case <-isHelperDone:
	case <-time.After(30 * time.Second):
		t.Errorf("the helper got %d datagrams, expected %d", helperCount.Load(), 2*vectorLength)
	}
}
