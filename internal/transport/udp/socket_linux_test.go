package udp

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A connected socket, like a stateful firewall, accepts a reply only from the address that it asked.
func TestRepliesLeaveFromTheAddressThatWasAsked(t *testing.T) {
	const datagramCount = 2*vectorLength + 1
	for _, network := range []string{"udp", "udp4"} {
		conn, err := net.ListenUDP(network, nil)
		if err != nil {
			t.Fatal(err)
		}
		server := NewSocket(conn, 1<<20)
		var serving sync.WaitGroup
		t.Cleanup(func() { server.Close(); serving.Wait() })
		serving.Go(func() {
			var batch Batch
			server.Receive(func(data []byte, path Path) {
				batch.Add(data, Path{}) // The kernel refuses this one, which must not affect the others.
				for index := range byte(datagramCount) {
					batch.Add([]byte{data[0], index}, path)
				}
			}, func() { server.Send(&batch) })
		})

		address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), conn.LocalAddr().(*net.UDPAddr).AddrPort().Port())
		client, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		_ = client.SetDeadline(time.Now().Add(30 * time.Second))
		_, _ = client.Write([]byte{7})
		for received := map[byte]bool{}; len(received) < datagramCount; {
			var buffer [8]byte
			if byteCount, err := client.Read(buffer[:]); byteCount != 2 || buffer[0] != 7 {
				t.Fatalf("%s: Read returned %v and %v after %d datagrams", network, buffer[:byteCount], err, len(received))
			}
			received[buffer[1]] = true
		}
	}
}

func listenOnLoopback(t *testing.T) *net.UDPConn {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetReadBuffer(1 << 20)
	_ = conn.SetReadDeadline(time.Now().Add(30 * time.Second))
	return conn
}

func getPathTo(conn *net.UDPConn) Path {
	return Path{Remote: NormalizeAddress(conn.LocalAddr().(*net.UDPAddr).AddrPort())}
}

func TestSegmentationKeepsEveryDatagram(t *testing.T) {
	sizes := slices.Concat([]int{1232, 1232, 5, 1232, 40, 40, 41, 0, 0, 7}, slices.Repeat([]int{1232}, maxSegmentCount+2), []int{1})
	for _, isRefused := range []bool{false, true} {
		conn, receiver := listenOnLoopback(t), listenOnLoopback(t)
		socket := NewSocket(conn, 1<<20)
		if isRefused { // The kernel refuses to split a buffer without checksums.
			_ = socket.raw.conn.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1)
			})
		}
		path := getPathTo(receiver)
		path.Local = path.Remote.Addr() // Each buffer then has two control messages.
		var batch Batch
		for index, size := range sizes {
			batch.Add(bytes.Repeat([]byte{byte(index)}, size), path)
		}
		socket.Send(&batch)
		buffer := make([]byte, 1<<16)
		for index, size := range sizes {
			byteCount, err := receiver.Read(buffer)
			if err != nil || !bytes.Equal(buffer[:byteCount], bytes.Repeat([]byte{byte(index)}, size)) {
				t.Fatalf("with isRefused %t, datagram %d has %d bytes and error %v, expected %d bytes", isRefused, index, byteCount, err, size)
			}
		}
	}
}
