package udp

import (
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"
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
