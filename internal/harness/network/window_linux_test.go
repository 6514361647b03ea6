package network

import (
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestRepliesWaitInTheServersSocket(t *testing.T) {
	links, client, server := connect(t, Options{BytesPerSecond: 1e9})
	reply := strings.Repeat("x", 20_000)
	for range 100 { // Traffic must not widen the window.
		<-transfer(t, server, client, reply)
	}
	links.SetBandwidth(0, 1)
	received := transfer(t, server, client, reply)
	time.Sleep(100 * time.Millisecond)
	raw, err := server.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var queuedBytes int
	if err := raw.Control(func(descriptor uintptr) { queuedBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) }); err != nil || queuedBytes < len(reply)/2 {
		t.Errorf("the server's socket holds %d bytes (error %v), expected most of %d", queuedBytes, err, len(reply))
	}
	if links.SetBandwidth(0, 0); <-received != reply {
		t.Error("the reply is incomplete after the bandwidth was restored")
	}
}
