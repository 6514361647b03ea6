package gateway

import (
	"crypto/tls"
	"io"
	"net/http"
	"syscall"
	"testing"
)

func TestHTTPSConnectionBuffersOneRecord(t *testing.T) {
	const connectionCount, maxBufferBytes = 200, 24 << 10
	listener, client := newFixture(t).openHTTPSListener()
	defer listener.Close()
	config := client.Transport.(*http.Transport).TLSClientConfig.Clone()
	config.DynamicRecordSizingDisabled = true
	var callers, servers []*tls.Conn
	for range connectionCount {
		dialed := make(chan error, 1)
		go func() {
			caller, err := tls.Dial("tcp", listener.Addr().String(), config)
			callers = append(callers, caller)
			dialed <- err
		}()
		accepted, err := listener.Accept()
		requireNoError(t, err)
		defer accepted.Close()
		server := accepted.(*tls.Conn)
		requireNoError(t, server.HandshakeContext(t.Context()))
		requireNoError(t, <-dialed)
		servers = append(servers, server)
	}
	if _, isSocket := (&meteredConnection{Conn: servers[0]}).getSocket().(syscall.Conn); !isSocket {
		t.Error("getSocket returns no syscall.Conn, which checkConnection needs")
	}
	body, initialBytes := make([]byte, maxSmallBytes), measureLiveBytes()
	for index, caller := range callers {
		defer caller.Close()
		_, err := caller.Write(body)
		requireNoError(t, err)
		_, err = io.ReadFull(servers[index], body)
		requireNoError(t, err)
	}
	if bufferBytes := (measureLiveBytes() - initialBytes) / connectionCount; bufferBytes > maxBufferBytes {
		t.Errorf("a connection keeps %d bytes after a body of %d, expected at most %d", bufferBytes, len(body), maxBufferBytes)
	}
}
